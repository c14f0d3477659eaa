package placewelltest_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/placewelltest"
)

var next = placewell.Method[struct{}, int64]("counter.Next")

func TestShiftingFindsTruthKeptInMemory(t *testing.T) {
	increment := func(n *atomic.Int64, _ context.Context, _ struct{}) (int64, error) { return n.Add(1), nil }
	counter := placewell.Define("counter", placewell.New[atomic.Int64], placewell.Bind(next, increment))
	p := placewelltest.Start(t, placewelltest.Shifting, placewelltest.Config{Modules: []placewell.Module{counter}})
	for want, giveUp := int64(1), time.Now().Add(time.Minute); time.Now().Before(giveUp); want++ {
		got, err := next.Call(p.Context(), struct{}{})
		if err != nil {
			t.Fatal(err)
		}
		if got != want {
			return
		}
		time.Sleep(time.Millisecond)
	}
	t.Error("the counter was never lost")
}

func TestFaultsHaveTheirSharesAndMeanings(t *testing.T) {
	const calls = 1000
	var runs atomic.Int64
	fake := placewelltest.Fake(next, func(context.Context, struct{}) (int64, error) { return runs.Add(1), nil })
	config := placewelltest.Config{Fakes: []placewelltest.FakeMethod{fake}, Refusals: 0.1, LostReplies: 0.3, Seed: 1}
	placewelltest.Run(t, config, func(t *testing.T, p *placewelltest.Program) {
		runs.Store(0)
		var refused, lost int64
		for range calls {
			switch _, err := next.Call(p.Context(), struct{}{}); {
			case errors.Is(err, placewell.ErrRefused):
				refused++
			case errors.Is(err, placewell.ErrUnknown):
				lost++
			}
		}
		if refused < 60 || refused > 140 || lost < 240 || lost > 360 || runs.Load() != calls-refused {
			t.Errorf("%d refused, %d lost, %d ran", refused, lost, runs.Load())
		}
		p.Heal()
		for range 50 {
			if _, err := next.Call(p.Context(), struct{}{}); err != nil {
				t.Fatalf("after healing: %v", err)
			}
		}
	})
}
