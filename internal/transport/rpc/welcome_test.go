package rpc

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestAConnectionMustProveEverything(t *testing.T) {
	address, authority := listen(newServer(t, echo), "tcp")
	node := must.Get(authority.Issue(pki.Node, "client"))
	for why, c := range map[string]struct {
		credential *pki.Credential
		target     Target
	}{
		"needs a credential":   {nil, testTarget},
		`not ""`:               {authority.Anonymous(), testTarget},
		`not "process"`:        {must.Get(authority.Issue(pki.Process, "module")), testTarget},
		"certificate":          {must.Get(must.Get(pki.NewAuthority()).Issue(pki.Node, "stranger")), testTarget},
		"manager":              {node, Target{Role: pki.Manager, Service: "test"}},
		`no service "other"`:   {node, Target{Role: pki.Store, Service: "other"}},
		"version 7, not 8":     {node, Target{Role: pki.Store, Service: "test", Version: 8}},
		"incarnation 9, not a": {node, Target{Role: pki.Store, Service: "test", Version: 7, Incarnation: 10}},
	} {
		_, err := (&Dialer{Credential: c.credential}).Dial(t.Context(), address, c.target)
		if expect(t, err, outcome.ErrRefused); err != nil && !strings.Contains(err.Error(), why) {
			t.Errorf("%q does not say %q", err, why)
		}
	}
}

func TestEachEndRefusesARetiredReleaseByName(t *testing.T) {
	for retired := range release.Previous {
		server := newScript(strings.NewReader(string(frames(header{kind: kindReply, number: int64(retired)}))))
		_, err := new(Dialer).Connect(t.Context(), server, testTarget)
		if !errors.Is(err, release.ErrRetired) || !strings.Contains(err.Error(), retired.String()) {
			t.Errorf("to a server of %s, the client said %v", retired, err)
		}

		near, far := net.Pipe()
		defer near.Close()
		go newServer(t, echo).ServeConn(far)
		greeting := must.Get(encoding.Marshal(hello{Protocol: protocol, Service: "test", Release: retired}))
		must.Get(near.Write(appendFrame(nil, header{kind: kindHello}, greeting)))
		must.Pass(t, near.SetReadDeadline(time.Now().Add(time.Minute)))
		if said, _ := io.ReadAll(near); !strings.Contains(string(said), retired.String()) {
			t.Errorf("to a client of %s, the server said %q", retired, said)
		}
	}
}

func TestOnlyPatientEndsAwaitALateGreeting(t *testing.T) {
	const pause = time.Hour
	for _, late := range []string{"client", "server"} {
		for _, patient := range []bool{false, true} {
			bubble.Test(t, func(t *testing.T) {
				server, target := newServer(t, echo), testTarget
				if server.Patient = patient; patient {
					target.Patience.GiveUp = 2 * pause
				}
				near, far := net.Pipe()
				if late == "server" {
					defer time.AfterFunc(pause, func() { server.ServeConn(far) }).Stop()
				} else {
					go server.ServeConn(far)
					time.Sleep(pause)
				}
				conn, err := new(Dialer).Connect(t.Context(), near, target)
				if (err == nil) != patient {
					t.Errorf("late %s, patient %v: %v", late, patient, err)
				}
				if err == nil {
					conn.Close()
				}
			})
		}
	}
}

func TestAPeerWithoutACertificateMaySendLittle(t *testing.T) {
	server := newServer(t, nil)
	server.Handle("open", []pki.Role{""}, func(context.Context, Peer) Handler { return echo })
	address, authority := listen(server, "tcp")
	conn := must.Get((&Dialer{Credential: authority.Anonymous()}).Dial(t.Context(), address, Target{Role: pki.Store, Service: "open"}))
	defer conn.Close()
	_, err := conn.Call(t.Context(), 0, make([]byte, maxPayload+1), nil)
	expect(t, err, outcome.ErrRefused)
	_, err = conn.Call(t.Context(), 0, make([]byte, maxPayload), nil)
	expect(t, err, nil)
}

func TestTypedCallsThroughAPoolThatRedials(t *testing.T) {
	type pair struct{ A, B int }
	const add, missing, misread = Op[pair, int](1), Op[pair, int](2), Op[string, int](1)
	mux := NewMux()
	add.Handle(mux, func(_ context.Context, p pair) (int, error) { return p.A + p.B, nil })
	address, _ := listen(newServer(t, mux.Serve), "unix")
	pool := NewPool(new(Dialer), testTarget)
	for range 2 {
		conn := must.Get(pool.Get(t.Context(), address))
		if sum, err := add.Call(t.Context(), conn, pair{1, 2}); sum != 3 || must.Get(pool.Get(t.Context(), address)) != conn {
			t.Errorf("got %d, %v", sum, err)
		}
		_, err := missing.Call(t.Context(), conn, pair{})
		expect(t, err, outcome.ErrRefused)
		_, err = misread.Call(t.Context(), conn, "text")
		expect(t, err, outcome.ErrRefused)
		conn.Close()
	}
	pool.Close()
	_, err := pool.Get(t.Context(), address)
	expect(t, err, outcome.ErrRefused)
}

// script is a peer that says the given bytes, once it may, and then hangs up.
type script struct {
	net.Conn
	io.Reader
}

func (s script) Read(p []byte) (int, error)  { return s.Reader.Read(p) }
func (s script) Write(p []byte) (int, error) { return len(p), nil }

func newScript(parts ...io.Reader) script {
	conn, _ := net.Pipe()
	return script{conn, io.MultiReader(parts...)}
}

func frames(headers ...header) (b []byte) {
	for _, h := range headers {
		b = appendFrame(b, h, []byte("abc"))
	}
	return b
}

func FuzzServer(f *testing.F) {
	greeting := appendFrame(nil, header{kind: kindHello}, must.Get(encoding.Marshal(hello{Protocol: protocol, Service: "test", Release: release.Current})))
	f.Add(greeting,
		frames(header{kind: kindCall, id: 1, flags: flagMore, number: 6}, header{kind: kindCall, id: 1}, header{kind: kindPing}))
	f.Add(greeting, frames(header{kind: kindCall, flags: flagStream}, header{kind: kindData},
		header{kind: kindWindow, number: 3}, header{kind: kindEnd}, header{kind: kindCancel}))
	f.Fuzz(func(t *testing.T, greeting, rest []byte) {
		server := newServer(t, func(ctx context.Context, _ uint16, request, _ []byte) ([]byte, error) {
			if stream := StreamOf(ctx); stream != nil {
				_, _ = io.Copy(stream, stream)
			}
			return request, nil
		})
		server.ServeConn(newScript(strings.NewReader(string(greeting) + string(rest))))
		if len(server.conns) != 0 {
			t.Error("the connection is still known")
		}
	})
}

type gate chan struct{}

func (g gate) Read([]byte) (int, error) {
	<-g
	return 0, io.EOF
}

func FuzzClient(f *testing.F) {
	f.Add(frames(header{kind: kindData, id: 1}, header{kind: kindReply, id: 1, flags: flagMore, number: 6}, header{kind: kindReply, id: 1}))
	f.Add(frames(header{kind: kindClosing}, header{kind: kindWindow, id: 1}, header{kind: kindGoodbye}))
	f.Fuzz(func(t *testing.T, said []byte) {
		opened := make(gate)
		peer := newScript(strings.NewReader(string(frames(header{kind: kindReply, number: int64(release.Current)}))), opened, strings.NewReader(string(said)))
		conn := must.Get(new(Dialer).Connect(t.Context(), peer, testTarget))
		stream := must.Get(conn.Open(t.Context(), 0, nil))
		defer stream.Close()
		close(opened)
		<-conn.Done()
		if got, _ := io.ReadAll(stream); len(got) > len(said) || conn.InFlight() != 0 {
			t.Errorf("read %d bytes of %d, with %d calls in flight", len(got), len(said), conn.InFlight())
		}
	})
}

func TestAServerAnswersOnlyToItsOwnName(t *testing.T) {
	server := newServer(t, echo)
	address, authority := listen(server, "tcp")
	dialer, target := &Dialer{Credential: must.Get(authority.Issue(pki.Node, "client"))}, testTarget
	target.ByName = true
	for name, want := range map[string]bool{"": true, address: true, "other:7400": false} {
		server.SetName(name)
		conn, err := dialer.Dial(t.Context(), address, target)
		if err == nil {
			conn.Close()
		}
		if (err == nil) != want || err != nil && !strings.Contains(err.Error(), "the server is other:7400, not "+address) {
			t.Errorf("a server named %q gave %v", name, err)
		}
	}
}

func TestAProcessMayBeOlderThanAMember(t *testing.T) {
	for runs, refused := range map[release.Number]bool{release.OldestBuild - 1: true, release.OldestBuild: false} {
		server := newScript(strings.NewReader(string(frames(header{kind: kindReply, number: int64(runs)}))))
		conn, err := new(Dialer).Connect(t.Context(), server, Target{Role: pki.Process, Service: "test"})
		if err == nil {
			conn.Close()
		}
		if errors.Is(err, release.ErrRetired) != refused {
			t.Errorf("to a process of %s, the client said %v", runs, err)
		}
	}
}
