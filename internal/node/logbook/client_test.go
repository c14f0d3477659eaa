package logbook

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func TestAMachineIsNotGivenTheLinesOfOneThatTookItsAddress(t *testing.T) {
	authority := must.Have(pki.NewAuthority())(t)
	book, server := New(io.Discard), &rpc.Server{Credential: must.Have(authority.Issue(pki.Node, "new"))(t)}
	fmt.Fprintln(book.Writer(1), "a line")
	book.Serve(server)
	listener := must.Have(net.Listen("tcp", "127.0.0.1:0"))(t)
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	client := NewClient(&rpc.Dialer{Credential: must.Have(authority.Issue(pki.Admin, "operator"))(t)})
	defer client.Close()
	if lines, err := client.Search(t.Context(), "dead", listener.Addr().String(), Query{Limit: 1}); err == nil || !strings.HasSuffix(err.Error(), "is new") {
		t.Errorf("the dead machine gave %v and %v", lines, err)
	}
	if lines, err := client.Search(t.Context(), "new", listener.Addr().String(), Query{Limit: 1}); len(lines) != 1 {
		t.Errorf("the new machine gave %v and %v", lines, err)
	}
}
