package table

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/placewell/placewell/internal/cluster/schema"
)

// plainTypes has the types at which the description of a field can end, by their names there.
var plainTypes = func() map[string]reflect.Type {
	types := map[string]reflect.Type{timeType.String(): timeType, bigIntType.String(): bigIntType}
	for _, zero := range []any{false, "", 0, int8(0), int16(0), int32(0), int64(0), uint(0), uint8(0), uint16(0), uint32(0), uint64(0), float32(0), 0.0} {
		types[reflect.TypeOf(zero).String()] = reflect.TypeOf(zero)
	}
	return types
}()

// lackedType returns a type that is stored like the field at path, which only other builds declare.
// It returns nil if the field is not described, is recursive, or has a part that marshals itself.
func lackedType(lacked []schema.Field, path string) reflect.Type {
	i := slices.IndexFunc(lacked, func(f schema.Field) bool { return f.Path == path })
	if i < 0 {
		return nil
	}
	return describedType(lacked[i].Type, func() reflect.Type { return lackedStruct(lacked, path) })
}

func lackedStruct(lacked []schema.Field, path string) reflect.Type {
	var fields []reflect.StructField
	for _, f := range lacked {
		if name, isMember := f.NameIn(path); isMember {
			t := lackedType(lacked, f.Path)
			if t == nil {
				return nil
			}
			fields = append(fields, reflect.StructField{Name: fmt.Sprint("F", len(fields)), Type: t, Tag: reflect.StructTag("cbor:" + strconv.Quote(name+","))})
		}
	}
	return reflect.StructOf(fields)
}

// describedType reverses partWriter's description of a type, which stops at a struct.
func describedType(description string, structure func() reflect.Type) reflect.Type {
	around := func(elem string, of func(reflect.Type) reflect.Type) reflect.Type {
		if t := describedType(elem, structure); t != nil {
			return of(t)
		}
		return nil
	}
	prefix, elem, _ := strings.Cut(description, "]")
	key := plainTypes[strings.TrimPrefix(prefix, "map[")]
	length, notArray := strconv.Atoi(strings.TrimPrefix(prefix, "["))
	switch {
	case description == "struct":
		return structure()
	case strings.HasPrefix(description, "*"):
		return around(description[1:], reflect.PointerTo)
	case prefix == "[":
		return around(elem, reflect.SliceOf)
	case notArray == nil:
		return around(elem, func(t reflect.Type) reflect.Type { return reflect.ArrayOf(length, t) })
	case strings.HasPrefix(prefix, "map[") && key != nil:
		return around(elem, func(t reflect.Type) reflect.Type { return reflect.MapOf(key, t) })
	}
	return plainTypes[description]
}
