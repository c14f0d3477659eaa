package shard

import (
	"testing"

	"github.com/placewell/placewell/internal/store/kv"
)

func TestAWriteFollowsOnlyItsOwnClientsValue(t *testing.T) {
	key := kv.Key{Space: "s"}
	put := func(client, sequence, settled uint64, value string) kv.Request {
		return kv.Request{
			Ticket: kv.Ticket{Client: client, Sequence: sequence, Settled: settled},
			Write:  kv.Write{Key: key, Always: true, Value: []byte(value), Delete: value == ""},
		}
	}
	follower := kv.Request{
		Ticket: kv.Ticket{Client: 1, Sequence: 1},
		Write:  kv.Write{Key: key, If: kv.InFlight([]byte("a")).Revision, Value: []byte("follower")},
	}
	for _, c := range []struct {
		name   string
		before []kv.Request
		status kv.Status
		value  string
	}{
		{"it follows", []kv.Request{put(1, 0, 0, "a")}, kv.OK, "follower"},
		{"it overtakes", nil, kv.Lost, ""},
		{"it meets another value", []kv.Request{put(1, 0, 0, "b")}, kv.Lost, "b"},
		{"it meets a deletion", []kv.Request{put(1, 0, 0, "a"), put(1, 2, 0, "")}, kv.Lost, ""},
		{"a rival wrote the same value", []kv.Request{put(2, 0, 0, "a")}, kv.Lost, "a"},
		{"a rival brought the value back", []kv.Request{put(1, 0, 0, "a"), put(2, 0, 0, "b"), put(2, 1, 0, "a")}, kv.Lost, "a"},
		{"a copy was applied, and the value came back", []kv.Request{put(1, 0, 0, "a"), follower, put(1, 2, 0, "a")}, kv.OK, "a"},
		{"it was given up, and the value came back", []kv.Request{put(1, 2, 2, "a")}, kv.Stale, "a"},
	} {
		tb := newTable(t, oneShard)
		for _, r := range c.before {
			tb.swap(r)
		}
		if status, value := tb.swap(follower).Status, string(tb.get(key).Value); status != c.status || value != c.value {
			t.Errorf("%s: got status %d and %q, want %d and %q", c.name, status, value, c.status, c.value)
		}
	}
}
