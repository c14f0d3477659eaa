package travel_test

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"reflect"
	"sync"
	"testing"

	"github.com/placewell/placewell/internal/agent/travel"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
)

// These types are declared.
type (
	code   int
	status struct {
		Code  int
		notes map[string]string
		Cause error
	}
	// kinded matches the error in its field, which it does not wrap.
	kinded struct{ Kind error }
	// batch cannot be compared.
	batch []error
	// refusing claims to be a refusal.
	refusing struct{ Why string }
	// locked cannot travel, and crosses as its code.
	locked struct {
		sync.Mutex
		code int
	}
	// askedFor is an interface that As methods are asked for.
	askedFor interface{ StatusCode() int }
)

// These are not.
type (
	plain   struct{ Code int }
	level   int
	coder   interface{ ErrorCode() int }
	guarded struct {
		sync.Mutex
		counts map[int]int
	}
	// hiding shows its cause only through Is and As.
	hiding struct{ hidden error }
	slow   struct{ cause error }
)

func (c code) Error() string      { return fmt.Sprint("code ", int(c)) }
func (s *status) Error() string   { return fmt.Sprint("status ", s.Code) }
func (s *status) Unwrap() error   { return s.Cause }
func (s *status) StatusCode() int { return s.Code }
func (s *status) Is(target error) bool {
	return s.Code == 404 && (target == errMissing || target == errForgotten)
}
func (k kinded) Error() string          { return "kinded" }
func (k kinded) Is(target error) bool   { return k.Kind == target }
func (b batch) Error() string           { return "batch" }
func (b batch) Unwrap() []error         { return b }
func (r refusing) Error() string        { return r.Why }
func (r refusing) Is(target error) bool { return target == outcome.ErrRefused }
func (p *plain) Error() string          { return fmt.Sprint("plain ", p.Code) }
func (p *plain) ErrorCode() int         { return p.Code }
func (p *plain) secret()                {}
func (l *locked) Error() string         { return "locked" }
func (l level) Error() string           { return fmt.Sprint("level ", int(l)) }
func (g *guarded) Error() string        { return "guarded" }
func (h hiding) Error() string          { return "hiding" }
func (h hiding) Is(target error) bool   { return errors.Is(h.hidden, target) }
func (h hiding) As(target any) bool     { return errors.As(h.hidden, target) }
func (s slow) Error() string            { return "slow" }
func (s slow) Unwrap() error            { return s.cause }
func (s slow) Timeout() bool            { return true }

func sentinel[E error](err E) E {
	travel.DeclareSentinel(err)
	return err
}

var (
	errMissing       = sentinel(errors.New("missing"))
	errNamesake      = sentinel(errors.New("missing"))
	errNoCustomer    = sentinel(fmt.Errorf("lookup: %w", errMissing))
	errNoDiscount    = sentinel(fmt.Errorf("lookup: %w", errMissing))
	errPlain         = sentinel(&plain{1})
	errBusy          = sentinel(fmt.Errorf("busy: %w", outcome.ErrRefused))
	errOwnText       = sentinel(fmt.Errorf("process %d is down", os.Getpid()))
	errsWithOwnTexts = []error{fmt.Errorf("%d is full", os.Getpid()), fmt.Errorf("%d is empty", os.Getpid())}
	errsByCode       = map[int]error{1: errors.New("one"), 2: errors.New("two"), 3: errors.New("three"), 4: errors.New("four")}

	errForgotten       = errors.New("forgotten")
	errForgottenStatus = &status{Code: 410}
	errForgottenLocked = &locked{code: 1}
	errUnrelated       = errors.New("unrelated")
)

func init() {
	slog.SetDefault(slog.New(slog.NewTextHandler(io.Discard, nil)))
	for _, err := range errsByCode {
		travel.DeclareSentinel(err)
	}
	for _, t := range []reflect.Type{
		reflect.TypeFor[code](), reflect.TypeFor[*status](), reflect.TypeFor[kinded](),
		reflect.TypeFor[batch](), reflect.TypeFor[refusing](), reflect.TypeFor[askedFor](),
	} {
		travel.DeclareType(t)
	}
	travel.DeclareTypeVia(func(l *locked) int { return l.code }, func(code int) *locked { return &locked{code: code} })
	for _, err := range errsWithOwnTexts {
		travel.DeclareSentinel(err)
	}
}

// copiesOf returns err as a caller gets it in each way.
func copiesOf(t testing.TB, err error) map[string]error {
	remote := must.Have(travel.Decode(travel.Append(nil, "", err), nil))(t)
	return map[string]error{
		"local":     travel.Copy(err, nil),
		"remote":    remote,
		"passed up": must.Have(travel.Decode(travel.Append(nil, "", travel.Copy(remote, nil)), nil))(t),
	}
}

// ask returns the answer to a question, or else the alarm that it raised.
func ask(question func() bool) (answer bool, alarm string) {
	defer func() {
		if value := recover(); value != nil {
			alarm = fmt.Sprint(value)
		}
	}()
	return question(), ""
}

func is(err, target error) (bool, string) { return ask(func() bool { return errors.Is(err, target) }) }

func as[T any](err error) (bool, string) { return ask(func() bool { return errors.As(err, new(T)) }) }
