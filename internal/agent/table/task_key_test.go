package table

import (
	"bytes"
	"context"
	"reflect"
	"sync"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/store/queue"
)

// An advancingStore ends the head of a line between a sweep's read and its write.
type advancingStore struct {
	kv.Store
	advance func()
}

func (s advancingStore) Tend(ctx context.Context, chore kv.Chore) (kv.Page, error) {
	s.advance()
	return s.Store.Tend(ctx, chore)
}

func TestASweepErasesAFieldFromParkedTasks(t *testing.T) {
	const space = queue.SpacePrefix + "stays"
	ctx, store := t.Context(), advancingStore{Store: memory.New()}
	store.advance = sync.OnceFunc(func() {
		head := must.Get(queue.AllHeads(ctx, store, space, queue.Waiting))[0]
		must.Pass(t, queue.Delete(ctx, store, 0, &head))
	})
	var catalog schema.Catalog
	deploy := func(version uint64, typ reflect.Type, erase ...schema.FieldName) (*Declaration, *Session) {
		d := DeclareTasks("stays", typ, Options{Private: true})
		must.Pass(t, catalog.Admit(version, []schema.Table{d.schema}, schema.Consent{Breaking: true, Erase: erase}))
		catalog.Cut(version)
		catalog.Gone(version - 1)
		session := NewSession(Config{Store: store, Tables: []Any{d}, Version: version})
		session.SetPolicy(new(catalog.Policy(version)))
		return d, session
	}
	d, sender := deploy(1, reflect.TypeFor[stay]())
	for room := range 4 {
		must.Pass(t, Send(context.WithValue(ctx, SessionKey{}, sender), d, stay{Room: room, Card: "SECRET"}, Sending{Key: new("key")}))
	}
	deploy(2, reflect.TypeFor[trimmedStay]())
	_, sweeper := deploy(3, reflect.TypeFor[trimmedStay](), schema.FieldName{Table: space, Path: "Card"})
	must.Pass(t, sweeper.Sweep(ctx, space))
	room := 1
	must.Pass(t, queue.EachWithKey(ctx, store, "stays", "key", func(task queue.Task) bool {
		if got := must.Have(decode[stay](d, task.Value, schema.Use{}))(t); got.Room != room || bytes.Contains(task.Value, []byte("SECRET")) {
			t.Errorf("task %d is %q", room, task.Value)
		}
		room++
		return true
	}))
	if room != 4 {
		t.Errorf("%d of 3 tasks are left", room-1)
	}
}
