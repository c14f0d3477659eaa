package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/engine/embedded"
	"github.com/placewell/placewell/internal/store/manage"
)

// A replica that began from a copy of the state has no log from before that. If it leads, it ships what the others have kept.

// lendWithin is how long a leader waits for a replica's log. It then prefers a gap to a backup that grows ever older.
const lendWithin = 10 * time.Second

// commands is replica.Group.Commands, from whichever replica still has them.
func (s *shipper) commands(ctx context.Context, after uint64) (commands [][]byte, last uint64, err error) {
	commands, last, err = s.group.Commands(after)
	// A file that is trimmed while it is read gives an error of the disk.
	if err == nil || !errors.Is(err, replica.ErrTrimmed) && after >= s.group.LogStart() {
		return commands, last, err
	}
	lent, err := s.borrow(ctx, after)
	if err == nil {
		s.unanswered = time.Time{}
	} else if s.unanswered.IsZero() {
		s.unanswered = time.Now()
	}
	switch {
	case lent.Last > after:
		return lent.Commands, lent.Last, nil
	case time.Since(s.unanswered) < lendWithin:
		return nil, 0, fmt.Errorf("its leader lacks some log that has not been shipped: %w", err)
	}
	return nil, 0, replica.ErrTrimmed
}

// borrow fails if no replica gives the log, and some did not say that they lack it.
func (s *shipper) borrow(ctx context.Context, after uint64) (none manage.LentLog, failure error) {
	status, _ := s.group.Status()
	for _, address := range addresses(status.Members) {
		if address == status.Address {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, lendWithin)
		lent, err := s.peers.BorrowLog(asking, address, manage.LogWanted{Group: status.Group, Term: status.Term, After: after})
		cancel()
		if err != nil {
			failure = err
		} else if lent.Last > after {
			return lent, nil
		}
	}
	return none, failure
}

// lendLog serves kv.OpLendLog.
func (s *server) lendLog(_ context.Context, wanted manage.LogWanted) (lent manage.LentLog, err error) {
	engine, ok := s.engine.(*embedded.Engine)
	if !ok {
		return lent, nil
	}
	if status := engine.Status(); status.Group != wanted.Group || status.Term != wanted.Term || !status.Healthy() {
		return lent, errors.New("it has yet to catch up with that leader")
	}
	lent.Commands, lent.Last, err = engine.Group().Commands(wanted.After)
	if errors.Is(err, replica.ErrTrimmed) {
		return manage.LentLog{}, nil
	}
	return lent, err
}
