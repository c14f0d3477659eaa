package table

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/big"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/cluster/schema"
)

// This file reverses plainValue, which only the program's types make possible: in JSON, text, bytes and a time look alike.

// escapes matches a surrogate pair, a surrogate that stands alone, or any other escape.
var escapes = regexp.MustCompile(`\\(?i:ud[89ab]..\\ud[c-f]..|(ud[89a-f]..)|.)`)

// parseStrictly returns one value, with each number as a json.Number. Unlike package json, it refuses a name that an object has twice,
// and half of a surrogate pair, which that would replace.
func parseStrictly(text []byte) (any, error) {
	for _, match := range escapes.FindAllSubmatch(text, -1) {
		if match[1] != nil {
			return nil, fmt.Errorf("%s is only half of a character", match[0])
		}
	}
	in := json.NewDecoder(bytes.NewReader(text))
	in.UseNumber()
	value, err := nextJSON(in, 0)
	if err == nil && len(bytes.TrimSpace(text[in.InputOffset():])) > 0 {
		err = errors.New("more follows its end")
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return value, err
}

func nextJSON(in *json.Decoder, depth int) (any, error) {
	token, err := in.Token()
	switch {
	case err != nil:
		return nil, err
	case depth > maxNesting+1:
		return nil, errTooDeep
	case token == json.Delim('['):
		list := []any{}
		for err == nil && in.More() {
			token, err = nextJSON(in, depth+1)
			list = append(list, token)
		}
		return list, endJSON(in, err)
	case token == json.Delim('{'):
		object := map[string]any{}
		for err == nil && in.More() {
			token, err = in.Token()
			name, _ := token.(string)
			if _, twice := object[name]; twice && err == nil {
				err = fmt.Errorf("it has the name %.80q twice", name)
			}
			if err == nil {
				object[name], err = nextJSON(in, depth+1)
			}
		}
		return object, endJSON(in, err)
	}
	return token, nil
}

func endJSON(in *json.Decoder, err error) error {
	if err == nil {
		_, err = in.Token()
	}
	return err
}

// A jsonReader sets values from what parseStrictly gives. It passes over the fields with the paths in ignored, unless they are declared.
type jsonReader struct{ ignored []string }

func (r jsonReader) read(p *part, v reflect.Value, plain any) error {
	object, isObject := plain.(map[string]any)
	list, isList := plain.([]any)
	text, isText := plain.(string)
	switch kind := v.Kind(); {
	case p.isScalar || p.kind == reflect.Float32 || p.kind == reflect.Float64:
		return p.blame(readScalar(v, plain))
	case p.isTime || p.elem == nil && p.members == nil:
		return p.blame(readOpaque(p, v, plain))
	case plain == nil && kind != reflect.Struct && kind != reflect.Array:
		return nil
	case kind == reflect.Pointer:
		v.Set(reflect.New(p.typ.Elem()))
		return r.read(p.elem, v.Elem(), plain)
	case kind == reflect.Struct && isObject:
		return r.readStruct(p, v, object)
	case kind == reflect.Map && isObject:
		return r.readMap(p, v, object)
	case kind == reflect.Struct || kind == reflect.Map:
	case isText && p.elem.isScalar && p.elem.typ.Kind() == reflect.Uint8:
		data, err := base64.StdEncoding.DecodeString(text)
		if err == nil && resize(v, len(data)) {
			copy(v.Bytes(), data)
			return nil
		}
	case isList && resize(v, len(list)):
		for i, item := range list {
			if err := r.read(p.elem, v.Index(i), item); err != nil {
				return err
			}
		}
		return nil
	}
	return p.blame(misfit(v, plain))
}

// resize makes a slice, and reports whether that or an array has the length.
func resize(v reflect.Value, length int) bool {
	if v.Kind() == reflect.Slice {
		v.Set(reflect.MakeSlice(v.Type(), length, length))
	}
	return v.Len() == length
}

func misfit(v reflect.Value, plain any) error {
	text, _ := json.Marshal(plain) // It came from JSON.
	return fmt.Errorf("%.80s is no %s", text, v.Type())
}

func (r jsonReader) readStruct(p *part, v reflect.Value, object map[string]any) error {
	for _, name := range slices.Sorted(maps.Keys(object)) {
		if m, declared := p.members[name]; declared {
			if err := r.read(m.part, v.FieldByIndex(m.index), object[name]); err != nil {
				return err
			}
		} else if path := schema.Path(p.path, name); !slices.Contains(r.ignored, path) {
			return fmt.Errorf("%s has no field %.80q; to leave that out, pass --ignore-field with the path %.200q", p.typ, name, path)
		}
	}
	return nil
}

// diagnosed matches what cbor.Diagnose writes and JSON lacks, and also each string, so that nothing is matched within one.
var diagnosed = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|h'[0-9a-f]*'|-?Infinity`)

func undiagnose(match string) string {
	if digits, isBytes := strings.CutPrefix(match, "h'"); isBytes {
		data, _ := hex.DecodeString(strings.TrimSuffix(digits, "'")) // What is malformed will fit no type.
		return strconv.Quote(base64.StdEncoding.EncodeToString(data))
	}
	if match[0] != '"' {
		return strconv.Quote(match)
	}
	return match
}

func (r jsonReader) readMap(p *part, v reflect.Value, object map[string]any) error {
	v.Set(reflect.MakeMapWithSize(p.typ, len(object)))
	keys := new(partWriter).field(p.typ.Key(), p.path)
	for name, item := range object {
		key, elem := reflect.New(p.typ.Key()).Elem(), reflect.New(p.typ.Elem()).Elem()
		err := r.read(keys, key, name)
		if err != nil {
			if plain, malformed := parseStrictly([]byte(diagnosed.ReplaceAllStringFunc(name, undiagnose))); malformed == nil {
				err = r.read(keys, key, plain)
			}
		}
		if err == nil && v.MapIndex(key).IsValid() {
			err = p.blame(fmt.Errorf("it has the key %.80q in two spellings", name))
		}
		if err == nil {
			err = r.read(p.elem, elem, item)
		}
		if err != nil {
			return err
		}
		v.SetMapIndex(key, elem)
	}
	return nil
}

var namedFloats = map[string]float64{"NaN": math.NaN(), "Infinity": math.Inf(1), "-Infinity": math.Inf(-1)}

func readScalar(v reflect.Value, plain any) error {
	switch plain := plain.(type) {
	case bool:
		if v.Kind() == reflect.Bool {
			v.SetBool(plain)
			return nil
		}
	case string:
		if v.Kind() == reflect.String {
			v.SetString(storedText(plain))
			return nil
		}
		if f, named := namedFloats[plain]; named && v.CanFloat() {
			v.SetFloat(f)
			return nil
		}
	case json.Number:
		if readNumber(v, plain) {
			return nil
		}
	}
	return misfit(v, plain)
}

// readNumber takes 12.0 for an integer too, since some tools write every number so.
func readNumber(v reflect.Value, number json.Number) bool {
	text := string(number)
	if whole, fraction, _ := strings.Cut(text, "."); !v.CanFloat() && strings.Trim(fraction, "0") == "" {
		text = whole
	}
	switch {
	case v.CanInt():
		n, err := strconv.ParseInt(text, 10, v.Type().Bits())
		v.SetInt(n)
		return err == nil
	case v.CanUint():
		n, err := strconv.ParseUint(text, 10, v.Type().Bits())
		v.SetUint(n)
		return err == nil
	case v.CanFloat():
		f, err := strconv.ParseFloat(text, v.Type().Bits())
		v.SetFloat(f)
		return err == nil
	}
	return false
}

// readOpaque sets a time, or a value that marshals itself. Nothing says whether such a value stores text or bytes, so both are tried.
func readOpaque(p *part, v reflect.Value, plain any) error {
	var z zone
	text, isText := plain.(string)
	if before, name, hasZone := strings.Cut(text, "["); p.isTime && hasZone && strings.HasSuffix(name, "]") {
		text, z = before, zone{zoneOfDatabase, strings.TrimSuffix(name, "]")}
		if _, known := locations.Load(z.name); !known && !strings.Contains(z.name, "/") {
			if _, err := time.LoadLocation(z.name); err != nil {
				z.kind = zoneOfOffset
			}
		}
		plain = text
	}
	candidates := []any{untyped(plain)}
	if data, err := base64.StdEncoding.DecodeString(text); isText && err == nil && p.typ != timeType {
		if candidates = append(candidates, data); slices.Equal(marshallerOf(p.typ), marshallers[1]) {
			candidates = candidates[1:]
		}
	}
	for _, candidate := range candidates {
		prefix, err1 := appendZone(nil, z)
		data, err2 := cbor.Marshal(candidate)
		if v.SetZero(); errors.Join(err1, err2) == nil && (&decoder{data: append(prefix, data...)}).byKind(p, v, false) == nil && standsFor(p, v, plain) {
			return nil
		}
	}
	return misfit(v, plain)
}

// standsFor reports whether v would be exported as plain. That shows whether methods for CBOR have understood what they were given.
func standsFor(p *part, v reflect.Value, plain any) bool {
	if p.isTime || !slices.Equal(marshallerOf(p.typ), marshallers[0]) {
		return true
	}
	data, err1 := cbor.Marshal(v.Addr().Interface())
	if err1 != nil {
		return false
	}
	again, err1 := plainValue(data)
	got, err2 := json.Marshal(again)
	want, err3 := json.Marshal(plain)
	return errors.Join(err1, err2, err3) == nil && bytes.Equal(got, want)
}

// untyped returns a value that the CBOR library encodes as plainValue's argument most likely was.
func untyped(plain any) any {
	switch plain := plain.(type) {
	case string:
		return storedText(plain)
	case json.Number:
		if n, isInteger := new(big.Int).SetString(string(plain), 10); isInteger {
			return n
		}
		f, _ := plain.Float64() // One that is out of range does not stand for plain.
		return f
	case []any:
		list := make([]any, len(plain))
		for i, item := range plain {
			list[i] = untyped(item)
		}
		return list
	case map[string]any:
		object := make(map[string]any, len(plain))
		for name, item := range plain {
			object[storedText(name)] = untyped(item)
		}
		return object
	}
	return plain
}
