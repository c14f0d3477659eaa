// Package operator does a trial's deploys and watches its cluster, as a person
// would: only through the placewell command and what that prints.
package operator

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/trial/history"
)

// Status is the part of "placewell status --json" that a trial reads.
type Status struct {
	Leader   string
	Serving  uint64
	Managers []Replica
	Shards   [][]Replica
	Machines []Machine
	Shapes   []history.Group
	Rollouts []rollout
	Routes   []struct {
		Pattern string
		history.RouteCounts
	}
	ModuleStarts uint64 `json:"module_starts"`
	Store        struct{ Backup *Backup }
}

// Backup is the state of the store's continuous backup.
type Backup struct {
	AgeSeconds float64 `json:"age_seconds"`
	Copying    bool
}

// Replica is a manager, or a server of a shard.
type Replica struct{ Address, State, Waiting string }

// Machine is one node.
type Machine struct {
	Name, Address, Gateway, State string
	CPU                           float64
	Processes                     []struct {
		PID     int
		Modules []string
	}
}

type rollout struct {
	Version                uint64
	State, Reason, Verdict string
	Rollback               bool
	Undone                 uint64 `json:"undone_by"`
	Requested, Started     time.Time
	Phases                 []history.Phase
	Cut, Ended             time.Time
	Drained, Retired, Gone time.Time
	MaxHoldMS              float64 `json:"max_hold_ms"`
}

// Gateways lists the URLs of the machines that are up, and of the others.
func (s *Status) Gateways() (up, down []string) {
	for _, m := range s.Machines {
		if m.State == "up" {
			up = append(up, m.url())
		} else {
			down = append(down, m.url())
		}
	}
	return up, down
}

func (m *Machine) url() string { return "http://" + strings.TrimPrefix(m.Gateway, "http://") }

// Identify looks up the machines' addresses, since a failed call names its peer by IP.
func (s *Status) Identify(ctx context.Context) (machines []history.Machine) {
	for _, m := range s.Machines {
		// Without its IPs a machine is still known by its name and its gateway.
		host, _, _ := net.SplitHostPort(m.Address)
		ips, _ := net.DefaultResolver.LookupHost(ctx, host)
		machines = append(machines, history.Machine{Name: m.Name, Gateway: m.url(), IPs: ips})
	}
	return machines
}

// Profile names the files of saved traffic profiles, unless they are empty.
type Profile struct {
	// From is given to the first deploy, and SaveTo is written as the traffic ends.
	From, SaveTo string
}

// Operator gives commands to one cluster.
type Operator struct {
	// Run gives a placewell command and returns its output.
	Run func(ctx context.Context, args ...string) ([]byte, error)
	// Binaries is the directory of the builds.
	Binaries string
	// Say reports progress.
	Say     func(format string, args ...any)
	Profile Profile

	mu       sync.Mutex
	origin   time.Time // zero until Watch
	latest   Status
	rollouts map[uint64]rollout // the last that was heard of each
	samples  []history.Sample
	commands []history.Rollout
}

// Status asks the leading manager, and remembers the answer.
func (o *Operator) Status(ctx context.Context) (*Status, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	out, err := o.Run(ctx, "status", "--json")
	if err != nil {
		return nil, err
	}
	s := new(Status)
	if err := json.Unmarshal(out, s); err != nil {
		return nil, fmt.Errorf("placewell status: %w", err)
	}
	o.remember(s)
	return s, nil
}

// Latest is the last Status that was had.
func (o *Operator) Latest() Status {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.latest
}

var stages = []string{"", "queued", "starting", "scheduled", "draining", "done", "dropped"}

func (o *Operator) remember(s *Status) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.rollouts == nil {
		o.rollouts = map[uint64]rollout{}
	}
	for _, r := range s.Rollouts {
		// Answers can overtake one another, and nothing from the cut on is undone.
		known := o.rollouts[r.Version]
		if stage := slices.Index(stages, known.State); stage > 3 && slices.Index(stages, r.State) < stage {
			continue
		}
		if r.State != known.State && !o.origin.IsZero() {
			o.Say("version %d: %s", r.Version, strings.TrimSuffix(r.State+": "+r.Reason, ": "))
		}
		if r.Phases == nil {
			r.Phases = known.Phases
		}
		o.rollouts[r.Version] = r
	}
	if o.latest.Leader != "" && s.Leader != o.latest.Leader {
		o.Say("manager %s now leads", s.Leader)
	}
	o.latest = *s
	if !o.origin.IsZero() {
		o.samples = append(o.samples, s.sample(time.Since(o.origin)))
	}
}

func (s *Status) sample(at time.Duration) history.Sample {
	sample := history.Sample{At: at, Leader: s.Leader, ModuleStarts: s.ModuleStarts, Routes: map[string]history.RouteCounts{}}
	for _, r := range s.Routes {
		if _, name, ok := strings.Cut(r.Pattern, "/r/"); ok {
			sample.Routes[name] = r.RouteCounts
		}
	}
	for _, m := range s.Machines {
		sample.MeanCPU += m.CPU / float64(len(s.Machines))
		sample.MaxCPU = max(sample.MaxCPU, m.CPU)
	}
	return sample
}

// Await asks for the status until it satisfies ok, or ctx ends.
func (o *Operator) Await(ctx context.Context, ok func(*Status) bool) (*Status, error) {
	for {
		s, err := o.Status(ctx)
		if err == nil && ok(s) {
			return s, nil
		}
		select {
		case <-ctx.Done():
			if err == nil {
				err = ctx.Err()
			}
			return nil, err
		case <-time.After(250 * time.Millisecond):
		}
	}
}

// Watch samples the status each second, on a clock that starts at origin, until
// stop is called.
func (o *Operator) Watch(ctx context.Context, origin time.Time) (stop func()) {
	o.mu.Lock()
	o.origin = origin
	o.mu.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	wg.Go(func() {
		for tick := time.Tick(time.Second); ctx.Err() == nil; {
			_, _ = o.Status(ctx) // faults leave gaps in the samples
			select {
			case <-tick:
			case <-ctx.Done():
			}
		}
	})
	return func() { cancel(); wg.Wait() }
}
