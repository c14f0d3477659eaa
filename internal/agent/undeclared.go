package agent

import (
	"errors"
	"reflect"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/agent/travel"
	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/store/kv"
)

// These are the errors of the runtime that package travel cannot import.
func init() {
	travel.DeclareSentinel(ErrStillRunning)
	travel.DeclareSentinel(table.ErrDelete)
	travel.DeclareSentinel(table.ErrBadCursor)
	travel.DeclareSentinel(table.ErrExists)
	travel.DeclareSentinel(table.ErrIndexIncomplete)
	travel.DeclareSentinel(kv.ErrNotEnough)
	travel.DeclareSentinel(txn.ErrTooLarge)
	travel.DeclareType(reflect.TypeFor[*kv.Shortage]())
	travel.DeclareType(reflect.TypeFor[runawayError]())
}

var errUndeclaredElsewhere = errors.New("placewell: a method in another process asked errors.Is or errors.As about an error that is not declared; the notice undeclared_error says which")

// SawUndeclared implements travel.Witness. Code that recovers from the panic goes on down a branch that
// the program did not choose, so the request fails whatever its handler answers, and the operator is told.
func (s *scope) SawUndeclared(problem error) {
	a := s.agent
	s.request.failUndeclared(problem)
	a.log().Error("an error's declaration is missing", "problem", problem)
	a.notices.Raise(notice.Subject{Kind: "undeclared_error"}, problem.Error())
	if a.config.Undeclared != nil {
		a.config.Undeclared(problem)
	}
}

func (r *request) failUndeclared(problem error) {
	r.undeclared.Store(true)
	r.failure.CompareAndSwap(nil, &problem)
}
