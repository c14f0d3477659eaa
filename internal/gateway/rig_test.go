package gateway

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/lifetime"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/gateway/express"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/route"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/transport/relay"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	forever      = clock.Time(1 << 62)
	routeTimeout = time.Minute
)

// rig is a gateway with one process for each version, and version 1 serving.
type rig struct {
	*Gateway
	t       testing.TB
	store   *flakyStore
	now     func() clock.Time
	program control.Program
	runs    atomic.Int32
	changes atomic.Int32
	// refusals is how many more requests the processes refuse. A process is tried twice.
	refusals atomic.Int32
	// decision is that of each request to an Atomic route.
	decision kv.Decision
	// processStore is nil unless claims overlap their requests.
	processStore kv.Store
}

// flakyStore lets a test step into each Swap.
type flakyStore struct {
	kv.Store
	swap func(context.Context, kv.Write) (kv.Record, bool, error)
}

func (s *flakyStore) Swap(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
	if s.swap != nil {
		return s.swap(ctx, w)
	}
	return s.Store.Swap(ctx, w)
}

// rigCallerHeader is the CallerHeader of a rig that names none.
var rigCallerHeader string

// TestMain runs the tests without a CallerHeader and then with one, since keys take another way through the ledger.
func TestMain(m *testing.M) {
	if status := m.Run(); status != 0 || flag.Lookup("test.bench").Value.String() != "" || flag.Lookup("test.fuzz").Value.String() != "" {
		os.Exit(status)
	}
	rigCallerHeader = "x-tenant"
	fmt.Println("again, with a CallerHeader")
	os.Exit(m.Run())
}

func newRig(t testing.TB, handler http.HandlerFunc) *rig {
	return newRigWithCallers(t, handler, rigCallerHeader)
}

func newRigWithCallers(t testing.TB, handler http.HandlerFunc, callerHeader string, changes ...func(*rig)) *rig {
	start := time.Now()
	r := &rig{t: t, store: &flakyStore{Store: memory.New()}}
	r.now = func() clock.Time { return clock.Time(time.Hour).Add(time.Since(start)) }
	r.program = control.Program{
		Routes: []control.Route{
			{Pattern: "/app/{name}/{rest...}", Timeout: routeTimeout}, {Pattern: "POST /only", Timeout: routeTimeout},
		},
		CallerHeader: callerHeader, CredentialHeaders: []string{"x-token"}, Release: release.Current,
	}
	r.Gateway = New(Config{Store: r.store, Now: r.now, Changed: func() { r.changes.Add(1) }, Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(r.Close)
	for _, change := range changes {
		change(r)
	}
	r.add(1, handler)
	r.SetRights(lease.Rights{Until: forever, Newer: lease.Window{Version: 1, Until: forever}})
	return r
}

// add starts a process. Its handler ends a request other than as done by panicking
// with a relay.Result.
func (r *rig) add(number control.Version, handler http.HandlerFunc) {
	run := func(ctx context.Context, x *relay.Exchange) (result relay.Result, _ error) {
		if r.refusals.Load() > 0 {
			r.refusals.Add(-1)
			return result, outcome.Refused("the module is not here")
		}
		r.runs.Add(1)
		if x.Atomic() {
			x.Decision = ledger.AppendDecision(nil, r.store, &r.decision)
		}
		defer func() {
			if p := recover(); p != nil {
				result = p.(relay.Result)
			}
		}()
		life := new(lifetime.Context)
		life.Follow(ctx, new(lifetime.Link))
		if x.Run(inCall{life, ctx}, life, handler) != nil {
			result.Outcome = relay.Failed
		}
		return result, nil
	}
	server := new(rpc.Server)
	server.Handle(route.Service, nil, func(context.Context, rpc.Peer) rpc.Handler {
		return func(ctx context.Context, _ uint16, request, reply []byte) ([]byte, error) {
			return ledger.Serve(ctx, r.processStore, request, reply, run)
		}
	})
	near, far := net.Pipe()
	go server.ServeConn(far)
	conn := must.Get(new(rpc.Dialer).Connect(r.t.Context(), near, rpc.Target{Service: route.Service}))
	r.t.Cleanup(func() {
		conn.Close()
		if err := server.Shutdown(context.Background()); err != nil {
			r.t.Error(err)
		}
	})
	if err := r.AddVersion(&control.Release{Version: number, Program: r.program}, twice{conn}); err != nil {
		r.t.Fatal(err)
	}
}

// inCall gives a handler's context the values of its call, as the agent's does.
type inCall struct {
	*lifetime.Context
	call context.Context
}

func (c inCall) Value(key any) any { return c.call.Value(key) }

type twice struct{ conn *rpc.Conn }

// Keeps says that only the first route runs on this machine.
func (twice) Intake(target route.Target) float32 { return map[int]float32{0: 0.4}[target.Route] }

func (r twice) Do(_ context.Context, _ route.Target, send func(rpc.Coalescing, bool) error) error {
	if err := send(rpc.Coalescing{Conn: r.conn}, true); !outcome.Retryable(err) {
		return err
	}
	return send(rpc.Coalescing{Conn: r.conn}, false)
}

// post sends a request without a socket. Headers are name, value, name, value...
func (r *rig) post(path, body string, headers ...string) *httptest.ResponseRecorder {
	return r.postWith(r.t.Context(), path, body, headers...)
}

func (r *rig) postWith(ctx context.Context, path, body string, headers ...string) *httptest.ResponseRecorder {
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, path, strings.NewReader(body))
	for i := 0; i < len(headers); i += 2 {
		request.Header.Add(headers[i], headers[i+1])
	}
	w := httptest.NewRecorder()
	r.ServeHTTP(w, request)
	return w
}

// start is post in the background.
func (r *rig) start(path string, headers ...string) <-chan *httptest.ResponseRecorder {
	answer := make(chan *httptest.ResponseRecorder, 1)
	go func() { answer <- r.post(path, "", headers...) }()
	return answer
}

// expect checks a response. Headers are pairs as in post, and "" means absent.
func (r *rig) expect(w *httptest.ResponseRecorder, status int, outcome string, headers ...string) {
	r.t.Helper()
	headers = append(headers, OutcomeHeader, outcome)
	for i := 0; i < len(headers); i += 2 {
		if got := strings.Join(w.Header()[headers[i]], ","); got != headers[i+1] {
			r.t.Errorf("%s is %q, want %q", headers[i], got, headers[i+1])
		}
	}
	if w.Code != status {
		r.t.Errorf("status %d, want %d: %s", w.Code, status, w.Body)
	}
}

func (r *rig) expectRuns(want int32) {
	r.t.Helper()
	if got := r.runs.Load(); got != want {
		r.t.Errorf("the handler ran %d times, want %d", got, want)
	}
}

// listen serves on loopback, and returns the address and a client that speaks
// the given major version of HTTP.
func (r *rig) listen(major int) (string, *http.Client) {
	listener, server := must.Get(net.Listen("tcp", "127.0.0.1:0")), express.New(r.Server(), r)
	go func() { _ = server.Serve(listener) }()
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP1(major == 1)
	transport.Protocols.SetUnencryptedHTTP2(major == 2)
	r.t.Cleanup(func() {
		transport.CloseIdleConnections()
		server.Close()
	})
	return listener.Addr().String(), &http.Client{Transport: transport}
}

func echo(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	_, _ = w.Write(body)
}

// napping sleeps for the duration in its path, and then echoes.
func napping(w http.ResponseWriter, r *http.Request) {
	d, _ := time.ParseDuration(r.PathValue("name"))
	select {
	case <-time.After(d):
		echo(w, r)
	case <-r.Context().Done():
		panic(relay.Result{Outcome: relay.Failed})
	}
}
