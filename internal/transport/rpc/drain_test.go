package rpc

import (
	"net"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestAShutdownTellsManyCallersInTurn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		server := newServer(t, sleepy)
		server.DrainOver = 2 * time.Second
		var conns []*Conn
		for range 400 {
			near, far := net.Pipe()
			go server.ServeConn(far)
			conns = append(conns, must.Get(new(Dialer).Connect(t.Context(), near, testTarget)))
		}
		began, ended := time.Now(), make(chan error)
		go func() { ended <- server.Shutdown(t.Context()) }()
		time.Sleep(time.Second)
		told := 0
		for _, conn := range conns {
			if conn.ShutDown() {
				told++
			}
		}
		if err := <-ended; err != nil || told < 200 || told > 230 || time.Since(began) > server.DrainOver {
			t.Errorf("%d of 400 were told in half the time, and it ended after %v with %v", told, time.Since(began), err)
		}
	})
}
