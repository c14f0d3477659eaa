package manager

import (
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/manager/heal"
)

func TestNoRecoveryIsAdvisedForAGroupThatFollowsALeaderOutOfReach(t *testing.T) {
	group := heal.Group{Members: []heal.Member{{Address: "a"}, {Address: "b"}, {Address: "c"}}}
	for _, led := range []bool{true, false} {
		view := heal.View{Servers: map[string]heal.Server{"b": {Up: true, Led: led}, "c": {Up: true, Led: led}}}
		if got := advise(heal.Down{Group: group, Address: "a", Obstacle: heal.NoMajority}, view); strings.Contains(got, "--accept-data-loss") == led {
			t.Errorf("with led set to %t, the advice is: %s", led, got)
		}
	}
}
