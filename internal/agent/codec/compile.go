package codec

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"sync"
)

// compiled maps a reflect.Type to its *program, or to why it has none.
var compiled sync.Map

func compile(t reflect.Type) (*program, error) {
	result, ok := compiled.Load(t)
	if !ok {
		c := compiler{programs: map[reflect.Type]*program{}}
		if p, err := c.program(t, t.String()); err != nil {
			result = err
		} else {
			p.finishRoot()
			result = p
		}
		compiled.Store(t, result)
	}
	if p, ok := result.(*program); ok {
		return p, nil
	}
	return nil, result.(error)
}

// A compiler holds the programs of the types that one root type reaches,
// including unfinished ones, to which recursive types refer.
type compiler struct {
	programs map[reflect.Type]*program
	// plain prefers a type's structure to its methods, whatever pointers it hides.
	plain bool
	// within lists the types whose structure is being compiled for bothWays.
	within []reflect.Type
}

func (c *compiler) program(t reflect.Type, path string) (*program, error) {
	if p, ok := c.programs[t]; ok {
		return p, nil
	}
	p := newProgram(t)
	c.programs[t] = p
	return p, c.fill(p, path)
}

func (c *compiler) fill(p *program, path string) error {
	err := c.emit(p, p.typ, 0, path)
	p.finish()
	return err
}

// emit adds to p the ops for a t at offset. A type travels by its structure if
// it can, and else by its own methods for marshalling. One that hides a pointer may need either.
func (c *compiler) emit(p *program, t reflect.Type, offset uintptr, path string) error {
	custom := delegated(t)
	if custom == nil && marshaller(t) == nil {
		custom = c.bothWays(t)
	}
	if custom == nil {
		if custom = marshaller(t); custom == nil {
			return c.emitStructure(p, t, offset, path)
		}
		before, ops := maps.Clone(c.programs), append([]op(nil), p.ops...)
		if c.emitStructure(p, t, offset, path) == nil {
			if c.plain || !hidesPointer(t, false, map[hiding]bool{}) {
				return nil
			}
			custom = eitherWay(t, custom)
		}
		c.programs, p.ops = before, ops
	}
	p.add(op{code: opCustom, offset: offset, typ: t, custom: custom})
	return nil
}

func (c *compiler) emitStructure(p *program, t reflect.Type, offset uintptr, path string) (err error) {
	if reason := unfit(t); reason != "" {
		return fmt.Errorf("%s cannot travel between processes: %s %s", path, t, reason)
	}
	o := op{offset: offset, typ: t}
	switch t.Kind() {
	case reflect.Struct:
		return c.emitFields(p, t, offset, path)
	case reflect.Array:
		return c.emitArray(p, t, offset, path)
	case reflect.Bool:
		o.code, o.length = opBool, 1
	case reflect.String:
		o.code = opString
	case reflect.Slice:
		o.code = opSlice
		o.elem, err = c.program(t.Elem(), path+"[]")
	case reflect.Pointer:
		o.code = opPointer
		o.elem, err = c.program(t.Elem(), path)
	case reflect.Map:
		o.code, o.mover = opMap, moverOf(t)
		if o.key, err = c.program(t.Key(), path+"[key]"); err == nil {
			o.checksKeys, err = c.keyCheck(t.Key(), path+"[key]")
		}
		if err == nil {
			o.elem, err = c.program(t.Elem(), path+"[]")
		}
	default:
		o.code, o.length = opBytes, int(t.Size())
	}
	p.add(o)
	return err
}

func (c *compiler) emitFields(p *program, t reflect.Type, offset uintptr, path string) error {
	emit := func(f reflect.StructField, at uintptr, path string) error { return c.emit(p, f.Type, at, path) }
	if isProtobuf(t) {
		emit = func(f reflect.StructField, at uintptr, path string) error {
			return c.emitProtobufField(p, t, f, at, path)
		}
	}
	for f := range t.Fields() {
		if f.Name == "_" {
			continue
		}
		if err := emit(f, offset+f.Offset, path+"."+f.Name); err != nil {
			return err
		}
	}
	return nil
}

func (c *compiler) emitArray(p *program, t reflect.Type, offset uintptr, path string) error {
	if t.Len() == 0 {
		return nil
	}
	// The element's shared program may be unfinished, so it gets one of its own.
	elem := newProgram(t.Elem())
	if err := c.fill(elem, path+"[]"); err != nil || elem.size == 0 {
		return err
	}
	if elem.raw {
		p.add(op{code: opBytes, offset: offset, length: int(t.Size())})
	} else {
		p.add(op{code: opArray, offset: offset, length: t.Len(), elem: elem})
	}
	return nil
}

// unfit says why a t means nothing in another process, or returns "".
func unfit(t reflect.Type) string {
	switch t.Kind() {
	case reflect.Interface:
		return "is an interface; use a concrete type, or a struct with a pointer for each alternative"
	case reflect.Func:
		return "is a function"
	case reflect.Chan:
		return "is a channel"
	case reflect.Uintptr, reflect.UnsafePointer:
		return "is an address"
	}
	pkg := t.PkgPath()
	if t.Kind() == reflect.Struct && t.NumField() > 0 {
		pkg = cmp.Or(t.Field(0).PkgPath, pkg) // A type that is defined as another has that one's fields.
	}
	switch pkg {
	case "sync":
		return "coordinates the goroutines of one process"
	case "unique", "weak":
		return "depends on an address"
	case "hash/maphash":
		return "gives other hashes in each process; use a hash with a fixed algorithm, such as hash/fnv"
	}
	return ""
}
