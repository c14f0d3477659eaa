package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/e2e/audit/wire"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

// rig is a cluster under load. Its history is judged when the test ends, however that is.
type rig struct {
	*local.Cluster
	*Load
	t        *testing.T
	stopLoad func()
}

func fullOnly(t *testing.T) {
	if testing.Short() {
		t.Skip("this is not part of the short audit")
	}
}

// start runs three managers and three machines, with the build deployed and under load.
func start(t *testing.T, build string, shards int, managerFlags ...string) *rig {
	t.Parallel()
	return startFleet(t, build, shards, 3, managerFlags...)
}

func startFleet(t *testing.T, build string, shards, machines int, managerFlags ...string) *rig {
	return startAs(t, build, local.Options{Managers: 3, Shards: shards, Machines: machines, ManagerFlags: managerFlags})
}

// newRig starts a cluster with nothing deployed, whose history is not judged.
func newRig(t *testing.T, o local.Options) *rig {
	o.Binary, o.Dir, o.Cores, o.ModuleMemoryMiB = binary("placewell"), t.TempDir(), 2, 256
	if *keep != "" {
		o.Dir = filepath.Join(*keep, t.Name())
	}
	cluster, err := local.Start(t.Context(), o)
	must.Pass(t, err)
	return &rig{Cluster: cluster, Load: NewLoad(*seed, cluster.Gateways()), t: t, stopLoad: func() {}}
}

func startAs(t *testing.T, build string, o local.Options) *rig {
	r := newRig(t, o)
	t.Cleanup(func() {
		r.stopLoad()
		r.Close()
		r.With(r.judge)
	})
	settings := fmt.Sprintf("front.log = %[1]q\nrelay.log = %[1]q\nowner.log = %[1]q\n", r.file("events.json"))
	must.Pass(t, os.WriteFile(r.file("settings.toml"), []byte(settings), 0o600))
	r.settle()
	r.deploy(build)
	r.startLoad()
	time.Sleep(3 * time.Second)
	return r
}

func (r *rig) file(name string) string { return filepath.Join(r.Dir, name) }

func (r *rig) logf(format string, args ...any) {
	r.t.Helper()
	r.t.Logf("%v: %s", wire.Now().Round(time.Millisecond), fmt.Sprintf(format, args...))
}

// background runs work until the returned function is called, which waits for it.
func background(work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { work(ctx) })
	return func() { cancel(); group.Wait() }
}

func (r *rig) startLoad() {
	perSecond := 200
	if testing.Short() {
		perSecond = 50
	}
	r.stopLoad = background(func(ctx context.Context) { r.Load.Run(ctx, perSecond) })
}

// fault records a fault that lasts while strike runs, and for ever if the test ends in it.
func (r *rig) fault(f Fault, strike func(*Fault)) {
	r.t.Helper()
	r.logf("fault: %s", f.Name)
	f.Span = Span{wire.Now(), forever}
	var index int
	r.With(func(h *History) { index, h.Faults = len(h.Faults), append(h.Faults, f) })
	strike(&f)
	f.End = wire.Now()
	r.With(func(h *History) { h.Faults[index] = f })
	if !f.Harmless {
		time.Sleep(grace + 2*time.Second) // so that some requests must show that service is back
	}
}

func (r *rig) outage(name string, strike func()) {
	r.t.Helper()
	r.fault(Fault{Name: name}, func(*Fault) { strike() })
}

// finish stops the load, sends doubtful keys again, and reads back every record.
func (r *rig) finish() {
	r.stopLoad()
	var again []Attempt
	records := map[wire.Order]bool{}
	r.With(func(h *History) {
		for _, a := range h.Attempts {
			nearLoss := slices.ContainsFunc(h.Losses, func(l Loss) bool {
				return (a.End-l.Safe).Abs() < time.Second || a.End > l.Safe && a.Start < l.Mended
			})
			if a.Keyed && a.Role == first && (nearLoss || !a.final() && a.Order.Sleep == 0) {
				again = append(again, a)
			}
			read := wire.Order{Op: wire.Get, Key: a.Order.Key, Phone: a.Order.Phone}
			if a.Order.OnList() {
				read.Op = wire.List
			}
			records[read] = true
		}
	})
	var senders errgroup.Group
	senders.SetLimit(16)
	for _, a := range again {
		senders.Go(func() error { r.Send(a, retry, r.Gateway()); return nil })
	}
	_ = senders.Wait() // none returns an error
	for read := range records {
		senders.Go(func() error {
			if got := r.Send(r.Request(read), first, r.Gateway()); !got.answered() {
				return fmt.Errorf("a record cannot be read back: %v", got)
			}
			return nil
		})
	}
	must.Pass(r.t, senders.Wait())
}

// logged returns what the application has logged so far, in requests and outside them.
func (r *rig) logged() (steps, chores []wire.Event) {
	log, _ := os.ReadFile(r.file("events.json")) // without it, every answer is a violation
	for line := range bytes.Lines(log[:bytes.LastIndexByte(log, '\n')+1]) {
		var event wire.Event
		must.Pass(r.t, json.Unmarshal(line, &event))
		if event.Since == 0 {
			steps = append(steps, event)
		} else {
			chores = append(chores, event)
		}
	}
	return steps, chores
}

func (r *rig) judge(h *History) {
	h.Events, h.Chores = r.logged()
	if *keep != "" {
		must.Pass(r.t, os.WriteFile(r.file("history.json"), must.Get(json.Marshal(h)), 0o600))
	}
	outcomes, strict := map[string]int{}, 0
	for _, a := range h.Attempts {
		outcomes[a.Outcome]++
		if !h.excused(a.Span) {
			strict++
		}
	}
	r.t.Logf("%d attempts, %d with no excuse to fail; %d events, %d faults, %d losses, %d releases; %v",
		len(h.Attempts), strict, len(h.Events)+len(h.Chores), len(h.Faults), len(h.Losses), len(h.Releases), outcomes)
	if len(h.Settlements) > 0 {
		results := groupBy(h.Settlements, func(s Settlement) string { return s.Result })
		r.t.Logf("%d settlements: %d settled, %d declined", len(h.Settlements), len(results[wire.Settled]), len(results[wire.Declined]))
		if len(results[wire.Settled]) == 0 || len(results[wire.Declined]) == 0 {
			r.t.Error("the settlements do not show both results")
		}
	}
	if strict < 100 {
		r.t.Error("too few requests were sent to show anything")
	}
	for rule, found := range Check(h) {
		r.t.Errorf("%q is violated %d times, among them:", rule, len(found))
		for _, text := range found[:min(4, len(found))] {
			r.t.Log(text)
		}
	}
}
