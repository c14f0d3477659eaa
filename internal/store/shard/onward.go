package shard

import "github.com/placewell/placewell/internal/store/kv"

// A Leg is some slots and the shard to offer them to.
type Leg struct {
	Span kv.Span
	To   int
}

// Onward returns where the slots of span go next, once they have been offered to the shard with the given account.
//
// A giver that has gone back in time repeats old moves. A taker that was reset since has a later map, and takes
// none of the slots which that gives to later shards. So the giver must offer them to those before it discards them.
// It must not do so for a slot that the taker still keeps, since the taker's records are the later ones.
func Onward(span kv.Span, taker kv.Inspection) (legs []Leg) {
	m, index := taker.Settings.Map, taker.Settings.Index
	rest := spans{span}.without(taker.Keeps...)
	for to := index + 1; to < len(m.Shards); to++ {
		next := kv.SpansAmong(to+1, to)
		for _, part := range rest.without(everySlot.without(next...)...) {
			legs = append(legs, Leg{part, to})
		}
		rest = rest.without(next...)
	}
	return legs
}
