package consensus

import (
	"errors"
	"testing"

	"github.com/placewell/placewell/internal/testing/knownbug"
)

// In both tests, a member holds a token of a peer that cannot help to admit it. Its tokens then last 8 s, and not 10 minutes.

// stopped returns an error unless the group commits within a minute.
func (w *world) stopped() error {
	index := w.latest.Index
	if w.run(60 * second); w.latest.Index == index {
		return errors.New("two members of three run with whole disks, and commit nothing")
	}
	return nil
}

func TestARestartBesideAHungDiskNeedsNoOperator(t *testing.T) {
	restartBeside := func(fault func(*node)) error {
		w, leader := settled(1, 3)
		fault(w.nodes[(leader.id+1)%3])
		w.run(10 * second)
		w.commitsAgain(t, "one member's fault")
		restarted := w.nodes[(leader.id+2)%3]
		w.leave(restarted)
		restarted.crashProcess()
		w.run(15 * second)
		restarted.start()
		return w.stopped()
	}
	if err := restartBeside((*node).crash); err != nil {
		t.Fatal("beside a dead member: ", err)
	}
	knownbug.Expect(t, "restart-beside-hung-disk-stops-shard", restartBeside(func(n *node) { n.stalledUntil = n.now + 3600*second }))
}

func TestASecondCrashJustAfterCountingAgainNeedsNoOperator(t *testing.T) {
	crashAgainAfter := func(serving int) error {
		w, leader := settled(1, 3)
		w.run(2 * second)
		victim := w.nodes[(leader.id+2)%3]
		w.nodes[(leader.id+1)%3].crash()
		victim.crashProcess()
		w.run(second)
		victim.start()
		w.commitsWithin(heirWait, "the first crash")
		w.run(serving)
		victim.crashProcess()
		w.run(10 * second)
		victim.start()
		return w.stopped()
	}
	if err := crashAgainAfter(3 * second); err != nil {
		t.Fatal("with 3 s between the crashes: ", err)
	}
	knownbug.Expect(t, "second-crash-in-zone-loss-stops-shard", crashAgainAfter(0))
}
