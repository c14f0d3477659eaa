package rpc

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestOverdueCallsDoNotFillAConnection(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const limit = 100
		s, id := new(session), uint32(0)
		fill := func() (admitted int) {
			for ; !s.full(limit); admitted++ {
				k := new(served)
				k.Until, id = time.Now().Add(time.Minute), id+1
				s.calls.add(id, k)
			}
			return admitted
		}
		if first, again := fill(), fill(); first != limit || again != 0 {
			t.Fatalf("it took %d calls, and then %d", first, again)
		}
		s.calls.get(7).Cancel()
		time.Sleep(recountEvery)
		if admitted := fill(); admitted != 1 {
			t.Errorf("a cancelled call made room for %d", admitted)
		}
		time.Sleep(time.Minute)
		if admitted := fill(); admitted != limit {
			t.Errorf("calls past their deadlines made room for %d", admitted)
		}
		time.Sleep(time.Minute)
		if s.anonymous = true; fill() != 0 {
			t.Error("a peer without a certificate got room by giving up")
		}
	})
}
