// Package placewelltest runs a program inside a test, with the real agent and
// gateway and with shared data in memory. One test body runs under several
// placements, so that it finds code that depends on where a module runs.
//
//	func TestOrder(t *testing.T) {
//		placewelltest.Run(t, placewelltest.Config{Modules: modules}, func(t *testing.T, p *placewelltest.Program) {
//			receipt, err := Reserve.Call(p.Context(), hold)
//			...
//		})
//	}
package placewelltest

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/agent"
	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/agent/onebox"
	"github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/agent/task"
	"github.com/placewell/placewell/internal/store/memory"
)

// Config describes the program under test.
type Config struct {
	// Modules may be only a part of the program. A call to a method that none of
	// them binds, and that has no fake, returns an error.
	Modules []placewell.Module
	// Fakes take the place of the methods that they name.
	Fakes []FakeMethod
	// Settings is the text of the TOML file for modules made by DefineWith.
	Settings string
	// Refusals and LostReplies are the shares, from 0 to 1, of all calls that are
	// refused, and that run but end with an unknown outcome.
	Refusals, LostReplies float64
	// Seed fixes the sequence of placements and faults, though not how it falls
	// among concurrent calls. With 0, one is drawn, and logged if the test fails.
	Seed uint64
	// CheckContained runs copies of each request that is sent to the program's URL, as a deploy would, in modules that it opens
	// for that. It fails the test if a copy leaves something in a Contained module's value that changes the next, or uses a
	// context that a module has kept. Any other effect of theirs is repeated, for the test's own assertions to find.
	CheckContained bool
}

// FakeMethod is a stand-in for one method.
type FakeMethod struct{ module placewell.Module }

// Fake makes run answer a contract's calls. They are real calls, with copies.
func Fake[A, R any](c placewell.Contract[A, R], run func(context.Context, A) (R, error)) FakeMethod {
	bound := placewell.Bind(c, func(_ *struct{}, ctx context.Context, arg A) (R, error) { return run(ctx, arg) })
	return FakeMethod{placewell.Define("fake", placewell.New[struct{}], bound)}
}

// Program is a running program.
type Program struct {
	// URL is the gateway's, such as "http://127.0.0.1:41234".
	URL string

	t      testing.TB
	ctx    context.Context
	faults *faults
	store  *memory.Store
	tasks  []*task.Kind
	driver task.Driver
}

// Context returns a context in which the test can call methods and use tables.
func (p *Program) Context() context.Context { return p.ctx }

// RunTasks lets the given time pass for tasks, without waiting for it. It runs those that fall due meanwhile in order
// of time, with their retries and the tasks that they send, and returns once none is due or running. The error has the
// causes of those that have given up since the last call. Tasks also run by themselves, and time.Now does not change.
func (p *Program) RunTasks(within time.Duration) error {
	return p.driver.Advance(p.t.Context(), p.store, p.tasks, within)
}

// Run runs body as a subtest under each Layout, each time with a new program.
func Run(t *testing.T, config Config, body func(*testing.T, *Program)) {
	t.Helper()
	for _, layout := range []Layout{Together, Apart, Shifting} {
		t.Run(string(layout), func(t *testing.T) { body(t, Start(t, layout, config)) })
	}
}

// Start starts a program, and stops it when the test ends. As in a deploy, its
// modules open and pass their checks before they may write shared data.
func Start(t testing.TB, layout Layout, config Config) *Program {
	t.Helper()
	if !(min(config.Refusals, config.LostReplies) >= 0 && config.Refusals+config.LostReplies <= 1) {
		t.Fatal("placewelltest: Refusals and LostReplies are shares, from 0 to 1 together")
	}
	program, err := decl.Compile(withFakes(config.Modules, config.Fakes))
	if err != nil {
		t.Fatal(err)
	}
	values, err := settings.Parse([]byte(config.Settings), program.Modules)
	if err != nil {
		t.Fatal(err)
	}
	config.Seed = chooseSeed(t, config.Seed)
	places := newPlacer(program.Description.Modules, config.Seed)
	first, err := places.first(layout)
	if err != nil {
		t.Fatal(err)
	}
	p := &Program{t: t, faults: newFaults(program.Description.Methods, config.Seed), store: memory.New()}
	for _, m := range program.Modules {
		p.tasks = append(p.tasks, m.Tasks...)
	}
	fail := failer(t)
	boxed := onebox.Config{
		Program: program, Settings: values, Intercept: p.faults.intercept, Store: p.store, TaskDriver: &p.driver,
		Divert:     &agent.Diversion{Armed: &p.faults.armed, Wants: p.faults.divert},
		Undeclared: fail,
	}
	box, err := onebox.Start(t.Context(), boxed, first)
	if err != nil {
		t.Fatal(err)
	}
	p.faults.setShares(config.Refusals, config.LostReplies)
	p.ctx = box.Agents[0].Context(t.Context())

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		box.Close()
		t.Fatal(err)
	}
	server := box.Gateway.Server()
	if config.CheckContained {
		checkContained(t.Context(), boxed, box, server, fail)
	}
	awaitServer := serve(server, listener)
	p.URL = "http://" + listener.Addr().String()

	shifted := make(chan struct{})
	go func() {
		defer close(shifted)
		if layout == Shifting {
			places.shift(t, box)
		}
	}()
	t.Cleanup(func() {
		<-shifted
		box.Drain()
		server.Close()
		box.Close()
		awaitServer()
	})
	return p
}

// failer returns a function that fails the test, and does nothing once the test is over.
func failer(t testing.TB) func(error) {
	var mu sync.Mutex
	over := false
	t.Cleanup(func() {
		mu.Lock()
		defer mu.Unlock()
		over = true
	})
	return func(problem error) {
		mu.Lock()
		defer mu.Unlock()
		if !over {
			t.Error(problem)
		}
	}
}

// withFakes returns copies of the modules without the faked methods, and a
// module for each fake.
func withFakes(modules []placewell.Module, fakes []FakeMethod) []placewell.Module {
	faked := func(b decl.Binding) bool {
		return slices.ContainsFunc(fakes, func(f FakeMethod) bool { return f.module.Bindings[0].Contract() == b.Contract() })
	}
	var all []placewell.Module
	for _, m := range modules {
		if m != nil {
			m = new(*m)
			m.Bindings = slices.DeleteFunc(slices.Clone(m.Bindings), faked)
		}
		all = append(all, m)
	}
	for i, f := range fakes {
		m := new(*f.module)
		m.Name = fmt.Sprint("fake-", i+1)
		all = append(all, m)
	}
	return all
}
