package travel

import (
	"cmp"
	"crypto/elliptic"
	"errors"
	"reflect"
	"runtime"
	"slices"

	"github.com/placewell/placewell/internal/base/outcome"
)

// A value is the copy of part of an error. Its type is known from where it lies, and
// the zero value stands for that type's.
type value struct {
	Form form
	Data []byte
	// Elems are the fields of a struct, the elements of a list, the keys and elements
	// of a map in turn, or what a pointer or an interface holds.
	Elems []value
	// Number is as the form says.
	Number int64
	// Variable is set for a pointer to a variable of the binary.
	Variable variable
	// Holders is set for a pointer to a sentinel that was made at run time, as in a link.
	Holders []int64
	Error   *link
	// Arrived marks an error that had already travelled. It stays a link, as its holder knew it.
	Arrived bool
}

type form uint8

const (
	formZero      form = iota
	formEncoded        // Data is from the codec.
	formComposite      // It is in Elems. For an interface, Number is the place of the type.
	formNumber         // Number is a uintptr.
	formCode           // Number is the place of a uintptr that points into code, as in a stack trace.
	formType           // Number is the place of the type that a pointer describes.
	formCurve          // Number is an index in curves.
	formClosed         // It is a sync.Once that has run, or an HTTP body.
	formError          // Error is an error in an interface.
	formCause          // Number is an index in Causes, so that a chain does not double at each level.
)

// A budget holds all of one error to the limits.
type budget struct{ links, depth int }

func capture(err error) *link { return (&budget{links: maxLinks}).capture(err) }

func (b *budget) capture(err error) *link {
	if a, ok := err.(arrived); ok {
		return a.tree()
	}
	b.links--
	v := reflect.ValueOf(err)
	l := &link{Type: placeOfType(v.Type()), Text: textOf(err), Holders: holdersOf(v)}
	l.Timeout, l.Temporary, _ = timingOf(err)
	safely(func() {
		l.Refused, l.Unknown = outcome.Retryable(err), errors.Is(err, outcome.ErrUnknown)
		m, ok := err.(matcher)
		l.Refusal = same(err, outcome.ErrRefused) || ok && m.Is(outcome.ErrRefused)
	})
	c := copier{budget: b, link: l, causes: causesOf(err)}
	for _, cause := range c.causes {
		if b.links > 0 {
			l.Causes = append(l.Causes, b.capture(cause))
		}
	}
	c.causes = c.causes[:len(l.Causes)]
	l.Value = c.root(v)
	l.Exact = c.holdsSentinel && !anonymous[v.Type()] && !l.agrees()
	// A whole copy is never withheld, since its text may depend on the time or an address.
	l.Withheld = (l.Lost != "" || c.stoodIn) && !l.agrees() || l.Lost != "" && !l.otherMethodsAgree(err)
	return l
}

// A copier takes the value of one link. Each of the error's fields travels whole, or not at all.
type copier struct {
	*budget
	link   *link
	causes []error // the originals of link.Causes
	// room is the bytes left for the present field. It is negative once that is lost.
	room int
	// These are set if some error within will arrive as a stand-in, or is maybeSentinel.
	stoodIn, holdsSentinel bool
}

func (c *copier) root(v reflect.Value) (root value) {
	t := v.Type()
	switch {
	case t.Kind() == reflect.Pointer && !v.IsNil():
		return value{Form: formComposite, Variable: variableOf(v), Elems: []value{c.root(v.Elem())}}
	case t.Kind() != reflect.Struct:
		return c.field(t.String(), private(v, false))
	}
	if v = addressable(v); planOf(t).codec != nil {
		if root = c.field(t.String(), private(v, false)); root.Form != formZero {
			return root
		}
		c.link.Lost = "" // Its smaller fields may still fit.
	}
	root = value{Form: formComposite, Elems: make([]value, t.NumField())}
	for i, field := range privateFields(v) {
		switch {
		case isMutex(t.Field(i).Type):
		case t.Field(i).Type != onceType:
			root.Elems[i] = c.field(t.Field(i).Name, field)
		case !field.IsZero():
			root.Elems[i].Form = formClosed
		}
	}
	return root
}

func (c *copier) field(name string, v reflect.Value) value {
	c.room = maxField
	var taken value
	whole := false
	safely(func() { taken, whole = c.take(v), c.room >= 0 })
	if !whole {
		c.link.Lost = cmp.Or(c.link.Lost, name)
		return value{}
	}
	return taken
}

func (c *copier) lose() value {
	c.room = -1
	return value{}
}

// take takes a value that private has returned, or a part of one.
func (c *copier) take(v reflect.Value) value {
	if c.room--; !v.IsValid() || c.room < 0 || c.depth >= maxDepth {
		return c.lose()
	}
	c.depth++
	defer func() { c.depth-- }()
	switch p := planOf(v.Type()); {
	case p.codec != nil:
		var data []byte
		encoded := false
		safely(func() { // It may run a type's own methods.
			var err error
			data, err = p.codec.Append(nil, addressable(v))
			encoded = err == nil
		})
		if c.room -= len(data); !encoded {
			return c.lose()
		}
		return value{Form: formEncoded, Data: data}
	case p.live && (c.room < maxField-1 || !v.IsZero()): // Only a field of the error itself is safe to test.
		return c.lose()
	case p.live:
		return value{}
	case v.Kind() == reflect.Struct:
		return c.takeStruct(addressable(v))
	case v.Kind() != reflect.Array && v.IsZero():
		return value{}
	case isDescriptor(v.Type()) && typeAt(place(v.UnsafePointer())) == nil: // It was made at run time.
		return c.lose()
	case isDescriptor(v.Type()):
		return value{Form: formType, Number: place(v.UnsafePointer())}
	}
	taken := value{Form: formComposite}
	switch v.Kind() {
	case reflect.Uintptr:
		if runtime.FuncForPC(uintptr(v.Uint())) != nil {
			return value{Form: formCode, Number: int64(v.Uint()) - origin()}
		}
		return value{Form: formNumber, Number: int64(v.Uint())}
	case reflect.Interface:
		return c.takeInterface(v)
	case reflect.Pointer:
		target := v.Elem()
		if taken.Variable = variableOf(v); taken.Variable.Place != 0 {
			target = private(target, false)
		}
		taken.Holders, taken.Elems = holdersOf(v), []value{c.take(target)}
	case reflect.Slice, reflect.Array:
		for i := 0; i < v.Len() && c.room >= 0; i++ {
			taken.Elems = append(taken.Elems, c.take(v.Index(i)))
		}
	case reflect.Map:
		for entry := v.MapRange(); c.room >= 0 && entry.Next(); {
			taken.Elems = append(taken.Elems, c.take(entry.Key()), c.take(entry.Value()))
		}
	default:
		return c.lose()
	}
	return taken
}

func (c *copier) takeStruct(v reflect.Value) value {
	taken, exchange := value{Form: formComposite, Elems: make([]value, v.NumField())}, isExchange(v.Type())
	for i := range taken.Elems {
		switch field := exposed(v.Field(i)); {
		case exchange && field.Type() == bodyType && !field.IsNil():
			taken.Elems[i].Form = formClosed
		case exchange && slices.Contains([]reflect.Kind{reflect.Interface, reflect.Func, reflect.Chan}, field.Kind()):
		default:
			taken.Elems[i] = c.take(field)
		}
	}
	return taken
}

func (c *copier) takeInterface(v reflect.Value) value {
	held := v.Elem()
	switch x := held.Interface().(type) {
	case error:
		return c.takeError(x, v.Type())
	case elliptic.Curve:
		if i := slices.Index(curves(), any(x)); i >= 0 {
			return value{Form: formCurve, Number: int64(i)}
		}
	}
	if typeAt(placeOfType(held.Type())) != held.Type() { // It was made at run time.
		return c.lose()
	}
	return value{Form: formComposite, Number: placeOfType(held.Type()), Elems: []value{c.take(held)}}
}

// takeError takes an error that lies in an interface of the given type.
func (c *copier) takeError(err error, holder reflect.Type) value {
	var taken value
	var inner *link
	if i := slices.IndexFunc(c.causes, func(cause error) bool { return same(cause, err) }); i >= 0 {
		inner, taken = c.link.Causes[i], value{Form: formCause, Number: int64(i)}
	} else if c.links > 0 {
		inner = c.capture(err)
		taken = value{Form: formError, Error: inner}
	} else {
		return c.lose()
	}
	c.holdsSentinel = c.holdsSentinel || inner.maybeSentinel()
	_, stands := err.(timed) //nolint:errorlint // it is about this error, not its chain
	_, travelled := err.(arrived)
	if taken.Arrived = travelled && !stands; !taken.Arrived && (inner.Withheld || inner.Refusal) {
		if c.stoodIn = true; !reflect.TypeOf(inner.standIn()).AssignableTo(holder) {
			return c.lose()
		}
	}
	return taken
}

// addressable returns v, or a copy of it, whose fields can be exposed.
func addressable(v reflect.Value) reflect.Value {
	if v.CanAddr() {
		return v
	}
	copied := reflect.New(v.Type()).Elem()
	copied.Set(v)
	return copied
}

// exposed gives access to a field even if it is unexported.
func exposed(field reflect.Value) reflect.Value {
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()
}
