package operator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/workload"
)

// cluster takes a command after a while, rejects rollbacks, and never ends b4.
type cluster struct {
	mu       sync.Mutex
	rollouts []rollout
	taken    []string
}

func (c *cluster) run(ctx context.Context, args ...string) ([]byte, error) {
	switch args[0] {
	case "rollback":
		return nil, errors.New("rejected")
	case "status":
		c.mu.Lock()
		defer c.mu.Unlock()
		return json.Marshal(Status{Rollouts: c.rollouts})
	}
	if args[1] == "b2" {
		time.Sleep(3 * time.Second) // a later command must not pass it
	}
	c.mu.Lock()
	n := len(c.rollouts)
	c.rollouts, c.taken = append(c.rollouts, rollout{Version: uint64(10 + n), State: "queued"}), append(c.taken, strings.Join(args, " "))
	c.mu.Unlock()
	if args[1] == "b4" {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(10 * time.Second)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.rollouts[n].State, c.rollouts[n].Cut, c.rollouts[n].Ended = "done", time.Now().Add(-2*time.Second), time.Now()
	return nil, nil
}

func TestCommandsKeepTheirOrderAndLearnTheirVersions(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := &workload.Workload{Events: []workload.Event{
			{AtS: 1, Do: workload.Rollout, Schema: workload.Same}, {AtS: 1, Do: workload.Rollout, Schema: workload.Breaking},
			{AtS: 20, Do: workload.Rollback}, {AtS: 30, Do: workload.Rollout, Schema: workload.Same},
		}}
		c := new(cluster)
		o := &Operator{Run: c.run, Say: t.Logf}
		stop := o.Watch(t.Context(), time.Now())
		o.Command(t.Context(), w)
		stop()
		var timeline history.Timeline
		o.Record(&timeline)
		var got []string
		for _, r := range timeline.Rollouts {
			got = append(got, fmt.Sprintf("%s v%d cut=%.0f exit=%.0f hung=%v %s",
				r.Build, r.Version, r.Cut.Seconds(), r.Exit.Seconds(), r.Returned == history.Never, r.Err))
		}
		want := []string{
			"b2 v10 cut=12 exit=14 hung=false ", "b3 v11 cut=12 exit=14 hung=false ",
			" v0 cut=0 exit=0 hung=false rejected", "b4 v12 cut=0 exit=0 hung=true context canceled",
		}
		if !slices.Equal(got, want) || !slices.Equal(c.taken, []string{"deploy b2", "deploy b3 --allow-breaking", "deploy b4"}) {
			t.Errorf("got %q after %q", got, c.taken)
		}
	})
}
