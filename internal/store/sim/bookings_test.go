package sim

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/relay"
)

// A bookingMachine is a gateway and a process that serve an atomic route as the real ones do, with posted and deferred writes.
type bookingMachine struct {
	ledger  *ledger.Ledger
	process *manage.Client
	// repairs counts the commits that were posted, and that the gateway then had to finish.
	repairs atomic.Int64
}

func (w *world) newBookingMachine(name string) *bookingMachine {
	h, shards := w.network.Join(w.Context(), name, nearby), must.Have(w.operator().Stores(w.Context()))(w)
	node, process := w.newClient(pki.Node, h), w.newClient(pki.Process, h)
	node.SetMap(shards)
	process.SetMap(shards)
	m := &bookingMachine{ledger: ledger.New(node, ledger.Retention{}), process: process}
	w.Cleanup(m.ledger.Close)
	return m
}

// An order writes its own record, and gives to a sailing's counter.
type order struct {
	id, sailing int
	priority    kv.Priority
}

func (o order) key() kv.Key { return ledgerKey(o.id) }

func (o order) writes() []kv.Rider {
	return []kv.Rider{
		{Kind: kv.StepSwap, Write: kv.Write{Key: kv.Key{Space: "orders", Name: fmt.Sprint("order-", o.id)}, Always: true, Value: []byte("booked")}},
		{Kind: kv.StepGive, Number: 1, Write: kv.Write{Key: sailing(o.sailing)}},
	}
}

func sailing(n int) kv.Key { return kv.Key{Space: kv.CounterPrefix + "sold", Name: fmt.Sprint(n)} }

// book makes one attempt. It may be repeated after a refusal.
func (m *bookingMachine) book(ctx context.Context, o order, admitted func()) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := m.ledger.Admit(ctx, int(o.priority), o.key()); err != nil {
		return err
	}
	admitted()
	a := m.ledger.NewAttempt(o.key(), ledger.Fingerprint{}, requestTimeout)
	a.MakeAtomic()
	var reply relay.Reply
	err := outcome.ErrRefused
	if claim, ready := m.ledger.PrepareOverlap(a, nil); ready && m.ledger.PostClaim(a, m.process.Inbox().Name, ignored{}) {
		reply, err = m.forward(ctx, o, a, claim)
		m.ledger.EndPostedClaim(a, reply.Overlapped.Revision)
	}
	if err != nil {
		_, verdict, err := m.ledger.ClaimFor(ctx, a)
		if err != nil {
			return err
		}
		if verdict.Standing != ledger.Claimed {
			return errors.New("the key of an order that was refused is not free")
		}
		reply = must.Get(m.forward(ctx, o, a, nil))
	}
	if posted := reply.Overlapped.Posted; posted > 0 {
		if m.ledger.AwaitAnswer(a, posted, reply.Decision, time.Now()) {
			return nil
		}
		m.repairs.Add(1)
	}
	return m.ledger.Commit(a, reply.Decision, 0, reply.Encoded)
}

type ignored struct{}

func (ignored) Receive(uint64) {}

func (m *bookingMachine) forward(ctx context.Context, o order, a *ledger.Attempt, claim []byte) (reply relay.Reply, _ error) {
	request := relay.Request{
		HTTP: httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil), Atomic: true, Transaction: m.ledger.AppendTransaction(nil, a, true), Claim: claim,
	}
	encoded, err := ledger.Serve(ctx, m.process, request.Append(nil), nil, func(_ context.Context, x *relay.Exchange) (relay.Result, error) {
		x.WriteHeader(http.StatusOK)
		x.Decision = ledger.AppendDecision(nil, m.process, &kv.Decision{Deferred: o.writes()})
		return relay.Result{Outcome: relay.Done}, nil
	})
	if err != nil {
		return reply, err
	}
	if last := len(encoded) - 1; claim != nil {
		start := last - int(encoded[last])
		in := field.Read(encoded[start:last])
		encoded, reply.Overlapped = encoded[:start], relay.Overlapped{Revision: in.Uint(), Waited: time.Duration(in.Uint()), Posted: int(in.Uint())}
	}
	reply.Encoded, reply.Decision, _ = field.CutSuffix(encoded)
	return reply, nil
}
