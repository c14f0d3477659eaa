package manager

import (
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/presence"
	"github.com/placewell/placewell/internal/manager/heal"
	"github.com/placewell/placewell/internal/replica"
)

func viewOfOne(status replica.Status, groups ...heal.Group) heal.View {
	server := describeServer("only", knownServer{}, &presence.Report{Replica: &status})
	return heal.View{Servers: map[string]heal.Server{"only": server}, Groups: groups}
}

func TestAServerOfThePreviousReleaseIsNoSpare(t *testing.T) {
	t.Parallel()
	if spares := viewOfOne(replica.Status{Release: release.Current}).Spares(false); len(spares) != 1 {
		t.Errorf("with this release, the spares are %v", spares)
	}
	view := viewOfOne(replica.Status{Release: release.Previous})
	if why := whyUnused(view, "only"); view.Spares(false) != nil || !strings.Contains(why, "upgrade it") {
		t.Errorf("the spares are %v, and the advice is %q", view.Spares(false), why)
	}
}

func TestNobodyIsToldToEmptyAServerWhileAShardDoesNotAnswer(t *testing.T) {
	t.Parallel()
	holder := replica.Status{Release: release.Current, Bootstrapped: true, Group: 1, Applied: 1}
	for leader, want := range map[string]bool{"": false, "leader": true} {
		if why := whyUnused(viewOfOne(holder, heal.Group{Leader: leader}), "only"); strings.Contains(why, "empty") != want {
			t.Errorf("with the leader %q, the advice is %q", leader, why)
		}
	}
}
