// Package decl holds what a program declares: its methods, modules and routes.
// Compile checks the declarations and numbers them, the same way in every
// process of one binary.
package decl

import (
	"context"
	"fmt"
	"net/http"
	"reflect"

	"github.com/placewell/placewell/internal/agent/spans"
	"github.com/placewell/placewell/internal/agent/task"
	"github.com/placewell/placewell/internal/cluster/control"
)

// Module is a declared module. The values that its functions take as impl are
// those that Open returns.
type Module struct {
	control.Module
	// Type is the type of the value that Open returns.
	Type reflect.Type
	// NewConfig returns a pointer to an empty configuration. It is nil if the
	// module takes none.
	NewConfig func() any
	Open      func(ctx context.Context, config any) (impl any, err error)
	// Bare is set if its open function is placewell.New, and so sets nothing up.
	Bare bool
	// Resumable keeps it open in a standby.
	Resumable bool
	// Contained says that its methods and routes act only through tables, calls and tasks.
	Contained bool

	Bindings   []Binding
	Routes     []Route
	Checks     []func(ctx context.Context, impl any) error
	Tasks      []*task.Kind
	Background []Background
	// These six are about the whole program.
	Tracer            spans.Tracer
	CallerHeader      string
	CredentialHeaders []string
	AttemptHeaders    []string
	AttemptCookies    []string
	TellCauses        bool
	// Problems are mistakes in the declaration, which Compile reports.
	Problems []error

	// functions names those that the program gave it.
	functions []string
}

// Route is a declared HTTP route.
type Route struct {
	control.Route
	// KeyMethod, if HasKeyMethod, is the method whose module becomes the KeyModule.
	KeyMethod    *Method
	HasKeyMethod bool
	Handler      func(impl any) http.Handler
}

// Background is work that a module does outside any request.
type Background struct {
	// Job, if set, names work that runs on one replica only.
	Job string
	// Tasks marks the runner of a kind of task.
	Tasks bool
	Run   func(ctx context.Context, impl any) error
}

// Problemf records a mistake in the declaration.
func (m *Module) Problemf(format string, args ...any) {
	m.Problems = append(m.Problems, fmt.Errorf(format, args...))
}

// Expect records a problem unless the module's value can be given to what, a
// function that takes a T.
func Expect[T any](m *Module, what string) {
	if want := reflect.TypeFor[T](); !m.Type.AssignableTo(want) {
		m.Problemf("%s takes a %v, but the module's open function returns a %v", what, want, m.Type)
	}
}
