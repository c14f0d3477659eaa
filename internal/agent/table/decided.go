package table

import (
	"reflect"
	"slices"
	"strings"
	"time"
)

// A part that a conversion computes from `previous` is its own decision, and is neither overruled nor a reason
// to refuse a write. A part is known to be one if it comes out otherwise for some other `previous`.

// decided returns the parts of result that the conversion computes from previous. It gave result for source and previous.
// The trials are no previous, result itself, and other values in each field that the conversion changes or the other form lacks.
func (c crossing) decided(source, result, previous []byte) (decided parts) {
	given, stored := c.to.valueOf(result), c.to.valueOf(previous)
	try := func(previous []byte) {
		if other := c.try(source, previous); other != nil && !c.to.same(other, result) {
			decided = append(decided, differences("", c.to.valueOf(other), given)...)
		}
	}
	try(nil)
	try(result)
	var names []string
	changed := differences("", given, stored)
	for _, path := range changed {
		if name := fieldName(path); !slices.Contains(names, name) {
			names = append(names, name)
			try(c.to.varied(result, name, 10)) // Where previous has a nil, this has the default that took its place.
		}
	}
	eachUnmatched("", stored, c.from.typ, func(path string, _ reflect.Value, _ bool) { names = including(names, fieldName(path)) })
	for _, name := range names {
		try(c.to.varied(previous, name, 0))
		try(c.to.varied(previous, name, 10))
	}
	slices.Sort(decided)
	// To decide a list's length is not to decide its elements' fields, unless that length is a new one.
	return slices.DeleteFunc(slices.Compact(decided), func(path string) bool {
		return strings.HasSuffix(path, "[]") && !slices.ContainsFunc(changed, func(part string) bool { return within(path, part) })
	})
}

// fieldName returns the name of the innermost field on a path, or "". A recursive type has many paths, but few names.
func fieldName(path string) string {
	return strings.TrimRight(path[strings.LastIndexByte(path, '.')+1:], "[]"+keysOf)
}

// varied returns data with other values in the fields of that name, or in all of it for "". It is nil if those cannot be stored.
func (f *format) varied(data []byte, name string, bits int) (altered []byte) {
	defer func() { _ = recover() }() // A type's own methods may not expect a blank.
	value := f.valueOf(data)
	if name == "" {
		vary(value, bits)
	}
	eachUnmatched("", value, nil, func(path string, field reflect.Value, _ bool) {
		if fieldName(path) == name {
			vary(field, bits)
		}
	})
	altered, _ = f.encode(value.Addr().Interface())
	return altered
}

// vary makes the plain parts of v blank if bits is 0, and otherwise other than blank, with numbers of up to so many bits.
func vary(v reflect.Value, bits int) {
	switch {
	case bits == 0 && isLeaf(v.Type()):
		v.SetZero()
	case v.Type() == timeType:
		v.Set(reflect.ValueOf(time.Date(3000+bits, 1, 1, 0, 0, 0, 0, time.UTC)))
	case opaqueEncoder(v.Type()) != nil:
	case v.CanInt():
		v.SetInt(1<<min(bits, v.Type().Bits()-1) - 1)
	case v.CanUint():
		v.SetUint(1<<min(bits, v.Type().Bits()) - 1)
	case v.CanFloat():
		v.SetFloat(float64(int64(1)<<bits - 1))
	case v.Kind() == reflect.String:
		v.SetString(v.String() + "1")
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.Kind() == reflect.Struct:
		fields, _ := storedFields(v.Type(), "") // The declaration has checked them.
		for _, f := range fields {
			vary(v.FieldByIndex(f.index), bits)
		}
	default:
		eachInside("", v, func(_ string, part reflect.Value) { vary(part, bits) })
	}
}
