package table

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// Only a type's own methods know what its bytes mean. All that the runtime can do is to have this build
// read the stored bytes and write them again, and to compare the two.

// A fidelity says how much of some stored bytes is in what this build writes for them. A greater one is worse.
type fidelity int

const (
	// faithful means that all of them are there, perhaps in another order or beside more.
	faithful fidelity = iota
	// altered means that something else stands for some of them. That may be a newer format, or a default for what was not understood.
	// A value that the build cannot read counts too. No program can have changed that, so a Put means to replace it.
	altered
	// lossy means that some are gone.
	lossy
)

// compareItems compares two items of CBOR. The bytes of MarshalBinary are one byte string.
func compareItems(stored, again []byte) fidelity {
	var x, y any
	if decoding.Unmarshal(stored, &x) != nil || decoding.Unmarshal(again, &y) != nil {
		return compareRaw(stored, again)
	}
	return compareValues(x, y)
}

// compareBytes goes by content in the formats that describe themselves, since their spelling varies between processes and libraries.
func compareBytes(stored, again []byte) fidelity {
	if isPermutation(stored, again) {
		return faithful
	}
	for _, parse := range []func([]byte) any{parseJSON, parseCBOR, parseGob} {
		if x, y := parse(stored), parse(again); x != nil && y != nil {
			return compareValues(x, y)
		}
	}
	return compareRaw(stored, again)
}

func compareRaw(stored, again []byte) fidelity {
	switch {
	case bytes.HasPrefix(again, stored) || isPermutation(stored, again):
		return faithful
	case len(again) < len(stored):
		return lossy
	}
	return altered
}

// isPermutation holds for a map that is written in any order, and for protobuf, which writes unknown fields last.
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

// compareValues compares what the parsers give.
func compareValues(stored, again any) fidelity {
	if again == nil {
		return missing(stored)
	}
	if reflect.TypeOf(stored) != reflect.TypeOf(again) {
		return altered
	}
	switch x := stored.(type) {
	case []byte:
		return compareBytes(x, again.([]byte))
	case string:
		return compareBytes([]byte(x), []byte(again.(string)))
	case map[string]any:
		return compareMaps(x, again.(map[string]any))
	case map[any]any:
		return compareMaps(x, again.(map[any]any))
	case []any:
		return compareLists(x, again.([]any))
	case cbor.Tag:
		if y := again.(cbor.Tag); x.Number == y.Number {
			return compareValues(x.Content, y.Content)
		}
	}
	if reflect.DeepEqual(stored, again) {
		return faithful
	}
	return altered
}

func compareMaps[K comparable](stored, again map[K]any) (worst fidelity) {
	for key, value := range stored {
		worst = max(worst, compareValues(value, again[key]))
	}
	return worst
}

func compareLists(stored, again []any) (worst fidelity) {
	if len(again) < len(stored) {
		return lossy
	}
	for i, value := range stored {
		worst = max(worst, compareValues(value, again[i]))
	}
	return worst
}

// missing judges the loss of a value. A zero may have been left out to save space, or may have been a pointer's.
func missing(stored any) fidelity {
	switch stored {
	case nil:
		return faithful
	case "", false, uint64(0), json.Number("0"):
		return altered
	}
	return lossy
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
	again    []byte
	value    any
	fidelity fidelity
}

func readAgain(p *part, stored []byte) *reading {
	r := &reading{stored: stored, value: p.unmarshal(stored), fidelity: altered}
	switch r.again = r.marshal(); {
	case bytes.Equal(r.again, stored):
		r.fidelity = faithful
	case r.again != nil:
		// A format that has gained a field is longer. Nothing else explains other bytes in the place of the stored ones.
		if r.fidelity = compareItems(stored, r.again); r.fidelity == altered && len(r.again) <= len(stored) {
			r.fidelity = lossy
		}
	}
	return r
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

func (r *reading) marshal() []byte {
	if r.value == nil {
		return nil
	}
	data, _ := guard(func([]byte) ([]byte, error) { return appendMarshalled(nil, reflect.ValueOf(r.value).Elem()) }, nil) // An error gives nil.
	return data
}

// variesAlike reports whether the methods write other bytes each time, as with a nonce, and as many as were stored.
// Their length is then all that can be compared. It takes up to the given number of samples.
func (r *reading) variesAlike(samples int) bool {
	lengths, varies := []int{len(r.again)}, false
	for ; samples > 0 && r.again != nil; samples-- {
		sample := r.marshal()
		if sample == nil {
			return false
		}
		lengths, varies = append(lengths, len(sample)), varies || !isPermutation(sample, r.again)
		// The stored bytes may be longer than any sample by chance, so the samples' own spread is allowed.
		if longest := slices.Max(lengths); varies && len(r.stored) <= 2*longest-slices.Min(lengths) {
			return true
		}
	}
	return false
}
