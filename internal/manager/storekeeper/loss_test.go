package storekeeper

import (
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

func TestAStoreIsNotGivenUpInTheMiddleOfAHealthyMove(t *testing.T) {
	moving := &kv.Map{Epoch: 2, Shards: [][]string{{"a"}, {"b"}}, Moving: true}
	s := &Keeper{Editing: sleep.NewMutex()}
	s.shards.Store(moving)
	giver, taker := kv.Inspection{Settings: kv.Settings{Map: moving}}, kv.Inspection{Settings: kv.Settings{Map: moving, Index: 1}, Lacking: true}
	s.topology.Store(&manage.Topology{Map: moving, Shards: []kv.Inspection{giver, taker}})
	if _, err := s.Forget(t.Context(), struct{}{}); err == nil || !strings.Contains(err.Error(), "being added") {
		t.Errorf("got %v", err)
	}
}
