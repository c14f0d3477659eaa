package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/placewell/placewell/bench/drive"
	"github.com/placewell/placewell/bench/system"
	"github.com/placewell/placewell/internal/trial/workload"
)

// rolloutShare is the part of the best rate under which a rollout is measured.
const rolloutShare = 0.7

// workload reads the file afresh. With state, its only event is one rollout.
func (b *bench) workload(state bool) (*workload.Workload, error) {
	w, err := workload.Load(b.Workload)
	if err != nil {
		return nil, err
	}
	w.ScaleMemory(b.MemoryScale)
	if w.Events = []workload.Event{{Do: workload.Rollout, Schema: workload.Same}}; !state {
		w.DropState()
		w.Events = nil
	}
	return w, nil
}

// with runs a system for as long as use takes.
func (b *bench) with(ctx context.Context, w *workload.Workload, start system.Starter, use func(*system.System, *drive.Driver) error) error {
	s, err := b.host.Start(ctx, w, start)
	if err != nil {
		return err
	}
	defer s.Close()
	d, err := drive.New(s, os.Stderr)
	if err != nil {
		return err
	}
	defer d.Close()
	return use(s, d)
}

// throughput finds a system's best rate and, with state, goes on to a rollout.
func (b *bench) throughput(ctx context.Context, name string) error {
	w, err := b.workload(name == "state")
	if err != nil {
		return err
	}
	if name == "placewell" { // the other two keep to the cores that the workload gives a machine
		w.Machine.Cores = b.Cores
	}
	start := map[string]system.Starter{
		"placewell": system.Placewell(b.Machines), "confined": system.Placewell(b.Machines), "state": system.Placewell(b.Machines),
		"weaver": system.Weaver(false), "weaver-direct": system.Weaver(true), "grpc": system.GRPC, "monolith": system.Monolith,
	}[name]
	return b.with(ctx, w, start, func(s *system.System, d *drive.Driver) error {
		best, err := b.best(ctx, s, d)
		if err != nil {
			return err
		}
		if best.Rate == 0 {
			return errors.New("no rate kept the limits")
		}
		if b.results.Systems[name] = best; name != "state" {
			return nil
		}
		rate := b.Rate
		if rate == 0 {
			rate = rolloutShare * float64(best.Rate)
		}
		b.results.Rollout, err = d.Rollout(ctx, rate)
		return err
	})
}

func (b *bench) best(ctx context.Context, s *system.System, d *drive.Driver) (served, error) {
	search := drive.Search{Cores: b.Cores, WarmUp: b.warmUp, Seconds: b.Seconds, Fixed: b.Rate}
	if s.Operator == nil {
		point, err := d.Best(ctx, search)
		return served{point, s.Layout}, err
	}
	var before counts
	var uncounted error
	search.Warm = func() { before, uncounted = count(ctx, s) }
	point, err := d.Best(ctx, search)
	after, uncountedAfter := count(ctx, s)
	if uncounted = errors.Join(uncounted, uncountedAfter); uncounted != nil {
		return served{point, uncounted.Error()}, err
	}
	requests := after.requests - before.requests
	return served{point, fmt.Sprintf("%d groups, %.2f remote calls and %.2f gateway hops a request",
		after.shapes, (after.calls-before.calls)/requests, (after.hops-before.hops)/requests)}, err
}

// counts is a cluster's shapes, and its traffic since it started.
type counts struct {
	shapes                int
	requests, calls, hops float64
}

func count(ctx context.Context, s *system.System) (c counts, err error) {
	status, err := s.Operator.Status(ctx)
	if err != nil {
		return c, err
	}
	c.shapes = len(status.Shapes)
	for _, r := range status.Routes {
		c.requests, c.calls, c.hops = c.requests+float64(r.Requests), c.calls+float64(r.RemoteCalls), c.hops+float64(r.GatewayHops)
	}
	return c, nil
}
