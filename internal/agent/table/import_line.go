package table

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"unicode/utf8"
)

// A line is one of an import's, which has been found good by itself.
type line struct {
	key []byte
	// data is its value as it is stored, in the schema at place in the declaration's forms.
	data  []byte
	place int
	// reader has made data of plain.
	reader jsonReader
	plain  any
}

// parseLine returns the key even with an error, if it can be read.
func (d *Declaration) parseLine(text []byte, ignore []string) (l line, _ error) {
	if !utf8.Valid(text) {
		return l, errors.New("it is not UTF-8, or has half of a character of UTF-16; save the file as UTF-8")
	}
	plain, err := parseStrictly(text)
	members, isObject := plain.(*object)
	if err != nil || !isObject {
		return l, fmt.Errorf("it is not one whole JSON object, as `placewell export` or `jq -c` writes on each line: %w", cmp.Or(err, errors.New("it is another value")))
	}
	if l.key, err = keyIn(members.values); err != nil {
		return l, err
	}
	for _, name := range members.names {
		if !slices.Contains([]string{"key", "key_base64", "schema", "exact", "value"}, name) {
			return l, fmt.Errorf(`it has %.80q, and a line has only "key", "schema", "exact" and "value"`, name)
		}
	}
	exact, isBool := members.values["exact"].(bool)
	if !isBool && members.values["exact"] != nil {
		return l, errors.New(`its "exact" is neither true nor false`)
	}
	var hasValue bool
	if l.plain, hasValue = members.values["value"]; !hasValue {
		return l, errors.New(`it has no "value"`)
	}
	if l.place, err = d.placeIn(members.values); err != nil {
		return l, err
	}
	l.reader = jsonReader{exact: exact, ignored: ignore}
	if err = l.read(d.forms[l.place]); err == nil {
		_, err = d.convert(l.data, l.place, 0)
	}
	return l, err
}

// read sets data, to a value that the program could have given to Put.
func (l *line) read(f *format) (err error) {
	if l.data, err = l.reader.read(nil, f.root, l.plain, true); err != nil {
		return err
	}
	value, err := f.decode(l.data)
	if err != nil {
		return err
	}
	encoded, err := f.encode(value)
	if !f.root.hides || !f.marshals {
		l.data = encoded // It has the fields that the line leaves out too.
	}
	return err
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
