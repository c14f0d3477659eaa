package placewell

import (
	"reflect"

	"github.com/placewell/placewell/internal/agent/travel"
	"github.com/placewell/placewell/internal/base/outcome"
)

// Sentinel declares an error that callers look for with errors.Is, and returns it.
// Call it for a package-level variable, beside the contracts that return the error:
//
//	var ErrNoCustomer = placewell.Sentinel(errors.New("no such customer"))
//	var _ = placewell.Sentinel(redis.Nil) // another package's
//
// An error crosses a call as its text and as what is declared. If errors.Is is asked about
// an undeclared error that the original may have matched, it panics and says what to write.
// The errors of Placewell, and the common ones of the standard library, are declared already.
func Sentinel[E error](err E) E {
	travel.DeclareSentinel(err)
	return err
}

// ErrorType declares a type that callers look for with errors.As, which then gives a copy.
// It is an error at start-up unless E is an error that is valid as a method's result.
//
//	var _ = placewell.ErrorType[*SoldOut]()
//
// An interface is found through the declared types that implement it. E need be
// an interface only to have errors that have their own As method asked for one.
func ErrorType[E any]() struct{} {
	travel.DeclareType(reflect.TypeFor[E]())
	return struct{}{}
}

// ErrorTypeOf is ErrorType for a type that its package does not export.
//
//	var _ = placewell.ErrorTypeOf(status.Error(codes.Unknown, "")) // gRPC's
func ErrorTypeOf(example error) struct{} {
	travel.DeclareType(reflect.TypeOf(example))
	return struct{}{}
}

// ErrorTypeVia is ErrorType for a type that is not valid as a result, since it holds an interface, a
// lock or a function. It crosses as the F that to makes of it, and errors.As gives what from makes of that.
//
//	type coded struct {
//		Code  connect.Code
//		Cause error
//	}
//
//	var _ = placewell.ErrorTypeVia(
//		func(e *connect.Error) coded { return coded{e.Code(), e.Unwrap()} },
//		func(c coded) *connect.Error { return connect.NewError(c.Code, c.Cause) })
func ErrorTypeVia[E error, F any](to func(E) F, from func(F) E) struct{} {
	travel.DeclareTypeVia(to, from)
	return struct{}{}
}

var (
	// ErrRefused matches the error of a call or table operation that provably
	// never started. A refusal that a method returns to its own caller no longer
	// matches, since that call did run; use Retryable to ask about the cause.
	ErrRefused = outcome.ErrRefused
	// ErrUnknown matches the error of a call or write that may have run, once.
	// The request remembers it, whatever the program does with the error: the client is
	// told unknown, unless the handler calls Succeed and answers with a status below 400.
	// An answer below 500 to a GET, HEAD or OPTIONS without a key also stays done.
	ErrUnknown = outcome.ErrUnknown
	// ErrPanicked matches the error of a call whose method panicked.
	ErrPanicked = outcome.ErrPanicked
	// ErrRecursion matches the error of a call that was not started because it would be
	// nested more than 1,000 deep, or because its request's recursion has more than 8,192
	// calls under way from one process. The recursion's other calls then fail in the same
	// way until it has unwound. It is not Retryable.
	ErrRecursion = outcome.ErrRecursion
)

// Retryable reports whether err was caused by a refusal or by state.ErrAborted, in this call or in one
// that it made, so that the same work may succeed later. Unless err also matches
// ErrRefused, part of the work has been done.
func Retryable(err error) bool { return outcome.Retryable(err) }
