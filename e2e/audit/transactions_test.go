package audit

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/e2e/audit/bank"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

// banking is a cluster under the load of package bank. Any transaction may abort, so a slow host fails no check.
type banking struct {
	*rig
	clients *bank.Clients
}

func startBank(t *testing.T, o local.Options) *banking {
	r := newRig(t, o)
	b := &banking{r, &bank.Clients{Gateways: r.Cluster.Gateways(), Seed: *seed}}
	t.Cleanup(func() {
		r.stopLoad()
		r.Close()
	})
	settings := fmt.Sprintf("teller.log = %[1]q\neast.log = %[1]q\nwest.log = %[1]q\n", r.file("runs"))
	must.Pass(t, os.WriteFile(r.file("settings.toml"), []byte(settings), 0o600))
	r.settle()
	r.do(b.rollout()...)
	r.stopLoad = background(func(ctx context.Context) { b.clients.Run(ctx, 12) })
	b.progress()
	return b
}

func (b *banking) rollout() []string {
	return b.deployment("bank", "--again", "--urgent", "--judge-for", "0")
}

// progress waits until more transactions have committed.
func (b *banking) progress() {
	goal := b.clients.Commits() + 200
	if !testing.Short() {
		goal += 300
	}
	b.await("transactions commit", func() bool { return b.clients.Commits() >= goal })
}

func (b *banking) hit(how string, m *local.Member, lasting time.Duration) {
	b.logf("%s %s for %v", how, m.Name, lasting)
	b.strike(how, m, lasting, new(Fault))
	b.progress()
}

// during strikes a shard's leader while a command runs.
func (b *banking) during(how string, shard int, command ...string) {
	leader := b.byRole(b.Shards[shard])[0]
	ended := make(chan error, 1)
	go func() { ended <- b.try(command...) }()
	time.Sleep(300 * time.Millisecond)
	b.hit(how, leader, time.Second)
	must.Pass(b.t, <-ended)
}

// signalProcesses signals the program's processes on a machine, and not its node.
func (r *rig) signalProcesses(m *local.Member, s syscall.Signal) {
	signalled := 0
	for _, thread := range must.Have(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", m.PID())))(r.t) {
		children, _ := os.ReadFile(thread) // The thread may have ended.
		for pid := range strings.FieldsSeq(string(children)) {
			if child, ok := m.Child(must.Get(strconv.Atoi(pid))); ok && child.Signal(s) == nil {
				signalled++
			}
		}
	}
	r.logf("%d processes of %s: %v", signalled, m.Name, s)
	if signalled == 0 && s != syscall.SIGCONT {
		r.t.Errorf("%s had no process to strike", m.Name)
	}
}

// checkScan scans beside the load. It must show each list as it was at a commit, and none older than a confirmed one.
func (b *banking) checkScan() {
	confirmed := b.clients.Txns()
	lists := b.scan()
	for _, t := range confirmed {
		for _, op := range t.Ops {
			written := op.Kind == bank.Append || op.Kind == bank.Insert
			if written && t.Verdict != bank.Unknown && slices.Contains(lists[op.Key], t.ID) != (t.Verdict == bank.Committed) {
				b.t.Errorf("a scan shows list %s as %v after %+v", op.Key, lists[op.Key], t)
				return
			}
		}
	}
}

func (b *banking) scan() (lists map[string][]int) {
	b.await("the lists are scanned", func() (ok bool) {
		lists, ok = b.clients.Scan()
		return ok
	})
	return lists
}

// look reads a balance or a counter, once no transaction holds it.
func (b *banking) look(op bank.Op, kind string) (result bank.Result) {
	b.await(fmt.Sprintf("the %s of %s can be read", kind, op.Key), func() (ok bool) {
		result, ok = b.clients.Look(kind, op.Key)
		return ok && result.Least >= result.Most
	})
	return result
}

// judge stops the load, reads everything back, and checks the history.
func (b *banking) judge() {
	b.checkScan()
	b.stopLoad()
	h := &bank.History{Txns: b.clients.Txns(), Balances: map[string]int64{}, Counters: map[string]int64{}}
	verdicts := map[string]int{}
	var replays errgroup.Group
	replays.SetLimit(8)
	for i, t := range h.Txns {
		verdicts[t.Verdict]++
		if t.Way == bank.Keyed {
			replays.Go(func() error { h.Txns[i].Replay = new(b.clients.Send(t.Order)); return nil })
		}
		for _, op := range t.Ops {
			if _, known := h.Counters[op.Key]; !known && (op.Kind == bank.Take || op.Kind == bank.Hold || op.Kind == bank.Give) {
				h.Counters[op.Key] = b.look(op, bank.Bounds).Most
			}
			if _, known := h.Balances[op.Key]; !known && op.Kind == bank.Add {
				h.Balances[op.Key] = b.look(op, bank.Balance).Balance
			}
		}
	}
	_ = replays.Wait() // None returns an error.
	h.Lists = b.scan()
	h.Runs = strings.Fields(string(must.Have(os.ReadFile(b.file("runs")))(b.t)))
	b.logf("%d transactions, with %d operations: %v", len(h.Txns), len(h.Runs), verdicts)
	for rule, found := range bank.Check(h) {
		b.t.Errorf("%q is violated %d times, among them:\n%s", rule, len(found), strings.Join(found[:min(3, len(found))], "\n"))
	}
}

func TestTransactionsThroughFaults(t *testing.T) {
	t.Parallel()
	b := startBank(t, local.Options{Managers: 1, Shards: 2, Machines: 2})
	b.during("kill", 0, "shard", "move", "1-10000", "2")
	b.during("pause", 1, b.rollout()...)
	if !testing.Short() {
		b.strikeMachines()
		b.strikeTheStore()
	}
	b.judge()
}

func TestTransactionsOnPostgres(t *testing.T) {
	t.Parallel()
	one, other := startDatabase(t), startDatabase(t)
	urls := []string{one.URL(one.Address), other.URL(other.Address)}
	b := startBank(t, local.Options{Managers: 1, Machines: 2, Postgres: urls, PostgresNoFailover: true})
	b.hit("kill", b.Machines[0], time.Second)
	b.during("kill", 0, "shard", "move", "1-65534", "2")
	b.during("pause", 1, "shard", "move", "1-30000", "1")
	b.hit("pause", b.Shards[0][0], pastATransaction)
	b.judge()
}

// pastATransaction is long enough for every open transaction's time to run out.
const pastATransaction = 7 * time.Second

func (b *banking) strikeMachines() {
	for i, lasting := range []time.Duration{time.Second, pastATransaction} {
		m := b.Machines[i]
		b.signalProcesses(m, syscall.SIGSTOP)
		time.Sleep(lasting)
		b.signalProcesses(m, syscall.SIGCONT)
		b.progress()
		b.signalProcesses(m, syscall.SIGKILL)
		b.checkScan()
		b.progress()
		b.signalNode(m, syscall.SIGSTOP)
		time.Sleep(lasting)
		b.signalNode(m, syscall.SIGCONT)
		b.progress()
		b.hit("kill", m, time.Second)
		b.do("await", m.Name)
	}
}

func (b *banking) strikeTheStore() {
	b.during("cut off", 0, b.rollout()...)
	b.addShard("store-added-")
	b.during("wipe", 2, "shard", "move", "20001-65534", "1")
	kill(b.Shards[1]...)
	time.Sleep(pastATransaction)
	b.boot(b.Shards[1]...)
	b.progress()

	// The locks of dead processes, and the rows that decide them, move with their slots.
	b.signalProcesses(b.Machines[0], syscall.SIGKILL)
	b.during("pause", 0, "shard", "remove", "1")
	kill(b.Shards[0]...)
	b.Shards = b.Shards[1:]
	b.progress()
}
