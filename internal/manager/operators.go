package manager

import (
	"context"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/auditlog"
	"github.com/placewell/placewell/internal/manager/finder"
	"github.com/placewell/placewell/internal/manager/quotes"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// acceptOperator gives each operator the commands of its role.
func (m *manager) acceptOperator() func(context.Context, rpc.Peer) rpc.Handler {
	mux := m.commands()
	command(m, mux, admin.OpBeginCommand, (*leaderState).beginCommand)
	command(m, mux, admin.OpEndCommand, (*leaderState).endCommand)
	command(m, mux, admin.OpAudit, func(r *leaderState, _ context.Context, below uint64) ([]admin.AuditEntry, error) {
		return auditlog.Page(r.group.State(), below)
	})
	return func(_ context.Context, peer rpc.Peer) rpc.Handler {
		m.sightings.note(peer.Role, peer.Name)
		allowed := func(op uint16) bool { return admin.Allows(peer.Role, op) }
		serve := mux.Only(allowed, admin.Denial(peer.Role))
		return func(ctx context.Context, op uint16, request, reply []byte) ([]byte, error) {
			reply, err := serve(context.WithValue(ctx, operatorKey{}, peer), op, request, reply)
			return quotes.Showing(peer.Role, m.Authority).Encoded(reply), err
		}
	}
}

type operatorKey struct{}

// operatorOf returns the credential that gave a command.
func operatorOf(ctx context.Context) rpc.Peer {
	peer, _ := ctx.Value(operatorKey{}).(rpc.Peer)
	return peer
}

func (r *leaderState) beginCommand(ctx context.Context, line string) (uint64, error) {
	author, words := operatorOf(ctx), line
	if len(line) <= admin.MaxCommandLine { // An argument may be a secret in the wrong place.
		words = quotes.Mark(line, " ")
		words = strings.ToValidUTF8(words[:min(len(words), admin.MaxCommandLine)], "")
	}
	r.deciding.Lock()
	defer r.deciding.Unlock()
	number, writes, err := auditlog.Begin(r.group.State(), admin.AuditEntry{Time: time.Now(), Role: author.Role, Name: author.Name, Run: author.Run, Command: words})
	if err != nil {
		return 0, err
	}
	r.Logger.Info("command", "role", author.Role, "name", author.Name, "line", quotes.Omit(quotes.Mark(line, " ")))
	return number, r.commit(writes...)
}

func (r *leaderState) endCommand(ctx context.Context, ended admin.AuditEntry) (none struct{}, _ error) {
	r.deciding.Lock()
	defer r.deciding.Unlock()
	write, err := auditlog.End(r.group.State(), operatorOf(ctx).Identity, ended.Number, ended.Result)
	if err != nil {
		return none, err
	}
	return none, r.commit(write)
}

// serveAudit has the deeds that operators ask of this manager logged, and takes the reports of other servers.
func (m *manager) serveAudit(ctx context.Context, server *rpc.Server) error {
	mux := rpc.NewMux()
	finder.OpLeader.Handle(mux, m.whoLeads)
	m.tunnels.Handle(mux)
	auditlog.OpReport.Handle(mux, func(_ context.Context, report auditlog.Report) (struct{}, error) { return struct{}{}, m.record(report) })
	server.Handle(auditlog.Service, []pki.Role{pki.Manager, pki.Store, pki.Node}, mux.Accept)

	witness, err := auditlog.NewWitness(ctx, m.Logger, m.Dir, func(ctx context.Context, report auditlog.Report) error {
		if leader := m.followed(); leader != "" {
			_, err := auditlog.OpReport.CallOnce(ctx, m.Dialer, leader, rpc.Target{Role: pki.Manager, Service: auditlog.Service}, report)
			return err
		}
		return m.record(report)
	})
	if err != nil {
		return err
	}
	server.Witness = func(ctx context.Context, call rpc.OperatorCall) error {
		if call.Service != admin.Service {
			return witness.See(ctx, call)
		}
		if report := auditlog.ReportOf(call); report.Text != "" { // Only the leader does these, so none need go on unlogged.
			return m.record(report)
		}
		return nil
	}
	return nil
}

// record puts a report in the audit log, if this manager leads.
func (m *manager) record(report auditlog.Report) error {
	r, err := m.leading()
	if err != nil {
		return err
	}
	marked := quotes.MarkFromString(report.Text) // A deed quotes the names that the command was given.
	if report.Each {
		report.Text = marked
	}
	r.deciding.Lock()
	defer r.deciding.Unlock()
	writes, err := auditlog.Record(r.group.State(), report, time.Now())
	if err != nil || writes == nil {
		return err
	}
	if err = r.commit(writes...); err == nil {
		r.Logger.Info("deed", "role", report.Role, "name", report.Name, "text", quotes.Omit(marked))
	}
	return err
}
