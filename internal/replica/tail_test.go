package replica

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func TestEveryMemberKeepsTheLogThatABackupNeeds(t *testing.T) {
	t.Parallel()
	const writes = 600
	var wanted atomic.Uint64
	c := newGroup(t, 3, func(config *Config) {
		config.LogBytes, config.KeepLog = 8<<10, func(Getter) uint64 { return wanted.Load() }
	})
	first := c.leader()
	from := first.status().Applied
	wanted.Store(from)
	c.write(0, writes)
	for _, m := range c.others(first) {
		c.await("a flush, after which the log is trimmed", func() bool { return m.StateSize() > 0 })
	}
	c.stop(first)

	next, seen := c.leader(), map[string]bool{}
	c.write(writes, writes+1)
	for after := from; !seen[string(command(writes))]; {
		commands, last, err := next.Commands(after)
		must.Pass(t, err)
		for _, command := range commands {
			seen[string(command)] = true
		}
		after = last
	}
	if len(seen) != writes+1 {
		t.Fatalf("the next leader gave %d of %d commands", len(seen), writes+1)
	}
	wanted.Store(0)
	c.await("the log to be trimmed", func() bool { _, _, err := next.Commands(from); return errors.Is(err, ErrTrimmed) })
}
