package express

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
)

// countingListener knows how many of its connections are open, and the most that have been.
type countingListener struct {
	net.Listener
	open, most atomic.Int64
}

type countedConn struct {
	net.Conn
	closed func()
}

func (l *countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.most.Store(max(l.most.Load(), l.open.Add(1)))
	return &countedConn{conn, sync.OnceFunc(func() { l.open.Add(-1) })}, nil
}

func (c *countedConn) Close() error {
	c.closed()
	return c.Conn.Close()
}

// The clients keep their connections, and use each too often for it to count as idle.
func TestClientsGetOnlyTheirShareOfTheDescriptorsAndAllAreAnswered(t *testing.T) {
	for name, request := range map[string]string{
		"in the lane": "GET / HTTP/1.1\r\nHost: a\r\n\r\n",
		"in net/http": "POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const clients, most = 30, 8
			server := withLane(&http.Server{ReadHeaderTimeout: time.Hour, IdleTimeout: time.Hour, Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})})
			server.maxConns, server.mostConns = most-2, most
			listener := &countingListener{Listener: must.Have(net.Listen("tcp", "127.0.0.1:0"))(t)}
			go func() { _ = server.Serve(listener) }()
			defer server.Close()
			var answered atomic.Int64
			var callers sync.WaitGroup
			for range clients {
				conn := must.Have(net.Dial("tcp", listener.Addr().String()))(t)
				t.Cleanup(func() { conn.Close() })
				must.Pass(t, conn.SetDeadline(time.Now().Add(time.Minute)))
				callers.Go(func() {
					for first, responses := true, bufio.NewReader(conn); answered.Load() < clients && !t.Failed(); first = false {
						_, _ = io.WriteString(conn, request) // The read fails too.
						response, err := http.ReadResponse(responses, nil)
						if err != nil {
							t.Error(err)
							return
						}
						if response.Body.Close(); first {
							answered.Add(1)
						}
						if response.Close {
							return
						}
					}
				})
			}
			if callers.Wait(); listener.most.Load() > most {
				t.Errorf("%d connections were open at once, where %d may be", listener.most.Load(), most)
			}
		})
	}
}

// One that was never taken off would in time keep every client out.
func TestAConnectionCountsUntilItClosesHoweverItIsServed(t *testing.T) {
	t.Parallel()
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	for _, scheme := range []string{"http", "https"} {
		for _, way := range []string{"lane", "flush", "hijack", "panic", "http2"} {
			var server *Server
			var during atomic.Int64
			full := &http.Server{ReadHeaderTimeout: time.Hour, IdleTimeout: time.Hour, Protocols: new(http.Protocols)}
			full.Protocols.SetHTTP1(true)
			full.Protocols.SetHTTP2(true)
			full.Protocols.SetUnencryptedHTTP2(true)
			full.Handler = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				switch way {
				case "flush":
					_ = http.NewResponseController(w).Flush()
				case "hijack":
					conn, _, _ := http.NewResponseController(w).Hijack()
					defer conn.Close()
				}
				if during.Store(server.open.Load()); way == "panic" {
					panic(http.ErrAbortHandler)
				}
			})
			server = withLane(full)
			listener := must.Have(net.Listen("tcp", "127.0.0.1:0"))(t)
			if scheme == "https" {
				listener = tls.NewListener(listener, &tls.Config{Certificates: certified.TLS.Certificates, NextProtos: []string{"h2", "http/1.1"}})
			}
			go func() { _ = server.Serve(listener) }()
			roots := certified.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
			transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, Protocols: new(http.Protocols)}
			transport.Protocols.SetHTTP1(way != "http2")
			transport.Protocols.SetHTTP2(way == "http2")
			transport.Protocols.SetUnencryptedHTTP2(way == "http2")
			if response, err := (&http.Client{Transport: transport}).Get(scheme + "://" + listener.Addr().String()); err == nil {
				must.Have(io.ReadAll(response.Body))(t)
				response.Body.Close()
			}
			if during.Load() != 1 {
				t.Errorf("%s, %s: %d connections were counted during the request", scheme, way, during.Load())
			}
			must.Eventually(t, scheme+", "+way+": no connection is counted", func() bool {
				transport.CloseIdleConnections()
				return server.open.Load() == 0
			})
			server.Close()
		}
	}
}
