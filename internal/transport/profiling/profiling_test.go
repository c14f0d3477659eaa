package profiling

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// serve returns a function that asks a server for a profile, in some role.
func serve(stopping context.Context, t *testing.T) func(pki.Role, Request, io.Writer) error {
	return serveAs(stopping, t, "test")
}

// serveAs is serve for a server on any machine. The function always asks for the machine named test.
func serveAs(stopping context.Context, t *testing.T, machine string) func(pki.Role, Request, io.Writer) error {
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	issue := func(role pki.Role) *pki.Credential {
		credential, err := authority.Issue(role, machine)
		if err != nil {
			t.Error(err)
		}
		return credential
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := &rpc.Server{Credential: issue(pki.Process)}
	Serve(stopping, server)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	return func(role pki.Role, r Request, out io.Writer) error {
		return Fetch(t.Context(), &rpc.Dialer{Credential: issue(role)}, Subject{pki.Process, listener.Addr().String(), "test"}, r, out)
	}
}

const gzipped = "\x1f\x8b"

func TestEveryKindArrivesInItsFormat(t *testing.T) {
	fetch := serve(t.Context(), t)
	for _, kind := range Kinds {
		start, special := map[string]string{"trace": "go 1.", "stacks": "goroutine "}[kind]
		if !special {
			start = gzipped
		}
		var out bytes.Buffer
		if err := fetch(pki.Admin, Request{kind, time.Millisecond}, &out); err != nil || !strings.HasPrefix(out.String(), start) {
			t.Errorf("%s: %v, %.20q", kind, err, out.String())
		}
	}
}

func TestBadRequestsAndOtherRolesGetNothing(t *testing.T) {
	fetch := serve(t.Context(), t)
	for _, c := range []struct {
		role    pki.Role
		request Request
		want    string
	}{
		{pki.Process, Request{"heap", time.Second}, "is for the roles"},
		{pki.Node, Request{"heap", time.Second}, "is for the roles"},
		{pki.Admin, Request{"hep", time.Second}, "there are cpu,"},
		{pki.Admin, Request{"cpu", time.Hour}, "at most 5m"},
	} {
		var out bytes.Buffer
		if err := fetch(c.role, c.request, &out); err == nil || !strings.Contains(err.Error(), c.want) || out.Len() > 0 {
			t.Errorf("%+v: %v, and %d bytes", c, err, out.Len())
		}
	}
}

func TestOneRunsAtATimeAndAShutdownCutsItShort(t *testing.T) {
	stopping, stop := context.WithCancel(t.Context())
	fetch := serve(stopping, t)
	var outs [2]bytes.Buffer
	ended := make(chan error)
	for i := range outs {
		go func() { ended <- fetch(pki.Admin, Request{"cpu", MaxDuration}, &outs[i]) }()
	}
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "under way") {
		t.Errorf("the second got %v", err)
	}
	stop()
	if err := <-ended; err != nil || !strings.HasPrefix(outs[0].String()+outs[1].String(), gzipped) {
		t.Errorf("the first got %v", err)
	}
}

func TestAnotherMachineAtTheAddressGivesNoProfile(t *testing.T) {
	var out bytes.Buffer
	err := serveAs(t.Context(), t, "other")(pki.Admin, Request{"heap", time.Second}, &out)
	if err == nil || !strings.Contains(err.Error(), "is other, not test") || out.Len() > 0 {
		t.Errorf("%v, and %d bytes", err, out.Len())
	}
}
