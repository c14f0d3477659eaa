// Package fault causes a workload's faults on the members that run on this host, with signals, file
// operations and the kernel's packet filter. The product has no hook for any of it.
package fault

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/operator"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

// Injector causes the faults of one run. Call Prepare, Run and Record in turn.
type Injector struct {
	Workload *workload.Workload
	Cluster  *local.Cluster
	Operator *operator.Operator
	// Network may be nil if the workload has no partition.
	Network *Network
	Seed    uint64
	// On separate hosts, each has an injector that strikes only its own members. One chooses
	// the victims of each event, by its index, and has Announce, which returns once the others
	// have struck. They have Learn in place of choosing, and call Struck when they have.
	Announce func(ctx context.Context, event int, v Victims) error
	Learn    func(ctx context.Context, event int) (Victims, error)
	Struck   func(ctx context.Context, event int) error

	origin time.Time
	// lifetime ends the faults that need a goroutine and never heal.
	lifetime context.Context

	mu      sync.Mutex // held while a fault strikes or heals
	random  *rand.Rand
	states  map[*local.Member]*state
	faults  []history.Fault
	struck  []blow
	cutOffs []history.CutOff
	beyond  string
	soFar   atomic.Pointer[[]history.Fault]
}

// SoFar returns the faults that have struck, without waiting for one that is striking.
// Those that are still in force end Never.
func (in *Injector) SoFar() []history.Fault {
	if faults := in.soFar.Load(); faults != nil {
		return *faults
	}
	return nil
}

func oldCopy(m *local.Member) string { return m.Dir + ".old" }

// Prepare copies the disks that an event may put back. A member is stopped while
// it is copied, so the copy is what a crash would have left.
func (in *Injector) Prepare() error {
	in.random, in.states = rand.New(rand.NewPCG(in.Seed, 1<<63)), map[*local.Member]*state{}
	for _, m := range in.Cluster.Members() {
		in.states[m] = new(state)
	}
	copied := map[*local.Member]bool{}
	for _, e := range in.Workload.Events {
		for _, m := range in.candidates(e.Who) {
			if e.Do != workload.OldDisk || copied[m] || m.Remote {
				continue
			}
			copied[m] = true
			m.Pause()
			time.Sleep(20 * time.Millisecond) // for the system calls under way
			err := copyDisk(oldCopy(m), m.Dir)
			m.Resume()
			if err != nil {
				return fmt.Errorf("copying the disk of %s: %w", m.Name, err)
			}
		}
	}
	return nil
}

func copyDisk(to, from string) error {
	return errors.Join(os.Mkdir(to, 0o700), os.CopyFS(to, os.DirFS(from)))
}

func (in *Injector) candidates(t workload.Target) (members []*local.Member) {
	switch t.Kind {
	case workload.Leader, workload.Managers:
		return in.Cluster.Managers
	case workload.Zones, workload.LeaderZone:
		return in.Cluster.Members()
	case workload.Stores, workload.StoreLeader:
		for _, shard := range in.Cluster.Shards {
			members = append(members, shard...)
		}
		return members
	}
	return in.Cluster.Machines
}

// Run causes each fault at its time after origin, and returns when all have healed.
// A script, if there is one, runs meanwhile and may call Hold and Blame.
func (in *Injector) Run(ctx context.Context, origin time.Time, script func(context.Context, *Injector) error) error {
	in.origin, in.lifetime = origin, ctx
	healing, ctx := errgroup.WithContext(ctx)
	if script != nil {
		healing.Go(func() error { return script(ctx, in) })
	}
	healing.Go(func() error {
		for i, e := range in.Workload.Events {
			if !e.IsFault() {
				continue
			}
			if err := synth.Sleep(ctx, time.Until(origin.Add(workload.Seconds(e.AtS)))); err != nil {
				return err
			}
			heal, err := in.cause(ctx, i, e)
			if err != nil {
				return fmt.Errorf("%s %s: %w", e.Do, e.Target, err)
			}
			if e.ForS != nil {
				healing.Go(func() error {
					if err := synth.Sleep(ctx, workload.Seconds(*e.ForS)); err != nil {
						return err
					}
					return heal()
				})
			}
		}
		return nil
	})
	return healing.Wait()
}

// cause agrees on an event's victims with the other hosts, and strikes those on this one.
func (in *Injector) cause(ctx context.Context, i int, e workload.Event) (heal func() error, err error) {
	if in.Learn != nil {
		v, err := in.Learn(ctx, i)
		if err == nil {
			heal, err = in.strike(e, in.resolve(v), nil)
		}
		if err != nil {
			return nil, err
		}
		return heal, in.Struck(ctx, i)
	}
	v, err := in.choose(ctx, e)
	if err != nil {
		return nil, err
	}
	if in.Announce == nil {
		return in.strike(e, in.resolve(v), nil)
	}
	return in.strike(e, in.resolve(v), func() error { return in.Announce(ctx, i, v) })
}
