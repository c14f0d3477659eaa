package shard

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

func (d *database) storeAnswer(name string, keep time.Duration) kv.Key {
	d.t.Helper()
	key := kv.Key{Space: "s", Name: name}
	answer := kv.Write{Key: key, Value: []byte("done"), Expiry: kv.Expiry{TrimAfter: keep, DeleteAfter: keep}}
	if got := d.swap(kv.Request{Ticket: kv.Ticket{Client: uint64(len(name))}, Write: answer}); got.Status != kv.OK {
		d.t.Fatalf("storing the answer gave %+v", got)
	}
	return key
}

// restart starts the database again at once, from the rows that it has.
func (d *database) restart() {
	d.reading.Clock += uint64(d.reading.Time.Microseconds())
	d.reading.Time = 0
}

func TestASlowRestoreThatLeavesNewerRowsEndsTheirAnswers(t *testing.T) {
	for _, c := range []struct {
		// The second server stores the answer. The first, which meets the loss, has seen it or not.
		seen, silent, restarted, setBack, origin bool
	}{
		{seen: true},
		{seen: true, setBack: true},
		{seen: true, restarted: true},
		{},
		{silent: true},
		{restarted: true},
		{origin: true},
		{origin: true, silent: true},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			d := newDatabase(t, twoServers)
			d.pass(time.Minute)
			backup := maps.Clone(d.rows)
			if c.restarted {
				d.restart()
			}
			d.commit(0)
			if c.setBack {
				d.reading.Time -= time.Minute
			}
			d.pass(time.Minute)
			key := d.storeAnswer("answer", time.Hour)
			if c.seen {
				d.commit(0)
			}
			if d.commit(1); c.silent {
				d.commits[1] = kv.Mark{}
			}
			if maps.Copy(d.rows, backup); c.origin {
				d.reading.Lineage++
			}
			// The restore has kept every server away, so each calls the roll.
			d.run(func(b *Batch) { b.CheckHistory(d.commits[0], d.commits[:]) })
			d.configure(kv.Settings{Map: twoServers})
			if got := d.get(key); got.Revision == 0 || len(got.Value) > 0 {
				t.Errorf("the key of a request whose writes are lost reads as %+v", got)
			}
		})
	}
}

func TestALossThatIsMetAgainLeavesTheNewKeys(t *testing.T) {
	for name, again := range map[string]func(*database){
		"by the late server": func(d *database) { d.commit(1) },
		"in a roll call":     func(d *database) { d.run(func(b *Batch) { b.CheckHistory(d.commits[0], d.commits[:]) }) },
		"after a restart":    func(d *database) { d.restart(); d.commit(0) },
	} {
		d := newDatabase(t, twoServers)
		backup := maps.Clone(d.rows)
		d.pass(5 * time.Minute)
		d.commit(1)
		late := d.commits[1]
		d.commits[1], d.rows = kv.Mark{}, backup
		d.restart()
		d.commit(0)
		d.configure(kv.Settings{Map: twoServers})
		key := d.storeAnswer("new", time.Minute)
		d.commits[1] = late
		again(d)
		if !NewView(d, nil).Unconfirmed() {
			t.Errorf("%s, no loss was noted", name)
		}
		if d.configure(kv.Settings{Map: twoServers}); d.get(key).Revision == 0 {
			t.Errorf("%s, the key has expired", name)
		}
	}
}

// That looks like a start from older files, after which a lone shard keeps its answers.
func TestARestartAfterARestoreThatLeavesNewerRowsEndsOnlyTheirAnswers(t *testing.T) {
	d := newDatabase(t, twoServers)
	want := map[kv.Key]string{}
	for _, name := range []string{"one", "second"} {
		want[d.storeAnswer(name, time.Hour)] = "done"
		backup := maps.Clone(d.rows)
		d.pass(time.Minute)
		want[d.storeAnswer(name+" that is lost", time.Hour)] = ""
		d.commit(0)
		maps.Copy(d.rows, backup)
		d.restart()
		d.commit(0)
		d.configure(kv.Settings{Map: twoServers})
		for key, value := range want {
			if got := d.get(key); got.Revision == 0 || string(got.Value) != value {
				t.Errorf("%q reads as %+v, want %q", key.Name, got, value)
			}
		}
	}
}

func TestALoneShardKeepsItsAnswersWhenItsSecondServerMeetsTheLoss(t *testing.T) {
	d := newDatabase(t, twoServers)
	key := d.storeAnswer("answer", time.Hour)
	backup := maps.Clone(d.rows)
	d.pass(time.Minute)
	d.commit(1)
	d.startFrom(backup)
	answerAfter := func(server int) string {
		d.commit(server)
		d.configure(kv.Settings{Map: twoServers})
		return string(d.get(key).Value)
	}
	if got := answerAfter(0); got != "done" {
		t.Fatalf("once the first server has met the loss, the answer reads %q", got)
	}
	var wrong error
	if got := answerAfter(1); got != "done" {
		wrong = fmt.Errorf("an answer whose writes survive reads %q", got)
	}
	knownbug.Expect(t, "second-server-ends-lone-shards-answers", wrong)
}
