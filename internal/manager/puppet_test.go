package manager_test

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/cluster/testimony"
	"github.com/placewell/placewell/internal/manager/finder"
	"github.com/placewell/placewell/internal/node/leasing"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A puppet is a node that speaks the real protocol and runs nothing. Its modules
// start at once, unless the release's configuration is one of these.
const (
	failsToStart = "fails to start"
	failsChecks  = "fails its checks"
	hangs        = "hangs"
	// With this one they start, and every answer is a 500.
	answers500 = "answers 500"
	// With this one, every answer of the first route is a 401.
	rejectsFirstRoute = "rejects the first route"
	// With this one, only brokenBinary starts.
	needsBroken = "needs the broken binary"
)

// brokenBinary answers 500 whatever its configuration.
const brokenBinary = "broken"

var brokenHash = fmt.Sprintf("%x", sha256.Sum256([]byte(brokenBinary)))

var closingProcess = []control.ProcessStatus{{Slot: "closing", Incarnation: 1, Busy: []int{0}}}

type puppet struct {
	machine control.Machine
	stop    func()
	changed chan struct{}
	// keeper, if set, keeps the lease as a real node does. The puppet then cannot be deaf.
	keeper *leasing.Keeper

	mu     sync.Mutex
	conn   *rpc.Conn // of the latest session
	holder *lease.Holder
	rights lease.Rights
	orders control.Orders
	oldest control.Version
	// busy keeps a request in flight to every version, and deaf stops it answering.
	busy, deaf bool
	silent     []string
	leaving    bool
	orphans    bool
	overloaded bool
	// mute keeps it from saying which commits it was told of, as a process that hangs does.
	mute bool
	// fault, if set, takes the place of every release's, as an outage of a dependency does.
	fault string
	// unreachable is its verdict on itself.
	unreachable string
	// closing lists versions that still have a process here, whatever the orders say.
	closing []control.Version
	notices notice.Board
	// slack is the least time that a lease had left when it was renewed.
	slack time.Duration
	// hold is the longest that its gateway was closed. It was last seen open at open.
	hold              time.Duration
	open, rightsSince clock.Time
	// blind counts the orders that left a module of an admitted version with no peer.
	blind int
}

func newPuppet(name string, memory int64) *puppet {
	p := &puppet{changed: make(chan struct{}, 1), slack: time.Hour}
	p.machine = control.Machine{Name: name, Incarnation: rand.Uint64(), Address: name + ":1", Cores: 1, ModuleMemory: memory}
	p.machine.Release = release.Current
	p.holder = lease.NewHolder(p.machine.Incarnation)
	return p
}

func (c *cluster) addPuppet(name string) *puppet {
	p, managers := newPuppet(name, c.memory), c.addresses
	p.stop = c.start(func(ctx context.Context) { p.run(ctx, c.nodeDialer, managers) })
	c.puppets = append(c.puppets, p)
	return p
}

func (p *puppet) run(ctx context.Context, dialer *rpc.Dialer, managers []string) {
	target := rpc.Target{Role: pki.Manager, Service: control.FleetService, Patience: rpc.Patience{Suspect: time.Second}}
	finder.Finder{Dialer: dialer, Target: target, Managers: func() []string { return managers }}.Follow(ctx, p.follow, func(error) {})
}

// with runs use under the puppet's lock, and then has its status looked at.
func (p *puppet) with(use func()) {
	p.mu.Lock()
	use()
	p.mu.Unlock()
	select {
	case p.changed <- struct{}{}:
	default:
	}
}

func (p *puppet) follow(ctx context.Context, link finder.Link) error {
	conn := link.Leader
	p.with(func() { p.conn = conn })
	told := p.status()
	if _, err := control.TellStatus.Call(ctx, conn, told); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	go testimony.Give(ctx, conn, func(context.Context) (_ kv.Testimonies, err error) {
		p.with(func() {
			if p.mute {
				err = context.DeadlineExceeded
			}
		})
		return nil, err
	})
	// repeat runs step after each wait, unless the puppet is deaf, until one fails.
	repeat := func(wait func() time.Duration, early <-chan struct{}, step func() error) {
		group.Go(func() (err error) {
			for deaf := false; err == nil && ctx.Err() == nil; {
				p.mu.Lock()
				d := wait()
				p.mu.Unlock()
				if deaf {
					d = 10 * time.Millisecond
				}
				select {
				case <-time.After(d):
				case <-early:
				case <-ctx.Done():
				}
				p.mu.Lock()
				deaf = p.deaf
				p.mu.Unlock()
				if deaf {
					err = conn.Err() // No call may be under way, to show that the leader has gone.
				} else {
					err = step()
				}
			}
			return err
		})
	}
	if p.keeper != nil {
		group.Go(func() error { return p.keeper.Renew(ctx, conn, link.Followers, group) })
	} else {
		repeat(func() time.Duration { return p.holder.Due().Sub(clock.Now()) }, nil, func() error { return p.renew(ctx, conn) })
	}
	var have control.Orders
	repeat(func() time.Duration { return 0 }, nil, func() error {
		orders, err := control.NextOrders(ctx, conn, have)
		if err == nil {
			if have = orders; p.keeper != nil {
				p.keeper.Notice(have.Recall)
			}
			p.with(func() { p.obey(have) })
		}
		return err
	})
	repeat(func() time.Duration { return time.Hour }, p.changed, func() (err error) {
		if status := p.status(); !reflect.DeepEqual(status, told) {
			_, err = control.TellStatus.Call(ctx, conn, status)
			told = status
		}
		return err
	})
	every := func() time.Duration { return max(p.orders.ReportEvery, time.Second) }
	repeat(func() time.Duration { return every()/2 + rand.N(every()) }, nil, func() error {
		_, err := control.SendReport.Call(ctx, conn, p.report())
		return err
	})
	return group.Wait()
}

func (p *puppet) obey(orders control.Orders) {
	if p.orders = orders; len(orders.Versions) > 0 {
		p.oldest = max(p.oldest, orders.Versions[0].Version)
	}
	for _, v := range orders.Versions {
		if v.Stage != control.Starting && !reachesAll(v) {
			p.blind++
		}
	}
}

func reachesAll(v control.VersionOrders) bool {
	if v.Routes == nil || v.Peers == nil {
		return false
	}
	reached := make([]bool, len(v.Release.Program.Modules))
	for shape, peers := range v.Peers.ByShape {
		for _, module := range v.Routes.Shapes[shape].Modules {
			reached[module] = reached[module] || len(peers) > 0
		}
	}
	return !slices.Contains(reached, false)
}

func (p *puppet) status() control.Status {
	p.mu.Lock()
	defer p.mu.Unlock()
	status := control.Status{Machine: p.machine, Oldest: p.oldest, Silent: p.silent, Leaving: p.leaving, Orphans: p.orphans, Notices: p.notices.List()}
	status.Unreachable, status.Overloaded = p.unreachable, p.overloaded
	for _, version := range p.closing {
		if p.orders.Find(version).Version == 0 {
			status.Versions = append(status.Versions, control.VersionStatus{Version: version, Drained: true, Processes: closingProcess})
		}
	}
	for _, v := range p.orders.Versions {
		// A binary needs a source, and a puppet that has run a version keeps it.
		has := len(v.Sources) > 0 || v.Stage != control.Starting
		has = has && (!p.overloaded || v.Urgent || v.Stage != control.Starting) // An overloaded node starts only what is urgent.
		s := control.VersionStatus{
			Version: v.Version, HasBinary: has, Connected: reachesAll(v),
			Drained: !p.busy && p.rights.Closed(v.Version, clock.Now()),
		}
		for i, slot := range v.Slots {
			if has {
				s.Processes = append(s.Processes, p.process(v, slot, i, s.Connected))
			}
		}
		if len(s.Processes) == 0 && slices.Contains(p.closing, v.Version) {
			s.Processes = closingProcess
		}
		status.Versions = append(status.Versions, s)
	}
	return status
}

func (p *puppet) process(v control.VersionOrders, slot control.Slot, index int, connected bool) control.ProcessStatus {
	process := control.ProcessStatus{
		Slot: slot.Name, Incarnation: p.machine.Incarnation ^ v.Version<<8 ^ uint64(index), Address: p.machine.Address,
		Connected: connected, Checked: v.Check, Swept: v.Sweep,
	}
	fault := cmp.Or(p.fault, string(v.Release.Config))
	if strings.Contains(fault, needsBroken) && v.Release.Binary != brokenHash {
		process.Problem, process.Crashes, process.Exits = "a setting has the wrong type", 3, 3
		return process
	}
	for _, module := range slot.Modules {
		switch {
		case module == 1 && p.fault == failsToStart && v.OpenWithin > 0:
			process.Running = append(process.Running, control.ModuleStatus{Module: module, Down: "module m1: no database"})
		case module == 1 && fault == failsToStart:
			process.Problem = "module m1: no database"
		case module == 1 && fault == hangs:
			process.Busy = []int{module}
		default:
			process.Running = append(process.Running, control.ModuleStatus{Module: module, Memory: moduleMemory})
		}
	}
	if v.Check && fault == failsChecks {
		process.Checked, process.Problem = false, "the prices are wrong"
	}
	return process
}

// report describes requests that each walk a chain of chainLength modules.
func (p *puppet) report() control.Report {
	p.mu.Lock()
	defer p.mu.Unlock()
	every := max(p.orders.ReportEvery, time.Second)
	report := control.Report{Elapsed: every, CPU: every/2 + rand.N(every/5)}
	version, _, _ := p.rights.Admit(clock.Now())
	v := p.orders.Find(version)
	if v.Release == nil {
		return report
	}
	profile, requests := control.Profile{Version: version}, uint64(10*every.Seconds())
	for route := range v.Release.Program.Routes {
		latency := make([]uint64, control.LatencyBucket(5*time.Millisecond)+1)
		latency[len(latency)-1] = requests
		t := control.RouteTraffic{Route: route, Requests: requests, Latency: latency, Outcomes: map[string]uint64{"done": requests}}
		t.Statuses[1] = requests
		ended := control.Tally{Count: [control.Fates]uint64{control.Answered: requests}}
		if strings.Contains(string(v.Release.Config), answers500) || v.Release.Binary == brokenHash {
			t.Statuses, ended.Count = control.Statuses{4: requests}, [control.Fates]uint64{control.Failed: requests}
		} else if route == 0 && strings.Contains(string(v.Release.Config), rejectsFirstRoute) {
			t.Statuses, ended.Count = control.Statuses{3: requests}, [control.Fates]uint64{control.Rejected: requests}
		}
		cohorts := []control.Cohort{{Oldest: every / 2, Ended: ended}}
		profile.Accounts = append(profile.Accounts, control.Account{Pattern: v.Release.Program.Routes[route].Pattern, Cohorts: cohorts})
		profile.Routes = append(profile.Routes, t)
	}
	for _, slot := range v.Slots {
		for _, module := range slot.Modules {
			edge := control.Edge{Route: module / chainLength, From: module - 1, To: module, Calls: requests, Bytes: 200 * requests}
			if module%chainLength == 0 {
				edge.From = control.Handler
			} else if !slices.Contains(slot.Modules, edge.From) {
				edge.Remote = requests
			}
			profile.Edges = append(profile.Edges, edge)
			profile.Costs = append(profile.Costs, control.Cost{Method: module, Samples: 10, CPU: time.Millisecond})
		}
	}
	report.Profiles = []control.Profile{profile}
	return report
}

// admits returns the version to which a request would be pinned now.
func (p *puppet) admits() (version control.Version) {
	p.with(func() { version, _, _ = p.rights.Admit(clock.Now()) })
	return version
}

// sendsTo reports whether any of its versions has a peer on a machine.
func (p *puppet) sendsTo(machine string) (found bool) {
	p.with(func() {
		for _, v := range p.orders.Versions {
			found = found || v.Peers != nil && slices.ContainsFunc(slices.Concat(v.Peers.ByShape...), func(peer control.Peer) bool {
				return peer.Machine == machine
			})
		}
	})
	return found
}
