package e2e

import (
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/e2e/handlers"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

var protocols = []string{handlers.HTTP10, handlers.HTTP11, handlers.HTTP2}

// plainSite serves the handlers with net/http alone, over TLS if it is given a certificate.
func plainSite(t *testing.T, certificate string, trust *tls.Config) site {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	server := &http.Server{Handler: handlers.New(), Protocols: new(http.Protocols), ErrorLog: log.New(io.Discard, "", 0)}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(func() { server.Close() })
	if trust == nil {
		go server.Serve(listener) //nolint:errcheck // it ends when it is closed
	} else {
		go server.ServeTLS(listener, certificate, certificate) //nolint:errcheck // as above
	}
	return site{listener.Addr().String(), trust}
}

// Every case runs under net/http, and through a gateway on the handler's machine, another, and
// one with TLS. The deliberate differences, which docs/http.md lists, are all in compare.
func TestHandlersBehaveAsUnderNetHTTP(t *testing.T) {
	t.Parallel()
	program := filepath.Join(t.TempDir(), "handlers")
	if out, err := exec.Command("go", "build", "-o", program, "./handlers/program").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	file, trust := certificate(t)
	c := startEmpty(t, local.Options{})
	host, secure := c.addNode("host", "host", "--label", "host"), c.addNode("secure", "secure", "--tls-cert", file, "--tls-key", file)
	must.Eventually(t, "every machine is up", func() bool { return len(c.status().Machines) == 3 })
	c.ok("deploy", program)

	plain, remote := plainSite(t, "", nil), site{address: hostOf(c.Machines[0].Gateway)}
	for name, pair := range map[string][2]site{
		"local":  {plain, {address: hostOf(host.Gateway)}},
		"remote": {plain, remote},
		"TLS":    {plainSite(t, file, trust), {hostOf(secure.Gateway), trust}},
	} {
		t.Run(name, func(t *testing.T) { compareAll(t, pair[0], pair[1]) })
	}
	t.Run("uploads", func(t *testing.T) { checkUploads(t, remote) })
	t.Run("OPTIONS *", func(t *testing.T) { checkGeneralOptions(t, remote) })
	t.Run("a deadline ends a write that waits", func(t *testing.T) { checkSlowReader(t, remote) })
	t.Run("a dead gateway ends no stream cleanly", func(t *testing.T) { checkDeadGateway(t, remote, c.Machines[0]) })
}

// A gateway takes a waiting client that half-closes or leaves for a sign of overload. So those cases run
// alone, with no request to wait for.
func compareAll(t *testing.T, plain, gateway site) {
	for leaves, atOnce := range map[bool]int{false: 12, true: 1} { // many cases sleep
		var group errgroup.Group
		group.SetLimit(atOnce)
		for i, c := range handlers.Cases() {
			for _, protocol := range protocols {
				if leaves == (c.Leave || c.HalfClose) && (c.Only == nil || slices.Contains(c.Only, protocol)) {
					group.Go(func() error {
						t.Run(c.Name+" "+protocol, func(t *testing.T) { compare(t, plain, gateway, protocol, i, c) })
						return nil
					})
				}
			}
		}
		must.Pass(t, group.Wait())
	}
}

func compare(t *testing.T, plain, gateway site, protocol string, number int, c handlers.Case) {
	pathOf := func(id string) string { return fmt.Sprintf("/case/%d/%s?q=a%%20b", number, id) }
	id := rand.Text()
	want, wantNotes := plain.exchange(protocol, c, pathOf(id), ""), plain.get("/notes/"+id)
	// Over HTTP/1.0, net/http's client cannot tell a response that was aborted.
	if !c.Leave && (want.err != nil) != c.Fails && (protocol != handlers.HTTP10 || !c.Fails) {
		t.Fatalf("the case is wrong: net/http gave %v", want)
	}
	for _, attempt := range []string{"unkeyed", "keyed", "replayed"} {
		var key string
		if attempt != "replayed" {
			id = rand.Text()
		}
		if attempt == "replayed" || protocol != handlers.HTTP2 {
			// Interim responses are not stored, or sent over HTTP/1. The gateway asks for the body itself.
			want.interim = slices.DeleteFunc(want.interim, func(s string) bool { return s[:3] != "100" })
		}
		if attempt != "unkeyed" {
			if key = id; c.Unkeyed || c.Leave && attempt == "replayed" {
				return
			}
		}
		got := gateway.exchange(protocol, c, pathOf(id), key)
		if notes := gateway.get("/notes/" + id); notes != wantNotes {
			t.Errorf("%s: the handler saw\n%swhere under net/http it saw\n%s", attempt, notes, wantNotes)
		}
		if want.header.Get("Content-Length") == "" {
			got.header.Del("Content-Length") // the gateway may know a length that net/http did not
		}
		switch outcome := got.header.Get("Placewell-Outcome"); {
		case c.Leave:
		case c.Fails:
			told := got.err == nil && (outcome == "failed" || outcome == "unknown")
			brokenOff := got.err != nil && !os.IsTimeout(got.err) && attempt != "replayed"
			if !told && !brokenOff {
				t.Errorf("%s: a response that is not whole came as %q, %v", attempt, outcome, got)
			}
		case c.Unstored && attempt == "replayed":
			if outcome != "unknown" {
				t.Errorf("%s: an answer that is not kept came as %q, %v", attempt, outcome, got)
			}
		case outcome != "done" || got.String() != want.String():
			t.Errorf("%s: the outcome is %q\n     got %v\nnet/http %v", attempt, outcome, got, want)
		}
	}
}

// As under net/http, only the file of a request that was copied is left to its handler.
func checkUploads(t *testing.T, gateway site) {
	for _, size := range []int{1000, handlers.Huge} {
		kind, body := handlers.Form(size)
		for _, query := range []string{"", "copy", "panic", "copy&panic"} {
			for _, key := range []string{"", rand.Text()} {
				got := gateway.exchange(handlers.HTTP11, handlers.Case{Header: http.Header{"Content-Type": {kind}}, Body: body}, "/upload?"+query, key)
				file := got.header.Get("Spilled")
				err := os.Remove(file)
				if removed := errors.Is(err, fs.ErrNotExist); file == "" || removed == strings.Contains(query, "copy") || string(got.body) != fmt.Sprint(size) {
					t.Errorf("%q with the key %q gave %v, and of its file: %v", query, key, got, err)
				}
			}
		}
	}
}

func checkGeneralOptions(t *testing.T, gateway site) {
	conn := must.Have(gateway.dial(handlers.HTTP11))(t)
	defer conn.Close()
	fmt.Fprint(conn, "OPTIONS * HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n")
	contains(t, string(must.Have(io.ReadAll(conn))(t)), "HTTP/1.1 200 OK", "Content-Length: 0")
}

func checkSlowReader(t *testing.T, gateway site) {
	conn := must.Have(gateway.dial(handlers.HTTP11))(t)
	defer conn.Close()
	fmt.Fprint(conn, "GET /slow-reader/1 HTTP/1.1\r\nHost: x\r\n\r\n")
	contains(t, gateway.get("/notes/1"), "ended\ntrue")
}

// An HTTP/1.0 stream, such as nginx asks for by default, has no end but that of its connection.
func checkDeadGateway(t *testing.T, gateway site, node *local.Member) {
	endless := slices.IndexFunc(handlers.Cases(), func(c handlers.Case) bool { return c.Name == "gin stream is left" })
	conn := must.Have(gateway.dial(handlers.HTTP10))(t)
	defer conn.Close()
	fmt.Fprintf(conn, "GET /case/%d/endless HTTP/1.0\r\n\r\n", endless)
	must.Have(conn.Read(make([]byte, 1)))(t)
	node.Kill()
	if _, err := io.Copy(io.Discard, conn); err == nil {
		t.Error("the stream ended cleanly")
	}
}
