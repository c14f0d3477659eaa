package express

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/base/lifetime"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/bubble"
)

const (
	get         = "GET /a?b=c HTTP/1.1\r\nHost: h\r\n\r\n"
	post        = "POST /a HTTP/1.1\r\nHost: h\r\nContent-Length: 4\r\n\r\nbody"
	headTimeout = 30 * time.Second
	idleTimeout = 15 * time.Minute
)

func standard(handler http.HandlerFunc) *http.Server {
	return &http.Server{Handler: handler, ReadHeaderTimeout: headTimeout, IdleTimeout: idleTimeout, ErrorLog: log.New(io.Discard, "", 0)}
}

const watchDisconnectAfter = 50 * time.Millisecond

// adapted runs an ordinary handler in the lane, and watches the client of a slow request.
type adapted struct{ http.Handler }

func (a adapted) ServeExpress(x *Exchange) {
	x.Request.Header = http.Header{}
	x.Fields.CopyTo(x.Request.Header)
	var entry lifetime.SlowEntry
	slow := lifetime.SlowList{Delay: watchDisconnectAfter}
	slow.Add(&entry, time.Now(), watching{x})
	defer slow.Remove(&entry)
	a.ServeHTTP(x, &x.Request)
}

type watching struct{ *Exchange }

func (w watching) Run() { w.WatchClient() }

func withLane(full *http.Server) *Server { return New(full, adapted{full.Handler}) }

type server interface {
	Serve(net.Listener) error
	Close() error
}

// client is one connection in memory, so that a test may run on fake time.
type client struct {
	net.Conn
	answers *bufio.Reader
}

func connect(t *testing.T, s server) client {
	listener := newHandedOver()
	go func() { _ = s.Serve(listener) }()
	near, far := net.Pipe()
	listener.give(far)
	t.Cleanup(func() {
		near.Close()
		s.Close()
		time.Sleep(time.Minute) // for senders that sleep, and connections over which net/http lingers
	})
	return client{near, bufio.NewReader(near)}
}

func (c client) send(text string) { go func() { _, _ = io.WriteString(c, text) }() }

// answer describes the next response, but for how its body was framed.
func (c client) answer() string {
	r, err := http.ReadResponse(c.answers, nil)
	if err != nil {
		return "no response"
	}
	defer r.Body.Close()
	body, err := io.ReadAll(r.Body)
	delete(r.Header, "Content-Length")
	return fmt.Sprintf("%s %q close=%v %q trailer=%q broken=%v", r.Status, r.Header, r.Close, body, r.Trailer, err != nil)
}

func (c client) closed() bool {
	_, err := c.answers.ReadByte()
	return err == io.EOF
}

func inLane(w http.ResponseWriter) bool {
	_, ok := w.(*Exchange)
	return ok
}

func TestPlainRequestsStayInTheLaneUntilItIdles(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := connect(t, withLane(standard(func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(must.Get(time.ParseDuration(r.URL.RawQuery)))
			fmt.Fprint(w, inLane(w) && r.Context().Err() == nil)
		})))
		for _, wait := range []string{"0s", "1s", "0s", "1h", "50ms", "0s"} {
			c.send("PUT /?" + wait + " HTTP/1.1\r\nHost: h\r\nContent-Length: 9000\r\n\r\n" + strings.Repeat("a", 9000))
			if got := c.answer(); !strings.Contains(got, `"true"`) {
				t.Fatalf("a request of %s got %s", wait, got)
			}
			time.Sleep(idleTimeout * 9 / 10)
		}
		began := time.Now()
		if !c.closed() || time.Since(began) > idleTimeout/10 {
			t.Errorf("an idle connection lasted %v too long", time.Since(began)-idleTimeout/10)
		}
	})
}

func TestAClientThatSendsNoHeadIsDropped(t *testing.T) {
	for _, sent := range []string{"", get[:20]} {
		bubble.Test(t, func(t *testing.T) {
			c, began := connect(t, withLane(standard(describe))), time.Now()
			if sent != "" {
				c.send(sent)
			}
			if _, err := io.ReadAll(c); err != nil || time.Since(began) != headTimeout {
				t.Errorf("after %q: %v, at %v", sent, err, time.Since(began))
			}
		})
	}
}

func TestAClientThatTakesNoResponseIsDropped(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := connect(t, withLane(standard(func(w http.ResponseWriter, _ *http.Request) {
			_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(time.Second))
		})))
		c.send(get)
		if time.Sleep(2 * time.Second); !c.closed() {
			t.Error("the response still waits")
		}
	})
}

func TestTheContextEndsWhenTheClientLeaves(t *testing.T) {
	for _, flush := range []bool{false, true} {
		for _, stay := range []time.Duration{0, time.Hour} {
			bubble.Test(t, func(t *testing.T) {
				ended := make(chan time.Time, 1)
				c := connect(t, withLane(standard(func(w http.ResponseWriter, r *http.Request) {
					if flush {
						_ = http.NewResponseController(w).Flush()
					}
					<-r.Context().Done()
					ended <- time.Now()
				})))
				must.Get(io.WriteString(c, post))
				go func() { _, _ = io.Copy(io.Discard, c) }()
				time.Sleep(stay)
				c.Close()
				left := time.Now()
				if late := (<-ended).Sub(left); late < 0 || late > watchDisconnectAfter {
					t.Errorf("flush %v, stay %v: it ended %v after the client left", flush, stay, late)
				}
			})
		}
	}
}

func TestHijackGetsWhatTheClientSentMeanwhile(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := connect(t, withLane(standard(func(w http.ResponseWriter, _ *http.Request) {
			time.Sleep(time.Second)
			conn, buffered, _ := http.NewResponseController(w).Hijack()
			defer conn.Close()
			_, _ = io.CopyN(conn, buffered, 4)
		})))
		must.Get(io.WriteString(c, get))
		c.send("echo")
		if got := must.Get(io.ReadAll(c)); string(got) != "echo" {
			t.Errorf("got %q", got)
		}
	})
}

func TestShutdownLetsARequestFinishEvenInNetHTTP(t *testing.T) {
	for _, flush := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			s := withLane(standard(func(w http.ResponseWriter, _ *http.Request) {
				if time.Sleep(time.Minute); flush {
					_ = http.NewResponseController(w).Flush()
				}
				time.Sleep(time.Minute)
				_, _ = io.WriteString(w, "whole")
			}))
			c := connect(t, s)
			idle, far := net.Pipe()
			s.start(far)
			must.Get(io.WriteString(c, get))
			synctest.Wait()
			hasty, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if err := s.Shutdown(hasty); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("Shutdown did not wait: %v", err)
			}
			if _, err := idle.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
				t.Errorf("an idle connection gave %v", err)
			}
			var shut sync.WaitGroup
			shut.Go(func() { must.Pass(t, s.Shutdown(t.Context())) })
			if got := c.answer(); !strings.Contains(got, `close=true "whole"`) || !c.closed() {
				t.Errorf("got %s", got)
			}
			shut.Wait()
		})
	}
}

func TestShutdownLetsALateBodyArrive(t *testing.T) {
	for range 100 { // a lost race would show only now and then
		bubble.Test(t, func(t *testing.T) {
			s := withLane(standard(describe))
			c := connect(t, s)
			must.Get(io.WriteString(c, strings.TrimSuffix(post, "body")))
			synctest.Wait()
			go func() { _ = s.Shutdown(t.Context()) }()
			time.Sleep(2 * shutdownHeadTimeout)
			if c.send("body"); !strings.Contains(c.answer(), "close=true") {
				t.Fatal("the request was dropped, or its connection was promised another")
			}
		})
	}
}

func TestCloseFreesARequestThatNeedsNetHTTP(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		failure := make(chan error)
		s := withLane(standard(func(w http.ResponseWriter, r *http.Request) {
			<-r.Context().Done()
			failure <- http.NewResponseController(w).Flush()
		}))
		must.Get(io.WriteString(connect(t, s), get))
		synctest.Wait()
		if s.Close(); <-failure == nil {
			t.Error("a flush succeeded on a closed connection")
		}
	})
}

func TestTLS(t *testing.T) {
	keys := httptest.NewTLSServer(nil)
	keys.Close()
	full := standard(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/flush" {
			time.Sleep(2 * watchDisconnectAfter)
			_ = http.NewResponseController(w).Flush()
		}
		fmt.Fprint(w, r.Proto, " tls=", r.TLS != nil && r.TLS.HandshakeComplete, " lane=", inLane(w))
	})
	s, listener := withLane(full), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go func() {
		_ = s.Serve(tls.NewListener(listener, &tls.Config{Certificates: keys.TLS.Certificates, NextProtos: []string{"h2", "http/1.1"}}))
	}()
	defer s.Close()
	first := keys.Client().Transport.(*http.Transport)
	second := first.Clone()
	second.ForceAttemptHTTP2 = true
	for _, c := range []struct {
		transport *http.Transport
		url, want string
	}{
		{first, "https://%s/", "HTTP/1.1 tls=true lane=true"},
		{first, "https://%s/flush", "HTTP/1.1 tls=true lane=true"},
		{first, "https://%s/", "HTTP/1.1 tls=true lane=false"},
		{second, "https://%s/", "HTTP/2.0 tls=true lane=false"},
		{first, "http://%s/", "Client sent an HTTP request to an HTTPS server.\n"},
	} {
		r, err := (&http.Client{Transport: c.transport}).Get(fmt.Sprintf(c.url, listener.Addr()))
		if err != nil {
			t.Fatal(err)
		}
		if got, _ := io.ReadAll(r.Body); string(got) != c.want {
			t.Errorf("%s: got %q, want %q", c.url, got, c.want)
		}
		r.Body.Close()
	}
}

type scarce struct {
	net.Listener
	failures int
}

func (l *scarce) Accept() (net.Conn, error) {
	if l.failures--; l.failures >= 0 {
		return nil, os.ErrPermission
	}
	return l.Listener.Accept()
}

type starved struct{ *Server }

func (s starved) Serve(l net.Listener) error { return s.Server.Serve(&scarce{l, 3}) }

func TestAFailureToAcceptPasses(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := connect(t, starved{withLane(standard(describe))})
		if c.send(get); !strings.HasPrefix(c.answer(), "200") {
			t.Error("no answer")
		}
	})
}
