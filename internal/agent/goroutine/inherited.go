package goroutine

import (
	"context"
	"reflect"
	"runtime/pprof"
	"strings"
	"unsafe"
)

// A goroutine inherits nothing from the one that starts it but its profiler labels.
// Go has promised to keep the two functions that get and set them.

//go:linkname getLabels runtime/pprof.runtime_getProfLabel
func getLabels() unsafe.Pointer

//go:linkname setLabels runtime/pprof.runtime_setProfLabel
func setLabels(unsafe.Pointer)

// Labels is a goroutine's profiler labels at one moment, and so all its inherited values.
type Labels struct{ set unsafe.Pointer }

// CurrentLabels returns those of the calling goroutine.
func CurrentLabels() Labels { return Labels{getLabels()} }

// Restore gives the calling goroutine these labels.
func (l Labels) Restore() { setLabels(l.set) }

// An Inherited is a variable of which each goroutine has its own value. A goroutine begins with that of its parent.
type Inherited[T any] struct{ label string }

// NewInherited returns a variable that profiles show as the given label.
func NewInherited[T any](label string) Inherited[T] { return Inherited[T]{strings.Clone(label)} }

// A cell holds a value behind the text of its label. So the value lives for as long as some goroutine has it.
type cell[T any] struct {
	text  [1]byte
	value T
}

// Get returns the calling goroutine's value, or nil.
func (v Inherited[T]) Get() *T {
	if getLabels() == nil {
		return nil
	}
	var value *T
	pprof.ForLabels(onlyLabels, func(label, text string) bool {
		// A label that someone has copied lies elsewhere, and has no cell behind its text.
		if unsafe.StringData(label) == unsafe.StringData(v.label) && text == "1" {
			value = &(*cell[T])(unsafe.Pointer(unsafe.StringData(text))).value
		}
		return value == nil
	})
	return value
}

// Set changes the calling goroutine's value, and keeps its other labels.
// It returns ctx with them all, so that pprof.Do with that context keeps the value.
func (v Inherited[T]) Set(ctx context.Context, value T) context.Context {
	c := &cell[T]{[1]byte{'1'}, value}
	return addLabel(withOwnLabels{ctx}, v.label, unsafe.String(&c.text[0], len(c.text)))
}

// Clear leaves the calling goroutine with no value.
func (v Inherited[T]) Clear() { addLabel(onlyLabels, v.label, "0") }

func addLabel(ctx context.Context, label, text string) context.Context {
	ctx = pprof.WithLabels(ctx, pprof.Labels(label, text))
	pprof.SetGoroutineLabels(ctx)
	return ctx
}

// withOwnLabels is a context that has the labels of whichever goroutine asks. Package pprof reads labels only from a context.
type withOwnLabels struct{ context.Context }

var onlyLabels context.Context = withOwnLabels{context.Background()}

func (c withOwnLabels) Value(key any) any {
	if key != labelsKey {
		return c.Context.Value(key)
	}
	return reflect.NewAt(labelsType, getLabels()).Interface()
}

// labelsKey and labelsType are how package pprof keeps labels in a context. It exports neither.
var labelsKey, labelsType = func() (any, reflect.Type) {
	asked := &keyRecorder{Context: context.Background()}
	labelled := pprof.WithLabels(asked, pprof.Labels())
	return asked.key, reflect.TypeOf(labelled.Value(asked.key)).Elem()
}()

type keyRecorder struct {
	context.Context
	key any
}

func (r *keyRecorder) Value(key any) any {
	r.key = key
	return nil
}
