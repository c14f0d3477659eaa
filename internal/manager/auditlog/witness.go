package auditlog

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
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
// log it in time, it is done once it is on the server's disk, and is sent to them until they have it.
type Witness struct {
	life   context.Context
	logger *slog.Logger
	send   func(context.Context, Report) error
	spool  *spool
	// turn lets one report be sent at a time.
	turn chan struct{}

	mu sync.Mutex
	// reports are keyed without their times.
	reports map[Report]*sending
}

type sending struct {
	began time.Time
	// logged ends once the managers have the report, and settled once its deed may be done or is refused.
	logged, settled context.Context
	// unsaved is why the spool lacks the report. It is set before settled ends.
	unsaved error
}

// NewWitness returns a witness that gives its reports to send, until life ends. It keeps the unsent ones in dir.
func NewWitness(life context.Context, logger *slog.Logger, dir string, send func(context.Context, Report) error) (*Witness, error) {
	spool, left, err := openSpool(filepath.Join(dir, "unaudited"))
	if err != nil {
		return nil, fmt.Errorf("reading the requests that the audit log still lacks: %w", err)
	}
	w := &Witness{life: life, logger: logger, send: send, spool: spool, turn: make(chan struct{}, 1), reports: map[Report]*sending{}}
	go func() {
		for _, report := range left {
			w.deliver(report, spool.logged)
		}
	}()
	return w, nil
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
	wait := patience
	if replica.NeedsNoLeader(call) {
		wait = 0
	}
	s, err := w.begin(report, wait)
	if err != nil {
		return err
	}
	select {
	case <-s.logged.Done():
	case <-s.settled.Done():
		if s.unsaved != nil && s.logged.Err() == nil {
			return outcome.Refused("the managers cannot log this request, and the server cannot keep it for them: %w", s.unsaved)
		}
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		return outcome.Refused("waiting for the audit log: %w", ctx.Err())
	}
	return nil
}

// begin starts to send a report, unless it repeats a recent one.
func (w *Witness) begin(report Report, wait time.Duration) (*sending, error) {
	key := report
	key.Time = time.Time{}
	w.mu.Lock()
	defer w.mu.Unlock()
	if s := w.reports[key]; s != nil && (time.Since(s.began) < again || s.logged.Err() == nil) {
		if s.settled.Err() != nil && s.unsaved != nil { // The disk may have room by now.
			s = w.settle(s.logged, report, 0)
			w.reports[key] = s
		}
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
	s := w.settle(logged, report, wait)
	w.reports[key] = s
	go w.deliver(report, done)
	return s, nil
}

// settle starts to spool a report, unless the managers log it within wait.
func (w *Witness) settle(logged context.Context, report Report, wait time.Duration) *sending {
	settled, done := context.WithCancel(context.Background())
	s := &sending{began: report.Time, logged: logged, settled: settled}
	go func() {
		defer done()
		if !sleep.For(logged, wait) {
			return
		}
		if s.unsaved = w.spool.add(report); s.unsaved == nil {
			context.AfterFunc(logged, w.spool.logged)
		}
	}()
	return s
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
