package manager

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/testimony"
	"github.com/placewell/placewell/internal/manager/records"
)

// The roster logs each lease holder before its first grant, so that a new leader
// knows exactly whom a drain must wait for. One goroutine writes it, so a holder
// that returns just as it is being forgotten is deleted first and then added.
type roster struct {
	leaderState *leaderState
	asked       sleep.Bell
	// witnesses has each holder's *testimony.Witness.
	witnesses sync.Map

	mu    sync.Mutex
	names map[control.Incarnation]string
	next  *enrolment
}

// An enrolment is the holders that one log entry adds.
type enrolment struct {
	names map[control.Incarnation]string
	done  chan struct{}
	err   error
}

func newRoster(r *leaderState, names map[control.Incarnation]string) *roster {
	return &roster{leaderState: r, names: maps.Clone(names)}
}

// enrol returns once the machine's node can be granted a lease.
func (s *roster) enrol(ctx context.Context, machine control.Machine) error {
	s.mu.Lock()
	if s.next == nil {
		s.next = &enrolment{names: map[control.Incarnation]string{}, done: make(chan struct{})}
	}
	batch := s.next
	batch.names[machine.Incarnation] = machine.Name
	s.mu.Unlock()
	s.asked.Ring()
	select {
	case <-batch.done:
		return batch.err
	case <-ctx.Done():
		return outcome.Refused("enrolling %s: %w", machine.Name, ctx.Err())
	}
}

// name returns the machine of a holder.
func (s *roster) name(id control.Incarnation) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.names[id]
}

func (s *roster) witness(id control.Incarnation) *testimony.Witness {
	w, _ := s.witnesses.LoadOrStore(id, new(testimony.Witness))
	return w.(*testimony.Witness)
}

func (s *roster) run() {
	for r := s.leaderState; r.ctx.Err() == nil; {
		asked := s.asked.Next()
		s.forget()
		s.add()
		sleep.AtMost(r.ctx, time.Second, asked)
	}
}

func (s *roster) add() {
	s.mu.Lock()
	batch := s.next
	s.next = nil
	s.mu.Unlock()
	if batch == nil {
		return
	}
	defer close(batch.done)
	var writes []records.Write
	for id, name := range batch.names {
		writes = append(writes, holderKeys.Key(id).Set(name).Repair())
	}
	r := s.leaderState
	if batch.err = r.commit(writes...); batch.err != nil {
		return
	}
	s.mu.Lock()
	maps.Copy(s.names, batch.names)
	s.mu.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	for id := range batch.names {
		r.driver.Leases.Enrol(clock.Now(), id)
	}
}

// forget deletes the holders that are long gone. If the log refuses, they stay
// in it, which only makes the next leader wait for them once more.
func (s *roster) forget() {
	r := s.leaderState
	r.mu.Lock()
	gone := r.driver.Leases.Forget(clock.Now())
	r.mu.Unlock()
	if len(gone) == 0 {
		return
	}
	var writes []records.Write
	s.mu.Lock()
	for _, id := range gone {
		delete(s.names, id)
		s.witnesses.Delete(id)
		writes = append(writes, holderKeys.Key(id).Delete().Repair())
	}
	s.mu.Unlock()
	if err := r.commit(writes...); err != nil {
		r.Logger.Warn("cannot forget expired lease holders", "cause", err)
	}
}
