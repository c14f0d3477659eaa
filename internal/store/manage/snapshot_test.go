package manage

import (
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/store/kv"
)

func TestABackupTakesEachSlotFromOneShardAtEveryStepOfAMove(t *testing.T) {
	low, moving, high := kv.Span{From: 0, To: 100}, kv.Span{From: 100, To: 110}, kv.Span{From: 110, To: kv.Slots}
	for step, c := range map[string]struct {
		giver, taker kv.Holdings
		want         int
	}{
		"owned":     {kv.Holdings{Owned: []kv.Span{low, moving, high}}, kv.Holdings{}, 0},
		"released":  {kv.Holdings{Owned: []kv.Span{low, high}, Leaving: moving}, kv.Holdings{}, 0},
		"granted":   {kv.Holdings{Owned: []kv.Span{low, high}, Leaving: moving}, kv.Holdings{Owned: []kv.Span{moving}}, 1},
		"forgotten": {kv.Holdings{Owned: []kv.Span{low, high}}, kv.Holdings{Owned: []kv.Span{moving}}, 1},
	} {
		c.giver.Map, c.taker.Map = kv.Unlisted(2), kv.Unlisted(2)
		sources, err := snapshots{{Holdings: c.giver}, {shard: 1, Holdings: c.taker}}.sources()
		if err != nil || sources[99] != 0 || sources[100] != c.want || sources[109] != c.want || sources[110] != 0 {
			t.Errorf("once the slots are %s, their source is not shard %d (error %v)", step, c.want, err)
		}
	}
	_, err := snapshots{{Holdings: kv.Holdings{Map: kv.Unlisted(1), Owned: []kv.Span{low, high}}}}.sources()
	if err == nil || !strings.Contains(err.Error(), "slot 100") {
		t.Errorf("slots that no shard holds gave %v", err)
	}
}

func TestABackupTakesNoSlotFromAGiverThatWentBackToBeforeItsGrant(t *testing.T) {
	m := kv.Unlisted(2)
	taker, giver := kv.Holdings{Map: m, Owned: m.Spans(0)}, kv.Holdings{Map: m, Owned: []kv.Span{{From: 0, To: kv.Slots}}}
	sources, err := snapshots{{Holdings: taker}, {shard: 1, Holdings: giver}}.sources()
	if err != nil || sources[m.Spans(0)[0].From] != 0 {
		t.Errorf("a slot that was granted is not read from its taker (error %v)", err)
	}
}
