package store_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestInstantsFollowTheClockAndWhatClientsHaveSeen(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(3, "")
	writer := c.client(pki.Process)
	write := func(name string) kv.Key {
		key := kv.Key{Space: "t", Name: name}
		_, _, err := writer.Swap(t.Context(), kv.Write{Key: key, Always: true, Value: []byte("v")})
		must.Pass(t, err)
		return key
	}
	if write("old"); writer.Instant() != 0 {
		t.Fatalf("rows of the old format gave the instant %v", writer.Instant())
	}
	c.raiseFormat()
	must.Eventually(t, "instants follow the clock", func() bool {
		write("new")
		return time.Since(writer.Instant().Time()).Abs() < time.Minute
	})
	for i := range 50 {
		ahead := writer.Instant() + kv.Instant(time.Hour.Microseconds())
		writer.Witness(ahead)
		if write(strconv.Itoa(i)); writer.Instant() <= ahead {
			t.Fatalf("a write after %v was answered with %v", ahead, writer.Instant())
		}
	}
	reader, scanner := c.client(pki.Process), c.client(pki.Process)
	must.Have(reader.Get(t.Context(), write("last")))(t)
	must.Pass(t, scanner.Scan(t.Context(), "t", func(string, kv.Record) error { return nil }))
	if min(reader.Instant(), scanner.Instant()) < writer.Instant() {
		t.Errorf("a write at %v was read at %v and scanned at %v", writer.Instant(), reader.Instant(), scanner.Instant())
	}
}
