package fleet

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/trial"
	"github.com/placewell/placewell/internal/trial/fault"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/operator"
	"github.com/placewell/placewell/internal/trial/program"
	"github.com/placewell/placewell/internal/trial/report"
	"github.com/placewell/placewell/internal/trial/workload"
)

// joinWithin is how far apart the hosts may be started.
const joinWithin = 2 * time.Minute

// Host is one host's part in a run. All but Index, Bundle, Data and Out must be the same on every host.
type Host struct {
	Layout
	Scenario Scenario
	Seed     uint64
	// Rate and Strict are as in trial.Settings, and Probe as in trial.Conductor.
	Rate          float64
	Strict, Probe bool
	// Profile matters only on the first host. So do FromBackup, a file with which the
	// store is filled, and BackupTo, the target of a continuous backup.
	Profile              operator.Profile
	FromBackup, BackupTo string
	// Via is as in trial.Conductor.
	Via []string
	// Within is the longest that the run may take.
	Within time.Duration

	Index int
	// Bundle is what Prepare made. Members keep their disks and logs in a folder under Data,
	// which stays until the next run. Out takes the ends of the logs.
	Bundle, Data, Out string
	// Console takes the first host's progress.
	Console io.Writer

	bundle   *bundle
	settings trial.Settings
	workload *workload.Workload
	site     *site
	plan     string
	link     *link
	sampler  *sampler
	injector *fault.Injector
}

// Run plays the host's part. Only the first host returns a report, which says what is missing if the run failed.
func (h *Host) Run(ctx context.Context) (*report.Report, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, h.Within, fmt.Errorf("the run did not end --within %v", h.Within))
	defer cancel()
	if err := h.load(ctx); err != nil {
		return nil, err
	}
	trouble := h.preflight()
	if h.injector.Network != nil {
		defer h.injector.Network.Close()
	}
	defer h.keepLogs()
	defer h.site.cluster.Close()
	if h.Index == 0 {
		return h.conduct(ctx, trouble)
	}
	return nil, h.attend(ctx, trouble)
}

func (h *Host) dir() string {
	return filepath.Join(h.Data, fmt.Sprint("placewell-trial-host", h.Index))
}

func (h *Host) command() string { return filepath.Join(binaries(h.Bundle), program.Command) }

// load works out all that is the same on every host, so that its errors are too.
func (h *Host) load(ctx context.Context) (err error) {
	if err := h.check(); err != nil {
		return err
	}
	if h.HAProxy != "" && len(h.Via) > 0 {
		return errors.New("give either --haproxy or --via")
	}
	if h.Index < 0 || h.Index >= len(h.Hosts) {
		return fmt.Errorf("--index is %d, but must be from 0 to %d", h.Index, len(h.Hosts)-1)
	}
	for _, path := range []*string{&h.Bundle, &h.Data} {
		if *path, err = filepath.Abs(*path); err != nil {
			return err
		}
	}
	if h.bundle, err = openBundle(h.Bundle); err != nil {
		return err
	}
	s := h.bundle.Settings
	s.Machines, s.Rate, s.TimeScale, s.Seed, s.Strict = h.machines(), h.Rate, 1, h.Seed, h.Strict
	if !h.bundle.OwnEvents {
		if s.File, err = h.Scenario.apply(s.File); err != nil {
			return err
		}
	}
	if h.workload, err = s.Workload(); err != nil {
		return err
	}
	ips, err := h.resolve(ctx)
	if err != nil {
		return err
	}
	if h.site, err = h.place(local.Assemble(h.command(), h.dir()), ips, h.Index, h.workload); err != nil {
		return err
	}
	h.settings, h.plan = s, fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, h.Layout, ips, s)))
	h.link = newLink(ips[0].String(), h.Index, h.bundle.Token)
	h.injector = &fault.Injector{
		Workload: h.workload, Cluster: h.site.cluster, Seed: h.Seed, Operator: &operator.Operator{Say: func(string, ...any) {}},
	}
	return nil
}

// preflight finds out now what would otherwise fail in mid-run.
func (h *Host) preflight() (err error) {
	ip, members := h.site.ips[h.Index], h.site.members[h.Index]
	if h.sampler, err = newSampler(ip, members); err != nil {
		return err
	}
	if err := h.site.pin(h.Index, h.sampler.cores); err != nil {
		return err
	}
	if _, err := exec.LookPath("taskset"); err != nil && h.role(h.Index) == nodeRole {
		return err
	}
	if _, err := exec.LookPath(h.HAProxy); err != nil && h.runsProxy(h.Index) {
		return err
	}
	network, err := fault.HostNetwork(ip, conductorPort)
	if !h.workload.DropsPackets() {
		return nil // it has only cleared what an earlier run may have left
	}
	if err == nil {
		h.injector.Network, err = network, network.Probe(members)
	}
	return err
}

// attend follows the first host until that says the run is over.
func (h *Host) attend(ctx context.Context, trouble error) error {
	in, out := hello{Plan: h.plan}, welcome{}
	if trouble != nil {
		in.Trouble = trouble.Error()
	}
	joining, cancel := context.WithTimeout(ctx, joinWithin)
	defer cancel()
	if err := h.link.ask(joining, "join", in, &out); err != nil {
		return err
	}
	ctx, end := context.WithCancelCause(ctx)
	failed, played := make(chan error, 1), make(chan struct{})
	go func() { end(h.keepBeating(ctx, failed)) }()
	go func() {
		defer close(played)
		if err := h.play(ctx, out); err != nil && ctx.Err() == nil {
			failed <- err
		}
	}()
	why, _, err := learn[string](ctx, h.link, over)
	if err == nil {
		// The first host need not wait for this.
		_ = h.link.askOnce(ctx, "step", stopped, new(struct{}))
	}
	end(nil)
	<-played
	if why != "" {
		return errors.New("the run failed: " + why)
	}
	return err
}

// play starts the host's members or sends its traffic, and strikes the victims that are here.
func (h *Host) play(ctx context.Context, w welcome) error {
	if err := h.startMembers(ctx, w); err != nil || h.Index == 0 {
		return err
	}
	g, parts := errgroup.WithContext(ctx)
	if h.role(h.Index) == storeRole && h.Fill != "" && !w.Again {
		g.Go(func() error { return h.fillPart(parts) })
	}
	if h.role(h.Index) == clientRole {
		g.Go(func() error { return h.send(parts) })
	}
	if h.runsProxy(h.Index) {
		g.Go(func() error { return h.runProxy(parts) })
	}
	g.Go(func() error { return h.strike(parts, w.Again) })
	// A fault that never heals lasts until the run is over.
	g.Go(func() error { <-parts.Done(); return nil })
	return g.Wait()
}

func (h *Host) startMembers(ctx context.Context, w welcome) error {
	role, members := h.role(h.Index), h.site.members[h.Index]
	if !w.Again && h.Index > 0 {
		if err := h.clear(); err != nil {
			return err
		}
	}
	if err := errors.Join(os.MkdirAll(filepath.Join(h.dir(), "logs"), 0o700),
		os.WriteFile(filepath.Join(h.dir(), credentialOf(role)), w.Credential, 0o600)); err != nil {
		return err
	}
	if role == nodeRole {
		if _, _, err := learn[bool](ctx, h.link, founded); err != nil {
			return err
		}
	}
	for _, m := range members {
		if err := m.Start(); err != nil {
			return err
		}
	}
	for _, m := range members {
		if err := m.AwaitListening(ctx); err != nil {
			return err
		}
	}
	return h.link.step(ctx, listening)
}

// clear removes what the last run left.
func (h *Host) clear() error { return errors.Join(os.RemoveAll(h.dir()), os.MkdirAll(h.dir(), 0o700)) }

func (h *Host) send(ctx context.Context) error {
	log, err := os.Create(filepath.Join(h.dir(), "logs", "client.log"))
	if err != nil {
		return err
	}
	defer log.Close()
	return trial.Load(ctx, fmt.Sprintf("%v:%d", h.site.ips[0], conductorPort), "", h.site.proxiesOf(h.Index), h.injector.SoFar, log)
}

func (h *Host) strike(ctx context.Context, again bool) error {
	if again {
		if slices.ContainsFunc(h.workload.Events, workload.Event.IsFault) {
			return errors.New("it was restarted, which only a run without faults of its own allows")
		}
		return nil
	}
	lead, at, err := learn[time.Duration](ctx, h.link, begun)
	if err == nil {
		err = h.injector.Prepare()
	}
	if err != nil {
		return err
	}
	h.injector.Learn = func(ctx context.Context, event int) (fault.Victims, error) {
		v, _, err := learn[fault.Victims](ctx, h.link, victimsOf(event))
		return v, err
	}
	h.injector.Struck = func(ctx context.Context, event int) error { return h.link.step(ctx, victimsOf(event)) }
	return h.injector.Run(ctx, at.Add(lead), nil)
}
