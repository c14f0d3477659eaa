package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxFileBytes is the size of the largest file that Load accepts.
const MaxFileBytes = 16 << 20

// Load reads and checks a file.
func Load(path string) (*Workload, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data, err := io.ReadAll(io.LimitReader(f, MaxFileBytes+1))
	if err != nil {
		return nil, err
	}
	w, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, nil
}

// Parse decodes and checks the contents of a file.
func Parse(data []byte) (*Workload, error) {
	if len(data) > MaxFileBytes {
		return nil, fmt.Errorf("the file is larger than %d MiB", MaxFileBytes>>20)
	}
	data, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return nil, err
	}
	w := &Workload{Text: data}
	if err := json.Unmarshal(data, w); err != nil {
		return nil, explain(data, err)
	}
	// A field outside the format may be a comment or a slip, so it is only pointed out.
	strict := json.NewDecoder(bytes.NewReader(data))
	strict.DisallowUnknownFields()
	if err := strict.Decode(new(Workload)); err != nil {
		w.Warnings = append(w.Warnings, strings.TrimPrefix(err.Error(), "json: ")+" is ignored")
	}
	if err := w.check(); err != nil {
		return nil, errors.Join(err, warningsOf(w))
	}
	return w, nil
}

func warningsOf(w *Workload) error {
	if len(w.Warnings) == 0 {
		return nil
	}
	return errors.New(strings.Join(w.Warnings, "\n"))
}

// explain gives a decoding error its line, in the format's words.
func explain(data []byte, err error) error {
	line := func(offset int64) int { return 1 + bytes.Count(data[:min(int(offset), len(data))], []byte("\n")) }
	if e, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("line %d: not JSON: %w", line(e.Offset), err)
	}
	if e, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		want := map[reflect.Kind]string{
			reflect.Int: "a whole number", reflect.Int64: "a whole number", reflect.Float64: "a number",
			reflect.Bool: "true or false", reflect.String: "a string", reflect.Slice: "a list",
			reflect.Struct: "an object", reflect.Map: "an object",
		}[e.Type.Kind()]
		field := e.Field
		if field == "" {
			field = "the file"
		}
		return fmt.Errorf("line %d: %s must be %s, not %s", line(e.Offset), field, want, e.Value)
	}
	return err
}
