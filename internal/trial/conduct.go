package trial

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/trial/check"
	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/load"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/meet"
	"github.com/placewell/placewell/internal/trial/operator"
	"github.com/placewell/placewell/internal/trial/program"
	"github.com/placewell/placewell/internal/trial/report"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

const (
	// leadTime lets the client hosts set their clocks and connect before the start.
	leadTime = 5 * time.Second
	// handInWithin is how long after the traffic a client host may take to report.
	handInWithin = 2 * time.Minute
	// fleetPatience is how long after the traffic a command may take, where hosts are paid for.
	fleetPatience = 45 * time.Second
)

// plan is what every client host is told.
type plan struct {
	Settings
	Traffic  load.Traffic
	Gateways []string
}

// Fleet is the hosts of a cluster, if they take part in the trial.
type Fleet interface {
	// Ready returns when the cluster is complete. The first build serves by then.
	Ready(ctx context.Context) error
	// Strike causes the faults of traffic that starts at origin, and returns when they have healed.
	Strike(ctx context.Context, o *operator.Operator, origin time.Time)
	// Settle adds the faults to the timeline, and returns the gateways that are lost for good.
	Settle(ctx context.Context, t *history.Timeline) (lost []string)
	// Release adds what else the hosts saw, once the cluster is no longer needed.
	Release(ctx context.Context, t *history.Timeline)
}

// Conductor runs a trial on a cluster that others have started, with traffic
// from other hosts. It gives the workload's commands, but only a Fleet causes faults.
type Conductor struct {
	// Settings chooses the traffic. The rest comes from the Binaries, as does the File if there is none.
	Settings
	Fleet                Fleet
	Binaries, Credential string
	// Listener takes the client hosts, of which there are Hosts.
	Listener net.Listener
	Hosts    int
	// Via holds the URLs of load balancers, if the traffic goes through any.
	Via []string
	// Hoppers is the number on each client host.
	Hoppers int
	Probe   bool
	KeyBase int64
	Profile operator.Profile
	// Dir takes the evidence, for Recheck.
	Dir string
	Out io.Writer
}

// Run runs the trial. An error means that it could not reach a verdict.
func (c *Conductor) Run(ctx context.Context) (*report.Report, error) {
	var built kept
	if err := errors.Join(built.load(filepath.Join(c.Binaries, buildFile)), os.MkdirAll(c.Dir, 0o755)); err != nil {
		return nil, err
	}
	if c.File == nil {
		c.File = built.File
	}
	c.MemoryScale, c.NoState, c.Contained, c.Audit = built.MemoryScale, built.NoState, built.Contained, built.Audit
	w, err := c.Workload()
	if err != nil {
		return nil, err
	}
	meeting := meet.Open(c.Listener, c.Hosts, c.Dir, check.MaxFileBytes)
	defer meeting.Close()
	s, err := c.prepare(ctx, w)
	if err != nil {
		return nil, err
	}
	s.say("Waiting for %d client hosts at %s", c.Hosts, c.Listener.Addr())
	select {
	case <-meeting.Full():
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	t := &s.timeline
	t.Origin, t.End = time.Now().Add(leadTime), s.workload.Duration()
	s.client.Origin = t.Origin
	urls := c.Via
	if len(urls) == 0 {
		urls = s.client.Gateways()
	}
	meeting.Begin(plan{c.Settings, s.traffic, urls}, t.Origin)
	s.say("Sending %.0f requests/s at load 1, for %.0fs from Unix time %.3f",
		c.Rate, w.Duration().Seconds(), float64(t.Origin.UnixMilli())/1000)
	s.startClock(t.Origin)
	if err := s.follow(ctx, meeting, c.Fleet); err != nil {
		return nil, err
	}
	return c.conclude(ctx, s)
}

func (c *Conductor) prepare(ctx context.Context, w *workload.Workload) (_ *stage, err error) {
	traffic := c.traffic("t" + strconv.FormatInt(time.Now().Unix(), 36))
	traffic.Rate, traffic.Hoppers, traffic.KeyBase, traffic.Probe = c.Rate/float64(c.Hosts), c.Hoppers, c.KeyBase, c.Probe || c.Audit
	s := &stage{sender: &sender{console: &console{out: c.Out}, workload: w, traffic: traffic, collector: c.collector(w)}}
	if c.Fleet == nil && slices.ContainsFunc(w.Events, workload.Event.IsFault) {
		s.say("The workload's faults are not caused on real machines. Cause them yourself, and list them for \"trial check\".")
	}
	command, err := filepath.Abs(filepath.Join(c.Binaries, program.Command))
	if err != nil {
		return nil, err
	}
	s.operator = &operator.Operator{Binaries: c.Binaries, Say: s.say, Profile: c.Profile}
	s.operator.Run = func(ctx context.Context, args ...string) ([]byte, error) {
		return local.Operate(ctx, command, c.Credential, args...)
	}
	if s.client, s.timeline.FirstVersion, err = deployFirst(ctx, s.console, s.operator, w, c.Machines, nil); err != nil {
		return nil, err
	}
	if c.Fleet != nil {
		if err := c.Fleet.Ready(ctx); err != nil {
			return nil, err
		}
		_, _ = s.operator.Status(ctx) // without it, the last status has to do
	}
	status := s.operator.Latest()
	s.timeline.Machines = status.Identify(ctx)
	ctx, cancel := context.WithTimeout(ctx, check.Recovery)
	defer cancel()
	hottest := strconv.FormatInt(c.KeyBase+load.HottestKey(w, 0), 10)
	for _, table := range w.Tables {
		if counts, _, err := s.client.Read(ctx, table, []string{hottest}); err != nil {
			return nil, fmt.Errorf("reading table %s: %w", table, err)
		} else if counts[0] != 0 {
			return nil, fmt.Errorf("counters must start at 0, but %s/%s is %d; use a new store, or another --key-base",
				table, hottest, counts[0])
		}
	}
	return s, nil
}

// follow gives the commands while the client hosts send, and waits for their evidence.
func (s *stage) follow(ctx context.Context, meeting *meet.Meeting, fleet Fleet) error {
	t := &s.timeline
	defer s.operator.Watch(ctx, t.Origin)()
	end, commanding := t.Origin.Add(s.workload.Duration()), ctx
	if fleet != nil {
		var wg sync.WaitGroup
		var giveUp context.CancelFunc
		commanding, giveUp = context.WithDeadline(ctx, end.Add(fleetPatience))
		defer giveUp()
		defer wg.Wait()
		wg.Go(func() { fleet.Strike(ctx, s.operator, t.Origin) })
	}
	s.operator.Command(commanding, s.workload)
	if err := synth.Sleep(ctx, time.Until(end)); err != nil {
		return err
	}
	t.Groups = s.operator.Latest().Shapes
	handingIn, cancel := context.WithTimeout(ctx, handInWithin)
	defer cancel()
	return meeting.Await(handingIn)
}

func (c *Conductor) conclude(ctx context.Context, s *stage) (*report.Report, error) {
	t, status := &s.timeline, s.operator.Latest()
	up, _ := status.Gateways()
	lost := slices.DeleteFunc(s.client.Gateways(), func(url string) bool { return slices.Contains(up, url) })
	if c.Fleet != nil {
		lost = c.Fleet.Settle(ctx, t)
	}
	if len(lost) > 0 {
		s.say("%d machines are not up, and are left out: %v", len(lost), lost)
	}
	if t.Beyond == "" {
		s.awaitRecovery(ctx, t, lost)
	}
	_, _ = s.operator.Status(ctx) // without it, the last status has to do
	s.operator.Record(t)
	if err := s.collector.Finish(0, nil).SaveFile(meet.File(c.Dir, c.Hosts)); err != nil {
		return nil, err
	}
	evidence, err := mergeEvidence(c.Dir, c.Hosts+1)
	if err != nil {
		return nil, err
	}
	reads := s.readBack(ctx, evidence)
	if c.Fleet != nil {
		c.Fleet.Release(ctx, t)
	}
	k := kept{Settings: c.Settings, Hosts: c.Hosts + 1, Timeline: *t}
	if err := errors.Join(context.Cause(ctx), reads.SaveFile(filepath.Join(c.Dir, readsFile)),
		k.save(filepath.Join(c.Dir, runFile))); err != nil {
		return nil, err
	}
	return c.judge(s.workload, evidence, reads, t, "")
}

// Load joins the conductor at HOST:PORT, sends this host's share of the traffic,
// and hands in its evidence. If historyPath is set, it writes a history there.
// If via has URLs, the traffic goes to those. Faults is as in check.Collector.
func Load(ctx context.Context, conductor, historyPath string, via []string, faults func() []history.Fault, out io.Writer) (err error) {
	s := &sender{console: &console{out: out}}
	if historyPath != "" {
		if s.history, err = history.Create(historyPath); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, s.history.Close()) }()
	}
	guest, p, err := meet.Join[plan](ctx, conductor)
	if err != nil {
		return err
	}
	if s.workload, err = p.Workload(); err != nil {
		return err
	}
	if len(via) > 0 {
		p.Gateways = via
	}
	if s.client, err = load.NewClient(p.Gateways); err != nil {
		return err
	}
	defer s.client.Close()
	s.traffic, s.collector = p.Traffic, p.collector(s.workload)
	s.traffic.Share, s.traffic.Portion, s.client.Origin, s.collector.Faults = guest.Share, guest.Portion, guest.Origin, faults
	s.say("Share %d: %.0f requests/s at load 1", guest.Share, s.traffic.Rate)
	s.startClock(guest.Origin)
	s.client.Connect()
	trouble := s.send(ctx)
	clockError, err := guest.ClockError(ctx)
	if err != nil {
		return err
	}
	var evidence bytes.Buffer
	if err := s.collector.Finish(clockError, trouble).Save(&evidence); err != nil {
		return err
	}
	s.say("handing in %d KiB of evidence; this clock was within %v", evidence.Len()>>10, clockError)
	return guest.HandIn(ctx, evidence.Bytes())
}
