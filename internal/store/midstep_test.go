package store_test

import (
	"bytes"
	"fmt"
	"sync"
	"testing"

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
	var mu sync.Mutex
	var cues []cue
	address := proxy(t, clientHost, func() string { return giver.Address }, func(string) filter {
		var asked bool
		return func(piece []byte, isReply bool) bool {
			mu.Lock()
			defer mu.Unlock()
			switch {
			case len(cues) == 0:
			case !isReply:
				// The search for spaces names each once, and the read of a page names it in both bounds.
				asked = bytes.Count(piece, []byte(cues[0].space)) == 2
			case asked:
				if err := cues[0].on.Exec(lockShard + cues[0].statement); err != nil {
					t.Error(err)
				}
				asked, cues = false, cues[1:]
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
	for i := 0; name == "" || kv.Slot(name) != next.Spans(1)[0].From; i++ {
		name = fmt.Sprint(i)
	}
	spaces := []string{"apples", "berries", "cherries"}
	want := map[string]map[string]string{}
	for _, space := range spaces {
		swap(t, c.store(), kv.Write{Key: kv.Key{Space: space, Name: name}, Value: []byte("kept")}, true)
		want[space] = contents(t, c.store(), space)
	}
	mu.Lock()
	cues = script
	mu.Unlock()
	// As the manager does, this tries again if it meets the giver while that is empty.
	must.Eventually(t, "the move ends", func() bool { return c.manager.Install(t.Context(), next) == nil })
	c.shards = next.Settled()
	for i := range c.shards.Shards {
		must.Pass(t, c.manager.Configure(t.Context(), kv.Settings{Map: c.shards, Index: i}))
	}
	for _, space := range spaces {
		wantContents(t, c.store(), space, want[space])
	}
	mu.Lock()
	defer mu.Unlock()
	if len(cues) > 0 {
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
