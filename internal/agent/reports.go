package agent

import (
	"context"
	"math"
	"time"

	"github.com/placewell/placewell/internal/agent/stall"
	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/control"
)

// opReport asks another replica for its stall.Report. The request is the subject's method + 1
// and route, and the reply is the report's fields in order. As for opCall, both ends are one build.
const opReport = 17

// reportTimeout is long, since a process whose calls spin is slow to read an answer.
const reportTimeout = 5 * time.Second

// Serve is Agent.Serve for a process that has a watchdog.
func (w *Watchdog) Serve(ctx context.Context, op uint16, request, reply []byte) ([]byte, error) {
	if op != opReport {
		return w.agent.Serve(ctx, op, request, reply)
	}
	program := &w.agent.config.Program.Description
	in := field.Read(request)
	subject := stall.Subject{Method: in.Int(len(program.Methods)) - 1, Route: in.Int(max(len(program.Routes)-1, 0))}
	var module int
	switch {
	case in.End() != nil || subject.Method == control.Handler && len(program.Routes) == 0:
		return nil, outcome.Refused("%w", errBadHeader)
	case subject.Method == control.Handler:
		module = program.Routes[subject.Route].Module
	default:
		module = program.Methods[subject.Method].Module
	}
	if w.agent.host.Replica(module) == nil || !w.agent.lease.valid() {
		return nil, outcome.Refused("module %s does not serve in this process", w.agent.moduleName(module))
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	report := w.subject(subject, module).Report()
	reply = field.AppendUints(reply, field.Flags(report.Blocked, report.Working, report.Failing, report.Waiting), uint64(report.Patience))
	return field.AppendUints(reply, math.Float64bits(report.FailureRate), uint64(report.CallTime), math.Float64bits(report.Running)), nil
}

// ask tells a subject's detector what other replicas say.
func (w *Watchdog) ask(ctx context.Context, subject stall.Subject, s *watched) {
	conns, exist := w.peers.Others(s.module)
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	request := field.AppendUints(nil, uint64(subject.Method+1), uint64(subject.Route))
	replies := make(chan []byte, len(conns))
	for _, conn := range conns {
		go func() {
			reply, _ := conn.Call(ctx, opReport, request, nil) // one that does not answer is no replica to count on
			replies <- reply
		}()
	}
	var reports []stall.Report
	for range conns {
		var report stall.Report
		in := field.Read(<-replies)
		in.Flags(&report.Blocked, &report.Working, &report.Failing, &report.Waiting)
		report.Patience = time.Duration(in.Int(math.MaxInt))
		report.FailureRate = math.Float64frombits(in.Uint())
		report.CallTime, report.Running = time.Duration(in.Int(math.MaxInt)), math.Float64frombits(in.Uint())
		if in.End() == nil {
			reports = append(reports, report)
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	s.asking = false
	s.Hear(reports, !exist)
}
