package table

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"reflect"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// Methods that write one value in several ways may write the stored bytes back by chance. This file finds such types.
// What it finds only ever asks for a declaration, so a mistake here cannot make a write drop bytes that it does not write back.

// maxSampledBytes bounds the work that one write spends on looking for bytes that vary.
const maxSampledBytes = 32 << 10

var (
	// varyingTypes has the result of needsDeclaration for each type, and seenToVary the undeclared types that a write has found besides.
	varyingTypes, seenToVary sync.Map

	understanderType = reflect.TypeFor[Understander]()
)

// needsDeclaration reports whether a type lacks the method Understands, and shows by its fields or its zero that its bytes may vary.
func needsDeclaration(t reflect.Type) bool {
	needs, known := varyingTypes.Load(t)
	if !known {
		needs = !isSettled(t) && !reflect.PointerTo(t).Implements(understanderType) && mayVary(t)
		varyingTypes.Store(t, needs)
	}
	return needs.(bool)
}

func isSettled(t reflect.Type) bool { return slices.Contains(settledPackages, t.PkgPath()) }

// mayVary leaves out a map that is stored as JSON, since package json sorts its keys.
func mayVary(t reflect.Type) (may bool) {
	may = holdsKind(t, map[reflect.Type]bool{}, reflect.Map, reflect.Interface)
	defer func() { _ = recover() }() // as in blankOf
	zero := reflect.New(t).Interface()
	item, err := cbor.Marshal(zero)
	if err != nil {
		return may
	}
	data, _ := bytesGiven(zero, item)
	return may && !isJSON(data) || isGob(data) || varies(zero, marshalSamples)
}

func isJSON(data []byte) bool {
	text := bytes.TrimSpace(data)
	return json.Valid(text) && bytes.ContainsAny(text[:1], "{[n")
}

// isGob reports whether package gob reads data as one value of a type that it defines. Each process numbers those as it meets them.
func isGob(data []byte) bool {
	stream := bytes.NewReader(data)
	definesNone := len(data) == 0 || int(data[0]) == len(data)-1 // Each definition is a message, as the value is.
	return !definesNone && gob.NewDecoder(stream).DecodeValue(reflect.Value{}) == nil && stream.Len() == 0
}

func holdsKind(t reflect.Type, seen map[reflect.Type]bool, kinds ...reflect.Kind) bool {
	if seen[t] || t == timeType || t == bigIntType || isSettled(t) {
		return false
	}
	seen[t] = true
	switch kind := t.Kind(); {
	case slices.Contains(kinds, kind):
		return true
	case kind == reflect.Struct:
		return slices.ContainsFunc(slices.Collect(t.Fields()), func(f reflect.StructField) bool { return holdsKind(f.Type, seen, kinds...) })
	case kind == reflect.Pointer, kind == reflect.Slice, kind == reflect.Array:
		return holdsKind(t.Elem(), seen, kinds...)
	}
	return false
}

// seesVary samples a value of a type whose fields and zero showed nothing, as when its methods make a map of a list.
func (rd *reader) seesVary(t reflect.Type, value any, size int) bool {
	if _, seen := seenToVary.Load(t); seen {
		return true
	}
	if !holdsKind(t, map[reflect.Type]bool{}, reflect.Map, reflect.Interface, reflect.Slice) {
		return false
	}
	samples := min(marshalSamples, (maxSampledBytes-rd.sampled)/size)
	if rd.sampled += samples * size; samples == 0 || !varies(value, samples) {
		return false
	}
	if _, declares := value.(Understander); !declares {
		seenToVary.Store(t, true)
	}
	return true
}

// varies reports whether a value's methods write it in more than one way.
func varies(value any, samples int) bool {
	first, err := cbor.Marshal(value)
	if err != nil {
		return false
	}
	for range samples {
		if sample, err := cbor.Marshal(value); err == nil && !bytes.Equal(sample, first) {
			return true
		}
	}
	return false
}
