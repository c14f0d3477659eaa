package manager

import (
	"context"
	"errors"
	"slices"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/quotes"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/replica"
)

// markQuotes marks the program's words in a node's status. Each text has the runtime's own first.
func markQuotes(status *control.Status) {
	markNotices(status.Notices)
	for _, v := range status.Versions {
		for i := range v.Processes {
			p := &v.Processes[i]
			markNotices(p.Notices)
			p.Problem = quotes.Mark(p.Problem, ": ")
			if p.LastExit != nil {
				p.LastExit.Cause = quotes.Mark(p.LastExit.Cause, ": ")
			}
			for j := range p.Running {
				p.Running[j].Down = quotes.Mark(p.Running[j].Down, ": ")
			}
		}
	}
}

func markNotices(notices []notice.Notice) {
	for i, n := range notices {
		separator := ": "
		switch n.Kind {
		case "sweep_failing":
			separator = "; "
		case "undeclared_error":
			separator = " "
		case notice.KeyContended:
			notices[i].Text = quotes.MarkString(n.Text)
			continue
		}
		notices[i].Text = quotes.Mark(n.Text, separator)
	}
}

func (r *leaderState) sealQuotes(writes []records.Write) []records.Write {
	sealed := slices.Clone(writes)
	for i := range sealed {
		sealed[i].Edit(quotes.Sealing(r.Authority).Encoded)
	}
	return sealed
}

// showQuotes returns a copy of value as the operator who gave a command may read it.
func showQuotes[T any](ctx context.Context, r *leaderState, value T) (T, error) {
	return records.Edited(value, quotes.Showing(operatorOf(ctx).Role, r.Authority).Encoded)
}

// loggedRollouts unseals their quotes, which are longer sealed, and would be clipped.
func (r *leaderState) loggedRollouts(log replica.Getter) (*rollout.State, error) {
	state, err1 := rolloutsKey.Get(log)
	migrated, err2 := migratedKey.Get(log)
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	for i := 0; state != nil && i < len(state.Rollouts); i++ {
		each := &state.Rollouts[i]
		for _, text := range []*string{&each.Reason, &each.Evidence, &each.Regression} {
			if *text = r.openFormer(*text); !migrated { // The release that wrote them marked none.
				*text = quotes.MarkOnce(*text, ": ")
			}
		}
	}
	return records.Edited(state, quotes.Unsealing(r.Authority).Encoded)
}
