package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/trial"
	"github.com/placewell/placewell/internal/trial/check"
	"github.com/placewell/placewell/internal/trial/fault"
	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/operator"
	"github.com/placewell/placewell/internal/trial/report"
	"github.com/placewell/placewell/internal/trial/synth"
)

// answerWithin is how long a host may take to strike its victims, or to report at the end.
const answerWithin = 10 * time.Second

// conductor is the first host's own part.
type conductor struct {
	*Host
	hub    *hub
	began  time.Time
	origin time.Time
	// leads holds the addresses of the shards' leaders in the steady window.
	leads []string
	// backupAge is the greatest age in seconds that the continuous backup had during the traffic.
	backupAge float64
	adding    errgroup.Group

	mu      sync.Mutex
	missing []string
}

func (h *Host) conduct(ctx context.Context, trouble error) (*report.Report, error) {
	c := &conductor{Host: h, began: time.Now()}
	running, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	if err := c.open(ctx, fail); err != nil {
		return nil, errors.Join(trouble, err)
	}
	defer c.hub.server.Close()
	go c.hub.watch(running)
	var attending sync.WaitGroup
	attending.Go(func() { _ = h.attend(ctx, trouble) }) // whatever it meets, the hub hears
	r, err := c.run(running)
	if err != nil {
		err = cmp.Or(context.Cause(running), err)
		r = &report.Report{Workload: h.workload.Name, Machines: h.machines()}
		c.miss(err)
		c.hub.publish(over, err.Error())
	}
	// A host that has yet to join is told of a failure too, rather than left to wait.
	_ = c.hub.await(ctx, answerWithin, stopped, made(stopped))
	attending.Wait()
	r.Hosts = c.figures(r)
	c.say("The run is over")
	return r, nil
}

func (c *conductor) say(format string, args ...any) {
	fmt.Fprintf(c.Console, "%s, %.0fs after this command began\n", fmt.Sprintf(format, args...), time.Since(c.began).Seconds())
}

func (c *conductor) miss(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		c.missing = append(c.missing, err.Error())
	}
}

// open makes the cluster's credentials, and starts to take hosts.
func (c *conductor) open(ctx context.Context, fail context.CancelCauseFunc) error {
	l, err := net.Listen("tcp", fmt.Sprintf("%v:%d", c.site.ips[0], conductorPort+1))
	if err != nil {
		return fmt.Errorf("%w; is an earlier run still going?", err)
	}
	c.hub = &hub{site: c.site, token: c.bundle.Token, plan: c.plan, fail: fail, credentials: map[string][]byte{}}
	if err = c.clear(); err == nil {
		create := exec.CommandContext(ctx, c.command(), "init", c.dir(), "--managers", local.Addresses(c.site.cluster.Managers))
		create.Stderr = c.Console
		err = create.Run()
	}
	for _, role := range []string{managerRole, storeRole, proxyRole, nodeRole} {
		if err == nil {
			c.hub.credentials[credentialOf(role)], err = os.ReadFile(filepath.Join(c.dir(), credentialOf(role)))
		}
	}
	if err != nil {
		l.Close()
		return fmt.Errorf("making the cluster's credentials: %w", err)
	}
	c.hub.serve(l)
	return nil
}

func (c *conductor) run(ctx context.Context) (*report.Report, error) {
	l, err := net.Listen("tcp", fmt.Sprintf("%v:%d", c.site.ips[0], conductorPort))
	if err != nil {
		return nil, err
	}
	defer l.Close()
	if err := c.found(ctx); err != nil {
		return nil, err
	}
	return (&trial.Conductor{
		Settings: c.settings, Binaries: binaries(c.Bundle), Credential: c.site.cluster.Credential(), Fleet: c,
		Listener: l, Hosts: c.ClientHosts, Hoppers: 1, Via: c.Via,
		Profile: c.Profile, Probe: c.Probe, Dir: filepath.Join(c.dir(), "evidence"), Out: c.Console,
	}).Run(ctx)
}

// found waits for every host, and makes a cluster of their members.
func (c *conductor) found(ctx context.Context) error {
	cluster := c.site.cluster
	// The other hosts are not needed until the store is filled.
	ready := func(g *guest) bool { return g.steps[listening] || g.role != managerRole && g.role != storeRole }
	if err := c.hub.await(ctx, joinWithin, "started their members", ready); err != nil {
		return err
	}
	if _, err := cluster.Run(ctx, "bootstrap"); err != nil {
		return err
	}
	c.hub.publish(founded, true)
	if err := c.addShards(ctx, cluster.Shards[:1]); err != nil {
		return err
	}
	// Each shard takes a second or more, so the rest are added while the first build starts.
	c.adding.Go(func() error { return c.addShards(ctx, cluster.Shards[1:]) })
	if err := c.fillStore(ctx); err != nil {
		return err
	}
	if err := c.hub.await(ctx, joinWithin, "joined and started their members", made(listening)); err != nil {
		return err
	}
	c.say("%d hosts have joined, for %d managers, %d shards and %d machines", len(c.Hosts), c.Managers, c.Shards, c.machines())
	return nil
}

func (c *conductor) addShards(ctx context.Context, shards [][]*local.Member) error {
	for _, shard := range shards {
		if _, err := c.site.cluster.Run(ctx, "shard", "add", local.Addresses(shard)); err != nil {
			return err
		}
	}
	return nil
}

// Ready implements trial.Fleet.
func (c *conductor) Ready(ctx context.Context) error {
	if err := errors.Join(c.adding.Wait(), c.awaitProxies(ctx)); err != nil {
		return err
	}
	return c.startBackup(ctx)
}

// Strike implements trial.Fleet.
func (c *conductor) Strike(ctx context.Context, o *operator.Operator, origin time.Time) {
	c.origin = origin
	c.hub.publish(begun, time.Until(origin))
	c.say("The first build serves, and the store has all its shards")
	var noting sync.WaitGroup
	defer noting.Wait()
	noting.Go(func() { c.noteLeaders(ctx, o) })
	noting.Go(func() { c.noteBackupAge(ctx, o) })
	in := c.injector
	in.Operator = o
	in.Announce = func(ctx context.Context, event int, v fault.Victims) error {
		c.hub.publish(victimsOf(event), v)
		struck := func(g *guest) bool { return g.steps[victimsOf(event)] || g == &c.hub.guests[0] }
		c.miss(c.hub.await(ctx, answerWithin, fmt.Sprint("caused event ", event), struck))
		return nil
	}
	err := in.Prepare()
	if err == nil {
		err = in.Run(ctx, origin, nil)
	}
	c.miss(err)
}

func (c *conductor) noteLeaders(ctx context.Context, o *operator.Operator) {
	from, to := c.steadyWindow()
	if synth.Sleep(ctx, time.Until(c.origin.Add(time.Duration(from+to)*time.Second/2))) != nil {
		return
	}
	for _, r := range slices.Concat(o.Latest().Shards...) {
		if r.State == "leader" {
			c.leads = append(c.leads, r.Address)
		}
	}
}

// Settle implements trial.Fleet. A host that was restarted counts as a fault of all its members.
func (c *conductor) Settle(ctx context.Context, t *history.Timeline) (lost []string) {
	lost = c.injector.Record(t)
	c.hub.mu.Lock()
	for host, g := range c.hub.guests {
		for _, outage := range g.outages {
			f := history.Fault{Do: "restart", Target: c.Hosts[host], Start: outage[0].Sub(t.Origin), End: history.Never}
			if !outage[1].IsZero() {
				f.End = outage[1].Sub(t.Origin)
			}
			for _, m := range c.site.members[host] {
				if f.Members, f.Confined = append(f.Members, m.Name), m.Gateway != ""; f.Confined {
					f.Machines = append(f.Machines, fault.Identity(m))
				}
			}
			t.Faults = append(t.Faults, f)
		}
	}
	c.hub.mu.Unlock()
	slices.SortStableFunc(t.Faults, func(a, b history.Fault) int { return cmp.Compare(a.Start, b.Start) })
	if len(t.Faults) > 0 && t.Beyond == "" {
		if err := c.injector.AwaitReplicas(ctx, check.Recovery); err != nil {
			t.Unrecovered = append(t.Unrecovered, err.Error())
		}
	}
	return lost
}

// Release implements trial.Fleet.
func (c *conductor) Release(ctx context.Context, t *history.Timeline) {
	now := time.Now()
	c.miss(c.hub.await(ctx, answerWithin, "reported at the end", func(g *guest) bool { return g.heard.After(now) }))
	c.hub.mu.Lock()
	for _, g := range c.hub.guests {
		t.Crashes = append(t.Crashes, g.crashes...)
	}
	c.hub.mu.Unlock()
	t.CPU = c.serversCPU()
	c.hub.publish(over, "")
	c.say("The other hosts are no longer needed")
}
