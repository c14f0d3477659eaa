package placewelltest

import (
	"net"
	"net/http"
	"sync"
)

// serve starts the server, and returns a function that waits until it and all of its connections have ended.
//
// An httptest.Server will not do. Its Close also closes the idle connections of
// http.DefaultTransport, which now and then fails a request of a parallel test.
func serve(server *http.Server, listener net.Listener) (wait func()) {
	var running sync.WaitGroup
	server.ConnState = func(_ net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			running.Add(1)
		case http.StateHijacked, http.StateClosed:
			running.Done()
		}
	}
	running.Go(func() { _ = server.Serve(listener) }) // It returns once the server is closed.
	return running.Wait
}
