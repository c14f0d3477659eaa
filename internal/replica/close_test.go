package replica

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/replica/statedb"
)

// The whole file takes 64 syncs, which on a busy disk is longer than a stop may take.
func TestAStopAbandonsTheLogFileThatIsBeingPrepared(t *testing.T) {
	t.Parallel()
	running, stopped := context.WithCancel(t.Context())
	defer stopped()
	var pieces atomic.Int32
	c := newGroup(t, 1, func(config *Config) {
		config.LogBytes = 16 << 20
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".spare") {
				pieces.Add(1)
				<-running.Done()
			}
			return nil
		}))
	})
	only := c.members[0]
	context.AfterFunc(only.ctx, stopped)
	const keys = 500
	c.write(0, keys)
	c.await("the first piece of the file", func() bool { return pieces.Load() > 0 })
	c.stop(only)
	if pieces.Load() != 1 {
		t.Errorf("the stop waited for %d pieces", pieces.Load())
	}
	c.start(only)
	c.expect(keys)
}

// It is not parallel, since it pauses the whole process.
func TestAPauseDoesNotUseUpTheWaitOfAStop(t *testing.T) {
	const limit, wanted = 3 * time.Second, 5
	looks := 0
	newGroup(t, 1, nil).members[0].awaitCore(limit, func(*consensus.Core) bool {
		if looks++; looks == 1 {
			must.Pass(t, exec.Command("sh", "-c", fmt.Sprintf("kill -STOP $PPID; sleep %v; kill -CONT $PPID", limit.Seconds())).Run())
		}
		return looks == wanted
	})
	if looks != wanted {
		t.Errorf("it gave up after %d looks", looks)
	}
}

// A server accepts connections until its replica has closed, and a manager reads the state to screen each operator.
func TestAReadBesideOrAfterCloseGetsAnError(t *testing.T) {
	t.Parallel()
	c := newGroup(t, 1, nil)
	c.write(0, 1)
	state, failed := c.members[0].State(), make(chan error)
	read := func() error {
		_, _, err := state.Get([]byte("key000000"))
		return err
	}
	must.Pass(t, read())
	go func() {
		var err error
		for err == nil {
			err = read()
		}
		failed <- err
	}()
	c.stop(c.members[0])
	if err := <-failed; !errors.Is(err, statedb.ErrClosed) {
		t.Errorf("the read gave %v", err)
	}
}
