//go:build scenarios

package scenario

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/store/localpg"
	"github.com/placewell/placewell/internal/trial/check"
	"github.com/placewell/placewell/internal/trial/fault"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

func postgres(t testing.TB) *localpg.Server {
	server := must.Have(localpg.New())(t)
	t.Cleanup(func() { must.Pass(t, server.Close()) })
	return server
}

// schemaChanges runs a convertible change and then a breaking one, and strikes
// the store as each is cut and as it ends. The breaking one ends with a sweep.
func schemaChanges(
	t *testing.T, prepare func() (postgresURLs []string), strike func(ctx context.Context, in *fault.Injector, n int) error,
) {
	l := newTrial(t, 70, rolloutAt(1, workload.Convertible), rolloutAt(28, workload.Breaking))
	l.Postgres = prepare()
	l.ManagerFlags = []string{"--standby=0"} // so that the floor rises while the store is struck
	allDone(t, judge(t, l, func(ctx context.Context, in *fault.Injector) error {
		for n, step := range []string{atCut, admin.Done, atCut, admin.Done} {
			if err := reach(ctx, in, uint64(2+n/2), step); err != nil {
				return err
			}
			if err := errors.Join(strike(ctx, in, n), in.AwaitReplicas(ctx, check.Recovery)); err != nil {
				return err
			}
		}
		return nil
	}))
}

func TestEmbeddedStoreFaultsInSchemaChanges(t *testing.T) {
	schemaChanges(t, func() []string { return nil }, func(ctx context.Context, in *fault.Injector, n int) error {
		leader, err := in.Leader(ctx, in.Cluster.Shards[0])
		if err != nil {
			return err
		}
		return strike(ctx, in, []string{workload.Wipe, stall, workload.Partition, workload.Kill}[n], 3*time.Second, leader)
	})
}

func TestPostgresFaultsInSchemaChanges(t *testing.T) {
	var primary, standby *localpg.Server
	schemaChanges(t, func() []string {
		primary = postgres(t)
		standby = must.Have(primary.NewStandby())(t)
		t.Cleanup(func() { must.Pass(t, standby.Close()) })
		return []string{primary.URL(primary.Address, standby.Address)}
	}, func(ctx context.Context, in *fault.Injector, n int) error {
		restart := func(s *localpg.Server) error {
			s.Crash()
			return errors.Join(synth.Sleep(ctx, 2*time.Second), s.Start())
		}
		switch shard := in.Cluster.Shards[0]; n {
		case 0:
			return in.Blame("primary crashes", shard, func() error { return restart(primary) })
		case 1:
			return in.Blame("standby crashes", shard, func() error { return restart(standby) })
		case 2:
			return in.Blame("failover", shard, func() error {
				primary.Crash()
				next, err := standby.Promote()
				if err == nil {
					t.Cleanup(func() { must.Pass(t, next.Close()) })
				}
				return err
			})
		default:
			return in.Hold(ctx, workload.Kill, 2*time.Second, shard...)
		}
	})
}

// A build that knows only the new shape can read every record, so the sweep
// missed none, though everything restarted before it could end.
func TestWindowClosesAndSweepFinishes(t *testing.T) {
	t.Parallel()
	for _, engine := range []string{"embedded", "postgres"} {
		t.Run(engine, func(t *testing.T) {
			t.Parallel()
			o := local.Options{Machines: 2, Lease: shortLease, ManagerFlags: []string{"--rollback-window=8s"}}
			if engine == "postgres" {
				server := postgres(t)
				o.Postgres, o.PostgresNoFailover = []string{server.URL(server.Address)}, true
			}
			r := newRig(t, o)
			var counts [300]int
			add := func(everyNth int) {
				t.Helper()
				for key := 0; key < len(counts); key += everyNth {
					counts[key] += key
					if got := r.send(fmt.Sprintf("/add/%d/%d", key, key)); got.body != fmt.Sprint(counts[key]) {
						t.Fatalf("counter %d should be %d: %+v", key, counts[key], got)
					}
				}
			}
			rejected := func(err error) bool { return err != nil && strings.Contains(err.Error(), "counters") }
			add(1)
			must.Pass(t, r.deploy(r.binary("both")))
			add(30)
			must.Have(r.run("rollback"))(t)
			add(20)
			must.Pass(t, r.deploy(r.binary("both")))
			if err := r.deploy(r.binary("new")); !rejected(err) {
				t.Fatal("a build that cannot read the old records got", err)
			}
			must.Eventually(t, "the window closes", func() bool { return strings.Contains(r.ok("tables"), "due to be swept") })
			must.Pass(t, r.deploy(r.binary("both"), "--again"))
			if _, err := r.run("rollback", "1", "--dry-run"); !rejected(err) {
				t.Fatal("a rollback to a build that cannot read the new records got", err)
			}
			for _, m := range r.Members() {
				m.Kill()
			}
			for _, m := range r.Members() {
				must.Pass(t, m.Start())
			}
			must.Eventually(t, "the sweep ends", func() bool { return r.deploy(r.binary("new"), "--dry-run") == nil })
			r.awaitService()
			must.Pass(t, r.deploy(r.binary("new")))
			add(1)
		})
	}
}
