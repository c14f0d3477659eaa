package mirror_test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/agent/mirror"
	"github.com/placewell/placewell/internal/agent/onebox"
	"github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/gateway"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/store/scratch"
	"github.com/placewell/placewell/state"
)

type order struct {
	Customer string
	Cents    int64
	Made     time.Time
}

var (
	orders     = state.NewTable[order]("orders", state.KeepFor(time.Hour))
	byCustomer = state.NewIndex[string](orders, "Customer")
	receipts   = state.NewTable[order]("receipts")
	credit     = state.NewCounter("credit")
	debit      = placewell.Method[order, struct{}]("billing.Debit")
	post       = placewell.Method[string, struct{}]("office.Post")
	confirm    = placewell.Task[order]("office.Confirm")
)

// A build is one version of a shop. The zero value is the good one.
type build struct {
	// These are added to the price in the answer, in the order, in the debit and in the task.
	answered, stored, debited, sent int64
	delay                           time.Duration
	// other serves POST /other, which is not Atomic.
	other func(*desk, http.ResponseWriter, *http.Request)
	// posted counts the calls to the one module that is not Contained.
	posted atomic.Int64
}

type desk struct {
	// A test misuses these, which are the contexts of its open function, its Background, its Job and its first request.
	opened                     context.Context
	background, job, requested atomic.Pointer[context.Context]
}

func keep(ctx context.Context, in *atomic.Pointer[context.Context]) error {
	in.Store(&ctx)
	<-ctx.Done()
	return nil
}

const price = 100

func (b *build) order(_ *desk, w http.ResponseWriter, r *http.Request) {
	ctx, receipt := r.Context(), rand.Text()
	at := func(cents int64) order { return order{"ada", price + cents, time.Now()} }
	placewell.Count(ctx, "orders")
	err := orders.Insert(ctx, r.PathValue("id"), at(b.stored))
	if errors.Is(err, state.ErrExists) {
		http.Error(w, "ordered already", http.StatusConflict)
		return
	}
	_, debitErr := debit.Call(ctx, at(b.debited))
	err = errors.Join(err, debitErr, receipts.Put(ctx, receipt, at(0)), confirm.Send(ctx, at(b.sent), placewell.After(time.Hour+b.delay)), state.Flush(ctx))
	if err != nil {
		placewell.Fail(w, r, err)
		return
	}
	w.WriteHeader(http.StatusCreated)
	_ = json.NewEncoder(w).Encode(map[string]any{"receipt": receipt, "lines": []any{map[string]any{"cents": price + b.answered}}})
}

func (b *build) modules() []placewell.Module {
	open := func(ctx context.Context) (*desk, error) { return &desk{opened: ctx}, nil }
	other := func(d *desk, w http.ResponseWriter, r *http.Request) {
		d.requested.CompareAndSwap(nil, new(context.WithoutCancel(r.Context())))
		b.other(d, w, r)
	}
	return []placewell.Module{
		placewell.Define("desk", open, placewell.Contained(),
			placewell.Background(func(d *desk, ctx context.Context) error { return keep(ctx, &d.background) }),
			placewell.Job("watch", func(d *desk, ctx context.Context) error { return keep(ctx, &d.job) }),
			placewell.Route("POST /atomic/{id}", b.order, placewell.Atomic()),
			placewell.Route("POST /plain/{id}", b.order),
			placewell.Route("POST /other", other)),
		placewell.Define("billing", placewell.New[struct{}], placewell.Contained(),
			placewell.Bind(debit, func(_ *struct{}, ctx context.Context, o order) (struct{}, error) {
				return struct{}{}, credit.TakeOrAbort(ctx, o.Customer, o.Cents)
			})),
		placewell.Define("office", placewell.New[struct{}],
			placewell.Route("POST /office", func(*struct{}, http.ResponseWriter, *http.Request) { b.posted.Add(1) }),
			placewell.BindTask(confirm, func(*struct{}, context.Context, order) error { return nil }),
			placewell.Bind(post, func(*struct{}, context.Context, string) (struct{}, error) {
				b.posted.Add(1)
				return struct{}{}, nil
			})),
	}
}

// A spy is a store that notes what would change it, once it is armed.
type spy struct {
	*memory.Store
	armed, failing atomic.Bool
	mu             sync.Mutex
	touched        []string
}

func (s *spy) note(what string, key kv.Key, changes bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.armed.Load() && (changes || strings.HasPrefix(key.Space, "~")) {
		s.touched = append(s.touched, fmt.Sprintf("%s %q", what, key))
	}
	if s.failing.Load() {
		return kv.ErrFull
	}
	return nil
}

func (s *spy) Get(ctx context.Context, key kv.Key) (kv.Record, error) {
	if err := s.note("get", key, false); err != nil {
		return kv.Record{}, err
	}
	return s.Store.Get(ctx, key)
}

func (s *spy) Swap(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
	// A runner of tasks wakes its shard with a write that loses, an expiry notes its progress, and a job claims its turn.
	upkeep := w.Key.Space == kv.QueuePrefix || w.Key.Space == "/walks" || strings.HasPrefix(w.Key.Space, "/job")
	if err := s.note("swap", w.Key, !upkeep); err != nil {
		return kv.Record{}, false, err
	}
	return s.Store.Swap(ctx, w)
}

func (s *spy) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	if err := s.note(fmt.Sprint("step ", step.Kind), w.Key, !step.Reads() || step.Txn.ID != 0); err != nil {
		return kv.Answer{}, err
	}
	return s.Store.Step(ctx, w, step)
}

// A shop has two versions on one store. The old one serves, and the new one has had no cut.
type shop struct {
	t         testing.TB
	store     *spy
	old, next *onebox.Box
	ctx       context.Context
	samples   []gateway.Sample
	// These are for its rounds: the modules that one version bars, and how long ago the request came.
	barred []string
	age    time.Duration
}

var layouts = map[string]onebox.Layout{"together": {{0, 1, 2}}, "apart": {{0}, {1}, {2}}}

// inEachLayout runs a test with new shops.
func inEachLayout(t *testing.T, old, next *build, test func(*shop)) {
	for name, layout := range layouts {
		t.Run(name, func(t *testing.T) { test(openShop(t, layout, old, next)) })
	}
}

func openShop(t testing.TB, layout onebox.Layout, old, next *build) *shop {
	s := &shop{t: t, store: &spy{Store: memory.New()}}
	start := func(b *build, uncut bool) *onebox.Box {
		program := must.Have(decl.Compile(b.modules()))(t)
		config := onebox.Config{Program: program, Settings: must.Have(settings.Parse(nil, program.Modules))(t), Store: s.store, Uncut: uncut}
		box := must.Have(onebox.Start(t.Context(), config, layout))(t)
		t.Cleanup(box.Close)
		return box
	}
	s.old, s.next = start(old, false), start(next, true)
	s.ctx = s.old.Agents[0].Context(t.Context())
	s.old.Gateway.Sample(onebox.Version, []uint32{1, 1, 1, 1}, func(sample gateway.Sample) { s.samples = append(s.samples, sample) })
	must.Pass(t, credit.Give(s.ctx, "ada", price)) // It covers one order.
	return s
}

// send sends a real request with a key.
func (s *shop) send(path string, status int) {
	s.t.Helper()
	r, w := httptest.NewRequestWithContext(s.t.Context(), http.MethodPost, path, strings.NewReader("a secret")), httptest.NewRecorder()
	r.Header.Set("Idempotency-Key", rand.Text())
	s.samples = nil
	if s.old.Gateway.ServeHTTP(w, r); w.Code != status {
		s.t.Fatalf("%s gave %d %s", path, w.Code, w.Body)
	}
}

// request is send, and returns the request's sample.
func (s *shop) request(path string, status int) gateway.Sample {
	s.t.Helper()
	if s.send(path, status); len(s.samples) != 1 {
		s.t.Fatalf("%s gave %d samples", path, len(s.samples))
	}
	s.samples[0].Took = 3 * time.Second // Its copies then have as long as any, which a busy host may need.
	return s.samples[0]
}

// round runs a sample's copies, and fails the test if they reach the real store for more than a plain read.
func (s *shop) round(sample gateway.Sample, expected ...string) (mirror.Round, scratch.Cause) {
	s.t.Helper()
	s.store.armed.Store(true)
	defer s.store.armed.Store(false)
	old, next := mirror.Target{Copier: s.old.Gateway, Version: onebox.Version}, mirror.Target{Copier: s.next.Gateway, Version: onebox.Version}
	trial := mirror.Trial{Targets: [3]mirror.Target{old, next, old}, Source: scratch.ReadOnly(s.store), Barred: s.barred, Expected: expected}
	sample.Arrived = time.Now().Add(-s.age)
	round, stopped := trial.Run(s.t.Context(), sample)
	s.wantUntouched()
	return round, stopped
}

func (s *shop) wantUntouched() {
	s.t.Helper()
	s.store.mu.Lock()
	defer s.store.mu.Unlock()
	if len(s.store.touched) > 0 {
		s.t.Errorf("the copies did this to the real store: %v", s.store.touched)
	}
}

func (s *shop) wantDiffering(sample gateway.Sample, fields ...string) {
	s.t.Helper()
	if round, stopped := s.round(sample); stopped != "" || !slices.Equal(round.Differed(), fields) {
		s.t.Errorf("the copies differ in %q, and not in %q; stopped: %q", round.Differed(), fields, stopped)
	}
}

func (s *shop) wantStopped(sample gateway.Sample, cause scratch.Cause) {
	s.t.Helper()
	if _, stopped := s.round(sample); stopped != cause {
		s.t.Errorf("the copies were stopped by %q, and not by %q", stopped, cause)
	}
}

// serving returns a build whose other route answers with what work returns.
func serving(work func(*desk, context.Context) (any, error)) *build {
	return &build{other: func(d *desk, w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); string(body) != "a secret" {
			panic("the request has lost its body")
		}
		if value, err := work(d, r.Context()); err != nil {
			placewell.Fail(w, r, err)
		} else {
			_ = json.NewEncoder(w).Encode(value)
		}
	}}
}

func answering(value any) *build {
	return serving(func(*desk, context.Context) (any, error) { return value, nil })
}

func isCopy(ctx context.Context) bool {
	return strings.HasPrefix(placewell.RequestID(ctx), mirror.IDPrefix)
}
