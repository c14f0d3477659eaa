package agent

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/cluster/schema"
)

// modulePatience is how long a sweep waits with no notice for a module that uses its table. The manager moves it as soon as it hears of one.
const modulePatience = 10 * time.Second

// A sweeper makes the attempts to sweep one table.
type sweeper struct {
	agent *Agent
	table string
	about notice.Subject
	// rest follows an attempt that met a bad record. Each attempt reads the whole table, and
	// only a write or another build can cure that failure.
	rest sleep.Backoff
}

func (a *Agent) newSweeper(name string) *sweeper {
	return &sweeper{
		agent: a, table: name, about: notice.Subject{Kind: "sweep_failing", Job: "sweep of " + name},
		rest: sleep.Backoff{First: 10 * time.Second, Longest: 15 * time.Minute},
	}
}

func (s *sweeper) sweep(ctx context.Context) error {
	consequence := "old forms stay in the table"
	if name, ok := schema.Reindexes(s.table); ok {
		consequence = "a new index cannot be read"
		s.agent.notices.Raise(s.filling(), fmt.Sprintf("the indexes of table %q are being filled or pruned; a new one refuses reads until it is full", name))
	}
	err := s.attempt(ctx)
	if errors.Is(err, table.ErrNeedsModule) && !s.awaitModule(ctx, modulePatience) {
		s.agent.notices.Raise(s.about, consequence+"; "+table.ErrNeedsModule.Error())
		if s.awaitModule(ctx, s.rest.Next()) {
			s.agent.notices.Clear(s.about)
		}
	}
	if errors.Is(err, table.ErrBadRecord) {
		cause, _, _ := strings.Cut(err.Error(), "\n") // The log has a panic's stack.
		s.agent.notices.Raise(s.about, consequence+"; "+cause)
		sleep.For(ctx, s.rest.Next())
	}
	return err
}

func (s *sweeper) attempt(ctx context.Context) error {
	name, _ := schema.Reindexes(s.table)
	open, release, err := s.agent.WhereOpen(ctx, name)
	if err != nil {
		return s.agent.session.SweepBytes(ctx, s.table)
	}
	defer release()
	return s.agent.session.Sweep(open, s.table)
}

// awaitModule waits until this process may run the table's own code, or the sweep is no longer its own, and reports whether either came in time.
func (s *sweeper) awaitModule(ctx context.Context, limit time.Duration) bool {
	name, _ := schema.Reindexes(s.table)
	for end := time.Now().Add(limit); time.Now().Before(end); {
		if _, fitness := s.agent.openUsers(name); fitness != control.HasNoUser || !sleep.For(ctx, maxAssignmentPause) {
			return true
		}
	}
	return false
}

// end clears the notice, since the sweep has finished or is no longer this process's.
func (s *sweeper) end() {
	s.agent.notices.Clear(s.about)
	s.agent.notices.Clear(s.filling())
}

func (s *sweeper) filling() notice.Subject {
	return notice.Subject{Kind: "index_filling", Job: s.about.Job}
}
