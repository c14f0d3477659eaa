package express

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestBusyHTTP2ConnectionsMakeRoomForANewClient(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const most = 4
		full := standard(func(http.ResponseWriter, *http.Request) {})
		full.Protocols = new(http.Protocols)
		full.Protocols.SetUnencryptedHTTP2(true)
		server, listener := withLane(full), newHandedOver()
		server.maxConns, server.mostConns = most-1, most
		go func() { _ = server.Serve(listener) }()
		defer time.Sleep(time.Minute) // net/http lingers over connections.
		defer server.Close()
		newClient := func() (get func() error) {
			c := &http.Client{Transport: &http.Transport{Protocols: full.Protocols, DialContext: func(context.Context, string, string) (net.Conn, error) {
				near, far := net.Pipe()
				listener.give(far)
				return near, nil
			}}}
			return func() error {
				response, err := c.Get("http://a.example")
				if err != nil {
					return err
				}
				return response.Body.Close()
			}
		}
		var busy [most]func() error
		for i := range busy {
			busy[i] = newClient()
			must.Pass(t, busy[i]())
		}

		answered := make(chan error, 1)
		go func() { answered <- newClient()() }()
		for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(leastIdle / 2) {
			for _, get := range busy {
				must.Pass(t, get())
			}
		}
		if len(answered) == 0 {
			t.Fatal("a new client has had no answer in 10 s of simulated time")
		}
		must.Pass(t, <-answered)
	})
}
