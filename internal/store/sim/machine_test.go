package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/state/statetest"
)

const (
	machines          = 3
	clientsPerMachine = 3
	requestTimeout    = 15 * time.Second
	// One client of each machine has handlers that take up to this long before
	// their update, and again after it, so that its requests span a procedure.
	slowHandler = 4 * time.Second
)

// bookings holds, for each room, the numbers of the requests that booked it.
var bookings = statetest.NewTable[[]int]("bookings")

// A workload says how the clients of one run behave.
type workload struct {
	keys  int
	keyed float64 // the share of requests with an idempotency key
	pause time.Duration
}

func room(n int) string { return fmt.Sprint("room-", n) }

func ledgerKey(request int) kv.Key { return ledger.Key("", fmt.Sprint(request)) }

// A machine is a gateway's ledger and a process's tables, which follow the managers' map.
type machine struct {
	name    string
	node    *manage.Client
	client  *manage.Client // the process's
	ledger  *ledger.Ledger
	model   *model
	stop    func()
	alive   context.Context
	running sync.WaitGroup
	process atomic.Pointer[process]
}

// withTables returns a context with a new session, whose cache is empty.
func withTables(ctx context.Context, store kv.Store) (_ context.Context, end func()) {
	session := table.NewSession(table.Config{Store: store, Tables: []table.Any{bookings}})
	return context.WithValue(ctx, table.SessionKey{}, session), session.Close
}

func (w *world) startMachines() {
	for i := range machines {
		h := w.network.Join(w.Context(), fmt.Sprint("machine-", i), nearby)
		m := &machine{name: h.Address, node: w.newClient(pki.Node, h), client: w.newClient(pki.Process, h), model: w.model}
		m.ledger = ledger.New(m.node, ledger.Retention{})
		ctx := h.Alive
		m.alive = ctx
		m.startProcess(ctx, 1)
		managers := &admin.Client{Dialer: w.dialer(pki.Admin, h), Managers: addresses(w.managers)}

		// A machine that is slow to hear from the managers must find moved records by itself.
		every := pick(w, 200*time.Millisecond, 5*time.Second)
		m.running.Go(func() { m.followMap(ctx, managers, every) })
		inspector := w.newClient(pki.Admin, h)
		m.running.Go(func() { m.followFloor(ctx, inspector, every) })
		for client := range clientsPerMachine {
			random, load := rand.New(rand.NewPCG(w.random.Uint64(), 0)), w.workload
			work := func() {
				if client == 0 {
					sleep.For(ctx, time.Duration(random.Int64N(int64(slowHandler))))
				}
			}
			m.running.Go(func() {
				for sleep.For(ctx, time.Duration(random.Int64N(int64(load.pause)))) {
					room := room(random.IntN(load.keys))
					if client == 1 && random.IntN(4) == 0 {
						m.bookBurst(ctx, room)
					}
					m.book(ctx, room, random.Float64() < load.keyed, work)
				}
			})
		}
		m.stop = sync.OnceFunc(func() {
			h.Kill()
			m.client.Close()
			m.node.Close()
			m.ledger.Close()
			m.running.Wait()
			managers.Close()
		})
		w.Cleanup(m.stop)
		w.machines = append(w.machines, m)
	}
}

func (w *world) stopMachines() {
	for _, m := range w.machines {
		m.stop()
	}
	w.machines = nil
}

// followMap stands in for a node's orders.
func (m *machine) followMap(ctx context.Context, managers *admin.Client, every time.Duration) {
	for live := true; live; live = sleep.For(ctx, every) {
		if shards, err := managers.Stores(ctx); err == nil {
			m.node.SetMap(shards)
			m.client.SetMap(shards)
		}
	}
}

// bookBurst starts each of several bookings before the last has committed, so
// that their writes are pipelined.
func (m *machine) bookBurst(ctx context.Context, room string) {
	var burst sync.WaitGroup
	for range 4 {
		burst.Go(func() { m.book(ctx, room, false, func() {}) })
		sleep.For(ctx, 2*nearby)
	}
	burst.Wait()
}

// book runs one request as a gateway and a handler would.
func (m *machine) book(ctx context.Context, room string, keyed bool, work func()) {
	p := m.process.Load()
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, table.SessionKey{}, p.session), requestTimeout)
	defer cancel()
	request := m.model.newRequest()
	update := func() error {
		work()
		defer work()
		return m.model.record(write{kind: booking, request: request, version: p.version, name: room, machine: m.name}, func() error {
			_, err := bookings.Update(ctx, room, func(requests *[]int, _ bool) error {
				*requests = append(*requests, request)
				return nil
			})
			return err
		})
	}
	if !keyed {
		_ = update() // the model has the outcome
		return
	}
	key := ledgerKey(request)
	var attempt *ledger.Attempt
	err := m.model.record(write{kind: claim, request: request, name: key.Name, machine: m.name}, func() (err error) {
		var verdict ledger.Verdict
		if attempt, verdict, err = m.ledger.Claim(ctx, key, ledger.Fingerprint{}, requestTimeout); err == nil && verdict.Standing != ledger.Claimed {
			m.model.violate("the new key of request %d has the standing %d", request, verdict.Standing)
		}
		return err
	})
	if err != nil || update() != nil {
		return
	}
	done := write{kind: answer, request: request, name: key.Name, machine: m.name}
	if request%4 == 0 {
		m.settleLater(p, attempt, done)
		return
	}
	_ = m.model.record(done, func() error { return m.ledger.Settle(attempt, p.version, []byte("done")) })
}

// A watched store shows the model each revision that a session learns.
type watched struct {
	kv.Store
	model *model
}

func (s watched) Get(ctx context.Context, key kv.Key) (kv.Record, error) {
	r, err := s.Store.Get(ctx, key)
	if err == nil {
		s.model.observe(key, r.Revision, r.Value)
	}
	return r, err
}

func (s watched) Swap(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
	r, won, err := s.Store.Swap(ctx, w)
	if won {
		s.model.observe(w.Key, r.Revision, w.Value)
	} else if err == nil && !r.Guessed() {
		s.model.observe(w.Key, r.Revision, r.Value)
	}
	return r, won, err
}
