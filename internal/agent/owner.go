package agent

import (
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/base/outcome"
)

// A frame is a txn.Owner. That of an open function outlasts the function, and any goroutine of the module may have it. Nothing shows
// whether such a goroutine works for a transaction. So once the module has taken part in one, the program must say.

var errContextOfOpen = outcome.Refused("this module takes part in transactions, and work with the context of its open function would miss them; " +
	"if the work is a part of one, give the work the body's context, and otherwise state.Outside")

// moduleTransactions is what decides whether a module may use the context of open.
type moduleTransactions struct {
	ever atomic.Bool
	// closing is its Close, which has no other context.
	closing txn.Function
	// reported is the Unix time of the last report of a refusal.
	reported atomic.Int64
}

func (f *frame) moduleTransactions() *moduleTransactions {
	return &f.scope.agent.transactions[f.at.Node.Module]
}

// openLife returns nil unless f is the frame of an open function.
func (f *frame) openLife() *replicaLife {
	if f.depth > 0 {
		return nil
	}
	life, _ := f.scope.request.origin.(*replicaLife)
	return life
}

// needsCheck reports false if txn.CheckContext is sure to return nil at once.
func (f *frame) needsCheck() bool {
	return f.function.HasBodies() || txn.InBody() || f.openLife() != nil
}

// Function implements txn.Owner.
func (f *frame) Function() *txn.Function { return &f.function }

// IsCurrent implements txn.Owner.
func (f *frame) IsCurrent() bool {
	r := f.scope.request
	return f.function.IsCurrent() || r.owner.IsCurrent() && !r.over.Load()
}

// ServesNoRequest implements txn.Owner.
func (f *frame) ServesNoRequest() bool { return f.scope.request.workload == nil }

// NoteTransaction implements txn.Owner. The context of a test has no module. That of open is an outer context instead, unless it has left the rules for those.
func (f *frame) NoteTransaction(fromOutside bool) {
	if m := f.moduleTransactions(); !m.ever.Load() && (f.depth > 0 || !f.ServesNoRequest() || fromOutside && f.openLife() != nil) {
		m.ever.Store(true)
	}
}

// CheckPlainStep implements txn.Owner.
func (f *frame) CheckPlainStep() error {
	life, m := f.openLife(), f.moduleTransactions()
	if life == nil || !life.opened.Load() || !m.ever.Load() || m.closing.IsCurrent() {
		return nil
	}
	// Such a goroutine has no caller to return its error to. So it counts as failing background work, which also tells against a new release.
	if now := time.Now().Unix(); m.reported.Swap(now) != now {
		Logger(f).Error("work with the context of open is refused", "error", errContextOfOpen)
		f.scope.agent.backgroundFailures(f.at.Node.Module, decl.Background{}).noteLasting(errContextOfOpen)
	}
	return errContextOfOpen
}
