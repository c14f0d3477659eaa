package node

import (
	"testing"

	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/node/supervisor"
)

func TestEveryVersionOfAnIncidentHasItsPorts(t *testing.T) {
	const processes, besideOlder = 16, 3 // Those are blue, the version that serves and one that starts.
	if need := processes * (rollout.MaxOlder + besideOlder); supervisor.Ports < need {
		t.Errorf("a node has %d ports for %d processes", supervisor.Ports, need)
	}
}
