package kv

import (
	"strings"
	"testing"
)

func TestABackupTakesEachSlotFromOneShardAtEveryStepOfAMove(t *testing.T) {
	low, moving, high := Span{0, 100}, Span{100, 110}, Span{110, Slots}
	for step, c := range map[string]struct {
		giver, taker Holdings
		want         int
	}{
		"owned":     {Holdings{Owned: []Span{low, moving, high}}, Holdings{}, 0},
		"released":  {Holdings{Owned: []Span{low, high}, Leaving: moving}, Holdings{}, 0},
		"granted":   {Holdings{Owned: []Span{low, high}, Leaving: moving}, Holdings{Owned: []Span{moving}}, 1},
		"forgotten": {Holdings{Owned: []Span{low, high}}, Holdings{Owned: []Span{moving}}, 1},
	} {
		c.giver.Map, c.taker.Map = Unlisted(2), Unlisted(2)
		sources, err := snapshots{{Holdings: c.giver}, {shard: 1, Holdings: c.taker}}.sources()
		if err != nil || sources[99] != 0 || sources[100] != c.want || sources[109] != c.want || sources[110] != 0 {
			t.Errorf("once the slots are %s, their source is not shard %d (error %v)", step, c.want, err)
		}
	}
	_, err := snapshots{{Holdings: Holdings{Map: Unlisted(1), Owned: []Span{low, high}}}}.sources()
	if err == nil || !strings.Contains(err.Error(), "slot 100") {
		t.Errorf("slots that no shard holds gave %v", err)
	}
}

func TestABackupTakesNoSlotFromAGiverThatWentBackToBeforeItsGrant(t *testing.T) {
	m := Unlisted(2)
	taker, giver := Holdings{Map: m, Owned: m.Spans(0)}, Holdings{Map: m, Owned: []Span{{0, Slots}}}
	sources, err := snapshots{{Holdings: taker}, {shard: 1, Holdings: giver}}.sources()
	if err != nil || sources[m.Spans(0)[0].From] != 0 {
		t.Errorf("a slot that was granted is not read from its taker (error %v)", err)
	}
}
