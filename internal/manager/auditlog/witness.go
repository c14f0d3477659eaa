package auditlog

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/manager/finder"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// patience is how long a deed waits for the managers. Backups, logs and recoveries must work without them.
	patience = time.Second
	// sendTimeout bounds one attempt to report.
	sendTimeout = 10 * time.Second
	// mostReports bounds those of one role that are recent or unsent. Its further deeds are refused.
	mostReports = 10_000
)

// A Witness has each deed that operators ask of one server logged before it is done. If the managers cannot
// log it in time, it is done once the server has printed it, and is sent to them for as long as the server runs.
type Witness struct {
	life   context.Context
	logger *slog.Logger
	send   func(context.Context, Report) error
	// turn lets one report be sent at a time.
	turn chan struct{}

	mu sync.Mutex
	// reports are keyed without their times.
	reports map[Report]*sending
}

type sending struct {
	began time.Time
	// logged ends once the managers have the report.
	logged context.Context
}

// NewWitness returns a witness that gives its reports to send, until life ends.
func NewWitness(life context.Context, logger *slog.Logger, send func(context.Context, Report) error) *Witness {
	return &Witness{life: life, logger: logger, send: send, turn: make(chan struct{}, 1), reports: map[Report]*sending{}}
}

// ToLeader returns a function that sends a report to whichever manager leads.
func ToLeader(dialer *rpc.Dialer, managers func() []string) func(context.Context, Report) error {
	f := finder.Finder{Dialer: dialer, Target: rpc.Target{Role: pki.Manager, Service: Service}, Managers: managers}
	return func(ctx context.Context, report Report) error {
		path, err := f.Find(ctx, "")
		if err != nil {
			return err
		}
		defer path.Close()
		_, err = OpReport.Call(ctx, path.Conn, report)
		return err
	}
}

// See suits rpc.Server.Witness.
func (w *Witness) See(ctx context.Context, call rpc.OperatorCall) error {
	report := ReportOf(call)
	if report.Text == "" {
		return nil
	}
	s, err := w.begin(report)
	if err != nil {
		return err
	}
	if s.logged.Err() == nil && !replica.NeedsNoLeader(call) {
		sleep.AtMost(ctx, patience-time.Since(s.began), s.logged.Done())
	}
	if ctx.Err() != nil {
		return outcome.Refused("waiting for the audit log: %w", ctx.Err())
	}
	return nil
}

// begin starts to send a report, unless it repeats a recent one.
func (w *Witness) begin(report Report) (*sending, error) {
	key := report
	key.Time = time.Time{}
	w.mu.Lock()
	defer w.mu.Unlock()
	if s := w.reports[key]; s != nil && (time.Since(s.began) < again || s.logged.Err() == nil) {
		return s, nil
	}
	ofRole := 0
	for other, s := range w.reports {
		if time.Since(s.began) >= again && s.logged.Err() != nil {
			delete(w.reports, other)
		} else if other.Role == report.Role {
			ofRole++
		}
	}
	if ofRole >= mostReports {
		return nil, outcome.Refused("this server has %d deeds for the audit log, and takes no more for now", mostReports)
	}
	w.logger.Info("an operator asks", "role", report.Role, "name", report.Name, "deed", report.Text)
	logged, done := context.WithCancel(context.Background())
	s := &sending{report.Time, logged}
	w.reports[key] = s
	go w.deliver(report, done)
	return s, nil
}

func (w *Witness) deliver(report Report, done func()) {
	w.turn <- struct{}{}
	defer func() { <-w.turn }()
	for backoff := (sleep.Backoff{First: 50 * time.Millisecond, Longest: sendTimeout}); w.life.Err() == nil; sleep.For(w.life, backoff.Next()) {
		ctx, cancel := context.WithTimeout(w.life, sendTimeout)
		err := w.send(ctx, report)
		cancel()
		if err == nil {
			done()
			return
		}
	}
}
