package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/e2e/audit/wire"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

// cutOffLeader cuts a group's leader off from some machines and from nobody else, which may fail no request.
func (r *rig) cutOffLeader(group []*local.Member, direction string, machines []*local.Member, lasting time.Duration) {
	leader := r.byRole(group)[:1]
	r.fault(Fault{Name: fmt.Sprintf("cut %s off from %d machines, %s", leader[0].Name, len(machines), direction), Harmless: true}, func(*Fault) {
		defer r.cut(direction, leader, machines)()
		time.Sleep(lasting)
	})
}

func TestLeadersCutOffFromMachines(t *testing.T) {
	const pastTheLease = longestLease + 2*time.Second
	if testing.Short() {
		r := start(t, "a", 1)
		stop := r.keepReleasing()
		r.cutOffLeader(r.Shards[0], "outwards", r.Machines, 3*time.Second)
		r.cutOffLeader(r.Managers, "both ways", r.Machines, pastTheLease)
		r.freezeLeader(500)
		stop()
		r.finish()
		return
	}
	t.Parallel()
	for i, name := range []string{"managers", "store"} {
		t.Run(name, func(t *testing.T) {
			r := start(t, "a", 1)
			r.Settling.Store(true)
			stop := r.keepReleasing()
			for _, direction := range directions {
				for _, machines := range [][]*local.Member{r.Machines, r.Machines[:1]} {
					r.cutOffLeader([][]*local.Member{r.Managers, r.Shards[0]}[i], direction, machines, []time.Duration{pastTheLease, 7 * time.Second}[i])
				}
			}
			stop()
			r.finish()
		})
	}
}

// freezeLeader pauses the shard's leader, once it has led for long enough to be replaced quickly.
func (r *rig) freezeLeader(ms time.Duration) {
	time.Sleep(5 * time.Second)
	r.strikeIn(func() {}, 0, "pause", r.byRole(r.Shards[0])[0], ms*time.Millisecond)
}

// The leader wakes before, during and after the election, with reads and writes in its sockets.
func TestShardLeaderFrozenAroundAnElection(t *testing.T) {
	fullOnly(t)
	r, stop := startHot(t)
	for _, ms := range []time.Duration{200, 300, 350, 400, 450, 600, 1200} {
		r.freezeLeader(ms)
	}
	stop()
	r.finish()
}

// A machine is left with both old leaders, or with the followers that it had used as paths to
// them. None of these may renew its lease, or answer its reads, once the others have gone on.
func TestMachineLeftWithAMinority(t *testing.T) {
	fullOnly(t)
	r := start(t, "a", 1)
	stop := r.keepReleasing()
	for role, m := range r.Machines[:2] {
		managers, replicas := r.byRole(r.Managers), r.byRole(r.Shards[0])
		r.fault(Fault{Name: fmt.Sprintf("leave %s with the replicas in role %d (0 leads)", m.Name, role), Isolated: m.Gateway}, func(f *Fault) {
			side := []*local.Member{m, managers[role], replicas[role]}
			defer r.cut("both ways", side[:1], except(slices.Concat(managers, replicas), side...))()
			time.Sleep(4 * time.Second)
			defer r.isolate(side...)()
			f.Isolation.Start = wire.Now()
			time.Sleep(longestLease + 6*time.Second)
			f.Isolation.End = wire.Now()
		})
	}
	stop()
	r.finish()
}

// flicker keeps pausing one of the members, or cutting it off from another in some direction,
// each time for about as long as a cut is announced ahead.
func (r *rig) flicker(members []*local.Member) (stop func()) {
	random := rand.New(rand.NewPCG(*seed, uint64(len(members))))
	return background(func(ctx context.Context) {
		for ctx.Err() == nil {
			m, peers := members[random.IntN(len(members))], slices.Concat(r.Managers, r.Machines[:3])
			heal := m.Resume
			if random.IntN(2) == 0 {
				m.Pause()
			} else {
				heal = r.cut(directions[random.IntN(len(directions))], []*local.Member{m}, []*local.Member{except(peers, m)[random.IntN(len(peers)-1)]})
			}
			time.Sleep(time.Duration(20+random.IntN(330)) * time.Millisecond)
			heal()
		}
	})
}

// cutWhileFlickering deploys and rolls back while the members flicker. That is harmless if they are only the managers.
func (r *rig) cutWhileFlickering(members []*local.Member, rounds int) {
	r.fault(Fault{Name: fmt.Sprintf("%d members flicker", len(members)), Harmless: len(members) == len(r.Managers)}, func(*Fault) {
		defer r.flicker(members)()
		for range rounds {
			must.Pass(r.t, r.release("b", r.deployment("b", "--judge-for", "1s")...))
			must.Pass(r.t, r.release("a", "rollback"))
		}
	})
}

func TestCutsWhileMembersFlicker(t *testing.T) {
	fullOnly(t)
	r := start(t, "a", 1)
	r.cutWhileFlickering(r.Managers, 6)
	r.cutWhileFlickering(slices.Concat(r.Managers, r.Machines), 6)
	r.finish()
}

// Followers answer the countdown to a cut only in a fleet of 50 or more, so this test runs
// alone. Its clients use three gateways, so that each has requests close to the cut.
func TestFollowersCountDownWhileMembersFlicker(t *testing.T) {
	fullOnly(t)
	r := startFleet(t, "a", 1, 51)
	gateways := r.Cluster.Gateways()[:3]
	r.Load.Gateways.Store(&gateways)
	r.cutWhileFlickering(r.Managers, 2)
	r.cutWhileFlickering(slices.Concat(r.Managers, r.Machines[:3]), 2)
	r.finish()
}
