package blob

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// hundredth gives a hundredth of a core.
type hundredth struct{ owed time.Duration }

func (b *hundredth) Spend(cpu time.Duration) { b.owed += cpu }

func (b *hundredth) Wait(context.Context) {
	time.Sleep(100 * b.owed)
	b.owed = 0
}

func TestABinaryArrivesAsFastAsItsBudgetAllows(t *testing.T) {
	const pieces = 8
	for budget, want := range map[Budget]time.Duration{nil: pieces * piecePause, new(hundredth): 100 * pieces * pieceCPU} {
		bubble.Test(t, func(t *testing.T) {
			store, began := must.Get(Open(t.TempDir())), time.Now()
			store.Budget = budget
			must.Get(store.Put(bytes.NewReader(make([]byte, pieces*piece))))
			if took := time.Since(began); took != want {
				t.Errorf("it took %v, not %v", took, want)
			}
		})
	}
}

func TestSendingIsChargedLikeReceiving(t *testing.T) {
	budget := new(hundredth)
	must.Get(chargedWriter{io.Discard, budget}.Write(make([]byte, 8*piece)))
	if want := 8 * (pieceCPU + networkCPU); budget.owed != want {
		t.Errorf("it was charged %v, not %v", budget.owed, want)
	}
}
