//go:build scenarios

package scenario

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial"
	"github.com/placewell/placewell/internal/trial/fault"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

// The module carrier may have two replicas, so no other can start until their leases have ended.
// Meanwhile its calls must be answered by them, or refused with their names.
func TestAFaultTakesEveryReplicaOfAModule(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes")
	}
	outlastLease := func(ctx context.Context) error { return synth.Sleep(ctx, 15*time.Second) }
	for name, strike := range map[string]func(context.Context, *fault.Injector, []*local.Member) error{
		"killed": func(ctx context.Context, in *fault.Injector, holders []*local.Member) error {
			return in.Blame(workload.Kill, holders, func() error { return outlastLease(ctx) })
		},
		"cut off from the managers": func(ctx context.Context, in *fault.Injector, holders []*local.Member) error {
			return in.Blame("cut", holders, func() error {
				heal, err := network.Cut(ips(holders...), ips(in.Cluster.Managers...))
				if err != nil {
					return err
				}
				return errors.Join(outlastLease(ctx), heal())
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := edited(t, "faults-short", 45, nil)
			modules := w["modules"].([]any)
			modules[slices.IndexFunc(modules, func(m any) bool { return m.(object)["name"] == "carrier" })].(object)["max_share"] = 0.1
			l := onCluster(t, trial.Settings{File: must.Have(json.Marshal(w))(t), Machines: 6, MemoryScale: 1, Audit: true})
			judge(t, l, func(ctx context.Context, in *fault.Injector) error {
				if err := synth.Sleep(ctx, 20*time.Second); err != nil {
					return err
				}
				holders, _ := in.Running(ctx, "carrier")
				if len(holders) == 0 {
					return errors.New("no machine runs carrier")
				}
				return strike(ctx, in, holders)
			})
		})
	}
}
