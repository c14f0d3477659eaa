package shard

import (
	"maps"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
)

var twoServers = &kv.Map{Epoch: 1, Shards: [][]string{{"a", "b"}}, Moving: true}

// A database is a table that may go back, with the last commits of the servers in front of it.
type database struct {
	*table
	commits [2]kv.Mark
	// silent is set while neither server answers the other's roll call.
	silent bool
}

func newDatabase(t *testing.T) *database {
	d := &database{table: newTable(t, twoServers)}
	d.reading = engine.Reading{Clock: 1, Lineage: 7, MayRewind: true}
	d.commit(0)
	d.commit(1)
	return d
}

// commit runs a batch on one server, and reports whether the shard has stopped.
func (d *database) commit(server int) (stopped bool) {
	d.reading.Time += time.Millisecond
	d.run(func(b *Batch) {
		commits := []kv.Mark{d.commits[server]}
		if b.Roll(false) != nil && !d.silent {
			commits = d.commits[:]
		}
		b.CheckHistory(commits...)
		if stopped = b.Stopped(); !stopped {
			d.commits[server] = b.Mark()
		}
	})
	return stopped
}

func (d *database) startFrom(rows map[string][]byte) {
	d.rows = maps.Clone(rows)
	d.reading.Clock++
}

func TestAClockUnderItsFormerNameIsNoRestart(t *testing.T) {
	for former, restarted := range map[uint64]bool{1: false, 3: true} {
		tb := newTable(t, oneShard) // Its rows name the clock 1.
		tb.reading = engine.Reading{Clock: 2, FormerClock: former, MayRewind: true}
		if NewView(tb, nil).Unchecked(kv.Mark{}) != restarted {
			t.Errorf("with the former name %d, want restarted = %v", former, restarted)
		}
	}
}

func TestNoRestartStopsAShardThatHasLostNothing(t *testing.T) {
	for name, other := range map[string]func(*database){
		"runs":              func(*database) {},
		"is silent":         func(d *database) { d.silent = true },
		"has lost its disk": func(d *database) { d.commits[1] = kv.Mark{} },
	} {
		for _, restarts := range []int{1, 2, startsKept, startsKept + 1} {
			d := newDatabase(t)
			other(d)
			for range restarts {
				d.startFrom(d.rows)
				d.commit(0)
			}
			if d.commit(1) {
				t.Errorf("%d restarts stopped the shard, whose other server %s", restarts, name)
			}
		}
	}
}

func TestOlderFilesStopAShardAsSoonAsAServerThatKnowsBetterIsHeard(t *testing.T) {
	for name, lose := range map[string]func(*database){
		"a second":                           func(d *database) { d.pass(time.Second) },
		"one batch, with the clock set back": func(d *database) { d.reading.Time -= time.Second },
		"a whole start":                      func(d *database) { d.startFrom(d.rows) },
	} {
		for _, silent := range []bool{false, true} {
			d := newDatabase(t)
			backup := maps.Clone(d.rows)
			lose(d)
			d.commit(1)
			d.silent = silent
			d.startFrom(backup)
			if !NewView(d, nil).Unchecked(d.commits[0]) {
				t.Errorf("after losing %s, the rows may be read before a batch has checked them", name)
			}
			if d.commit(0) == silent {
				t.Errorf("after losing %s, with silent = %v, the first server's verdict is wrong", name, silent)
			}
			for range 3 {
				d.startFrom(d.rows)
				d.commit(0)
			}
			if !d.commit(1) || !d.commit(0) {
				t.Errorf("after losing %s, with silent = %v, the shard serves", name, silent)
			}
		}
	}
}

func TestASecondRestoreToALaterBackupIsNoticed(t *testing.T) {
	d := newDatabase(t)
	earlier := maps.Clone(d.rows)
	d.pass(time.Minute)
	later := maps.Clone(d.rows)
	d.startFrom(earlier)
	d.resume(5, twoServers)
	d.commit(0)
	if d.startFrom(later); !d.commit(1) {
		t.Error("the shard did not notice that it had lost all that followed the first restore")
	}
}

func TestADumpOfAnEarlierReleaseStopsAShardThatWasSeenEmpty(t *testing.T) {
	for _, used := range []bool{false, true} {
		tb := newTable(t, oneShard)
		tb.reading = engine.Reading{Clock: 1, MayRewind: true}
		tb.run(func(b *Batch) {
			b.head.used = used
			if b.CheckHistory(kv.Mark{Time: origin + time.Hour}); b.Stopped() != used {
				t.Errorf("with used = %v, stopped = %v", used, b.Stopped())
			}
		})
	}
}

func TestAResumedClockRepeatsNoRevision(t *testing.T) {
	d := newDatabase(t)
	rows, reading := maps.Clone(d.rows), d.reading
	d.commit(0)
	d.commit(0)
	lost := NewView(d, nil).head.revision
	d.rows, d.reading = rows, reading
	d.commit(0)
	d.resume(5, twoServers)
	if now := NewView(d, nil).head.revision; now <= lost {
		t.Errorf("the revisions go on from %d, and %d was given out", now, lost)
	}
}
