package table

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/placewell/placewell/internal/cluster/schema"
)

// A jsonReader reverses Export, which only the program's types make possible: in JSON, text, bytes and a time look alike.
// It turns what parseStrictly gives straight into stored bytes, so a value that marshals itself keeps those of its line.
type jsonReader struct {
	// exact is Exported.Exact.
	exact bool
	// ignored has the paths of the fields to pass over, unless they are declared.
	ignored []string
	// held has the fields in the Rests of the record that is to be replaced.
	held map[heldField][]byte
	// wantsHeld is set once it has passed over a field that might be among those.
	wantsHeld bool
}

// read appends the stored form of plain. With fixed, that lies in no list, map or pointer.
func (r *jsonReader) read(buf []byte, p *part, plain any, fixed bool) (_ []byte, err error) {
	members, isObject := plain.(*object)
	list, isList := plain.([]any)
	text, isText := plain.(string)
	switch kind := p.typ.Kind(); {
	case p.isScalar || p.kind == reflect.Float32 || p.kind == reflect.Float64:
		v := reflect.New(p.typ).Elem()
		if err := readScalar(v, plain); err != nil {
			return nil, p.blame(err)
		}
		return encodeScalar(buf, v, 0)
	case p.elem == nil && p.members == nil:
		item, err := r.opaque(p, plain)
		return append(buf, item...), p.blame(err)
	case plain == nil && kind != reflect.Struct && kind != reflect.Array:
		return append(buf, cborNull), nil
	case kind == reflect.Pointer:
		return r.read(buf, p.elem, plain, false)
	case kind == reflect.Struct && isObject:
		return r.structure(buf, p, members, fixed)
	case kind == reflect.Map && isObject:
		return r.mapping(buf, p, members)
	case kind == reflect.Struct || kind == reflect.Map:
	case p.elem.isScalar && p.elem.typ.Kind() == reflect.Uint8 && isText:
		if data, err := base64.StdEncoding.DecodeString(text); err == nil && hasRoomFor(p.typ, len(data)) {
			return appendBytes(buf, data), nil
		}
	case isList && hasRoomFor(p.typ, len(list)):
		buf = appendHead(buf, cborArray, uint64(len(list)))
		for i := 0; i < len(list) && err == nil; i++ {
			buf, err = r.read(buf, p.elem, list[i], false)
		}
		return buf, err
	}
	return nil, p.blame(misfit(p.typ, plain))
}

func hasRoomFor(t reflect.Type, length int) bool {
	return t.Kind() == reflect.Slice || t.Len() == length
}

func misfit(t reflect.Type, plain any) error {
	text, _ := json.Marshal(plain) // It came from JSON.
	return fmt.Errorf("%.80s is no %s", text, t)
}

// structure leaves out the fields that the object does, so they read as zero.
func (r *jsonReader) structure(buf []byte, p *part, o *object, fixed bool) (_ []byte, err error) {
	entries := make([]entry, 0, len(o.names))
	for _, m := range p.inOrder {
		if plain, has := o.values[m.name]; has {
			e := entry{name: m.name}
			if e.value, err = r.read(nil, m.part, plain, fixed); err != nil {
				return nil, err
			}
			entries = append(entries, e)
		}
	}
	for _, name := range o.names {
		if _, declared := p.members[name]; declared {
			continue
		}
		path := schema.Path(p.path, name)
		if !slices.Contains(r.ignored, path) {
			return nil, fmt.Errorf("%s has no field %.80q; to leave that out, pass --ignore-field with the path %.200q", p.typ, name, path)
		}
		if !fixed && p.rest != nil { // A write carries the fields of any other struct by itself.
			r.wantsHeld = true
			if value := r.carried(path, o.values[name]); value != nil {
				entries = append(entries, entry{name, value})
			}
		}
	}
	return appendStruct(buf, entries), nil
}

// A heldField is a field in a Rest, with its value either as it is stored or as JSON.
type heldField struct{ path, stored, printed string }

// heldFields returns the stored value of each field that the given structs carry.
func heldFields(carriers []*node) map[heldField][]byte {
	held := map[heldField][]byte{}
	for _, n := range carriers {
		for _, e := range n.unknown {
			path := schema.Path(n.path, e.name)
			plain, _ := plainValue(e.value) // One that cannot be printed is in no line.
			printed, _ := json.Marshal(plain)
			held[heldField{path: path, stored: string(e.value)}], held[heldField{path: path, printed: string(printed)}] = e.value, e.value
		}
	}
	return held
}

// carried returns an ignored field as the record holds it, or nil. That stands for a program's copying of the struct's Rest.
func (r *jsonReader) carried(path string, plain any) []byte {
	printed, _ := json.Marshal(plain) // It came from JSON.
	if value := r.held[heldField{path: path, printed: string(printed)}]; value != nil {
		return value
	}
	stored, _ := appendExact(nil, plain) // What is malformed is in no record.
	return r.held[heldField{path: path, stored: string(stored)}]
}

func (r *jsonReader) mapping(buf []byte, p *part, o *object) ([]byte, error) {
	keys, elems := new(partWriter).field(p.typ.Key(), p.path), make(map[string][]byte, len(o.names))
	seen := map[any]bool{}
	for _, name := range o.names {
		key, err := r.key(keys, name)
		if err != nil {
			return nil, err
		}
		read := keys.unmarshal(key)
		if read == nil {
			return nil, p.blame(misfit(keys.typ, name))
		}
		value := reflect.ValueOf(read).Elem().Interface()
		if seen[value] {
			return nil, p.blame(fmt.Errorf("it has the key %.80q in two spellings", name))
		}
		seen[value] = true
		if elems[string(key)], err = r.read(nil, p.elem, o.values[name], false); err != nil {
			return nil, err
		}
	}
	buf = appendHead(buf, cborMap, uint64(len(elems)))
	for _, key := range slices.Sorted(maps.Keys(elems)) {
		buf = append(append(buf, key...), elems[key]...)
	}
	return buf, nil
}

// key reverses exporter.name.
func (r *jsonReader) key(keys *part, name string) ([]byte, error) {
	encoded, isRaw := strings.CutPrefix(name, rawName)
	switch marshals := marshallerOf(keys.typ) != nil; {
	case !marshals && keys.typ.Kind() == reflect.String:
		return r.read(nil, keys, name, false)
	case isRaw:
		key, err := appendRaw(nil, encoded)
		return key, keys.blame(err)
	case marshals && (r.exact || bytesName.MatchString(name)):
		return appendExactName(nil, name), nil
	}
	inexact := jsonReader{}
	key, err := inexact.read(nil, keys, name, false)
	plain, malformed := parseStrictly([]byte(diagnosed.ReplaceAllStringFunc(name, undiagnose)))
	if malformed != nil {
		return key, err
	}
	other, otherErr := inexact.read(nil, keys, plain, false)
	switch {
	case errors.Is(err, errAmbiguous):
		return nil, err
	case err != nil || errors.Is(otherErr, errAmbiguous):
		return other, otherErr
	case otherErr == nil && !bytes.Equal(key, other):
		return nil, keys.blame(ambiguous(keys.typ, name))
	}
	return key, nil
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
	return misfit(v.Type(), plain)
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
