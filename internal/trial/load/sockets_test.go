package load

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/trial/history"
)

func TestRequestsWaitForASocketRatherThanFail(t *testing.T) {
	const sockets = 4
	var held atomic.Int64
	client, _ := clientOf(t, 10, func(w http.ResponseWriter, _ *http.Request) {
		if n := held.Add(1); n > sockets {
			t.Errorf("%d requests came at once", n)
		}
		time.Sleep(time.Millisecond)
		held.Add(-1)
		respond(w, history.Done)
	})
	room := make(chan struct{}, sockets)
	client.plenty = sockets * 3 / 4
	for _, g := range client.gateways {
		g.room = room
	}
	r := &history.Request{Route: parse(t, `{"seconds": 1, "load": 0}`).Route("plain")}
	var requests sync.WaitGroup
	for range 300 {
		requests.Go(func() {
			if a := client.attempt(r, client.pick(nil)); a.Outcome != history.Done {
				t.Error(a)
			}
		})
	}
	requests.Wait()
	if client.Close(); len(room) != 0 {
		t.Errorf("%d sockets are still counted", len(room))
	}
}
