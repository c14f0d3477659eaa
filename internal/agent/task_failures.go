package agent

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/store/queue"
)

// Failures are reported from the failuresInARow-th on, at most once in reportFailuresEvery.
const (
	failuresInARow      = 3
	reportFailuresEvery = time.Second
)

// taskFailures tells the operator and the judge that one kind of task does nothing but fail on this replica.
// A retry that fails is not counted, since a few tasks that can never succeed say nothing of the build. Nor is a task that was cancelled.
type taskFailures struct {
	board   *notice.Board
	subject notice.Subject

	mu       sync.Mutex
	inARow   int
	reported time.Time
}

// note takes the result of an attempt.
func (f *taskFailures) note(t *queue.Task, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case err == nil:
		f.inARow = 0
	case t.Attempts == 0 && !errors.Is(err, table.ErrClaimLost):
		f.inARow++
		if f.inARow >= failuresInARow && time.Since(f.reported) >= reportFailuresEvery {
			f.reported = time.Now()
			f.board.Record(f.subject, fmt.Sprintf("several tasks failed in a row: %v", err))
		}
	}
}
