package trial

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/trial/check"
	"github.com/placewell/placewell/internal/trial/fault"
	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/load"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/operator"
	"github.com/placewell/placewell/internal/trial/program"
	"github.com/placewell/placewell/internal/trial/report"
	"github.com/placewell/placewell/internal/trial/workload"
)

// Local is a trial on one host. Call Compile, and then Run or Serve.
type Local struct {
	Settings
	Managers, Shards int
	// Zones is as for fault.ZonesFor.
	Zones              int
	Postgres           []string
	PostgresNoFailover bool
	// FromBackup, if set, is a backup of a store, which is restored before the first deploy.
	FromBackup string
	// ManagerFlags go to every manager, and NodeFlags to every node.
	ManagerFlags, NodeFlags []string
	// Proxy, if set, starts a load balancer once the first build serves, and returns its URL. All requests then go through it.
	Proxy   func(*local.Cluster) (string, error)
	Profile operator.Profile
	// Dir takes the binaries, the cluster's files and the execution logs.
	Dir string
	// History, if set, is the path of the history file.
	History string
	// Network is needed if the workload drops packets.
	Network *fault.Network
	// FirstIsEarlier is as in history.Timeline.
	FirstIsEarlier bool
	// Script, if set, runs beside the traffic, to cause faults that no event can.
	Script func(context.Context, *fault.Injector) error
	Out    io.Writer
}

func (l *Local) binaries() string { return filepath.Join(l.Dir, "bin") }

// Logs is the directory of the members' logs.
func (l *Local) Logs() string { return filepath.Join(l.Dir, "cluster", "logs") }

func (l *Local) auditDir() string {
	if !l.Audit {
		return ""
	}
	return filepath.Join(l.Dir, "audit")
}

func (l *Local) options(w *workload.Workload) local.Options {
	return local.Options{
		ManagerFlags: l.ManagerFlags, NodeFlags: l.NodeFlags,
		Binary: filepath.Join(l.binaries(), program.Command), Dir: filepath.Dir(l.Logs()),
		Managers: l.Managers, Shards: l.Shards, Machines: l.Machines, Postgres: l.Postgres, PostgresNoFailover: l.PostgresNoFailover,
		Zones: fault.ZonesFor(w, l.Zones), Cores: w.Machine.Cores, ModuleMemoryMiB: w.Machine.ModuleMemoryMiB,
	}
}

// Compile checks the settings and builds every binary that the trial needs.
func (l *Local) Compile(ctx context.Context) error {
	w, err := l.Workload()
	if err != nil {
		return err
	}
	if err := fault.Fits(w, l.options(w)); err != nil {
		return err
	}
	fmt.Fprintf(l.Out, "Building the placewell command and a program of %d modules\n", len(w.Modules))
	return program.Compile(ctx, w, l.binaries(), l.auditDir())
}

// stage is a cluster that serves the first build.
type stage struct {
	*sender
	cluster  *local.Cluster
	operator *operator.Operator
	timeline history.Timeline
}

func (l *Local) start(ctx context.Context) (_ *stage, err error) {
	w, err := l.Workload()
	if err != nil {
		return nil, err
	}
	s := &stage{sender: &sender{
		console: &console{out: l.Out}, workload: w,
		traffic: l.traffic(fmt.Sprintf("s%d", l.Seed)), collector: l.collector(w),
	}}
	s.timeline.FirstIsEarlier = l.FirstIsEarlier
	s.say("Starting %d managers, the store and %d machines", l.Managers, l.Machines)
	if s.cluster, err = local.Start(ctx, l.options(w)); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(append(s.crashes(), err)...)
			s.cluster.Close()
		}
	}()
	if l.FromBackup != "" {
		s.say("Restoring %s", l.FromBackup)
		if _, err := s.cluster.Run(ctx, "restore", "store", l.FromBackup); err != nil {
			return nil, err
		}
	}
	s.operator = &operator.Operator{Run: s.cluster.Run, Binaries: l.binaries(), Say: s.say, Profile: l.Profile}
	s.client, s.timeline.FirstVersion, err = deployFirst(ctx, s.console, s.operator, w, l.Machines, s.cluster.Gateways())
	if err != nil || l.Proxy == nil {
		return s, err
	}
	url, err := l.Proxy(s.cluster)
	if err == nil {
		s.client.Close()
		s.client, err = load.NewClient([]string{url})
	}
	return s, err
}

// deployFirst returns a client once all its gateways serve the first build. If
// none are given, it uses those of the machines that are up.
func deployFirst(
	ctx context.Context, c *console, o *operator.Operator, w *workload.Workload, machines int, gateways []string,
) (*load.Client, uint64, error) {
	c.say("Deploying b1")
	began := time.Now()
	status, err := o.DeployFirst(ctx, w, machines)
	if err != nil {
		return nil, 0, err
	}
	if gateways == nil {
		gateways, _ = status.Gateways()
	}
	client, err := load.NewClient(gateways)
	if err != nil {
		return nil, 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if err := client.AwaitServing(ctx, status.Serving); err != nil {
		return nil, 0, fmt.Errorf("the first build does not serve: %w", err)
	}
	c.say("It serves after %.0fs, in these groups:", time.Since(began).Seconds())
	report.PrintGroups(c.out, status.Shapes)
	return client, status.Serving, nil
}

func (s *stage) crashes() (errs []error) {
	for _, m := range s.cluster.Members() {
		if err := m.Err(); err != nil {
			errs = append(errs, err)
		}
	}
	return errs
}

// Serve runs the first build, and sends nothing, until ctx ends.
func (l *Local) Serve(ctx context.Context) error {
	s, err := l.start(ctx)
	if err != nil {
		return err
	}
	defer s.cluster.Close()
	s.say("credential: %s\nbinaries: %s\ngateways: %s", s.cluster.Credential(), l.binaries(), strings.Join(s.cluster.Gateways(), " "))
	<-ctx.Done()
	return errors.Join(s.crashes()...)
}

// Run runs the trial. An error means that it could not reach a verdict.
func (l *Local) Run(ctx context.Context) (_ *report.Report, err error) {
	var writer *history.Writer
	if l.History != "" {
		if writer, err = history.Create(l.History); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, writer.Close()) }()
	}
	s, err := l.start(ctx)
	if err != nil {
		return nil, err
	}
	defer s.cluster.Close()
	defer s.client.Close()
	s.history = writer
	injector := &fault.Injector{Workload: s.workload, Cluster: s.cluster, Operator: s.operator, Network: l.Network, Seed: l.Seed}
	s.collector.Faults = injector.SoFar
	if err := injector.Prepare(); err != nil {
		return nil, err
	}
	s.say("Sending %.0f requests/s at load 1, for %.0fs", l.Rate, s.workload.Duration().Seconds())
	trouble, err := s.play(ctx, injector, l.Script)
	if err != nil {
		return nil, err
	}
	t := &s.timeline
	if lost := injector.Record(t); len(t.Faults) > 0 && t.Beyond == "" {
		s.awaitRecovery(ctx, t, lost)
		if err := injector.AwaitReplicas(ctx, check.Recovery); err != nil {
			t.Unrecovered = append(t.Unrecovered, err.Error())
		}
	}
	evidence := s.collector.Finish(0, trouble)
	reads := s.readBack(ctx, evidence)
	_, _ = s.operator.Status(ctx) // without it, the last status has to do
	s.operator.Record(t)
	for _, err := range s.crashes() {
		t.Crashes = append(t.Crashes, err.Error())
	}
	s.cluster.Close() // the execution logs are now complete
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return l.judge(s.workload, evidence, reads, t, l.auditDir())
}

// play sends the traffic, gives the commands and causes the faults, all at once.
func (s *stage) play(
	ctx context.Context, injector *fault.Injector, script func(context.Context, *fault.Injector) error,
) (trouble, err error) {
	t, before := &s.timeline, s.cluster.CPUByMember()
	t.Origin, t.End = time.Now().Add(100*time.Millisecond), s.workload.Duration()
	s.client.Origin = t.Origin
	s.startClock(t.Origin)
	defer s.operator.Watch(ctx, t.Origin)()
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return injector.Run(ctx, t.Origin, script) })
	g.Go(func() error { s.operator.Command(ctx, s.workload); return nil })
	g.Go(func() error {
		trouble = s.send(ctx)
		t.Groups, t.CPU = s.operator.Latest().Shapes, map[string]time.Duration{}
		for name, used := range s.cluster.CPUByMember() {
			t.CPU[name[:strings.IndexAny(name, "0123456789")]] += used - before[name]
		}
		return context.Cause(ctx)
	})
	err = g.Wait()
	return trouble, err
}

// judge adds the final reads to the evidence, and checks it all.
func (s *Settings) judge(
	w *workload.Workload, e, reads *check.Evidence, t *history.Timeline, auditDir string,
) (_ *report.Report, err error) {
	e.Merge(reads)
	t.Strict = s.Strict
	broken := check.Judge(e, t)
	var runs int64
	if auditDir != "" {
		if runs, err = broken.Audit(auditDir, e, t); err != nil {
			return nil, err
		}
	}
	r := report.New(w, e, t, broken)
	var sent int64
	for _, h := range e.Hosts {
		sent += h.Lag.Count()
	}
	if r.Behind == "" && load.FellShort(w, s.Rate, sent) {
		r.Behind = fmt.Sprintf("the client hosts sent only %d requests, which is under 99.5%% of those that were due", sent)
	}
	r.Machines, r.Rate, r.Seed, r.RecordsRead, r.AuditedRuns = s.Machines, report.Figure(s.Rate), s.Seed, len(reads.Records), runs
	return r, nil
}
