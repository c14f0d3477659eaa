package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/e2e/audit/wire"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

// followerLag bounds how far a healthy follower's disk is behind its leader.
const followerLag = 2 * time.Second

func (r *rig) lose(loss Loss, members ...*local.Member) {
	r.destroy(members...)
	loss.Struck = wire.Now()
	r.With(func(h *History) { h.Losses = append(h.Losses, loss) })
	r.boot(members...)
}

func (r *rig) noteMended() {
	r.With(func(h *History) { h.Losses[len(h.Losses)-1].Mended = wire.Now() })
}

func (r *rig) recover(lost []*local.Member) {
	r.t.Helper()
	r.do(slices.Concat([]string{"recover", "--accept-data-loss"}, addresses(lost))...)
}

// recoverShard goes on from a follower that missed all of meanwhile.
func (r *rig) recoverShard(shard []*local.Member, meanwhile, afterwards func()) {
	members, safe := r.byRole(shard), wire.Now()-followerLag
	members[2].Kill()
	meanwhile()
	r.outage("recover from "+members[2].Name, func() {
		r.lose(Loss{Safe: safe}, members[:2]...)
		r.boot(members[2])
		r.recover(members[:2])
		r.noteMended()
		afterwards()
	})
}

// appendAll has one machine append to some lists, one request after another.
func (r *rig) appendAll(machine int, prefix string, keys, times int) {
	for i := range keys * times {
		r.Send(r.Request(wire.Order{Op: wire.Append, Key: fmt.Sprint(prefix, i/times)}), first, r.Machines[machine].Gateway)
	}
}

// One machine has records in its cache that the survivor never had. If the shard counted its
// writes again from where the survivor was, another machine's would meet a cached revision,
// since the first takes two writes for each key and the second takes one, after a head start.
func TestRecoverShardBehindACache(t *testing.T) {
	r := start(t, "a", 1)
	r.stopLoad()
	r.recoverShard(r.Shards[0], func() { r.appendAll(0, "cached", 80, 2) }, func() {
		r.appendAll(1, "start", 30, 1)
		r.appendAll(1, "cached", 80, 1)
		r.appendAll(0, "cached", 80, 1)
		r.startLoad()
	})
	r.finish()
}

func TestRecoverShardsUnderLoad(t *testing.T) {
	fullOnly(t)
	r := start(t, "a", 2)
	for _, i := range []int{0, 0, 1} {
		r.recoverShard(r.Shards[i], func() { time.Sleep(3 * time.Second) }, func() {})
	}
	r.deploy("b")
	r.finish()
}

func TestRecoverManagersThatMissedADeployAndAShard(t *testing.T) {
	fullOnly(t)
	r := start(t, "a", 1)
	members := r.byRole(r.Managers)
	members[2].Kill()
	r.addShard("second")
	r.deploy("b")
	r.endRelease()
	r.outage("recover from "+members[2].Name, func() {
		r.destroy(members[:2]...)
		r.boot(members...)
		r.recover(members[:2])
		r.awaitRollouts()
	})
	r.addShard("third")
	r.deploy("b")
	r.finish()
}

func TestAddShardsWhileReplicasFail(t *testing.T) {
	fullOnly(t)
	r := start(t, "a", 1)
	stop := r.keepReleasing()
	for i, group := range [][]*local.Member{r.Shards[0], r.Managers, r.Shards[0]} {
		leader := r.byRole(group)[0]
		r.fault(Fault{Name: "kill " + leader.Name + " while a shard is added", Harmless: true}, func(*Fault) {
			killed := make(chan struct{})
			time.AfterFunc(time.Duration(1+i)*400*time.Millisecond, func() { leader.Kill(); close(killed) })
			defer func() { <-killed }()
			r.addShard(fmt.Sprint("added", i))
		})
		r.boot(leader)
		time.Sleep(5 * time.Second)
	}
	stop()
	r.finish()
}

// A machine hears nothing while every server of a shard is replaced. The old servers then
// return with the disks that they had before, and believe that they are the shard.
func TestReplacedServersReturnToAMachineThatMissedIt(t *testing.T) {
	fullOnly(t)
	r := start(t, "a", 1)
	old := slices.Clone(r.Shards[0])
	t.Cleanup(func() { kill(old...) })
	for _, m := range old {
		r.fault(Fault{Name: "copy the disk of " + m.Name, Harmless: true}, func(*Fault) { r.copyDisk(m) })
		r.settle()
	}
	r.outage("replace a whole shard behind a machine's back", func() {
		deaf := r.Machines[:1]
		hear := r.cut("both ways", deaf, slices.Concat(r.Managers, r.Machines[1:]))
		reachOld := r.cut("both ways", deaf, old)
		leaseEnd := time.After(longestLease + time.Second)
		for i, m := range old {
			successor := r.NewMember("store", m.Name+"-successor")
			r.Shards[0][i] = successor
			successor.AddFlags("--replicas", local.Addresses(r.Shards[0]))
			r.boot(successor)
			r.do("replace", m.Address, successor.Address)
			r.destroy(m)
		}
		// They reach nobody who could tell them that they were replaced.
		r.cut("both ways", old, slices.Concat(r.Managers, r.Shards[0]))
		for _, m := range old {
			must.Pass(t, run("cp", "-a", m.Dir+".old", m.Dir))
		}
		r.boot(old...)
		<-leaseEnd
		hear()
		r.await("the machine is back", func() bool {
			return !slices.ContainsFunc(r.status().Machines, func(m machine) bool { return m.State != "up" })
		})
		reachOld()
	})
	r.finish()
}

// backUpStore takes a backup during a burst of keyed writes, and returns what restoring it may lose.
func (r *rig) backUpStore() Loss {
	burst := background(r.burst)
	defer burst()
	time.Sleep(500 * time.Millisecond)
	loss := Loss{Safe: wire.Now()}
	r.do("backup", "store", r.file("store.backup"))
	return loss
}

func (r *rig) stores() []*local.Member { return slices.Concat(r.Shards...) }

// Nodes and managers keep running, with what they remember of the lost store.
func TestLoseAShardAndRestoreTheStore(t *testing.T) {
	r := start(t, "a", 2)
	loss := r.backUpStore()
	time.Sleep(2 * time.Second)
	r.outage("lose a shard", func() {
		r.destroy(r.Shards[1]...)
		r.boot(r.Shards[1]...)
		if r.try("shard", "add", strings.Join(addresses(r.Shards[1]), ",")) == nil {
			t.Error("shard add reported success on the empty replicas of a lost shard")
		}
		time.Sleep(2 * time.Second)
		// Until the operator gives them up, the lost records may fail but not read as absent.
		r.lose(loss, r.stores()...)
		r.do("restore", "store", r.file("store.backup"), "--accept-data-loss")
	})
	r.finish()
}

func TestLoseAShardAndGoOnWithoutIt(t *testing.T) {
	fullOnly(t)
	r := start(t, "a", 2)
	r.outage("lose a shard", func() {
		r.lose(Loss{}, r.Shards[1]...)
		r.do("shard", "reset", "--accept-data-loss")
		r.noteMended()
	})
	r.deploy("b")
	r.finish()
}

func (r *rig) restoreManagers(flags ...string) error {
	r.endRelease()
	r.destroy(r.Managers...)
	r.boot(r.Managers...)
	return r.try(append([]string{"restore", "managers", r.file("managers.zip"), "--keep-config"}, flags...)...)
}
