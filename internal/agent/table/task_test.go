package table_test

import (
	"context"
	"reflect"
	"strconv"
	"sync"
	"testing"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/store/queue"
)

// interruptedStore calls a function between a sweep's read and its write.
type interruptedStore struct {
	kv.Store
	interrupt func()
}

func (s interruptedStore) Tend(ctx context.Context, chore kv.Chore) (kv.Page, error) {
	s.interrupt()
	return s.Store.Tend(ctx, chore)
}

func TestASweepConvertsATaskThatIsRenamedMeanwhile(t *testing.T) {
	t.Parallel()
	ctx, store, private := t.Context(), memory.New(), table.Options{Private: true}
	old := table.DeclareTasks("renamed", reflect.TypeFor[int](), private)
	sender := table.NewSession(table.Config{Store: store, Tables: []table.Any{old}})
	must.Pass(t, table.Send(context.WithValue(ctx, table.SessionKey{}, sender), old, 7, table.Sending{}))

	up := func(n any) any { return new(strconv.Itoa(*n.(*int))) }
	private.Number, private.From = 1, []table.Conversion{{Old: reflect.TypeFor[int](), New: reflect.TypeFor[string](), Up: up}}
	retry := sync.OnceFunc(func() { must.Get(queue.Selection{Kind: "renamed", State: queue.Waiting}.Retry(ctx, store, 0)) })
	sweeper := table.NewSession(table.Config{
		Store: interruptedStore{store, retry}, Tables: []table.Any{table.DeclareTasks("renamed", reflect.TypeFor[string](), private)},
	})
	must.Pass(t, sweeper.Sweep(ctx, queue.SpacePrefix+"renamed"))
	if forms := must.Have(table.Survey(ctx, store, queue.SpacePrefix+"renamed"))(t); len(forms) != 1 || forms[0][0].Number != 1 {
		t.Errorf("after the sweep, the tasks have the forms %v", forms)
	}
}
