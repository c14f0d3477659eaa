package shard

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

func (tb *table) begin(next kv.Generation) (serves bool) {
	tb.run(func(b *Batch) {
		var err error
		serves, err = b.Begin(next)
		tb.check(err)
	})
	return serves
}

func (tb *table) resume(number uint64, m *kv.Map) (serves bool) {
	return tb.begin(kv.Generation{Number: number, Map: m, Resume: true})
}

func (tb *table) storeAnswer(name string) kv.Key {
	tb.t.Helper()
	key := kv.Key{Space: "s", Name: name}
	answer := kv.Write{Key: key, Value: []byte("done"), Expiry: kv.Expiry{TrimAfter: time.Hour, DeleteAfter: time.Hour}}
	if got := tb.swap(kv.Request{Ticket: kv.Ticket{Client: uint64(kv.Slot(name))}, Write: answer}); got.Status != kv.OK {
		tb.t.Fatalf("storing the answer gave %+v", got)
	}
	return key
}

func (tb *table) wantAnswer(key kv.Key, want string) {
	tb.t.Helper()
	if got := tb.get(key); got.Revision == 0 || string(got.Value) != want {
		tb.t.Fatalf("%q reads as %+v, want %q", key.Name, got, want)
	}
}

// The restore leaves a row that is later than the head which it puts back.
func TestAGenerationEndsEveryEarlierAnswerAndNoLaterOne(t *testing.T) {
	d := newDatabase(t)
	for number := uint64(5); number < 8; number++ {
		name := string(rune('a' + number))
		older := d.storeAnswer(name + " older")
		backup := maps.Clone(d.rows)
		d.pass(time.Second)
		newer := d.storeAnswer(name + " newer")
		claim := d.get(newer).Revision
		maps.Copy(d.rows, backup)
		d.reading.Lineage++
		d.resume(number, twoServers)
		later := d.storeAnswer(name + " later")
		d.pass(2 * time.Second)
		d.wantAnswer(older, "")
		d.wantAnswer(newer, "")
		d.wantAnswer(later, "done")
		for version, want := range map[uint64]kv.Status{0: kv.Lost, number - 1: kv.Fenced} {
			r := kv.Request{Ticket: kv.Ticket{Client: 1}, Write: kv.Write{Key: newer, If: claim, Version: version}}
			if got := d.swap(r); got.Status != want {
				t.Errorf("the holder of an earlier claim, of version %d, gets %+v", version, got)
			}
		}
	}
}

func TestAStoppedShardResumesOnlyWithConsentAndInANewGeneration(t *testing.T) {
	d := newDatabase(t)
	d.resume(5, twoServers)
	d.reading.Lineage++
	if d.begin(kv.Generation{Number: 6, Map: twoServers}) || d.resume(5, twoServers) || !d.commit(0) {
		t.Error("the shard serves")
	}
	if !d.resume(6, twoServers) || d.commit(0) || d.commit(1) {
		t.Error("the shard is still stopped")
	}
}

func TestALoneShardKeepsItsAnswersWhenItsSecondServerMeetsTheLoss(t *testing.T) {
	d := newDatabase(t)
	backup := maps.Clone(d.rows)
	d.pass(time.Minute)
	d.commit(1)
	d.startFrom(backup)
	d.commit(0)
	d.resume(5, twoServers)
	key := d.storeAnswer("answer")
	d.startFrom(d.rows)
	if d.commit(0) || d.commit(1) {
		t.Error("a loss that the operator has accepted stops the shard again")
	}
	d.wantAnswer(key, "done")
}

func TestNoBackupIsTakenInTheBatchThatBeginsAGeneration(t *testing.T) {
	d := newDatabase(t)
	for _, want := range []bool{false, true} {
		d.run(func(b *Batch) {
			must.Have(b.Begin(kv.Generation{Number: 5, Map: twoServers}))(t)
			if b.MayCopy() != want {
				t.Errorf("want MayCopy = %v", want)
			}
		})
	}
}

func TestAStepOfAMoveEndsWithItsGeneration(t *testing.T) {
	f := newFleet(t)
	f.begin()
	giver, taker := f.shards[0], f.shards[1]
	var move kv.Move
	giver.run(func(b *Batch) { move = b.BeginMove() })
	offer := func() kv.Status { return taker.take(Opening(move)).Status }
	taker.resume(5, f.m)
	giver.resume(6, f.m)
	if NewView(giver, nil).Move() == move || offer() != kv.Elsewhere {
		t.Error("the step goes on")
	}
	giver.run(func(b *Batch) { move = b.BeginMove() })
	if offer() != kv.OK || NewView(taker, nil).Settings().Generation != 6 {
		t.Error("the new shard has not followed its giver into the generation")
	}
}

// The file has rows that v0.6.0 wrote, and the records that it read from them.
func TestLossesThatAnEarlierReleaseRecordedStillApply(t *testing.T) {
	var states map[string]struct {
		Lineage uint64
		Stopped bool
		Rows    map[string]string
		Records map[string]struct {
			Revision uint64
			Value    string
		}
	}
	must.Pass(t, json.Unmarshal(must.Have(os.ReadFile("testdata/v0.6.0-losses.json"))(t), &states))
	for name, state := range states {
		d := newDatabase(t)
		d.rows, d.commits, d.reading.Lineage = map[string][]byte{}, [2]kv.Mark{}, state.Lineage
		for key, value := range state.Rows {
			d.rows[string(must.Get(hex.DecodeString(key)))] = must.Get(hex.DecodeString(value))
		}
		if d.commit(0) != state.Stopped {
			t.Errorf("%s: want stopped = %v", name, state.Stopped)
		}
		d.run((*Batch).saveGeneration)
		for key, want := range state.Records {
			if got := d.get(kv.Key{Space: "s", Name: key}); got.Revision != want.Revision || string(got.Value) != want.Value {
				t.Errorf("%s: %q reads as %+v, want %+v", name, key, got, want)
			}
		}
		if !d.resume(5, twoServers) {
			t.Errorf("%s: it cannot be resumed", name)
		}
	}
}

// A server of v0.6.0 writes this row for a loss, and also if its database restarts while another server is silent.
func TestARestartThatAnEarlierReleaseTookForALossStopsNoShard(t *testing.T) {
	d := newDatabase(t)
	const untold, unconfirmed, hasShards = false, true, true
	d.startFrom(d.rows)
	if d.commit(0) {
		t.Fatal("a plain restart has stopped the shard")
	}
	d.rows[generationKey] = field.AppendUints(nil, d.reading.Lineage, 0, 0, 0, 0, field.Flags(untold, unconfirmed, hasShards), 1)
	var wrong error
	if d.commit(0) {
		wrong = errors.New("the shard has stopped, though it has lost nothing")
	}
	knownbug.Expect(t, "postgres-restart-in-mid-upgrade-stops-shard", wrong)
}

// The managers resume a recovered shard by themselves only if it is not Rewound.
func TestARecoveryExplainsItsShardsEarlierStop(t *testing.T) {
	d := newDatabase(t)
	d.commit(0)
	d.run((*Batch).stop)
	for _, recovered := range []bool{false, true} {
		d.run(func(b *Batch) {
			if in := b.Inspect(); !in.Stopped || in.Rewound == recovered {
				t.Errorf("recovered: %v, stopped: %v, rewound: %v", recovered, in.Stopped, in.Rewound)
			}
		})
		d.reading.Lineage++
	}
}
