package travel

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
)

// A typeID is a digest of a type's package and name. Types that functions declare can share one,
// so it only ever leads to an alarm, or to a declared type, of which no two may share one.
type typeID uint64

// A shape stands for an undeclared type, which the receiver cannot look up. With it,
// the receiver can tell that the type does not implement an interface that errors.As asks for.
type shape struct {
	Name string
	// Methods has a digest of each exported method's name and signature. The
	// others cannot be listed, so it has a digest of each package that could declare one.
	Methods []uint64
}

type typeFacts struct {
	id    typeID
	shape *shape
}

// knownTypes maps a reflect.Type to its typeFacts.
var knownTypes sync.Map

func idOf(t reflect.Type) typeID    { return factsOf(t).id }
func shapeOf(t reflect.Type) *shape { return factsOf(t).shape }

func factsOf(t reflect.Type) typeFacts {
	facts, ok := knownTypes.Load(t)
	if !ok {
		id := typeID(digestOf(named(t).PkgPath() + " " + t.String()))
		facts, _ = knownTypes.LoadOrStore(t, typeFacts{id, &shape{spell(t), digestMethods(t)}})
	}
	return facts.(typeFacts)
}

func digestMethods(t reflect.Type) (digests []uint64) {
	for m := range t.Methods() {
		if !m.IsExported() { // Only an interface lists these.
			digests = append(digests, digestOf(m.PkgPath))
			continue
		}
		in := slices.Collect(m.Type.Ins())
		if t.Kind() != reflect.Interface {
			in = in[1:] // The first is the receiver.
		}
		digests = append(digests, digestOf(fmt.Sprint(m.Name, in, m.Type.IsVariadic(), slices.Collect(m.Type.Outs()))))
	}
	if t.Kind() != reflect.Interface {
		for _, source := range addEmbedded(nil, named(t)) {
			digests = append(digests, digestOf(source.PkgPath()))
		}
	}
	return digests
}

// addEmbedded adds t to a list, and each type whose methods it gets by embedding.
func addEmbedded(list []reflect.Type, t reflect.Type) []reflect.Type {
	if slices.Contains(list, t) {
		return list
	}
	list = append(list, t)
	if t.Kind() == reflect.Struct {
		for f := range t.Fields() {
			if f.Anonymous {
				list = addEmbedded(list, named(f.Type))
			}
		}
	}
	return list
}

func (s *shape) mayImplement(want reflect.Type) bool {
	return !slices.ContainsFunc(shapeOf(want).Methods, func(method uint64) bool { return !slices.Contains(s.Methods, method) })
}

// spell returns t as a program writes it. No program can import package main.
func spell(t reflect.Type) string {
	if named(t).PkgPath() == "main" {
		return strings.Replace(t.String(), "main.", "", 1)
	}
	return t.String()
}

// named returns the type that declares t's methods.
func named(t reflect.Type) reflect.Type {
	if t.Kind() == reflect.Pointer {
		return t.Elem()
	}
	return t
}
