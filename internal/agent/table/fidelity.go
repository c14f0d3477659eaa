package table

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// Only a type's own methods know what its bytes mean. A build understands some stored bytes if the type says so, if that very
// build wrote them, or if it writes them all back, and not by chance. Bytes that differ prove nothing: they may be a later
// format or a new nonce, and they may be a default for what was not understood.

// An Understander is a type that marshals itself, and says whether its methods read all that some stored bytes hold.
type Understander interface {
	Understands(stored []byte) bool
}

// A reading is what this build makes of the stored bytes of a value that marshals itself.
type reading struct {
	stored []byte
	// again is what it writes for them, or nil if it cannot read or write the value.
	again      []byte
	understood bool
}

// A reader makes the readings of one write.
type reader struct {
	// own names the types that no other build has written, as in schema.Use.
	own []string
	// sampled is how many bytes it has marshalled to see whether they vary.
	sampled int
}

func (rd *reader) readAgain(p *part, stored []byte) *reading {
	r, value := &reading{stored: stored}, p.unmarshal(stored)
	if value != nil {
		_, _ = guard(func([]byte) (_ []byte, err error) { // An error or a panic leaves the bytes not understood.
			r.again, err = appendMarshalled(nil, reflect.ValueOf(value).Elem())
			r.understood = err == nil && rd.understands(p.typ, value, r)
			return nil, err
		}, nil)
	}
	return r
}

func (rd *reader) understands(t reflect.Type, value any, r *reading) bool {
	switch {
	case saysItUnderstands(value, r.stored):
		return true
	case needsDeclaration(t):
		return slices.Contains(rd.own, t.String())
	}
	// A type is also sampled where the bytes differ, so that its later writes are not left to chance.
	return !rd.seesVary(t, value, len(r.again)) && writesBack(value, r.stored, r.again)
}

// saysItUnderstands asks a value about the bytes that its UnmarshalCBOR or UnmarshalBinary was given.
func saysItUnderstands(value any, item []byte) bool {
	asked, ok := value.(Understander)
	if !ok {
		return false
	}
	data, ok := bytesGiven(value, item)
	return ok && asked.Understands(data)
}

// bytesGiven returns a copy of what a value's methods are given of its stored item.
func bytesGiven(value any, item []byte) (data []byte, ok bool) {
	if _, isCBOR := value.(cbor.Unmarshaler); isCBOR {
		return bytes.Clone(item), true
	}
	ok = decoding.Unmarshal(item, &data) == nil
	return data, ok
}

// writesBack reports whether the item again has all of stored, in the same order.
func writesBack(value any, stored, again []byte) bool {
	if bytes.Equal(stored, again) {
		return true
	}
	_, isCBOR := value.(cbor.Unmarshaler)
	x, _ := bytesGiven(value, stored)
	y, _ := bytesGiven(value, again)
	return !isCBOR && json.Valid(x) && json.Valid(y) && onlyAddsMembers(x, y)
}

// onlyAddsMembers reports whether some valid JSON is another text, with members added to its objects. It passes over no stored
// byte but the spaces between values, so a type that stores JSON can gain a field and declare nothing.
func onlyAddsMembers(stored, again []byte) bool {
	if bytes.Equal(stored, again) {
		return true
	}
	kind, x := jsonMembers(stored)
	otherKind, y := jsonMembers(again)
	if kind == 0 || kind != otherKind || kind == '[' && len(x) != len(y) {
		return false
	}
	for _, member := range x {
		i := slices.IndexFunc(y, func(other entry) bool { return other.name == member.name })
		if i < 0 || !onlyAddsMembers(member.value, y[i].value) {
			return false
		}
		y = y[i+1:]
	}
	return true
}

// jsonMembers returns the opening bracket of a valid object or array, and its members in order. For any other value it returns 0.
func jsonMembers(text []byte) (kind json.Delim, members []entry) {
	d := json.NewDecoder(bytes.NewReader(text))
	token, _ := d.Token() // The text is valid, here and below.
	for kind, _ = token.(json.Delim); kind != 0 && d.More(); {
		var name []byte
		if start := d.InputOffset(); kind == '{' {
			_, _ = d.Token()
			name = bytes.TrimLeft(text[start:d.InputOffset()], ", \t\r\n")
		}
		var value json.RawMessage
		_ = d.Decode(&value)
		members = append(members, entry{string(name), value})
	}
	return kind, members
}

// unmarshal returns a pointer to the value, or nil if p's methods do not read data.
func (p *part) unmarshal(data []byte) any {
	value := reflect.New(p.typ).Elem()
	_, err := guard(func(data []byte) ([]byte, error) { return nil, (&decoder{data: data}).part(p, value, true) }, bytes.Clone(data))
	if err != nil {
		return nil
	}
	return value.Addr().Interface()
}
