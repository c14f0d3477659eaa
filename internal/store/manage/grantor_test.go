package manage

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestAGrantorLetsEveryLeaseEndBeforeItGrantsAnotherDatabase(t *testing.T) {
	const over = DatabaseLeaseOver
	u := NewGrantor(nil, nil)
	for _, step := range []struct {
		at   time.Duration
		bid  Bid
		want bool
	}{
		{over - 1, Bid{Shard: 1, Database: 1}, false},
		{over, Bid{Shard: 1, Database: 1}, true},
		{over, Bid{Shard: 2, Database: 2}, true},
		{over + 1, Bid{Shard: 1, Database: 1}, true},
		{2 * over, Bid{Shard: 1, Database: 2}, false},
		{2*over + 1, Bid{Shard: 1, Database: 2}, true},
		{2*over + 2, Bid{Shard: 1, Database: 1}, false},
	} {
		if got := u.decide(step.bid, u.began.Add(step.at)); got != step.want {
			t.Errorf("%+v: got %v", step, got)
		}
	}
}

func TestADeposedGrantorGrantsNothing(t *testing.T) {
	deposed := errors.New("deposed")
	u := NewGrantor(nil, func(context.Context) error { return deposed })
	u.grants[1] = grant{database: 1}
	if err := u.Answer(t.Context(), "server:1", Bid{Shard: 1, Database: 1}, Reminder{}); !errors.Is(err, deposed) {
		t.Errorf("got %v", err)
	}
}
