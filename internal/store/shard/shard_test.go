package shard

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/store/kv"
)

func drawExpiry(t *rapid.T) kv.Expiry {
	tenths := func(label string) time.Duration {
		return time.Duration(rapid.SampledFrom([]int{0, 1, 7, 30, 150}).Draw(t, label)) * 100 * time.Millisecond
	}
	e := kv.Expiry{TrimAfter: tenths("trim"), DeleteAfter: tenths("delete")}
	if e.TrimAfter > 0 {
		e.TrimTo = rapid.SampledFrom([]int{0, 3, 500}).Draw(t, "kept")
	}
	return e
}

func same(a, b kv.Record) bool {
	return a.Revision == b.Revision && a.Age == b.Age && bytes.Equal(a.Value, b.Value)
}

// Whatever is written over whatever, reads show exactly what expiry has left, and
// in the end no row remains of anything that has expired.
func TestExpiryMatchesAModelAndLeavesNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type held struct {
			kv.Record
			expiry kv.Expiry
		}
		tb, model, sequence := newTable(t, oneShard), map[kv.Key]*held{}, uint64(0)
		pass := func(d time.Duration) {
			tb.pass(d)
			for _, h := range model {
				h.Age += d
			}
		}
		want := func(h *held) kv.Record { return h.expiry.At(kv.Record{Revision: h.Revision, Value: h.Value}, h.Age) }
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				sequence++
				w := kv.Write{
					Key: kv.Key{Space: "s", Name: fmt.Sprint(rapid.IntRange(0, 5).Draw(t, "key"))}, Always: true, Expiry: drawExpiry(t),
					Value:  fmt.Appendf(nil, "%*d", rapid.IntRange(1, 120).Draw(t, "size"), sequence),
					Delete: rapid.IntRange(0, 5).Draw(t, "deletes") == 0,
				}
				answer := tb.swap(kv.Request{Ticket: kv.Ticket{Client: 1, Sequence: sequence, Settled: sequence}, Write: w})
				if model[w.Key] = (&held{kv.Record{Revision: answer.Revision, Value: w.Value}, w.Expiry}); w.Delete {
					model[w.Key] = new(held)
				}
			},
			"wait": func(t *rapid.T) {
				pass(time.Duration(rapid.IntRange(1, 120).Draw(t, "tenths")) * 100 * time.Millisecond)
			},
			"": func(t *rapid.T) {
				for key, h := range model {
					if got := tb.get(key).Record; !same(got, want(h)) {
						t.Fatalf("%v is %+v, want %+v", key, got, want(h))
					}
				}
			},
		})
		pass(27 * time.Second)
		left := 0
		for _, h := range model {
			if want(h).Revision != 0 {
				left++
			}
		}
		if tb.count(recordTag) != left || tb.count(tailTag)+tb.count(cancelTag) != 0 || tb.count(alarmTag) != tb.count(sessionTag) {
			t.Fatalf("want %d records, and alarms only for sessions: %q", left, tb.rows)
		}
	})
}

func TestALedgerRecordCostsOneAlarmAndNoScan(t *testing.T) {
	tb := newTable(t, oneShard)
	w := kv.Write{Key: kv.Key{Space: "ledger"}, Always: true, Expiry: kv.Expiry{TrimAfter: time.Second, DeleteAfter: time.Hour}}
	for sequence := range uint64(2) {
		w.Value = make([]byte, 200*sequence)
		tb.swap(kv.Request{Ticket: kv.Ticket{Client: 1, Sequence: sequence}, Write: w})
		tb.pass(2 * time.Second)
	}
	if alarms := tb.count(alarmTag) - tb.count(sessionTag); alarms != 1 || tb.ranges != 0 || tb.count(tailTag) != 0 {
		t.Errorf("%d alarms, %d scans and %d tails", alarms, tb.ranges, tb.count(tailTag))
	}
}

// Copies of one write arrive in any order, between a rival's writes and deletes.
// The client believes the answer to its last try.
func TestCopiesOfAWriteAgreeWithTheLastAnswer(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tb, key := newTable(t, oneShard), kv.Key{Space: "s"}
		tries := rapid.Permutation([]uint64{0, 1, 2, 3}[:rapid.IntRange(1, 4).Draw(t, "tries")]).Draw(t, "order")
		always := rapid.Bool().Draw(t, "always")
		var applied []uint64
		var told kv.Answer
		for i, try := range tries {
			rival := kv.Write{Key: key, Always: true, Delete: rapid.Bool().Draw(t, "rival deletes")}
			tb.swap(kv.Request{Ticket: kv.Ticket{Client: 2, Sequence: uint64(i)}, Write: rival})
			tb.full = rapid.IntRange(0, 3).Draw(t, "full") == 0
			before := tb.get(key).Revision
			answer := tb.swap(kv.Request{
				Ticket: kv.Ticket{Client: 1, Sequence: 7, Settled: 5, Try: try}, Write: kv.Write{Key: key, Always: always},
			})
			if after := tb.get(key).Revision; after != before {
				applied = append(applied, after)
			}
			if tb.full = false; int(try) == len(tries)-1 {
				if told = answer; rapid.Bool().Draw(t, "moves on") {
					tb.swap(kv.Request{Ticket: kv.Ticket{Client: 1, Sequence: 8, Settled: 8}, Write: kv.Write{Key: kv.Key{Space: "other"}}})
				}
			}
		}
		var want []uint64
		if told.Status == kv.OK {
			want = []uint64{told.Revision}
		}
		if !reflect.DeepEqual(applied, want) || told.Status == kv.Stale {
			t.Fatalf("applied as %v, and the client was told %+v", applied, told)
		}
	})
}

func TestSessionsStaySmallAndEnd(t *testing.T) {
	tb := newTable(t, oneShard)
	for sequence := range uint64(1000) {
		tb.swap(kv.Request{
			Ticket: kv.Ticket{Client: 1, Sequence: sequence + 3, Settled: sequence},
			Write:  kv.Write{Key: kv.Key{Space: "s"}, Always: true},
		})
	}
	if size := len(tb.rows[numberedKey(sessionTag, 1)]); size == 0 || size > 64 {
		t.Errorf("the session has %d bytes", size)
	}
	tb.run(func(b *Batch) { b.head.now += SessionLife + time.Hour })
	tb.pass(11 * time.Second)
	if tb.count(sessionTag)+tb.count(alarmTag) != 0 {
		t.Errorf("rows remain: %q", tb.rows)
	}
}

func TestAFullDiskRefusesOnlyNewData(t *testing.T) {
	tb, key := newTable(t, oneShard), kv.Key{Space: "s"}
	first := kv.Request{Ticket: kv.Ticket{Client: 1}, Write: kv.Write{Key: key, Value: []byte("kept")}}
	written := tb.swap(first)
	tb.full, first.Try = true, 1
	if again := tb.swap(first); again.Status != kv.OK || again.Revision != written.Revision {
		t.Errorf("a write that was applied before got %+v", again)
	}
	next := kv.Request{Ticket: kv.Ticket{Client: 1, Sequence: 1}, Write: kv.Write{Key: key, Always: true}}
	if answer := tb.swap(next); answer.Status != kv.Full || string(tb.get(key).Value) != "kept" {
		t.Errorf("a new write got %+v", answer)
	}
	if next.Sequence, next.Delete = 2, true; tb.swap(next).Status != kv.OK || tb.count(recordTag) != 0 {
		t.Error("a delete was not applied")
	}
	secret := kv.Request{Ticket: kv.Ticket{Client: 1, Sequence: 3}, Write: kv.Write{Key: kv.CursorSecret, Value: []byte("secret")}}
	if answer := tb.swap(secret); answer.Status != kv.OK {
		t.Errorf("the secret without which nothing can be scanned got %+v", answer)
	}
}

// A database with rows is taken for some cluster's shard.
func TestTimeAloneWritesNothingToANewShard(t *testing.T) {
	if _, idle, err := NewBatch(&table{t: t}, nil).Finish(); !idle || err != nil {
		t.Errorf("idle = %v, error = %v", idle, err)
	}
}

func TestTimeNeverRunsAhead(t *testing.T) {
	tb, key := newTable(t, oneShard), kv.Key{Space: "s"}
	tb.swap(kv.Request{Write: kv.Write{Key: key, Expiry: kv.Expiry{DeleteAfter: time.Hour}}})
	for _, step := range []struct {
		clock     uint64
		jump, age time.Duration
	}{
		{2, time.Minute, 0}, {2, -time.Minute, 0},
		{2, 220 * time.Millisecond, 200 * time.Millisecond}, {2, time.Hour, 1109 * time.Millisecond},
	} {
		tb.reading.Clock, tb.reading.Time = step.clock, tb.reading.Time+step.jump
		if tb.run(func(*Batch) {}); tb.get(key).Age != step.age {
			t.Errorf("after %+v the age is %v", step, tb.get(key).Age)
		}
	}
}

func TestConfigureRejectsAMapThatWouldLoseRecords(t *testing.T) {
	two := &kv.Map{Epoch: 3, Shards: [][]string{{"a"}, {"b"}}, Moving: true}
	empty, moving := &table{t: t, rows: map[string][]byte{}}, newTable(t, oneShard)
	moving.configure(kv.Settings{Map: two})
	for name, c := range map[string]struct {
		*table
		kv.Settings
	}{
		"an old shard that is empty": {empty, kv.Settings{Map: two}},
		"another index":              {moving, kv.Settings{Map: two, Index: 1}},
		"fewer shards":               {moving, kv.Settings{Map: &kv.Map{Epoch: 9, Shards: two.Shards[:1]}}},
		"a second move":              {moving, kv.Settings{Map: &kv.Map{Epoch: 9, Shards: [][]string{{"a"}, {"b"}, {"c"}}}}},
	} {
		if err := NewBatch(c.table, nil).Configure(c.Settings); !errors.Is(err, kv.ErrBadMap) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func FuzzRows(f *testing.F) {
	tb, key := newTable(f, oneShard), kv.Key{Space: "s"}
	write := kv.Request{Ticket: kv.Ticket{Client: 1}, Write: kv.Write{Key: key, Value: make([]byte, 60), Expiry: kv.Expiry{DeleteAfter: 1}}}
	tb.swap(write)
	tb.run(func(b *Batch) { b.head.now += time.Minute })
	keys := []string{headKey, settingsKey, recordKey(key), numberedKey(sessionTag, 1), NewView(tb, nil).head.nextAlarm}
	for i, key := range keys {
		f.Add(uint8(i), tb.rows[key])
	}
	f.Fuzz(func(t *testing.T, which uint8, value []byte) {
		key := keys[int(which)%len(keys)]
		good := tb.rows[key]
		defer func() { tb.rows[key] = good }()
		tb.rows[key] = value
		b := NewBatch(tb, nil)
		b.Swap(&kv.Request{Ticket: kv.Ticket{Client: 1, Sequence: 1}, Write: write.Write})
		b.List(kv.Listing{From: write.Key})
		if _, _, err := b.Finish(); err != nil && bytes.Equal(value, good) {
			t.Errorf("a good row gave %v", err)
		}
	})
}
