package main

import (
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/replica"
)

func TestManagersThatLostTheirDisksAreNotSaidToBeElecting(t *testing.T) {
	for first, want := range map[string]string{replica.LostMajority: "`placewell recover b:1 c:1 --accept-data-loss`", "electing a leader": "are electing one"} {
		advice := adviseOn([]admin.Replica{
			{Address: "a:1", State: "follower", Waiting: first},
			{Address: "b:1", State: "catching up", Waiting: replica.AwaitsCopy},
			{Address: "c:1", State: "catching up", Waiting: replica.AwaitsCopy},
		})
		if !strings.Contains(advice, want) {
			t.Errorf("if the first is waiting for %q, the advice is %q", first, advice)
		}
	}
}
