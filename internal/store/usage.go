package store

import (
	"context"
	"runtime"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/cores"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A server measures how much it is stalled by how many of its timers ring late. That shows a
// hypervisor, a CPU quota and a crowded core alike, and on a follower as well as on a leader.
const (
	// probeEvery is no divisor of the usual periods of quotas and schedulers.
	probeEvery = 17 * time.Millisecond
	// Go's timers ring up to a millisecond late by themselves.
	probeLate = 1500 * time.Microsecond
)

// registerLeads offers the operations with which the managers place an embedded shard's lead.
func registerLeads(mux *rpc.Mux, group replicated) {
	manage.OpUsage.Handle(mux, func(ctx context.Context, _ struct{}) (manage.Usage, error) {
		usage := measureUsage(ctx)
		status := group.Status()
		usage.Leading, usage.CanLead, usage.RoundTrip = status.Leading, status.Waiting == "", status.RoundTrip
		return usage, ctx.Err()
	})
	manage.OpHandOver.Handle(mux, func(_ context.Context, successor string) (none struct{}, _ error) {
		return none, group.HandOver(successor)
	})
	manage.OpAvoid.Handle(mux, func(_ context.Context, followers []string) (none struct{}, _ error) {
		return none, group.Avoid(followers)
	})
}

func measureUsage(ctx context.Context) manage.Usage {
	const probes = manage.UsagePeriod / probeEvery
	began, ticks, used := time.Now(), cores.Read(), clock.ProcessCPU()
	late := 0
	for probe := range probes {
		due := began.Add((probe + 1) * probeEvery)
		if sleep.For(ctx, time.Until(due)) && time.Since(due) > probeLate {
			late++
		}
	}
	return manage.Usage{
		Cores: runtime.NumCPU(), Busy: 1 - cores.Read().IdleSince(ticks),
		Own: float64(clock.ProcessCPU()-used) / float64(time.Since(began)), Stalled: float64(late) / float64(probes),
	}
}
