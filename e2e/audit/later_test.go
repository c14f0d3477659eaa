package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/e2e/audit/later"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

// tasking is a cluster that runs the program of package later.
type tasking struct {
	*rig
	clients *later.Clients
	history later.History
}

func startTasks(t *testing.T, o local.Options) *tasking {
	o.Managers, o.Machines = 1, max(o.Machines, 2)
	r := newRig(t, o)
	k := &tasking{rig: r, clients: &later.Clients{Gateways: r.Cluster.Gateways(), Seed: *seed}}
	t.Cleanup(func() {
		r.stopLoad()
		r.Close()
	})
	k.configure(false)
	r.settle()
	r.do(k.rollout()...)
	return k
}

func (k *tasking) configure(broken bool) {
	settings := fmt.Sprintf("worker.log = %q\nworker.broken = %v\n", k.file("attempts"), broken)
	must.Pass(k.t, os.WriteFile(k.file("settings.toml"), []byte(settings), 0o600))
}

func (k *tasking) rollout() []string {
	return k.deployment("later", "--again", "--urgent", "--judge-for", "0")
}

func (k *tasking) load() {
	perSecond := 60
	if testing.Short() {
		perSecond = 30
	}
	k.stopLoad = background(func(ctx context.Context) { k.clients.Run(ctx, perSecond) })
	k.progress()
}

func (k *tasking) log() []byte {
	log := must.Have(os.ReadFile(k.file("attempts")))(k.t)
	return log[:bytes.LastIndexByte(log, '\n')+1]
}

func (k *tasking) countEvents() int { return bytes.Count(k.log(), []byte("\n")) }

// progress waits until more tasks have run.
func (k *tasking) progress() {
	goal := k.countEvents() + 100
	if !testing.Short() {
		goal += 200
	}
	k.await("tasks run", func() bool { return k.countEvents() >= goal })
}

// hit strikes a member, while a command runs if one is given.
func (k *tasking) hit(how string, m *local.Member, lasting time.Duration, command ...string) {
	var err error
	wait := background(func(context.Context) {
		if len(command) > 0 {
			err = k.try(command...)
		}
	})
	time.Sleep(300 * time.Millisecond)
	k.logf("%s %s for %v", how, m.Name, lasting)
	k.strike(how, m, lasting, new(Fault))
	wait()
	must.Pass(k.t, err)
	k.progress()
}

func (k *tasking) leader(shard int) *local.Member { return k.byRole(k.Shards[shard])[0] }

// list returns the causes of the tasks in a state, by the ID of their order or the time of their tick.
func (k *tasking) list(state string) map[string]string {
	causes := map[string]string{}
	for _, kind := range append(slices.Clone(later.Kinds), later.Tick) {
		var tasks []struct {
			Argument any
			Cause    string
		}
		k.await("the tasks are listed", func() bool {
			out, err := k.Cluster.Run(k.t.Context(), "task", "list", kind, "--state", state, "--limit", "0", "--json")
			return err == nil && json.Unmarshal(out, &tasks) == nil
		})
		for _, t := range tasks {
			if order, ok := t.Argument.(map[string]any); ok {
				t.Argument = order["ID"]
			}
			causes[t.Argument.(string)] = t.Cause
		}
	}
	return causes
}

// restore gives a command that takes the store back to some time after safe. New tasks must run before the old ones are resumed.
func (k *tasking) restore(safe time.Time, command ...string) {
	r := later.Restore{Safe: safe, Start: time.Now()}
	for _, s := range k.clients.Sends() {
		r.Floor = max(r.Floor, s.Version)
	}
	k.do(command...)
	r.End = time.Now()
	k.awaitRollouts()
	k.progress()
	k.await("restored tasks are held", func() bool {
		return slices.ContainsFunc(k.status().Tasks, func(b backlog) bool { return b.Held > 0 })
	})
	r.Resumed = time.Now()
	k.do("task", "resume")
	k.history.Restores = append(k.history.Restores, r)
	k.progress()
}

// check reads the history as it stands, and returns its violations.
func (k *tasking) check() map[string][]string {
	h := &k.history
	h.Sends, h.GaveUp, h.Events = k.clients.Sends(), k.list("failed"), nil
	k.await("the table is scanned", func() (ok bool) {
		h.Records, ok = k.clients.Scan()
		return ok
	})
	for line := range bytes.Lines(k.log()) {
		var e later.Event
		must.Pass(k.t, json.Unmarshal(line, &e))
		h.Events = append(h.Events, e)
	}
	return later.Check(h)
}

// judge stops the load, and checks the history once no task is left. The counts in the status
// are some seconds old, so a task that seems lost is given the whole patience to turn up.
func (k *tasking) judge() {
	k.stopLoad()
	var violations map[string][]string
	for began := time.Now(); ; time.Sleep(2 * time.Second) {
		k.await("no task is left", func() bool {
			time.Sleep(time.Second)
			return !slices.ContainsFunc(k.status().Tasks, func(b backlog) bool { return b != backlog{} })
		})
		violations = k.check()
		if len(violations[later.Lost])+len(violations[later.Scheduled]) == 0 || time.Since(began) > commandPatience {
			break
		}
	}
	h, causes := &k.history, map[string]int{}
	for id, cause := range h.GaveUp {
		if !slices.ContainsFunc(h.Events, func(e later.Event) bool { return e.ID == id }) {
			cause = "never started: " + cause
		}
		causes[fmt.Sprintf("%.40s", cause)]++
	}
	k.logf("%d orders and %d events; the causes of giving up: %v", len(h.Sends), len(h.Events), causes)
	for rule, found := range violations {
		k.t.Errorf("%q is violated %d times, among them:\n%s", rule, len(found), strings.Join(found[:min(3, len(found))], "\n"))
	}
}
