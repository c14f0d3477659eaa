//go:build scenarios

package scenario

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/trial/fault"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

// The trial is told of no fault, so no request may fail. A follower forwards for one
// machine that is cut off from the leader, and the lead moves once all are.
func TestAShardLeaderThatMachinesCannotReachFailsNothing(t *testing.T) {
	l := newTrial(t, 40, rolloutAt(10, workload.Convertible))
	allDone(t, judge(t, l, func(ctx context.Context, in *fault.Injector) error {
		leader, err := in.Leader(ctx, in.Cluster.Shards[0])
		if err = errors.Join(err, synth.Sleep(ctx, 5*time.Second)); err != nil {
			return err
		}
		cut := func(machines int, notice string) error {
			var peers []netip.Addr
			for _, m := range in.Cluster.Machines[:machines] {
				peers = append(peers, m.IP)
			}
			heal, err := in.Network.Cut([]netip.Addr{leader.IP}, peers)
			if err != nil {
				return err
			}
			err = synth.Sleep(ctx, 12*time.Second)
			status, failure := in.Cluster.Run(ctx, "status")
			if !strings.Contains(string(status), notice) {
				err = errors.Join(err, failure, fmt.Errorf("the status lacks %q:\n%s", notice, status))
			}
			return errors.Join(err, heal())
		}
		return errors.Join(cut(1, "cannot reach its leader "+leader.Address), cut(len(in.Cluster.Machines), "its lead went from "+leader.Address))
	}))
}
