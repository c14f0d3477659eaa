package manager

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/cluster/testimony"
	"github.com/placewell/placewell/internal/manager/finder"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A session is a node's dealings with one leader. When its term ends, every call
// in it is refused, and the node must ask again who leads.
type session struct {
	*leaderState
	link *fleet.Link
	// told is closed once the node has said who it is.
	told        chan struct{}
	toldOnce    sync.Once
	hasReported atomic.Bool
}

// acceptNode serves a node's connection, which may have opened long before this
// manager was elected, and may outlast its term.
func (m *manager) acceptNode(conn context.Context, _ rpc.Peer) rpc.Handler {
	c := &nodeConn{manager: m, ctx: conn}
	c.restart(conn)
	mux := rpc.NewMux()
	finder.OpLeader.Handle(mux, func(ctx context.Context, known finder.Leadership) (finder.Leadership, error) {
		c.restart(ctx)
		return m.whoLeads(ctx, known)
	})
	control.TellStatus.Handle(mux, within(c.session, (*session).tell))
	rpc.Op[uint64, cbor.RawMessage](control.WatchOrders).Handle(mux, within(c.session, (*session).watch))
	control.SendReport.Handle(mux, within(c.session, (*session).report))
	control.TellMirrored.Handle(mux, within(c.session, (*session).tellMirrored))
	control.Witnesses.Handle(mux, within(c.session, (*session).witnesses))
	control.Remind.Handle(mux, within(c.session, (*session).remind))
	testimony.Op.Handle(mux, within(c.session, (*session).testify))
	lease.Renew.Handle(mux, within(c.session, (*session).renew))
	lease.RenewApart.Handle(mux, within(func(context.Context) (*leaderState, error) { return m.leading() }, (*leaderState).renewApart))
	lease.Count.Handle(mux, m.countdown)
	m.tunnels.Handle(mux)
	return mux.Serve
}

// A nodeConn carries one session after another, so that an election costs no
// handshakes. A node cancels the calls of one before it asks who leads, so a call
// that is still wanted belongs to the latest.
type nodeConn struct {
	manager *manager
	ctx     context.Context

	mu   sync.Mutex
	join func() (*session, error)
	end  context.CancelFunc
}

// restart ends the present session, unless the call that asks has been given up.
func (c *nodeConn) restart(call context.Context) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.end != nil {
		if call.Err() != nil {
			return
		}
		c.end()
	}
	life, end := context.WithCancel(c.ctx)
	c.join, c.end = sync.OnceValues(func() (*session, error) { return c.manager.begin(life) }), end
}

// session returns the session of a call, which the first call begins.
func (c *nodeConn) session(call context.Context) (*session, error) {
	c.mu.Lock()
	join := c.join
	c.mu.Unlock()
	if err := call.Err(); err != nil {
		return nil, outcome.Refused("%w", err)
	}
	return join()
}

// begin starts a session that lasts as long as life. It takes a quorum round: the
// node may have come from a later leader, whose orders this one's would undo.
func (m *manager) begin(life context.Context) (*session, error) {
	r, err := m.leading()
	if err == nil {
		err = r.confirm(life)
	}
	if err != nil {
		return nil, err
	}
	s := &session{leaderState: r, link: r.fleet.Connect(), told: make(chan struct{})}
	context.AfterFunc(life, s.link.Close)
	return s, nil
}

// within makes a handler of a method whose receiver belongs to a leaderState. The
// method's context ends with the leader's term.
func within[T interface{ context() context.Context }, Req, Resp any](
	find func(context.Context) (T, error), method func(T, context.Context, Req) (Resp, error),
) func(context.Context, Req) (Resp, error) {
	return func(ctx context.Context, request Req) (reply Resp, err error) {
		receiver, err := find(ctx)
		if err != nil {
			return reply, err
		}
		if receiver.context().Err() != nil {
			return reply, errDeposed
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(receiver.context(), cancel)()
		if reply, err = method(receiver, ctx, request); err != nil && receiver.context().Err() != nil {
			err = outcome.Unknown("this manager no longer leads: %v", err)
		}
		return reply, err
	}
}

var errDeposed = outcome.Refused("this manager no longer leads")

func (r *leaderState) context() context.Context { return r.ctx }

func (s *session) renew(ctx context.Context, request lease.Request) (lease.Grant, error) {
	arrived := clock.Now()
	select {
	case <-s.told:
	case <-ctx.Done():
		return lease.Grant{}, outcome.Refused("a node must send its status before it is leased")
	}
	machine := s.link.Hear()
	if machine.Name == "" {
		return lease.Grant{}, fleet.ErrReplaced
	}
	return s.grant(ctx, arrived, machine, request)
}

func (r *leaderState) renewApart(ctx context.Context, named lease.NamedRequest) (lease.Grant, error) {
	arrived := clock.Now()
	machine, err := r.fleet.HearApart(named.Machine, named.Request.Holder)
	if err != nil {
		return lease.Grant{}, err
	}
	return r.grant(ctx, arrived, machine, named.Request)
}

func (r *leaderState) grant(ctx context.Context, arrived clock.Time, machine control.Machine, request lease.Request) (lease.Grant, error) {
	if request.Holder != machine.Incarnation || request.Holder == lease.Stranger {
		return lease.Grant{}, errors.New("a lease's holder must be the node's incarnation, and not 0")
	}
	for {
		if err := r.confirm(ctx); err != nil {
			return lease.Grant{}, err
		}
		r.mu.Lock()
		grant, enrolled := r.driver.Leases.Grant(arrived, clock.Now(), request)
		r.mu.Unlock()
		if enrolled {
			grant.Log = r.logID
			return grant, nil
		}
		if err := r.roster.enrol(ctx, machine); err != nil {
			return lease.Grant{}, err
		}
	}
}

func (s *session) tell(_ context.Context, status control.Status) (control.None, error) {
	markQuotes(&status)
	s.mu.Lock()
	s.driver.Leases.Heard(status)
	s.mu.Unlock()
	if err := s.link.Tell(&status); err != nil {
		return control.None{}, err
	}
	s.toldOnce.Do(func() { close(s.told) })
	return control.None{}, nil
}

func (s *session) watch(ctx context.Context, last uint64) (cbor.RawMessage, error) {
	return s.link.Watch(ctx, last)
}

func (s *session) witnesses(context.Context, control.None) ([]control.Contact, error) {
	return s.link.Witnesses(), nil
}

func (s *session) remind(_ context.Context, m control.Memory) (decided bool, _ error) {
	s.Credential.Revoke(s.Authority.Proven(m.Revoked)) // The revoker logs them.
	return s.stores.Remind(m.Stores), nil
}

func (s *session) testify(ctx context.Context, answer testimony.Answer) (clock.Time, error) {
	machine := s.link.Hear()
	if machine.Name == "" {
		return 0, fleet.ErrReplaced
	}
	return s.roster.witness(machine.Incarnation).Serve(ctx, answer)
}

func (s *session) report(_ context.Context, report control.Report) (control.None, error) {
	machine := s.link.Hear()
	if machine.Name == "" {
		return control.None{}, nil
	}
	s.link.Measure(report)
	_, placers := s.running()
	// A first report also has the traffic of the time without a leader, so it shows no rate.
	first := !s.hasReported.Swap(true)
	if !first {
		for _, p := range placers {
			p.observe(machine.Name, report)
		}
	}
	earlier, count := first || !s.traffic.Covers(time.Now(), report.Elapsed), s.traffic.Add
	if earlier {
		count = s.traffic.AddEarlier
	}
	s.traffic.AddTurnedAway(time.Now(), report.TurnedAway, earlier)
	for _, profile := range report.Profiles {
		if release := s.releaseOf(profile.Version); release != nil {
			count(time.Now(), &release.Program, profile)
		}
	}
	s.traffic.SetWaiting(time.Now(), machine.Name, report)
	s.judging.report(machine, report, placers)
	return control.None{}, nil
}

// releaseOf returns what a version runs or ran, or nil. A version's last reports come after it has been stopped.
func (r *leaderState) releaseOf(version control.Version) *control.Release {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p := r.placers[version]; p != nil {
		return p.release
	}
	for _, each := range r.driver.State().Rollouts {
		if each.Version == version {
			return r.releases[each.Build.Origin]
		}
	}
	return nil
}
