package replica

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/base/must"
)

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("got %v, want an error with %q", err, text)
	}
}

func (c *cluster) awaitWaiting(m *member, text string) {
	c.Helper()
	c.await(text, func() bool { return strings.Contains(m.status().Waiting, text) })
}

func TestNoBootstrapByAccident(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	o := c.operator()
	wantError(t, Bootstrap(c.ctx, o.Dialer, o.Role, o.Members[:1]), "was started with the members")
	wantError(t, Bootstrap(c.ctx, o.Dialer, o.Role, o.Members[:2]), "1, 3, 5 or 7")

	c.stop(c.members[2])
	brief, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	wantError(t, Bootstrap(brief, o.Dialer, o.Role, o.Members), "every member must be running")
	if s := c.members[0].status(); s.Bootstrapped {
		t.Fatalf("it founded a group by itself: %+v", s)
	}

	c.start(c.members[2])
	must.Pass(t, c.bootstrap())
	c.write(0, 10)
	c.expect(10)
	c.crash(c.members...)
	c.members[0].disk, c.members[1].disk = vfs.NewCrashableMem(), vfs.NewCrashableMem()
	c.start(c.members...)
	if err := c.bootstrap(); !errors.Is(err, ErrBootstrapped) {
		t.Fatalf("a second bootstrap gave %v", err)
	}
}

func TestRecoverAndReplaceDeadMember(t *testing.T) {
	t.Parallel()
	c := newGroup(t, 3, nil)
	c.write(0, 1000)
	c.crash(c.members...)
	dead := c.members[2]
	c.start(c.members[:2]...)
	c.awaitWaiting(c.members[0], "waiting for "+dead.address)
	o := c.operator()
	wantError(t, o.Recover(c.ctx, o.Members[1:2]), "is not dead")
	wantError(t, o.Recover(c.ctx, []string{c.newMember().close()}), "not one of the members")
	must.Pass(t, o.Recover(c.ctx, []string{dead.address}))
	c.expect(1000)
	if status, _ := c.leader().Status(); RecoveryEpoch(status.Term) == 0 {
		t.Errorf("after a recovery, term %d is still of the first era", status.Term)
	}

	c.members[2] = c.newMember()
	c.start(c.members[2])
	must.Pass(t, o.Replace(c.ctx, dead.address, c.members[2].address))
	must.Pass(t, o.Replace(c.ctx, dead.address, c.members[2].address))
	c.crash(c.members...)
	c.start(c.members...)
	c.expect(1000)
}

func TestLostMajorityWaitsForOperator(t *testing.T) {
	t.Parallel()
	c := newGroup(t, 3, nil)
	c.write(0, 100)
	c.expect(100)
	c.crash(c.members...)
	c.members[0].disk, c.members[1].disk = vfs.NewCrashableMem(), vfs.NewCrashableMem()
	c.start(c.members[2])
	o := c.operator()
	wantError(t, o.Recover(c.ctx, o.Members[:2]), "start empty replicas")
	must.Pass(t, o.Salvage(c.ctx, o.Members[2], new(bytes.Buffer)))
	c.start(c.members[:2]...)
	c.awaitWaiting(c.members[2], "lost their disks")
	must.Pass(t, o.Recover(c.ctx, o.Members[:2]))
	c.expect(100)
}

// A leader says that it leads for a second after it has lost the others.
func TestRecoverDoesNotBelieveALeaderThatIsAlone(t *testing.T) {
	t.Parallel()
	c := newGroup(t, 3, nil)
	c.write(0, 100)
	survivor := c.leader()
	lost := c.others(survivor)
	c.crash(lost...)
	lost[0].disk, lost[1].disk = vfs.NewCrashableMem(), vfs.NewCrashableMem()
	c.start(lost...)
	must.Pass(t, c.operator().Recover(c.ctx, []string{lost[0].address, lost[1].address}))
	if status := survivor.status(); RecoveryEpoch(status.Term) == 0 {
		t.Fatalf("Recover returned before the recovery: %+v", status)
	}
	c.expect(100)
}

func TestReplaceLiveLeader(t *testing.T) {
	t.Parallel()
	c := newGroup(t, 3, nil)
	c.write(0, 100)
	old, o, fresh := c.leader(), c.operator(), c.newMember()
	wantError(t, o.Replace(c.ctx, old.address, c.others(old)[0].address), "is not empty")
	c.members[slices.Index(c.members, old)] = fresh
	c.start(fresh)
	must.Pass(t, o.Replace(c.ctx, old.address, fresh.address))
	c.crash(c.others(fresh)[0]) // so that every commit needs the new member
	c.write(100, 200)
	c.expect(200)
}

func TestBackupAndRestore(t *testing.T) {
	t.Parallel()
	original := newGroup(t, 3, nil)
	original.write(0, 1000)
	var backup bytes.Buffer
	must.Pass(t, original.operator().Backup(original.ctx, &backup))
	original.write(1000, 1100)

	c := newCluster(t, 5, nil)
	o, whole := c.operator(), backup.Bytes()
	wantError(t, o.Restore(c.ctx, bytes.NewReader(whole[:len(whole)-1]), nil), "cut short")
	wantError(t, o.Restore(c.ctx, strings.NewReader(strings.Repeat("junk", 1<<20)), nil), "not a copy")
	must.Pass(t, o.Restore(c.ctx, &backup, command(1000)))
	c.expect(1001)
	if was, is := original.leader().status().Applied, c.leader().status().Applied; is <= was {
		t.Errorf("the restored group is at index %d, and the original reached %d", is, was)
	}
}

// replaceWhileDead returns a member whose seat has gone to another, and which runs again with its old disk.
func (c *cluster) replaceWhileDead() (old *member, stale Operator) {
	old, stale = c.members[2], c.operator()
	c.crash(old)
	fresh := c.newMember()
	c.members[2] = fresh
	c.start(fresh)
	must.Pass(c, stale.Replace(c.ctx, old.address, fresh.address))
	c.members[2] = old
	c.start(old)
	c.members[2] = fresh
	return old, stale
}

func (c *cluster) wipe(members ...*member) {
	c.crash(members...)
	for _, m := range members {
		m.disk = vfs.NewCrashableMem()
	}
	c.start(members...)
}

func TestRecoverNeverGoesOnFromAReplacedMember(t *testing.T) {
	t.Parallel()
	c := newGroup(t, 3, nil)
	c.write(0, 10)
	c.expect(10)
	old, stale := c.replaceWhileDead()
	c.write(10, 100)
	c.expect(100)
	c.wipe(c.members[:2]...)
	c.awaitWaiting(c.members[0], "waiting for a copy")
	wantError(t, stale.Recover(c.ctx, stale.Members[:2]), old.address+" was replaced")
	c.stop(old)
	wantError(t, stale.Recover(c.ctx, stale.Members[:2]), old.address+" does not answer")
	must.Pass(t, stale.Recover(c.ctx, stale.Members))
	c.expect(100)
}

func TestRecoverWaitsForASuccessorThatIsAway(t *testing.T) {
	t.Parallel()
	c := newGroup(t, 3, nil)
	c.write(0, 10)
	c.expect(10)
	old, _ := c.replaceWhileDead()
	c.write(10, 100)
	c.expect(100)
	successor := c.members[2]
	c.stop(successor)
	c.wipe(c.members[:2]...)
	c.awaitWaiting(c.members[0], "heard from "+old.address)
	o := c.operator()
	wantError(t, o.Recover(c.ctx, o.Members[:2]), successor.address+" does not answer")
}

func TestAnEmptyReplicaNamesTheStrangerThatSeatedIt(t *testing.T) {
	t.Parallel()
	c := newGroup(t, 3, nil)
	old, _ := c.replaceWhileDead()
	c.wipe(c.members...)
	c.awaitWaiting(c.members[0], "heard from "+old.address)
}

func TestAReplacedReplicaDoesNotBlockARestore(t *testing.T) {
	t.Parallel()
	c := newGroup(t, 3, nil)
	// A disk that shows no commit is like a founder's, which empty members rightly elect.
	c.write(0, 10)
	c.expect(10)
	old, _ := c.replaceWhileDead()
	var backup bytes.Buffer
	must.Pass(t, c.operator().Backup(c.ctx, &backup))
	c.wipe(c.members...)
	c.awaitWaiting(c.members[0], "heard from "+old.address)
	must.Pass(t, c.operator().Restore(c.ctx, &backup, nil))
	if old.status().Applied == 0 {
		t.Error("the replaced replica has lost its state")
	}
}

func TestReplaceRefusesAnotherNameForTheNewMember(t *testing.T) {
	t.Parallel()
	c := newGroup(t, 3, nil)
	o, fresh := c.operator(), c.newMember()
	old := c.members[2]
	c.members[2] = fresh
	c.start(fresh)
	c.members[2] = old
	alias := strings.Replace(fresh.address, ":", ":0", 1)
	wantError(t, o.Replace(c.ctx, old.address, alias), "calls itself "+fresh.address)
	if !o.Serves(c.ctx) || !slices.Contains(addresses(c.leader().status().Members), old.address) {
		t.Error("the old member has lost its seat")
	}
}
