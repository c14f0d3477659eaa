package sim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/agent/task"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/pki"
)

// The argument of each task is its place in taskWorld.sent.
var (
	plainTask  = taskKind("plain", false, 0)
	atomicTask = taskKind("atomic", true, 1000)
	effects    = table.DeclareCounter("effects")
)

func taskKind(name string, atomic bool, retries int) *task.Kind {
	arguments := table.DeclareTasks(name, reflect.TypeFor[int](), table.Options{Private: true})
	return &task.Kind{Name: name, Table: arguments, Atomic: atomic, Retries: retries, Concurrency: 8, Timeout: time.Second}
}

// A sentTask is what has been seen of one task.
type sentTask struct {
	kind *task.Kind
	due  time.Time
	// err is what its sender was told.
	err       error
	starts    int
	succeeded bool
}

// A taskLoad is some kinds of task, with how they are sent, performed and checked.
type taskLoad struct {
	kinds []*task.Kind
	send  func(*taskWorld, context.Context, *task.Kind, *rand.Rand)
	run   func(*taskWorld, context.Context, *task.Kind, *queue.Task) error
	check func(*taskWorld, kv.Store)
}

type taskWorld struct {
	*world
	taskLoad
	version uint64
	hosts   int
	// sending ends the senders before the runners.
	sending          context.Context
	senders, runners sync.WaitGroup

	mu   sync.Mutex
	sent []*sentTask
	// attempts has those of each key, as performKeyed notes them.
	attempts map[string][]int
}

func taskContext(ctx context.Context, store kv.Store, version uint64) (context.Context, *table.Session) {
	tables := []table.Any{plainTask.Table, atomicTask.Table, orderedTask.Table, orderedAtomic.Table, chargeTask.Table, refundTask.Table, histories}
	session := table.NewSession(table.Config{Store: store, Tables: tables, Version: version})
	return context.WithValue(ctx, table.SessionKey{}, session), session
}

// startWorker starts a process that sends and runs tasks. It can be killed, or drained as in a deploy.
func (w *taskWorld) startWorker() (address string, kill, drain func()) {
	w.hosts++
	host := w.network.Join(w.Context(), fmt.Sprint("worker-", w.hosts), nearby)
	client := w.newClient(pki.Process, host)
	client.SetMap(must.Have(w.operator().Stores(w.Context()))(w))
	serving, drain := context.WithCancel(host.Alive)
	go (&machine{node: client, client: client}).followMap(serving, w.operator(), time.Second)
	ctx, session := taskContext(serving, client, w.version)
	for _, kind := range w.kinds {
		runner := &task.Runner{
			Kind: kind, Store: client, Session: session, Version: w.version, Log: slog.New(slog.DiscardHandler),
			Replicas: func() int { return 2 * machines },
			Attempt: func(ctx context.Context, t *queue.Task) (bool, error) {
				ctx = context.WithValue(ctx, table.SessionKey{}, session)
				body := func(ctx context.Context) error { return w.run(w, ctx, kind, t) }
				if kind.Atomic {
					return true, table.Consume(context.WithoutCancel(ctx), w.stall(t), body)
				}
				return true, body(ctx)
			},
		}
		random := rand.New(rand.NewPCG(w.random.Uint64(), 0))
		w.runners.Go(func() { runner.Run(ctx) })
		w.senders.Go(func() { w.send(w, ctx, kind, random) })
	}
	return host.Address, host.Kill, drain
}

// stall pauses a few attempts until they count as lost, and have been retried.
func (w *taskWorld) stall(t *queue.Task) *queue.Task {
	if t.Attempts == 0 && t.Value[len(t.Value)-1]%16 == 0 {
		time.Sleep(25 * time.Second)
	}
	return t
}

func (w *taskWorld) keepSending(ctx context.Context, kind *task.Kind, random *rand.Rand) {
	for sleep.For(w.sending, time.Duration(random.Int64N(int64(400*time.Millisecond)))) && ctx.Err() == nil {
		sent := &sentTask{kind: kind, due: time.Now().Add(time.Duration(random.IntN(3)) * 3 * time.Second)}
		w.mu.Lock()
		number := len(w.sent)
		w.sent = append(w.sent, sent)
		w.mu.Unlock()
		send := func(ctx context.Context) error {
			return table.Send(ctx, kind.Table, number, table.Sending{Due: func(time.Time) time.Time { return sent.due }})
		}
		switch random.IntN(5) {
		case 0:
			sent.err = table.Atomically(ctx, func(ctx context.Context) error { return errors.Join(send(ctx), errors.New("undone")) })
		case 1, 2:
			sent.err = table.Atomically(ctx, send)
		default:
			sent.err = send(ctx)
		}
	}
}

func (w *taskWorld) perform(ctx context.Context, kind *task.Kind, t *queue.Task) error {
	number := must.Get(table.Argument[int](ctx, kind.Table, t.Value))
	fails := number%7 == 0 && t.Attempts == 0
	w.mu.Lock()
	sent := w.sent[number]
	sent.starts++
	sent.succeeded = !fails
	w.mu.Unlock()
	if early := time.Until(sent.due); early > time.Microsecond {
		w.Errorf("task %d broke a promise: it started %v early", number, early)
	}
	time.Sleep(time.Duration(number%4) * 100 * time.Millisecond)
	var err error
	if kind.Atomic {
		// Two first steps would wait for each other on a mutex, which stops the simulated time.
		err = errors.Join(table.Flush(ctx), effects.Give(ctx, fmt.Sprint(number), 1))
	}
	if fails {
		return errors.New("a planned failure")
	}
	return err
}

func TestTasksThroughFaults(t *testing.T) {
	testTasks(t, taskLoad{[]*task.Kind{plainTask, atomicTask}, (*taskWorld).keepSending, (*taskWorld).perform, (*taskWorld).auditTasks})
}

func testTasks(t *testing.T, load taskLoad) {
	for seed := range (*seeds + 7) / 8 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { runTasks(t, seed, load) })
		})
	}
}

func runTasks(t *testing.T, seed int, load taskLoad) {
	base, auditor := newTxnStore(t, seed)
	sending, stopSending := context.WithCancel(t.Context())
	defer stopSending()
	w := &taskWorld{world: base, taskLoad: load, version: 1 << 40, sending: sending, attempts: map[string][]int{}}
	defer w.runners.Wait()
	var workers [machines]struct {
		address     string
		kill, drain func()
	}
	for i := range workers {
		worker := &workers[i]
		worker.address, worker.kill, worker.drain = w.startWorker()
		defer func() { worker.drain() }()
	}
	for round := range 6 {
		w.serve()
		finish := func() {}
		if round%2 == 1 {
			finish = w.beginChange()
			w.wait(time.Second)
		}
		group := pick(base, slices.DeleteFunc(slices.Clone(w.shards), func(group []*server) bool { return group == nil })...)
		worker := &workers[w.random.IntN(len(workers))]
		pick(base, func() { w.restart(group) }, func() { w.cutOff(pick(base, group...).address) }, func() { w.cutOff(worker.address) })()
		pick(base, worker.kill, worker.drain)()
		worker.address, worker.kill, worker.drain = w.startWorker()
		finish()
	}
	stopSending()
	w.senders.Wait()
	w.awaitNoTasks(auditor)
	for _, worker := range workers {
		worker.drain()
	}
	w.runners.Wait()
	w.check(w, auditor)
}

// awaitNoTasks wants several surveys in a row, since one may miss a task that is being renamed.
func (w *taskWorld) awaitNoTasks(store kv.Store) {
	for empty, end := 0, time.Now().Add(3*time.Minute); empty < 3; time.Sleep(time.Second) {
		empty++
		for _, kind := range w.kinds {
			b, err := queue.Survey(w.Context(), store, kind.Name, time.Now())
			if err == nil && b.Waiting+b.Due+b.Running+b.Held == 0 {
				continue
			}
			empty = 0
			if time.Now().After(end) {
				w.Fatalf("the store broke a promise: it still has %+v: %v", b, err)
			}
		}
	}
}

func (w *taskWorld) auditTasks(store kv.Store) {
	ctx, _ := taskContext(w.Context(), store, w.version)
	reported := map[int]bool{}
	must.Pass(w, queue.Selection{Kind: plainTask.Name, State: queue.Failed}.Each(ctx, store, func(t queue.Task) bool {
		reported[must.Get(table.Argument[int](ctx, plainTask.Table, t.Value))] = true
		return true
	}))
	ran := 0
	for number, sent := range w.sent {
		times, accounted := int64(sent.starts), sent.succeeded || reported[number]
		if sent.kind.Atomic {
			var err error
			_, times, err = effects.Bounds(ctx, fmt.Sprint(number))
			must.Pass(w, err)
			accounted = times == 1
		}
		ran += int(times)
		unsent := sent.err != nil && !errors.Is(sent.err, outcome.ErrUnknown)
		if times > 1 || sent.err == nil && !accounted || unsent && (sent.starts > 0 || reported[number]) {
			w.Errorf("%s task %d broke a promise: it took effect %d times, and is %+v", sent.kind.Name, number, times, *sent)
		}
	}
	w.note("of %d tasks, %d took effect and %d were reported", len(w.sent), ran, len(reported))
	if ran < 20 {
		w.Error("that is too few to show anything")
	}
}
