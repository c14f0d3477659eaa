package express

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
)

func TestTheLongestIdleMakeRoomForNewConnections(t *testing.T) {
	t.Parallel()
	const inLane, inFull = "GET / HTTP/1.1\r\nHost: a\r\n\r\n", "POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n"
	release := make(chan struct{})
	server := withLane(&http.Server{ReadHeaderTimeout: time.Hour, IdleTimeout: time.Hour, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Host == "busy" {
			<-release
		}
	})})
	server.maxConns = 5
	listener := must.Have(net.Listen("tcp", "127.0.0.1:0"))(t)
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	send := func(request string) net.Conn {
		conn := must.Have(net.Dial("tcp", listener.Addr().String()))(t)
		t.Cleanup(func() { conn.Close() })
		must.Pass(t, conn.SetDeadline(time.Now().Add(time.Minute)))
		must.Have(io.WriteString(conn, request))(t)
		return conn
	}
	answered := func(conn net.Conn) net.Conn {
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		must.Pass(t, err)
		response.Body.Close()
		return conn
	}
	busy := []net.Conn{send("GET / HTTP/1.1\r\nHost: busy\r\n\r\n"), send("GET / HTTP/1.0\r\nHost: busy\r\n\r\n")}
	idle := []net.Conn{answered(send(inLane)), answered(send(inFull)), send("GET / HT")}
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		for i, conn := range idle {
			if _, err := io.Copy(io.Discard, conn); err != nil {
				t.Errorf("idle connection %d: %v", i, err)
			}
		}
	}()
	for waiting := true; waiting; {
		select {
		case <-closed:
			waiting = false
		case <-time.After(leastIdle / 2):
			answered(send(inLane))
		}
	}
	close(release)
	for _, conn := range busy {
		answered(conn)
	}
}
