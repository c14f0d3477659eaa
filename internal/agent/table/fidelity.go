package table

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// Only a type's own methods know what its bytes mean. All that the runtime can do is to have this build read the stored
// bytes and write them again, and to compare the two. Bytes that differ prove nothing, whatever their length:
// they may be a later format or a new nonce, and they may be a default for what was not understood. Only the program can say.

// An Understander is a type that marshals itself, and says whether its methods read all that some stored bytes hold.
type Understander interface {
	Understands(stored []byte) bool
}

// A comparer with anyOrder is for methods that have been seen to write one value in several ways, as gob and protobuf write a map.
// It cannot tell those bytes from a list's, so a deploy that gives such a type other fields needs the operator's word.
type comparer struct{ anyOrder bool }

// holdsItem reports whether one item of CBOR has all of another. The bytes of MarshalBinary are one byte string.
func (c comparer) holdsItem(stored, again []byte) bool {
	var x, y any
	return bytes.Equal(stored, again) || decoding.Unmarshal(stored, &x) == nil && decoding.Unmarshal(again, &y) == nil && c.holdsValue(x, y)
}

// holdsBytes goes by content in the formats that describe themselves, since their spelling varies between processes and libraries.
func (c comparer) holdsBytes(stored, again []byte) bool {
	if bytes.Equal(stored, again) {
		return true
	}
	for _, parse := range []func([]byte) any{parseJSON, parseCBOR, parseGob} {
		if x, y := parse(stored), parse(again); x != nil && y != nil {
			return c.holdsValue(x, y)
		}
	}
	return c.anyOrder && isPermutation(stored, again)
}

func isPermutation(a, b []byte) bool {
	if len(a) != len(b) {
		return false
	}
	var counts [256]int
	for i := range a {
		counts[a[i]]++
		counts[b[i]]--
	}
	return counts == [256]int{}
}

// holdsValue compares what the parsers give. A map or a list may have gained members.
func (c comparer) holdsValue(stored, again any) bool {
	if stored == nil || reflect.TypeOf(stored) != reflect.TypeOf(again) {
		return stored == nil && again == nil
	}
	switch x := stored.(type) {
	case []byte:
		return c.holdsBytes(x, again.([]byte))
	case string:
		return comparer{}.holdsBytes([]byte(x), []byte(again.(string)))
	case map[string]any:
		return holdsMap(c, x, again.(map[string]any))
	case map[any]any:
		return holdsMap(c, x, again.(map[any]any))
	case []any:
		y := again.([]any)
		return len(y) >= len(x) && slices.EqualFunc(x, y[:len(x)], c.holdsValue)
	case cbor.Tag:
		y := again.(cbor.Tag)
		return x.Number == y.Number && c.holdsValue(x.Content, y.Content)
	}
	return reflect.DeepEqual(stored, again)
}

func holdsMap[K comparable](c comparer, stored, again map[K]any) bool {
	for key, value := range stored {
		if !c.holdsValue(value, again[key]) {
			return false
		}
	}
	return true
}

// parseJSON returns nil unless data is an object or an array.
func parseJSON(data []byte) (value any) {
	if text := bytes.TrimSpace(data); !json.Valid(text) || text[0] != '{' && text[0] != '[' {
		return nil
	}
	d := json.NewDecoder(bytes.NewReader(data))
	d.UseNumber()
	_ = d.Decode(&value) // It is valid.
	return value
}

// parseCBOR returns nil unless data is a map.
func parseCBOR(data []byte) any {
	var value map[any]any
	if decoding.Unmarshal(data, &value) != nil || value == nil {
		return nil
	}
	return value
}

// parseGob returns nil, or the values of a stream of package gob without their types. Each process numbers those as it meets them.
func parseGob(stream []byte) any {
	var values []any
	definesType := false
	for len(stream) > 0 {
		size, rest, ok := readGobUint(stream)
		if !ok || size > uint64(len(rest)) {
			return nil
		}
		id, body, ok := readGobUint(rest[:size])
		switch isDefinition := id&1 == 1; { // The lowest bit is the sign.
		case !ok:
			return nil
		case isDefinition:
			definesType = true
		default:
			values = append(values, body)
		}
		stream = rest[size:]
	}
	if !definesType || values == nil {
		return nil
	}
	return values
}

// readGobUint reads a byte below 128, or else a negated count and that many bytes.
func readGobUint(data []byte) (n uint64, rest []byte, ok bool) {
	if len(data) == 0 {
		return 0, nil, false
	}
	if data[0] < 0x80 {
		return uint64(data[0]), data[1:], true
	}
	size := int(-data[0])
	if size > 8 || size >= len(data) {
		return 0, nil, false
	}
	for _, b := range data[1 : 1+size] {
		n = n<<8 | uint64(b)
	}
	return n, data[1+size:], true
}

// A reading is what this build makes of the stored bytes of a value that marshals itself.
type reading struct {
	stored []byte
	// again is what it writes for them, or nil if it cannot read or write the value.
	again []byte
	// understood is set if that has all of the stored bytes, or if the type says that it has read them all.
	understood bool
}

func readAgain(p *part, stored []byte) *reading {
	r, value := &reading{stored: stored}, p.unmarshal(stored)
	if value != nil {
		_, _ = guard(func([]byte) (_ []byte, err error) { // An error or a panic leaves the bytes not understood.
			r.again, err = appendMarshalled(nil, reflect.ValueOf(value).Elem())
			r.understood = err == nil && (comparer{}.holdsItem(stored, r.again) || saysItUnderstands(value, stored) ||
				comparer{anyOrder: true}.holdsItem(stored, r.again) && writesAMap(p.typ) && varies(value))
			return nil, err
		}, nil)
	}
	return r
}

// varies reports whether a value's methods write it in more than one way.
func varies(value any) bool {
	first, err := cbor.Marshal(value)
	if err != nil {
		return false
	}
	for range marshalSamples {
		if sample, err := cbor.Marshal(value); err == nil && !bytes.Equal(sample, first) {
			return true
		}
	}
	return false
}

// saysItUnderstands asks a value about the bytes that its UnmarshalCBOR or UnmarshalBinary was given.
func saysItUnderstands(value any, item []byte) bool {
	asked, ok := value.(Understander)
	if !ok {
		return false
	}
	if _, isCBOR := value.(cbor.Unmarshaler); isCBOR {
		return asked.Understands(bytes.Clone(item))
	}
	var data []byte
	return decoding.Unmarshal(item, &data) == nil && asked.Understands(data)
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
