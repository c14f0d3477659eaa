package travel

import (
	"reflect"
	"slices"
)

// accessorsOf returns those methods of v, beyond comparedMethods, that by convention only
// report a fact. A signature cannot show that: Cancel() bool acts, and Wait() int blocks.
// Each name is a constant, or the linker would keep every exported method of the program.
func accessorsOf(v reflect.Value) []reflect.Value {
	return slices.DeleteFunc([]reflect.Value{
		v.MethodByName("Code"), v.MethodByName("ErrorCode"), v.MethodByName("ExitCode"), v.MethodByName("StatusCode"),
		v.MethodByName("HTTPCode"), v.MethodByName("HTTPStatusCode"), v.MethodByName("Status"), v.MethodByName("HTTPStatus"),
		v.MethodByName("GRPCStatus"), v.MethodByName("Kind"), v.MethodByName("Type"), v.MethodByName("Reason"),
		v.MethodByName("Message"), v.MethodByName("ErrorMessage"), v.MethodByName("Details"), v.MethodByName("Field"),
		v.MethodByName("Retryable"), v.MethodByName("IsRetryable"), v.MethodByName("Retriable"), v.MethodByName("RetryAfter"),
		v.MethodByName("Permanent"), v.MethodByName("NotFound"), v.MethodByName("IsNotFound"),
		v.MethodByName("String"), v.MethodByName("GoString"), v.MethodByName("MarshalJSON"), v.MethodByName("MarshalText"),
	}, func(method reflect.Value) bool {
		return !method.IsValid() || method.Type().NumIn() > 0 || method.Type().NumOut() == 0
	})
}

// otherMethodsAgree reports whether each exported method of original, beyond comparedMethods,
// is an accessor to which a copy gives the same answer. Is needs no comparison, since
// errors.Is asks a copy whether or not that is handed out.
func (l *link) otherMethodsAgree(original error) (agree bool) {
	safely(func() {
		theirs := withAllMethods(original)
		accessors := accessorsOf(theirs)
		known := len(accessors)
		for _, method := range append(slices.Clip(comparedMethods), matcherType) {
			if theirs.Type().Implements(method) {
				known++
			}
		}
		agree = known == theirs.NumMethod() && slices.EqualFunc(accessorsOf(withAllMethods(l.rebuild())), accessors, sameAnswer)
	})
	return agree
}

// withAllMethods returns err, or a pointer to a copy of it if it is not a pointer.
func withAllMethods(err error) reflect.Value {
	v := reflect.ValueOf(err)
	if v.Kind() == reflect.Pointer {
		return v
	}
	return addressable(v).Addr()
}

func sameAnswer(ours, theirs reflect.Value) bool {
	return slices.EqualFunc(ours.Call(nil), theirs.Call(nil), alike)
}
