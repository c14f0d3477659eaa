package gateway

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/gateway/express"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// oneConn is a listener that is closed after its first connection.
type oneConn struct {
	net.Listener
	conn net.Conn
}

func (l *oneConn) Accept() (conn net.Conn, _ error) {
	if l.conn == nil {
		return nil, net.ErrClosed
	}
	conn, l.conn = l.conn, nil
	return conn, nil
}

func (*oneConn) Close() error { return nil }

// serveLane serves the gateway's end of a connection in memory.
func (r *rig) serveLane(conn net.Conn) {
	server := express.New(r.Server(), r)
	go func() { _ = server.Serve(&oneConn{conn: conn}) }()
	r.t.Cleanup(func() { server.Close() })
}

// laneClient is one connection, whose requests stay in the lane.
type laneClient struct {
	net.Conn
	answers *bufio.Reader
}

func (r *rig) dialLane() laneClient {
	near, far := net.Pipe()
	r.serveLane(far)
	return laneClient{near, bufio.NewReader(near)}
}

func (c laneClient) send(path, body string, fields ...string) {
	fields = append(fields, fmt.Sprint("Content-Length: ", len(body)))
	must.Get(fmt.Fprintf(c, "POST %s HTTP/1.1\r\nHost: h\r\n%s\r\n\r\n%s", path, strings.Join(fields, "\r\n"), body))
}

func (c laneClient) receive() (header http.Header, body string, closes bool) {
	response, err := http.ReadResponse(c.answers, nil)
	if err != nil {
		return nil, err.Error(), true
	}
	defer response.Body.Close()
	return response.Header, string(must.Get(io.ReadAll(response.Body))), response.Close
}

func TestNoRequestSeesAnothersThroughReusedMemory(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header()["X-Back"] = r.Header["X-Mine"]
			napping(w, r)
		})
		var clients sync.WaitGroup
		for client := range 8 {
			c := r.dialLane()
			clients.Go(func() {
				for i := range 200 {
					name := fmt.Sprint(client, "-", i)
					fields, body := []string{RequestIDHeader + ": " + name}, strings.Repeat(name, i%7*200)
					var mine []string
					for range i % 3 {
						fields, mine = append(fields, "x-mine: "+name), append(mine, name)
					}
					if i%4 == 0 {
						fields = append(fields, keyHeader+": "+name)
					}
					c.send(fmt.Sprintf("/app/%dms/", 1+(i+client)%5*30), body, fields...)
					h, got, _ := c.receive()
					if got != body || fmt.Sprint(h["X-Back"]) != fmt.Sprint(mine) || h.Get(RequestIDHeader) != name || h.Get(VersionHeader) != "1" {
						t.Errorf("request %s got %v and %.40q", name, h, got)
					}
				}
			})
		}
		clients.Wait()
	})
}

func TestAClientThatLeavesTheLaneIsNoticedWithOrWithoutAKey(t *testing.T) {
	for _, field := range []string{"A: b", keyHeader + ": k"} {
		bubble.Test(t, func(t *testing.T) {
			r := newRig(t, napping)
			c := r.dialLane()
			c.send("/app/300ms/", "", field)
			c.Close()
			time.Sleep(time.Second)
			if ended, _, _ := r.takeAccounts(); ended.Count != [control.Fates]uint64{control.Abandoned: 1} {
				t.Errorf("with %q: %+v", field, ended)
			}
		})
	}
}

func TestAWaiterInTheLaneLeavesTheLineWithItsClient(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, napping)
		r.crowd(10 * time.Second)
		c, before := r.dialLane(), r.waiting.Load()
		c.send("/app/0s/", "")
		synctest.Wait()
		waiting := r.waiting.Load()
		c.Close()
		time.Sleep(disconnectGrace)
		if waiting != before+1 || r.waiting.Load() != before {
			t.Errorf("%d were waiting, then %d, then %d", before, waiting, r.waiting.Load())
		}
		time.Sleep(time.Minute)
	})
}

func TestALeavingGatewayMakesEachResponseTheLast(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, echo)
		c := r.dialLane()
		for _, leaving := range []bool{false, true} {
			if leaving {
				r.SetLeaving()
			}
			c.send("/only", "whole")
			if _, body, closes := c.receive(); body != "whole" || closes != leaving {
				t.Errorf("leaving %v: got %q, closing %v", leaving, body, closes)
			}
		}
	})
}

func TestFixedPathsMatchAsTheMuxDoes(t *testing.T) {
	patterns := rapid.StringMatching(`(GET |POST |HEAD )?(h)?(/(a|b|a%2Fb|\{x\})){0,2}(/|/a|/\{\$\}|/\{y\.\.\.\})`)
	rapid.Check(t, func(t *rapid.T) {
		v := &version{mux: new(routeTable)}
		for _, pattern := range rapid.SliceOfN(patterns, 1, 5).Draw(t, "patterns") {
			_ = v.addRoute(control.Route{Pattern: pattern, Timeout: time.Second}) // one that conflicts is left out
		}
		v.mux.noteFixedPaths(v.entries)
		for range 20 {
			first := http.Request{
				Method: rapid.SampledFrom([]string{"GET", "POST", "HEAD"}).Draw(t, "method"), Host: "h",
				URL: must.Get(url.ParseRequestURI(rapid.StringMatching(`(/(a|b|a%2Fb|a%252Fb|%61|)){1,3}`).Draw(t, "path"))),
			}
			second := first
			var got, want match
			v.mux.ServeHTTP(&got, &first)
			v.mux.ServeMux.ServeHTTP(&want, &second)
			if got.entry != want.entry || got.status != want.status || first.Pattern != second.Pattern || first.PathValue("x") != second.PathValue("x") {
				t.Fatalf("it matched %q, and the mux %q", first.Pattern, second.Pattern)
			}
		}
	})
}
