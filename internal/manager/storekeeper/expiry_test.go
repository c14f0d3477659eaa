package storekeeper

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/store/walk"
)

func TestAPassOfExpiryEndsWithItsLeaderOrItsLimit(t *testing.T) {
	errDeposed := errors.New("deposed")
	for name, c := range map[string]struct {
		keepFor       time.Duration
		confirm, want error
	}{
		"nothing has changed":   {time.Minute, nil, nil},
		"another manager leads": {time.Minute, errDeposed, errDeposed},
		"the expiry is longer":  {time.Hour, nil, errExpiryEnded},
	} {
		state := &rollout.State{Data: schema.Catalog{Histories: rollout.Histories{"holds": {KeepFor: c.keepFor}}}}
		k := &Keeper{leader: Leader{Rollouts: func() *rollout.State { return state }, Confirm: func(context.Context) error { return c.confirm }}}
		k.shards.Store(kv.Unlisted(1))
		expiry := walk.Expiry{Table: "holds", KeepFor: time.Minute}
		if err := expiry.Pass(t.Context(), confirmedStore{memory.New(), k, expiry}); !errors.Is(err, c.want) {
			t.Errorf("when %s, the pass gave %v", name, err)
		}
	}
}
