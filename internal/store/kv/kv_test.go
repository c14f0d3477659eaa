package kv

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func TestSlotsMoveOnlyToTheNewShardAndStayEven(t *testing.T) {
	for n := 2; n <= MaxShards; n += 1 + n/16 {
		counts, before := make([]int, n), owners(n-1)
		for slot, shard := range owners(n) {
			if counts[shard]++; shard != before[slot] && int(shard) != n-1 {
				t.Fatalf("with %d shards, slot %d goes from %d to %d", n, slot, before[slot], shard)
			}
		}
		for _, span := range (&Map{Shards: make([][]string, n)}).Spans(n - 1) {
			if owners(n)[span.From] != uint8(n-1) || owners(n)[span.To-1] != uint8(n-1) ||
				span.To < Slots && owners(n)[span.To] == uint8(n-1) {
				t.Fatalf("with %d shards, %v is not a span of the last", n, span)
			}
		}
		if slices.Min(counts) < Slots/n || slices.Max(counts) > Slots/n+n {
			t.Fatalf("%d shards own %v", n, counts)
		}
	}
}

func TestSimilarNamesSpread(t *testing.T) {
	counts := make([]int, 7)
	for i := range 7000 {
		counts[owners(7)[Slot(fmt.Sprint("lane-", i))]]++
	}
	if slices.Min(counts) < 850 || slices.Max(counts) > 1150 {
		t.Errorf("the shards got %v", counts)
	}
}

func TestMapEdits(t *testing.T) {
	first, err := (*Map)(nil).Add([]string{"a", "b"})
	if err != nil {
		t.Fatal(err)
	}
	settled := first.Settled()
	for name, edit := range map[string]func() (*Map, error){
		"during a move":   func() (*Map, error) { return first.Add([]string{"c"}) },
		"a server twice":  func() (*Map, error) { return settled.Add([]string{"b"}) },
		"no servers":      func() (*Map, error) { return settled.Add(nil) },
		"no such server":  func() (*Map, error) { return settled.Replace("c", "d") },
		"onto its fellow": func() (*Map, error) { return settled.Replace("a", "b") },
	} {
		if _, err := edit(); !errors.Is(err, ErrBadMap) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	next, err := settled.Replace("a", "c")
	if want := (&Map{Epoch: 3, Shards: [][]string{{"c", "b"}}}); err != nil ||
		!reflect.DeepEqual(next, want) || settled.Shards[0][0] != "a" {
		t.Errorf("got %+v and %v from %+v", next, err, settled)
	}
}

func TestATicketSettlesOnlyFinishedWrites(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := writeWindow{oldest: MaxUnsettled - 5, next: MaxUnsettled - 5}
		var open []uint64
		for _, pick := range rapid.SliceOf(rapid.IntRange(0, 6)).Draw(t, "picks") {
			if pick < len(open) {
				w.settle(open[pick])
				open = slices.Delete(open, pick, pick+1)
				continue
			}
			ticket, err := w.open(1)
			if open = append(open, ticket.Sequence); err != nil || ticket.Settled != open[0] {
				t.Fatalf("got %+v and %v with %v open", ticket, err, open)
			}
		}
	})
	full := writeWindow{next: MaxUnsettled}
	if _, err := full.open(1); !errors.Is(err, outcome.ErrRefused) {
		t.Errorf("a full window gave %v", err)
	}
}

func TestAClientWithoutAShardRefuses(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := NewClient(new(rpc.Dialer), 1)
		defer c.Close()
		if _, _, err := c.Swap(t.Context(), Write{Key: Key{Space: "s"}}); !errors.Is(err, ErrNoShards) ||
			!errors.Is(err, outcome.ErrRefused) {
			t.Errorf("got %v", err)
		}
	})
}

type message interface {
	Append([]byte) []byte
	Parse([]byte) error
}

var samples = []message{
	&Request{Epoch: 2, Ticket: Ticket{1 << 63, 9, 4, 1, 1 << 42}, Write: Write{
		Key: Key{"s", "n"}, If: 3, Value: []byte("v"), Version: 5, Delete: true, Queue: true, Guess: true, Expiry: Expiry{1, 2, 3},
	}},
	&Answer{Status: Elsewhere, Record: Record{1, []byte("v"), 2}, Map: &Map{Epoch: 3, Shards: [][]string{{"a", "b"}, {"c"}}, Moving: true}},
	&Listing{Epoch: 1, From: Key{"s", "n"}, Slot: Slots},
	&Page{Next: Listing{From: Key{Space: "s"}}, Entries: []Entry{{"n", Record{1, []byte("v"), 2}, Expiry{1, 2, 3}, nil}, {Name: "locked", Parts: []byte{2, 1, 7}}}},
}

func blank(like message) message {
	return reflect.New(reflect.TypeOf(like).Elem()).Interface().(message)
}

func wantRoundTrip(t *testing.T, m message) {
	t.Helper()
	back := blank(m)
	if err := back.Parse(m.Append(nil)); err != nil || !reflect.DeepEqual(back, m) {
		t.Errorf("%+v came back as %+v, with %v", m, back, err)
	}
}

func TestMessagesRoundTrip(t *testing.T) {
	for _, m := range samples {
		wantRoundTrip(t, m)
	}
}

func FuzzMessages(f *testing.F) {
	for _, m := range samples {
		f.Add(m.Append(nil))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		for _, like := range samples {
			if m := blank(like); m.Parse(b) == nil {
				wantRoundTrip(t, m)
			}
		}
	})
}
