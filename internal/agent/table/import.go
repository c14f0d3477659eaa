package table

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// An import is made by a process of the serving version, as if the program had called Put for each line. So schemas,
// indexes, erasures, limits and the store's floor apply to it as they do to any write.

// ImportService is offered to admins by each process.
const ImportService = "import"

// OpImport checks or loads some lines. It may be repeated. Its own error concerns no one line.
const OpImport = rpc.Op[ImportBatch, ImportResult](1)

// importers is how many lines are under way at once, so that requests are not crowded out.
const importers = 128

// An ImportBatch is some lines of what `placewell export` writes. No two have the same key.
type ImportBatch struct {
	Table string
	Lines [][]byte
	// Write is false if the lines are only to be checked. Replace allows a line to differ from the record that is there.
	Write, Replace bool
	// Ignore has the paths of undeclared fields to leave out.
	Ignore []string
}

// An ImportResult has one ImportedLine for each line.
type ImportResult struct{ Lines []ImportedLine }

// An ImportedLine says what became of a line, or would.
type ImportedLine struct {
	_ struct{} `cbor:",toarray"`
	// Key is nil if the line has none that can be read.
	Key    []byte
	Effect ImportEffect
	// Problem is set if the line is bad.
	Problem string
}

// An ImportEffect is what a good line does to the table.
type ImportEffect uint8

// The effects.
const (
	Unchanged ImportEffect = iota
	Added
	Replaced
)

// Import serves OpImport. The context must be one in which tables can be used.
func Import(ctx context.Context, batch ImportBatch) (ImportResult, error) {
	s, _ := ctx.Value(SessionKey{}).(*Session)
	i := slices.IndexFunc(s.config.Tables, func(t Any) bool { return t.declaration().schema.Name == batch.Table })
	if i < 0 || !kv.IsTable(batch.Table) {
		return ImportResult{}, fmt.Errorf("the serving version declares no table %.130q", batch.Table)
	}
	d, result := s.config.Tables[i].declaration(), ImportResult{make([]ImportedLine, len(batch.Lines))}
	var all errgroup.Group
	all.SetLimit(importers)
	for i, line := range batch.Lines {
		all.Go(func() error {
			err := d.importLine(ctx, &batch, line, &result.Lines[i])
			if p, ok := errors.AsType[*panicked](err); ok {
				err = fmt.Errorf("the program panicked: %v", p.value)
			}
			if err != nil && !errors.Is(err, outcome.ErrRefused) && !errors.Is(err, outcome.ErrUnknown) || errors.Is(err, ErrUnknownSchema) {
				result.Lines[i].Problem, err = err.Error(), nil
			}
			return err
		})
	}
	return result, all.Wait()
}

func (d *Declaration) importLine(ctx context.Context, batch *ImportBatch, line []byte, result *ImportedLine) (err error) {
	defer func() {
		if value := recover(); value != nil { // It is in a conversion or a method of the program's.
			p, _ := value.(*panicked)
			err = cmp.Or(p, &panicked{value: value})
		}
	}()
	key, data, err := d.parseLine(line, batch.Ignore)
	if result.Key = key; err != nil {
		return err
	}
	name := string(key)
	s, err := enter(ctx, d, name, batch.Write)
	defer s.end()
	if err != nil {
		return err
	}
	session := s.Session
	change := func(old []byte) ([]byte, error) {
		next, err := d.edit(old, session.use(d), false, func(stored any) error {
			has, _ := d.forms[0].encode(stored) // One that cannot be encoded differs.
			switch {
			case old == nil:
				result.Effect = Added
			case bytes.Equal(has, data):
				result.Effect = Unchanged
			case batch.Replace:
				result.Effect = Replaced
			default:
				return errors.New("the table has another value under its key; to replace such values, pass --replace")
			}
			value, err := d.forms[0].decode(data)
			if err == nil {
				reflect.ValueOf(stored).Elem().Set(reflect.ValueOf(value).Elem())
			}
			return err
		})
		if err == nil && result.Effect == Unchanged {
			return old, nil
		}
		return next, cmp.Or(err, session.checkRoom(d, len(next) > len(old)))
	}
	switch {
	case batch.Write && len(d.indexes) > 0:
		return s.updateIndexed(ctx, d, name, false, change)
	case batch.Write:
		return s.update(ctx, d.key(name), false, change)
	}
	record, err := s.config.Store.Get(ctx, d.key(name))
	if err == nil {
		record.Value, err = change(valueOf(record))
	}
	if err == nil {
		_, err = d.entries(name, record.Value, s.use(d))
	}
	return err
}

// parseLine returns the key of a line, and its value encoded in d's own schema.
func (d *Declaration) parseLine(line []byte, ignore []string) (key, data []byte, _ error) {
	if !utf8.Valid(line) {
		return nil, nil, errors.New("it is not UTF-8; save the file in that encoding")
	}
	plain, err := parseStrictly(line)
	object, isObject := plain.(map[string]any)
	if err != nil || !isObject {
		return nil, nil, fmt.Errorf("it is not one whole JSON object, as `placewell export` or `jq -c` writes on each line: %w", cmp.Or(err, errors.New("it is another value")))
	}
	if key, err = keyIn(object); err != nil {
		return nil, nil, err
	}
	for name := range object {
		if !slices.Contains([]string{"key", "key_base64", "schema", "value"}, name) {
			return key, nil, fmt.Errorf(`it has %.80q, and a line has only "key", "schema" and "value"`, name)
		}
	}
	place, err := d.placeIn(object)
	if _, hasValue := object["value"]; !hasValue {
		err = errors.New(`it has no "value"`)
	}
	if err != nil {
		return key, nil, err
	}
	value := d.forms[place].zero()
	if err := (jsonReader{ignore}).read(d.forms[place].root, reflect.ValueOf(value).Elem(), object["value"]); err != nil {
		return key, nil, err
	}
	if data, err = d.forms[place].encode(value); err == nil {
		data, err = d.convert(data, place, 0)
	}
	return key, data, err
}

func keyIn(line map[string]any) ([]byte, error) {
	text, isText := line["key"].(string)
	encoded, isEncoded := line["key_base64"].(string)
	switch key, err := base64.StdEncoding.DecodeString(encoded); {
	case isText == isEncoded || err != nil:
		return nil, errors.New(`it needs either a "key" or a "key_base64", as a string`)
	case isText:
		return []byte(text), nil
	default:
		return key, nil
	}
}

// placeIn returns the place in d.forms of a line's schema. A line may leave that out only if the table has never had another.
func (d *Declaration) placeIn(line map[string]any) (int, error) {
	named, has := line["schema"]
	if !has && d.forms[0].Number == 0 {
		return 0, nil
	}
	var number uint64
	text, isNumber := named.(json.Number)
	if !isNumber || !readNumber(reflect.ValueOf(&number).Elem(), text) {
		return 0, fmt.Errorf(`it needs a number as its "schema"; that of the serving version is %d`, d.forms[0].Number)
	}
	place := slices.IndexFunc(d.forms, func(f *format) bool { return f.Number == number })
	if place < 0 {
		return 0, fmt.Errorf("it has schema %d, which the serving version neither declares nor converts from", number)
	}
	return place, nil
}
