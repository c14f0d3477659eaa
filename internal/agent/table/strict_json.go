package table

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
)

// An object is one of JSON, with its names in their order.
type object struct {
	names  []string
	values map[string]any
}

// MarshalJSON sorts the names, so that two objects can be compared.
func (o *object) MarshalJSON() ([]byte, error) { return json.Marshal(o.values) }

// sameJSON reports whether two values would be printed alike, but for the order of names.
func sameJSON(a, b any) bool {
	x, errX := json.Marshal(a)
	y, errY := json.Marshal(b)
	return errX == nil && errY == nil && bytes.Equal(x, y)
}

// escapes matches a surrogate pair, a surrogate that stands alone, or any other escape.
var escapes = regexp.MustCompile(`\\(?i:ud[89ab]..\\ud[c-f]..|(ud[89a-f]..)|.)`)

// parseStrictly returns one value, with each number as a json.Number and each object as an *object. Unlike package json, it refuses a name that an object has twice,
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
	case depth > maxNesting+2:
		return nil, errTooDeep
	case token == json.Delim('['):
		list := []any{}
		for err == nil && in.More() {
			token, err = nextJSON(in, depth+1)
			list = append(list, token)
		}
		return list, endJSON(in, err)
	case token == json.Delim('{'):
		o := &object{values: map[string]any{}}
		for err == nil && in.More() {
			token, err = in.Token()
			name, _ := token.(string)
			if _, twice := o.values[name]; twice && err == nil {
				err = fmt.Errorf("it has the name %.80q twice", name)
			}
			if err == nil {
				o.names = append(o.names, name)
				o.values[name], err = nextJSON(in, depth+1)
			}
		}
		return o, endJSON(in, err)
	}
	return token, nil
}

func endJSON(in *json.Decoder, err error) error {
	if err == nil {
		_, err = in.Token()
	}
	return err
}
