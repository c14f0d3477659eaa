package audit

import (
	"context"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/e2e/audit/later"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

// pastAnAttempt is long enough for every brief attempt to count as lost.
const pastAnAttempt = 21 * time.Second

func TestTasksThroughFaults(t *testing.T) {
	t.Parallel()
	k := startTasks(t, local.Options{Shards: 2})
	k.load()
	k.hit("kill", k.leader(0), time.Second, "shard", "move", "0-10000", "2")
	k.hit("pause", k.leader(1), time.Second, k.rollout()...)
	if !testing.Short() {
		k.hit("kill", k.Machines[0], time.Second, "rollback", "1")
		k.hit("pause", k.Machines[1], pastAnAttempt)
		k.hit("cut off", k.Machines[0], longestLease, k.rollout()...)
		k.hit("cut off", k.leader(1), 3*time.Second, "shard", "move", "0-40000", "1")
		k.addShard("store-added-")
		k.hit("wipe", k.leader(2), time.Second, "shard", "move", "0-10001", "3")
		kill(k.Shards[2]...)
		time.Sleep(pastATransaction)
		k.boot(k.Shards[2]...)
		k.progress()
		k.signalProcesses(k.Machines[1], syscall.SIGKILL)
		k.hit("pause", k.leader(2), time.Second, "shard", "remove", "3")
	}
	k.judge()
}

func TestTasksOnPostgres(t *testing.T) {
	t.Parallel()
	one, other := startDatabase(t), startDatabase(t)
	k := startTasks(t, local.Options{Postgres: []string{one.URL(one.Address), other.URL(other.Address)}, PostgresNoFailover: true})
	k.load()
	k.hit("kill", k.Machines[0], time.Second)
	k.hit("kill", k.leader(0), time.Second, "shard", "move", "0-20000", "2")
	k.hit("pause", k.leader(1), time.Second, "shard", "move", "0-40000", "1")
	k.restore(time.Now(), "shard", "resume", "--accept-data-loss")
	k.hit("pause", k.leader(0), pastATransaction, k.rollout()...)
	k.judge()
}

func TestTasksThroughRestores(t *testing.T) {
	fullOnly(t)
	t.Parallel()
	k := startTasks(t, local.Options{Shards: 2})
	target := t.TempDir()
	k.do("backup", "start", target)
	k.load()
	k.await("the backup can be restored", func() bool { return run(binary("placewell"), "backup", "verify", target) == nil })
	k.progress()
	instant := time.Now()
	k.hit("kill", k.leader(0), time.Second, "shard", "move", "0-10000", "2")
	time.Sleep(time.Until(instant.Truncate(time.Minute).Add(62 * time.Second))) // The restore is to undo a tick.
	k.restore(instant.Add(-time.Second), "restore", "store", target, "--at", instant.UTC().Format(time.RFC3339Nano), "--replace")
	safe := time.Now()
	k.do("backup", "store", k.file("store.backup"))
	k.addShard("store-added-")
	k.destroy(k.stores()...)
	k.boot(k.stores()...)
	k.restore(safe, "restore", "store", k.file("store.backup"), "--accept-data-loss")
	k.judge()
}

// A dead machine has the cut scheduled for the end of its lease. Another's node is paused
// shortly before that, so its processes keep their own lease through a cut of which they hear nothing.
func TestTasksOfProcessesThatMissACut(t *testing.T) {
	fullOnly(t)
	t.Parallel()
	k := startTasks(t, local.Options{Shards: 1, Machines: 3})
	k.clients.Gateways = k.clients.Gateways[:1]
	k.load()
	for i := range 600 {
		k.clients.Send(later.Order{Kind: later.Plain, Way: later.Alone, Due: time.Now().Add(time.Duration(i) * 40 * time.Millisecond)})
	}
	k.Machines[2].Kill()
	var err error
	wait := background(func(context.Context) { err = k.try(k.rollout()...) })
	time.Sleep(7 * time.Second)
	k.signalNode(k.Machines[1], syscall.SIGSTOP)
	wait()
	k.signalNode(k.Machines[1], syscall.SIGCONT)
	must.Pass(t, err)
	k.judge()
}

// awaitVersion waits until a client has an answer from the version.
func (k *tasking) awaitVersion(version uint64) {
	k.await("the version serves", func() bool {
		return k.clients.Send(later.Order{Kind: later.Plain, Way: later.Declined}).Version >= version
	})
}

func TestTasksThatAllFailRollTheirReleaseBack(t *testing.T) {
	fullOnly(t)
	t.Parallel()
	k := startTasks(t, local.Options{Shards: 1})
	k.stopLoad = background(func(ctx context.Context) {
		for ticks := time.Tick(50 * time.Millisecond); ctx.Err() == nil; <-ticks {
			k.clients.Send(later.Order{Kind: later.AtomicRetried, Way: later.Alone, Due: time.Now()})
		}
	})
	k.progress()
	k.configure(true)
	err := k.try(k.deployment("later", "--urgent")...)
	if err == nil || !strings.Contains(err.Error(), "--expect-change 'task:"+later.AtomicRetried) {
		t.Fatalf("the deploy of a build whose tasks all fail ended with: %v", err)
	}
	k.awaitVersion(3)
	k.judge()
}

// The attempts outlast the routes' timeout and the time to close together, and then call another process.
func TestTasksThatOutliveADrain(t *testing.T) {
	fullOnly(t)
	t.Parallel()
	for name, disturb := range map[string]func(*tasking){
		"drain":   func(k *tasking) { k.do("drain", k.Machines[0].Name) },
		"restart": func(k *tasking) { k.strike("restart", k.Machines[0], 0, new(Fault)) },
		"deploy":  func(k *tasking) { k.do(k.rollout()...) },
		"rollback": func(k *tasking) {
			defer background(func(context.Context) { _ = k.try(k.rollout()...) })() // It may report the rollback as a failure.
			k.awaitVersion(2)
			k.do("rollback", "1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			k := startTasks(t, local.Options{Shards: 1})
			k.history.Faultless = true
			const tasks = 30
			for i := range tasks {
				due := time.Now().Add(time.Duration(i) * 100 * time.Millisecond) // Each machine is to get some.
				k.clients.Send(later.Order{Kind: later.Long, Way: later.Alone, Due: due, Work: 135 * time.Second})
			}
			k.await("the attempts have started", func() bool { return k.countEvents() >= tasks })
			disturb(k)
			k.judge()
		})
	}
}
