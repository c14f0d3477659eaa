package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/failure"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/node/logbook"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Each machine is a real logbook behind TLS. Of every twenty, one refuses connections and one never answers.
func TestWhyAsksSixHundredMachines(t *testing.T) {
	authority := must.Get(pki.NewAuthority())
	var machines []admin.Machine
	books, listeners := map[string]*logbook.Book{}, map[string]net.Listener{}
	for i := range 600 {
		name := fmt.Sprintf("m%03d", i)
		machines, books[name] = append(machines, admin.Machine{Name: name, Address: name}), logbook.New(io.Discard)
		books[name].Failures.Add(failure.Record{RequestID: fmt.Sprint("r-7", i), Route: "/", Outcome: "refused", Cause: "overloaded"})
		fmt.Fprintln(books[name].Writer(1), "WARN request_id=r-70")
		if i%20 == 0 {
			continue
		}
		listeners[name] = must.Get(net.Listen("tcp", "127.0.0.1:0"))
		defer listeners[name].Close()
		if i%20 != 10 {
			server := &rpc.Server{Credential: must.Get(authority.Issue(pki.Node, name))}
			books[name].Serve(server)
			go func(l net.Listener) { _ = server.Serve(l) }(listeners[name])
			defer server.Close()
		}
	}
	books["m599"].Failures.Add(failure.Record{RequestID: "r-7", EndedMicros: 3, Version: 4, Route: "/book", Outcome: "failed", Status: 500})
	books["m301"].Failures.Add(failure.Record{
		RequestID: "r-7", EndedMicros: 2, Version: 4, Route: "/book", Module: "front", Outcome: "failed", Cause: "no \x1b[2Jrate",
		Calls: []failure.Call{{Module: "tax", Method: "tax.Levy", Error: "lost", Remote: true, Peer: "m020"}},
	})
	fmt.Fprintln(books["m301"].Writer(4), "WARN request_id=r-7 gave up")

	client := logbook.NewClient(&rpc.Dialer{
		Credential: must.Get(authority.Issue(pki.Admin, "operator")),
		Network: func(ctx context.Context, _, name string) (net.Conn, error) {
			if listeners[name] == nil {
				return nil, errors.New("connection refused")
			}
			return new(net.Dialer).DialContext(ctx, "tcp", listeners[name].Addr().String())
		},
	})
	defer client.Close()
	// On a busy host, some machines that are well may miss their time at first.
	var story failureStory
	must.Eventually(t, "all that are well have answered", func() bool {
		story = gatherStory(t.Context(), client, machines, "r-7")
		return len(story.Unanswered) == 60
	})
	var out strings.Builder
	showFailures(&out, story)
	for _, want := range []string{"version   4", "machines  m599 m301 m020", "modules   front tax", "cause     no  [2Jrate",
		"log of m301: WARN request_id=r-7 gave up", "did not answer: m000 m010 m020", "and 48 more"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("%q is missing", want)
		}
	}
	if t.Log(out.String()); len(story.Parts) != 2 || len(story.Logs) != 1 {
		t.Errorf("it has %d parts and %d lines", len(story.Parts), len(story.Logs))
	}
}
