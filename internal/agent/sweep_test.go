package agent_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

var surnames = state.NewTable[[]byte]("surnames", state.Number(1), state.From(func(name string) []byte { return []byte(strings.Fields(name)[1]) }, nil))

type scanCounter struct {
	kv.Store
	scans atomic.Int32
}

// Map is asked for once in each walk through a table.
func (s *scanCounter) Map() *kv.Map {
	s.scans.Add(1)
	return nil
}

func TestASweepThatMeetsABadRecordSaysSoAndRests(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		store, names := &scanCounter{Store: memory.New()}, statetest.NewTable[string]("surnames")
		old := table.NewSession(table.Config{Store: store, Tables: []table.Any{names}})
		defer old.Close()
		must.Pass(t, names.Put(context.WithValue(t.Context(), table.SessionKey{}, old), "singer", "Prince"))

		p := start(t, store, module(outer, func(context.Context) error { return nil }))
		p.run(control.VersionOrders{Version: 7, Stage: control.Serving, Sweep: []string{"surnames"}}, 0)
		time.Sleep(time.Hour)
		if status := p.Status(); len(status.Notices) != 1 || !strings.Contains(status.Notices[0].Text, `key "singer"`) || store.scans.Load() > 12 {
			t.Fatalf("after %d scans, the notices are %+v", store.scans.Load(), status.Notices)
		}
		must.Pass(t, surnames.Delete(p.ctx, "singer"))
		time.Sleep(time.Hour)
		if status := p.Status(); len(status.Notices) > 0 || !slices.Contains(status.Swept, "surnames") {
			t.Errorf("with the record gone, the status is %+v", status)
		}
	})
}
