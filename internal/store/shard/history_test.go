package shard

import (
	"maps"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
)

var (
	twoServers  = &kv.Map{Epoch: 1, Shards: [][]string{{"a", "b"}}, Moving: true}
	secondOfTwo = &kv.Map{Epoch: 2, Shards: [][]string{{"c"}, {"a", "b"}}, Moving: true}
)

// A database is a table that may go back, with the last commits of the servers in front of it.
type database struct {
	*table
	commits [2]kv.Mark
}

func newDatabase(t *testing.T, m *kv.Map) *database {
	d := &database{table: newTable(t, m)}
	d.reading = engine.Reading{Clock: 1, Lineage: 7, MayRewind: true}
	d.commit(0)
	d.commit(1)
	return d
}

// commit runs a batch on one server, and reports whether it noted a loss.
func (d *database) commit(server int) (lost bool) {
	d.reading.Time += time.Millisecond
	d.run(func(b *Batch) {
		before := b.losses.revision
		b.CheckHistory(d.commits[server], d.commits[:len(b.Roll(false))])
		d.commits[server], lost = b.Mark(), b.losses.revision != before
	})
	return lost
}

func (d *database) startFrom(rows map[string][]byte) {
	d.rows = maps.Clone(rows)
	d.reading.Clock++
}

func TestAClockUnderItsFormerNameIsNoRestart(t *testing.T) {
	for former, lost := range map[uint64]bool{1: false, 3: true} {
		tb := newTable(t, oneShard) // Its rows name the clock 1.
		tb.reading = engine.Reading{Clock: 2, FormerClock: former, MayRewind: true}
		tb.run(func(b *Batch) {
			if b.CheckHistory(kv.Mark{}, nil); (b.losses.renumberedTo != 0) != lost {
				t.Errorf("with the former name %d, want lost = %v", former, lost)
			}
		})
	}
}

func TestRestartsThatEveryServerSawAreNoLoss(t *testing.T) {
	d := newDatabase(t, secondOfTwo)
	for restart := range 4 {
		d.startFrom(d.rows)
		if first := restart % 2; d.commit(first) || d.commit(1-first) {
			t.Errorf("restart %d was taken for a loss", restart)
		}
	}
}

func TestAServerThatWasAwayCannotVouchForTheRows(t *testing.T) {
	for _, m := range []*kv.Map{twoServers, secondOfTwo} {
		for other, knows := range map[string]func(kv.Mark) kv.Mark{
			"runs":          func(last kv.Mark) kv.Mark { return last },
			"is silent":     func(kv.Mark) kv.Mark { return kv.Mark{} },
			"has restarted": func(last kv.Mark) kv.Mark { return kv.Mark{Clock: last.Clock} },
		} {
			d := newDatabase(t, m)
			backup := maps.Clone(d.rows)
			d.pass(time.Second)
			d.commit(0)
			d.commits[0] = knows(d.commits[0])
			if d.startFrom(backup); !d.commit(1) {
				t.Errorf("with %d shards, a restore was missed when the other server %s", len(m.Shards), other)
			}
		}
	}
}

func TestALoneShardKeepsItsAnswersOnlyIfItsRowsWentBackTogether(t *testing.T) {
	for name, c := range map[string]struct {
		after engine.Reading
		keeps bool
	}{
		"older files":   {engine.Reading{Clock: 2, Lineage: 7, MayRewind: true}, true},
		"rows put back": {engine.Reading{Clock: 1, Lineage: 8, MayRewind: true}, false},
	} {
		tb := newTable(t, oneShard)
		tb.reading = engine.Reading{Clock: 1, Lineage: 7, MayRewind: true}
		tb.run(func(b *Batch) { b.CheckHistory(kv.Mark{}, nil) })
		tb.reading = c.after
		tb.run(func(b *Batch) {
			if b.CheckHistory(kv.Mark{}, nil); b.losses.renumberedTo == 0 || (b.losses.trimmedTo == 0) != c.keeps {
				t.Errorf("after %s, the losses are %+v", name, b.losses)
			}
		})
	}
}

func TestARestoreOfOnlyTheLastBatchIsNoticed(t *testing.T) {
	d := newDatabase(t, secondOfTwo)
	backup := maps.Clone(d.rows)
	d.reading.Time -= time.Second // The database's clock is set back, so no time passes.
	d.commit(0)
	if d.startFrom(backup); !d.commit(1) {
		t.Error("the shard did not notice that it had lost a batch")
	}
}

func TestASecondRestoreToALaterBackupIsNoticed(t *testing.T) {
	d := newDatabase(t, secondOfTwo)
	earlier := maps.Clone(d.rows)
	d.pass(time.Minute)
	later := maps.Clone(d.rows)
	d.commits = [2]kv.Mark{}
	d.startFrom(earlier)
	d.commit(0)
	d.commit(1)
	if d.startFrom(later); !d.commit(0) {
		t.Error("the shard did not notice that it had lost all that followed the first restore")
	}
}

func TestRowsThatAwaitedAVerdictAreALoss(t *testing.T) {
	d := newDatabase(t, secondOfTwo)
	d.rows[lossesKey] = []byte{7, 0, 0, 0, 99, 0}
	if !d.commit(0) || d.commit(1) {
		t.Error("want one loss")
	}
}

func TestNoBackupIsTakenFromRowsThatALossHasYetToOvertake(t *testing.T) {
	for _, m := range []*kv.Map{twoServers, secondOfTwo} {
		d := newDatabase(t, m)
		d.reading.Lineage++
		mayCopy := func() (may bool) {
			d.run(func(b *Batch) {
				b.CheckHistory(d.commits[0], nil)
				may = b.MayCopy()
			})
			return may
		}
		if mayCopy() {
			t.Errorf("with %d shards, the batch that notes the loss may copy", len(m.Shards))
		}
		if loss, untold := NewView(d, nil).UntoldLoss(); untold {
			if mayCopy() {
				t.Error("a batch may copy while the loss is untold")
			}
			d.run(func(b *Batch) { b.LossTold(loss, len(m.Shards)) })
		}
		if !mayCopy() {
			t.Errorf("with %d shards, no batch may copy after the loss", len(m.Shards))
		}
	}
}

func TestAServerMayCommitNothingForManyRestarts(t *testing.T) {
	for restarts, lost := range map[int]bool{2: false, startsKept: false, startsKept + 1: true} {
		d := newDatabase(t, secondOfTwo)
		noted := false
		for range restarts {
			d.startFrom(d.rows)
			noted = d.commit(0) || noted
		}
		if noted = d.commit(1) || noted; noted != lost {
			t.Errorf("after %d restarts, want lost = %v", restarts, lost)
		}
	}
}

func TestALostCommitIsNoticedAfterFurtherRestarts(t *testing.T) {
	d := newDatabase(t, secondOfTwo)
	backup, held := maps.Clone(d.rows), d.commits[1]
	d.pass(time.Second)
	d.commit(1)
	lost := d.commits[1]
	d.commits[1] = held
	d.startFrom(backup)
	for range 3 {
		d.commit(0)
		d.startFrom(d.rows)
	}
	d.commit(0)
	if d.commits[1] = lost; !d.commit(1) {
		t.Error("the shard did not notice that it had lost a batch")
	}
}

func TestALoneShardIsUnsureOfThatFromALossUntilItIsGivenAMap(t *testing.T) {
	replaced := &kv.Map{Epoch: 3, Shards: [][]string{{"a", "d"}}}
	growing := &kv.Map{Epoch: 4, Shards: [][]string{{"a", "d"}, {"c"}}, Moving: true}
	for _, confirmed := range []bool{false, true} {
		d := newDatabase(t, twoServers)
		d.reading.Lineage++
		d.commit(0)
		statuses := func() (got [3]kv.Status) {
			d.run(func(b *Batch) {
				r := kv.Request{Epoch: replaced.Epoch, Ticket: kv.Ticket{Client: 1}, Write: kv.Write{Key: kv.Key{Space: "s", Name: "k"}}}
				got = [3]kv.Status{b.Get(&r).Status, b.List(kv.Listing{Epoch: r.Epoch}).Status, b.Swap(&r).Status}
			})
			return got
		}
		if got := statuses(); got != [3]kv.Status{kv.Elsewhere, kv.Elsewhere, kv.Elsewhere} {
			t.Errorf("a client with a later map gets %v", got)
		}
		if confirmed {
			d.configure(kv.Settings{Map: replaced})
			if got := statuses(); got != [3]kv.Status{kv.OK, kv.OK, kv.OK} {
				t.Errorf("once the shard has that map, the client gets %v", got)
			}
		}
		d.configure(kv.Settings{Map: growing})
		if _, untold := NewView(d, nil).UntoldLoss(); untold == confirmed {
			t.Errorf("with confirmed = %v, the second shard is to be told: %v", confirmed, untold)
		}
	}
}

func TestAServerThatReturnsLateAfterALossAgesNoRecord(t *testing.T) {
	for name, restore := range map[string]func(*database){
		"older files":          func(d *database) { d.reading.Clock++ },
		"rows put back":        func(d *database) { d.reading.Lineage++ },
		"a snapshot of memory": func(*database) {},
	} {
		d := newDatabase(t, secondOfTwo)
		backup := maps.Clone(d.rows)
		d.pass(time.Second)
		d.commit(0)
		d.pass(time.Hour)
		d.commit(1)
		d.rows = backup
		restore(d)
		if !d.commit(0) {
			t.Errorf("after %s, no loss was noted", name)
		}
		d.commit(1)
		if step := d.commits[1].Time - d.commits[0].Time; step > time.Second {
			t.Errorf("after %s, the late server moved the time by %v", name, step)
		}
	}
}

func TestADumpOfAnEarlierReleaseIsALossAfterTheShardWasSeenEmpty(t *testing.T) {
	for _, used := range []bool{false, true} {
		tb := newTable(t, oneShard)
		tb.reading = engine.Reading{Clock: 1, MayRewind: true}
		tb.run(func(b *Batch) {
			b.head.used = used
			b.CheckHistory(kv.Mark{Since: origin + time.Hour}, nil)
			if lost := b.losses.revision != 0; lost != used {
				t.Errorf("with used = %v, lost = %v", used, lost)
			}
		})
	}
}

func TestAResumedClockRepeatsNoRevision(t *testing.T) {
	d := newDatabase(t, secondOfTwo)
	rows, reading := maps.Clone(d.rows), d.reading
	d.commit(0)
	d.commit(0)
	lost := NewView(d, nil).head.revision
	d.rows, d.reading = rows, reading
	d.commit(0)
	if now := NewView(d, nil).head.revision; now <= lost {
		t.Errorf("the revisions go on from %d, and %d was given out", now, lost)
	}
}
