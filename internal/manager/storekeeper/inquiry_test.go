package storekeeper

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/testimony"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
)

var booking = kv.Key{Space: "bookings", Name: "one"}

func (w *watchedShard) process(incarnation uint64) *manage.Client {
	client := manage.NewClient(w.dialer(pki.Process), incarnation)
	w.t.Cleanup(client.Close)
	client.SetMap(w.shards)
	return client
}

// bookAndFallSilent has a machine make a write that the managers do not log. It never reaches the shard again, and answers the managers once the result is called.
func (w *watchedShard) bookAndFallSilent() (answer func()) {
	writer, witness := w.process(2), new(testimony.Witness)
	w.leadUntil("the shard confirms a write", func(*Keeper) bool {
		_, won, _ := writer.Swap(w.t.Context(), kv.Write{Key: booking, Always: true, Value: []byte("confirmed")})
		return won
	})
	writer.Close()
	w.log.Clear()
	w.witnesses = []Witness{{"far", witness}}
	return func() {
		background(w.t, func(ctx context.Context) {
			for said := (testimony.Answer{Commits: writer.Testimonies()}); ctx.Err() == nil; {
				said.Question, _ = witness.Serve(ctx, said)
			}
		})
	}
}

// leadWhileReading is leadUntil beside a client that must never find the booking absent.
func (w *watchedShard) leadWhileReading(what string, holds func(k *Keeper, served bool) bool) {
	reader := w.process(3)
	w.leadUntil(what, func(k *Keeper) bool {
		ctx, cancel := context.WithTimeout(w.t.Context(), time.Second)
		defer cancel()
		record, err := reader.Get(ctx, booking)
		if err == nil && record.Revision == 0 {
			w.t.Fatal("a confirmed record reads as absent")
		}
		return holds(k, err == nil)
	})
}

func namesTheMachine(k *Keeper, _ bool) bool {
	return strings.Contains(k.awaitedWitnesses(k.latest()), "told of: far;")
}

func TestOldDisksDoNotServeWhileTheirOnlyWitnessIsCutOff(t *testing.T) {
	t.Parallel()
	w, present, old, _ := withOldDisk(t)
	stop := w.serve(present)
	answer := w.bookAndFallSilent()
	stop()
	w.serve(old)
	w.leadWhileReading("the status names the machine", namesTheMachine)
	answer()
	w.leadWhileReading("the shard has stopped", func(k *Keeper, _ bool) bool { return k.hasLostWrites() })
}

func TestAShardThatHasLostNothingServesOnceItsWitnessAnswers(t *testing.T) {
	t.Parallel()
	w, present, _, _ := withOldDisk(t)
	stop := w.serve(present)
	answer := w.bookAndFallSilent()
	stop()
	w.serve(present)
	w.leadWhileReading("the status names the machine", func(k *Keeper, served bool) bool {
		if served {
			t.Fatal("the shard is trusted while the machine is silent")
		}
		return namesTheMachine(k, served)
	})
	answer()
	w.leadWhileReading("the shard serves", func(_ *Keeper, served bool) bool { return served })
}

// The managers hear of the write only from the machine, which then dies with the shard.
func TestOldDisksDoNotServeAfterTheManagersWereCutOffFromTheShard(t *testing.T) {
	t.Parallel()
	w, present, old, _ := withOldDisk(t)
	stop := w.serve(present)
	answer := w.bookAndFallSilent()
	stop()
	answer()
	w.leadUntil("the managers have the machine's word", func(k *Keeper) bool {
		return k.followSilentShards(t.Context()) == nil && k.progress.all()[w.shards.ID(0)].Fence.Clock != 0
	})
	w.witnesses = nil
	w.serve(old)
	w.leadWhileReading("the shard has stopped", func(k *Keeper, _ bool) bool { return k.hasLostWrites() })
}
