package agent_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

// ownCodeRuns counts the runs of the code of the tables below on any value but the zero.
var ownCodeRuns atomic.Int32

type sealed string

func (s sealed) MarshalBinary() ([]byte, error) { return []byte(s.counted()), nil }

func (s *sealed) UnmarshalBinary(data []byte) error {
	*s = sealed(data).counted()
	return nil
}

func (s sealed) counted() sealed {
	if s != "" {
		ownCodeRuns.Add(1)
	}
	return s
}

type deposit struct {
	Note   sealed
	Branch string
}

var (
	converted = state.NewTable[[]string]("converted", state.Number(1), state.From(func(old string) []string {
		ownCodeRuns.Add(1)
		return []string{old}
	}, nil))
	byNote      = state.NewTable[deposit]("by-note")
	_           = state.NewIndex[sealed](byNote, "Note")
	byBranch    = state.NewTable[deposit]("by-branch")
	branchIndex = state.NewIndex[string](byBranch, "Branch")
	deposits    = state.NewTable[deposit]("deposits")
)

func storeOld[T any](t *testing.T, store kv.Store, name string, value T) {
	old := statetest.NewTable[T](name)
	session := table.NewSession(table.Config{Store: store, Tables: []table.Any{old}})
	defer session.Close()
	must.Pass(t, old.Put(context.WithValue(t.Context(), table.SessionKey{}, session), "k", value))
	ownCodeRuns.Store(0)
}

// startVault returns a process whose module 1 does what use says in its check.
func startVault(t *testing.T, store kv.Store, use func(context.Context) error) *process {
	check := placewell.Check(func(_ *empty, ctx context.Context) error { return use(ctx) })
	open := func(context.Context) (*empty, error) { return new(empty), nil }
	return start(t, store, placewell.Define("desk", open), placewell.Define("vault", open, check))
}

func TestATablesOwnCodeDoesNotWaitForAModuleThatSetsNothingUp(t *testing.T) {
	open := func(context.Context) (*empty, error) { return new(empty), nil }
	p := start(t, memory.New(), placewell.Define("desk", placewell.New[empty]), placewell.Define("vault", open))
	for module, want := range []control.Fitness{control.HasNoUser, control.HasReader} {
		p.run(stage(control.Serving), module)
		if status := p.Status(); status.Fitness("converted") != want {
			t.Errorf("with module %d, the status is %+v", module, status)
		}
	}
}

func TestASweepRunsATablesOwnCodeOnlyWhereItsModuleIsOpen(t *testing.T) {
	for _, c := range []struct {
		table, sweep string
		store        func(*testing.T, kv.Store)
		use          func(context.Context) error
	}{
		{"converted", "converted", func(t *testing.T, s kv.Store) { storeOld(t, s, "converted", "old") },
			func(ctx context.Context) error { _, _, err := converted.Get(ctx, "other"); return err }},
		{"by-note", "the indexes of by-note", func(t *testing.T, s kv.Store) { storeOld(t, s, "by-note", deposit{Note: "n"}) },
			func(ctx context.Context) error { _, _, err := byNote.Get(ctx, "other"); return err }},
	} {
		t.Run(c.table, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				store := memory.New()
				c.store(t, store)
				p := startVault(t, store, c.use)
				orders := control.VersionOrders{Version: 7, Stage: control.Serving, Sweep: []string{c.sweep}, Data: filling(t)}
				waits := func(why string) {
					t.Helper()
					time.Sleep(time.Minute)
					status := p.Status()
					says := slices.ContainsFunc(status.Notices, func(n notice.Notice) bool { return strings.Contains(n.Text, "placewell.Check") })
					if ownCodeRuns.Load() > 0 || len(status.Swept) > 0 || !says || status.Fitness(c.table) != control.HasNoUser {
						t.Fatalf("%s, the code ran %d times, and the status is %+v", why, ownCodeRuns.Load(), status)
					}
				}
				p.run(orders, 0)
				must.Pass(t, c.use(p.ctx))
				waits("without the module")
				p.run(orders, 1)
				waits("before the module has used the table")

				orders.Check = true
				p.run(orders, 1)
				time.Sleep(time.Minute)
				if status := p.Status(); !slices.Contains(status.Swept, c.sweep) || len(status.Notices) > 0 || status.Fitness(c.table) != control.HasReader {
					t.Fatalf("with the module, the status is %+v", status)
				}
				next := startVault(t, store, nil)
				next.run(control.VersionOrders{Stage: control.Serving, Data: &schema.Policy{Users: p.Status().Users}}, 1)
				if status := next.Status(); status.Fitness(c.table) != control.HasReader || status.Users != nil {
					t.Errorf("a process that has been told of the use has the status %+v", status)
				}
				p.run(stage(control.Serving), 0)
				if _, _, err := p.WhereOpen(t.Context(), c.table); !errors.Is(err, table.ErrNeedsModule) {
					t.Errorf("once the module has left, WhereOpen gives %v", err)
				}
			})
		})
	}
}

func TestOnlyAWriteOrACheckShowsThatAModuleCanRunATablesCode(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		open, write := func(context.Context) (*empty, error) { return new(empty), nil }, make(chan struct{})
		work := placewell.Background(func(_ *empty, ctx context.Context) error {
			_, _, err := deposits.Get(ctx, "nobody")
			must.Pass(t, err)
			<-write
			must.Pass(t, deposits.Put(ctx, "k", deposit{}))
			<-ctx.Done()
			return nil
		})
		p := start(t, memory.New(), placewell.Define("desk", open, work), placewell.Define("vault", open))
		p.run(stage(control.Serving), 0)
		time.Sleep(time.Minute)
		if _, _, err := p.WhereOpen(t.Context(), "deposits"); !errors.Is(err, table.ErrNeedsModule) || p.Status().Users != nil {
			t.Errorf("after a read, WhereOpen gives %v, and the status is %+v", err, p.Status())
		}
		close(write)
		time.Sleep(time.Minute)
		if status := p.Status(); status.Fitness("deposits") != control.HasWriter {
			t.Errorf("after a write, the status is %+v", status)
		}
	})
}

// filling returns the policy of a version that has added every index.
func filling(t *testing.T) *schema.Policy {
	tables, err := table.Describe([]table.Any{byNote, byBranch})
	must.Pass(t, err)
	policy := &schema.Policy{Uses: map[string]schema.Use{}}
	for _, each := range tables {
		policy.Uses[each.Name] = schema.Use{Indexes: map[string]schema.Epoch{each.Indexes[0]: {Stamp: 7}}}
	}
	return policy
}

func TestAnErasureAndAPlainIndexNeedNoModule(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		type withFax struct {
			Note        sealed
			Branch, Fax string
		}
		store := memory.New()
		storeOld(t, store, "deposits", withFax{"n", "north", "555-0100"})
		storeOld(t, store, "by-branch", deposit{"n", "north"})
		p, policy := startVault(t, store, nil), filling(t)
		policy.Uses["deposits"] = schema.Use{Erasures: []schema.Erasure{{Stamp: 7, Path: "Fax"}}}
		sweeps := []string{"deposits", "the indexes of by-branch"}
		p.run(control.VersionOrders{Version: 7, Stage: control.Serving, Sweep: sweeps, Data: policy}, 0)
		time.Sleep(time.Minute)
		if status := p.Status(); ownCodeRuns.Load() > 0 || !slices.Equal(status.Swept, sweeps) {
			t.Fatalf("the methods ran %d times, and the status is %+v", ownCodeRuns.Load(), status)
		}
		record, err := store.Get(t.Context(), kv.Key{Space: "deposits", Name: "k"})
		value, _, _ := deposits.Get(p.ctx, "k")
		if err != nil || strings.Contains(string(record.Value), "555") || value != (deposit{"n", "north"}) {
			t.Errorf("the record is %q, which reads as %v (%v)", record.Value, value, err)
		}
		if page, _, err := branchIndex.List(p.ctx, "north", "", 10); err != nil || len(page) != 1 {
			t.Errorf("the index lists %v (%v)", page, err)
		}
	})
}

func TestAModuleStaysOpenWhileItsTablesCodeMayRun(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := startVault(t, memory.New(), nil)
		p.run(stage(control.Serving), 0, 1)
		ctx, release, err := p.WhereOpen(t.Context(), "deposits")
		must.Pass(t, err)
		p.Apply(stage(control.Serving))
		<-ctx.Done()
		synctest.Wait()
		if status := p.Status(); len(status.Busy) != 2 {
			t.Errorf("before the release, the status is %+v", status)
		}
		release()
		p.run(stage(control.Serving))
	})
}

// A Put that was deferred would meet the record only in the commit, which any process may make.
func TestAPutOfAValueThatMarshalsItselfIsMadeByItsOwnProcess(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		store := memory.New()
		storeOld(t, store, "deposits", deposit{Note: "old"})
		p := startVault(t, store, nil)
		p.run(stage(control.Serving), 0, 1)
		must.Pass(t, state.Atomically(p.ctx, func(ctx context.Context) error {
			err := deposits.Put(ctx, "k", deposit{Note: "new"})
			time.Sleep(100 * time.Millisecond)
			ownCodeRuns.Store(0)
			return err
		}))
		if runs := ownCodeRuns.Load(); runs > 0 {
			t.Errorf("the commit ran the methods %d times", runs)
		}
	})
}

func TestACheckVouchesForNoModuleThatItCalls(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		exists := placewell.Method[string, bool]("desk.Exists")
		open := func(context.Context) (*empty, error) { return new(empty), nil }
		read := func(_ *empty, ctx context.Context, key string) (bool, error) {
			_, found, err := deposits.Get(ctx, key)
			return found, err
		}
		check := placewell.Check(func(vault *empty, ctx context.Context) error {
			_, own := read(vault, ctx, "nobody")
			_, called := exists.Call(ctx, "nobody")
			return errors.Join(own, called)
		})
		p := start(t, memory.New(), placewell.Define("desk", open, placewell.Bind(exists, read)), placewell.Define("vault", open, check))
		p.run(control.VersionOrders{Version: 7, Stage: control.Serving, Check: true}, 0, 1)
		time.Sleep(time.Minute)
		if status := p.Status(); !status.Checked || !slices.Equal(status.Users, []schema.User{{Table: "deposits", Module: 1}}) {
			t.Errorf("the status is %+v", status)
		}
	})
}
