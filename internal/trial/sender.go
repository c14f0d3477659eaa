package trial

import (
	"context"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/trial/check"
	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/load"
	"github.com/placewell/placewell/internal/trial/report"
	"github.com/placewell/placewell/internal/trial/workload"
)

const progressEvery = 5 * time.Second

// sender is one host's clients, and the checking of their requests.
type sender struct {
	*console
	workload  *workload.Workload
	traffic   load.Traffic
	client    *load.Client
	collector *check.Collector
	history   *history.Writer // nil if none is kept
}

func (s *sender) record(r *history.Request) {
	s.collector.Add(r)
	if s.history != nil {
		s.history.Add(r)
	}
}

// send sends the traffic and shows progress. The error is the host's own trouble.
func (s *sender) send(ctx context.Context) error {
	var wg sync.WaitGroup
	done := make(chan struct{})
	defer wg.Wait()
	defer close(done)
	wg.Go(func() {
		for tick := time.Tick(progressEvery); ; {
			select {
			case <-done:
				return
			case <-tick:
			}
			requests, notDone, violations, recent := s.collector.Progress()
			s.say("%d requests, %d not done, %d violations; %s ms: p50 %v, p99 %v", requests, notDone, violations,
				s.workload.Routes[0].Name, report.Figure(recent.Quantile(0.5)), report.Figure(recent.Quantile(0.99)))
		}
	})
	return s.client.Send(ctx, s.workload, s.traffic, s.record)
}

// awaitRecovery requires every route of every gateway but the lost ones to answer.
func (s *sender) awaitRecovery(ctx context.Context, t *history.Timeline, lost []string) {
	s.say("checking that every gateway serves every route")
	var waits time.Duration
	for _, r := range s.workload.Routes {
		waits += r.Wait
	}
	ctx, cancel := context.WithTimeout(ctx, check.Recovery+waits)
	defer cancel()
	for _, err := range s.client.AwaitRecovery(ctx, s.workload, s.traffic, lost, s.record) {
		t.Unrecovered = append(t.Unrecovered, err.Error())
	}
}
