package store_test

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/localpg"
)

// A cue is a statement that runs while the giver awaits the reply to its read of a space.
type cue struct {
	space     string
	on        *localpg.Server
	statement string
}

// moveThrough moves a record in each of three spaces within one step, which the cues interrupt in turn.
func moveThrough(t *testing.T, giver, taker *localpg.Server, script ...cue) {
	var due atomic.Pointer[[]cue]
	due.Store(new([]cue))
	play := func(cues *[]cue) {
		if len(*cues) > 0 && due.CompareAndSwap(cues, new((*cues)[1:])) {
			if err := (*cues)[0].on.Exec(lockShard + (*cues)[0].statement); err != nil {
				t.Error(err)
			}
		}
	}
	address := proxy(t, clientHost, func() string { return giver.Address }, func(string) filter {
		var asked atomic.Pointer[[]cue]
		return func(piece []byte, isReply bool) bool {
			if isReply {
				if cues := asked.Swap(nil); cues != nil {
					play(cues)
				}
			} else if cues := due.Load(); len(*cues) > 0 && bytes.Count(piece, []byte((*cues)[0].space)) == 2 {
				asked.Store(cues) // The search for spaces names each once, and the read of a page names it in both bounds.
			}
			return true
		}
	})
	c := newCluster(t)
	c.addShard(1, giver.URL(address))
	_, addresses := c.startServers(1, taker.URL(taker.Address))
	must.Pass(t, c.manager.Probe(t.Context(), addresses))
	next := must.Have(c.shards.Add(addresses))(t)
	// The lowest slot that moves is in the first step.
	var name string
	for i, lowest := 0, next.Spans(1)[0].From; name == "" || kv.Slot(name) != lowest; i++ {
		name = fmt.Sprint(i)
	}
	spaces := []string{"apples", "berries", "cherries"}
	want := map[string]map[string]string{}
	for _, space := range spaces {
		swap(t, c.store(), kv.Write{Key: kv.Key{Space: space, Name: name}, Value: []byte("kept")}, true)
		want[space] = contents(t, c.store(), space)
	}
	due.Store(&script)
	must.Eventually(t, "the move ends", func() bool {
		if c.manager.SetMap(next); c.stopped(0) || c.stopped(1) {
			_ = c.beginGeneration(t.Context()) // The next round tries again.
		}
		brief, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		err := c.manager.Install(brief, next)
		if err != nil {
			play(due.Load()) // The giver is empty, and may read nothing more until it has rows again.
		}
		return err == nil
	})
	c.shards = next.Settled()
	for i := range c.shards.Shards {
		must.Pass(t, c.manager.Configure(t.Context(), kv.Settings{Map: c.shards, Index: i}))
	}
	for _, space := range spaces {
		wantContents(t, c.store(), space, want[space])
	}
	if cues := *due.Load(); len(cues) > 0 {
		t.Errorf("the giver never read %s", cues[0].space)
	}
}

const (
	dumpRows    = "CREATE TABLE dump AS TABLE placewell_rows;"
	deleteRows  = "DELETE FROM placewell_rows;"
	restoreRows = deleteRows + "INSERT INTO placewell_rows TABLE dump;"
)

func TestAShardThatHasLostAStepsPagesRefusesItsGrant(t *testing.T) {
	t.Parallel()
	giver, taker := startPostgres(t), startPostgres(t)
	moveThrough(t, giver, taker, cue{"apples", taker, dumpRows}, cue{"berries", taker, restoreRows})
}

func TestAGiverThatIsEmptyForAMomentGrantsNothing(t *testing.T) {
	t.Parallel()
	giver, taker := startPostgres(t), startPostgres(t)
	moveThrough(t, giver, taker, cue{"apples", giver, dumpRows + deleteRows}, cue{"berries", giver, restoreRows})
}
