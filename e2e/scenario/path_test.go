//go:build scenarios

package scenario

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/trial/fault"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

// operatorIP is the address from which commands come.
var operatorIP = netip.MustParseAddr("127.0.0.1")

func ips(members ...*local.Member) (addresses []netip.Addr) {
	for _, m := range members {
		addresses = append(addresses, m.IP)
	}
	return addresses
}

func (r *rig) leadingManager() *local.Member {
	leader := r.status().Leader
	return r.Managers[slices.IndexFunc(r.Managers, func(m *local.Member) bool { return m.Address == leader })]
}

// noticed returns the machines that have a notice of a kind.
func (r *rig) noticed(kind string) (machines []string) {
	for _, n := range slices.DeleteFunc(r.status().Notices, func(n notice.Notice) bool { return n.Kind != kind }) {
		machines = append(machines, n.Machine)
	}
	return machines
}

// The node and the operator reach one follower only. Another node joins in that way, and so
// needs its certificates and the binary from that follower.
func TestANodeAndTheOperatorReachOnlyAFollower(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Options{Managers: 3, Machines: 4})
	leader, late := r.leadingManager(), r.NewMember("node", "late", "--cores", "1")
	defer late.Kill()
	stop := r.keepAsking()
	hidden := ips(leader, without(r.Managers, leader)[0])
	heal := must.Have(network.Cut(hidden, append(ips(r.Machines[0], late), operatorIP)))(t)
	lapsed := time.After(lease.DefaultLength + time.Second)
	must.Pass(t, late.Start())

	must.Pass(t, r.deploy(r.binary("both")))
	<-lapsed
	must.Eventually(t, "the late node serves", func() bool { return send(late.Gateway+"/do/nothing/probe").outcome == "done" })
	if got := r.noticed("leader_unreachable"); len(got) != 2 || !slices.Contains(got, "machine1") || r.leadingManager() != leader {
		t.Errorf("the status names %v, under %s", got, r.leadingManager().Name)
	}
	must.Pass(t, heal())
	must.Eventually(t, "both go direct again", func() bool { return len(r.noticed("leader_unreachable")) == 0 })
	stop()
}

// The follower that carries a node's tunnel freezes, and the other must take over.
func TestATunnelMovesToAnotherFollower(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Options{Managers: 3, Machines: 3})
	leader := r.leadingManager()
	stop := r.keepAsking()
	heal := must.Have(network.Cut(ips(leader), ips(r.Machines[0])))(t)
	carrier := func() *local.Member {
		for _, n := range r.status().Notices {
			for _, m := range r.Managers {
				if n.Kind == "leader_unreachable" && strings.Contains(n.Text, m.Address) {
					return m
				}
			}
		}
		return nil
	}
	must.Eventually(t, "the node has a tunnel", func() bool { return carrier() != nil })
	first := carrier()
	first.Pause()
	time.Sleep(lease.DefaultLength + time.Second)
	if second := carrier(); second == nil || second == first {
		t.Errorf("the tunnel has not left %s", first.Name)
	}
	first.Resume()
	stop()
	must.Pass(t, heal())
}

// The leader reaches only its peers. A rollout needs the store, so it must also give way.
func TestALeaderThatReachesOnlyItsPeersGivesWay(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Options{Managers: 3, Machines: 3})
	leader := r.leadingManager()
	stop := r.keepAsking()
	heal := must.Have(network.Cut(ips(leader), append(ips(slices.Concat(r.Machines, r.Shards[0])...), operatorIP)))(t)
	lapsed := time.After(lease.DefaultLength + time.Second)
	must.Pass(t, r.deploy(r.binary("both")))
	<-lapsed
	must.Eventually(t, "another leads", func() bool { return r.leadingManager() != leader })
	if got := r.noticed("leader_resigned"); !slices.Equal(got, []string{leader.Address}) {
		t.Errorf("the status says that %v resigned", got)
	}
	stop()
	must.Pass(t, heal())
}

// The trial is strict, so no request and no deploy may fail.
func TestLeaderCutOffFromNodesInEachStepOfARollout(t *testing.T) {
	t.Parallel()
	steps := []string{atCommand, admin.Starting, admin.Scheduled, atCut, admin.Draining}
	for name, machines := range map[string]int{"one": 1, "all": 6} {
		t.Run(name, func(t *testing.T) {
			var events []object
			for i := range steps {
				events = append(events, rolloutAt(float64(1+22*i), workload.Same))
			}
			judge(t, newTrial(t, 115, events...), func(ctx context.Context, in *fault.Injector) error {
				for i, step := range steps {
					leader, err := in.Leader(ctx, in.Cluster.Managers)
					if err == nil {
						err = reach(ctx, in, uint64(2+i), step)
					}
					if err != nil {
						return err
					}
					heal, err := network.Cut(ips(leader), ips(in.Cluster.Machines[:machines]...))
					if err != nil {
						return err
					}
					if err := errors.Join(synth.Sleep(ctx, lease.DefaultLength+time.Second), heal()); err != nil {
						return err
					}
				}
				return nil
			})
		})
	}
}
