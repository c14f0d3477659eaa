package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/knownbug"
)

func TestARestoreKeepsTheOrderOfWritesThatAreMillisecondsApart(t *testing.T) {
	t.Parallel()
	w := newSimulatedStore(1, 2)
	w.delay = 4 * millisecond
	w.shards[1].setClocks(4 * time.Millisecond)
	w.run(10 * time.Second)
	periods := w.catalog(t).Periods()
	if len(periods) == 0 {
		t.Fatal("the backup offers no instant")
	}
	var wrong error
	if worst := w.disorder(periods); worst > 0 {
		wrong = fmt.Errorf("a commit is kept that came %v after one that is lost", worst)
	}
	knownbug.Expect(t, "restore-reorders-close-writes", wrong)
}
