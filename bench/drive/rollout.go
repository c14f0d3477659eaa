package drive

import (
	"context"
	"errors"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/program"
	"github.com/placewell/placewell/internal/trial/report"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

const (
	// The deploy command follows settle seconds that do not count, and steady ones that do.
	settle, steady = 5, 20
	rolloutWithin  = 5 * time.Minute
)

// Rollout is the first route's latency from a deploy command to blue's exit.
type Rollout struct {
	Rate        report.Figure `json:"rate"`
	Seconds     report.Figure `json:"to_exit_s"`
	Before      report.Figure `json:"before_p99_ms"`
	P99         report.Figure `json:"p99_ms"`
	P999        report.Figure `json:"p999_ms"`
	WorstSecond report.Figure `json:"worst_second_p99_ms"`
	NotDone     int           `json:"not_done"`
	// BySecond has the p99 of each second, from the first of the steady ones.
	BySecond []report.Figure `json:"seconds_p99_ms"`
}

// Rollout deploys the build of the workload's first event, under a steady rate.
func (d *Driver) Rollout(ctx context.Context, rate float64) (*Rollout, error) {
	_, builds := program.Builds(d.system.Workload)
	operator, origin := d.system.Operator, time.Now()
	sending, stop := context.WithCancel(ctx)
	defer stop()
	command := history.Rollout{
		Do: workload.Rollout, Schema: workload.Same, Build: builds[0].Label,
		Version: d.timeline.FirstVersion + 1, Given: (settle + steady) * time.Second,
	}
	failed := make(chan error, 1)
	go func() {
		defer stop()
		ctx, cancel := context.WithTimeout(ctx, rolloutWithin)
		defer cancel()
		err := synth.Sleep(ctx, time.Until(origin.Add(command.Given)))
		if err == nil {
			_, err = operator.Run(ctx, "deploy", filepath.Join(operator.Binaries, command.Build))
		}
		command.Returned = time.Since(origin)
		failed <- errors.Join(err, synth.Sleep(ctx, time.Second)) // so that the last second is whole
	}()
	e := d.send(sending, origin, rate, rolloutWithin, nil)
	if err := <-failed; err != nil {
		return nil, err
	}
	command.Cut = command.Returned // the checks need only know that there was one
	d.timeline.Rollouts = append(d.timeline.Rollouts, command)

	end := int(math.Ceil(command.Returned.Seconds()))
	during := latency(e, 0, settle+steady, end)
	r := &Rollout{
		Rate: report.Figure(rate), Seconds: report.Figure((command.Returned - command.Given).Seconds()), NotDone: len(e.Failures),
		Before: report.Figure(latency(e, 0, settle, settle+steady).Quantile(0.99)),
		P99:    report.Figure(during.Quantile(0.99)), P999: report.Figure(during.Quantile(0.999)),
	}
	for second := settle; second < end; second++ {
		r.BySecond = append(r.BySecond, report.Figure(latency(e, 0, second, second+1).Quantile(0.99)))
	}
	r.WorstSecond = slices.Max(r.BySecond[steady:])
	return r, d.verify(e)
}
