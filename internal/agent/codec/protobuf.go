package codec

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"unsafe"
)

// Generated protobuf messages are recognised and inspected by reflection, so
// that only a program that uses protobuf links it. They travel by structure like
// any struct, except for the runtime's bookkeeping and for oneofs, which are
// interfaces with a known list of implementations.

const protobufRuntime = "google.golang.org/protobuf/internal/impl"

func isProtobuf(t reflect.Type) bool {
	return t.NumField() > 0 && t.Field(0).Type.PkgPath() == protobufRuntime && t.Field(0).Type.Name() == "MessageState"
}

// IsProtobufScratch reports whether a field of a struct is the bookkeeping of a protobuf message, and no part of its value.
func IsProtobufScratch(t reflect.Type, f reflect.StructField) bool {
	return isProtobuf(t) && (f.Name == "state" || f.Name == "sizeCache")
}

func (c *compiler) emitProtobufField(p *program, message reflect.Type, f reflect.StructField, at uintptr, path string) error {
	o := op{offset: at, typ: f.Type}
	switch {
	case IsProtobufScratch(message, f):
		o.code = opScratch
	case f.Name == "extensionFields":
		o.code, o.custom = opCustom, noExtensions(f.Type)
	case f.Type.Kind() == reflect.Interface:
		o.code = opUnion
		for _, wrapper := range oneofWrappers(message) {
			if t := reflect.TypeOf(wrapper); t.Implements(f.Type) {
				variant, err := c.program(t, path)
				if err != nil {
					return err
				}
				o.variants = append(o.variants, variant)
			}
		}
		if len(o.variants) == 0 {
			return fmt.Errorf("%s cannot travel between processes: the cases of this oneof are unknown", path)
		}
	default:
		return c.emit(p, f.Type, at, path)
	}
	p.add(o)
	return nil
}

// oneofWrappers returns message.ProtoReflect().ProtoMessageInfo().OneofWrappers.
// The method names are constants, which lets the linker still drop the others.
func oneofWrappers(message reflect.Type) []any {
	method := reflect.New(message).MethodByName("ProtoReflect")
	if method.IsValid() {
		method = method.Call(nil)[0].Elem().MethodByName("ProtoMessageInfo")
	}
	if !method.IsValid() {
		return nil
	}
	field := method.Call(nil)[0].Elem().FieldByName("OneofWrappers")
	if !field.IsValid() {
		return nil
	}
	wrappers, _ := field.Interface().([]any)
	return wrappers
}

func noExtensions(fields reflect.Type) *custom {
	return &custom{
		append: func(buf []byte, v unsafe.Pointer) ([]byte, error) {
			if reflect.NewAt(fields, v).Elem().Len() > 0 {
				return buf, errors.New("a protobuf message with extensions set cannot travel; send its proto.Marshal bytes")
			}
			return buf, nil
		},
		decode: func(_ []byte, v unsafe.Pointer) error {
			reflect.NewAt(fields, v).Elem().SetZero()
			return nil
		},
	}
}

// unbox returns which variant a union holds, and a pointer to a copy of it.
func (o *op) unbox(union reflect.Value) (int, reflect.Value, error) {
	held := union.Elem()
	index := slices.IndexFunc(o.variants, func(p *program) bool { return p.typ == held.Type() })
	if index < 0 {
		return 0, held, fmt.Errorf("%s is not a case of the oneof %s", held.Type(), o.typ)
	}
	box := reflect.New(held.Type())
	box.Elem().Set(held)
	return index, box, nil
}
