package pki

import (
	"crypto/tls"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
)

// shake returns who the server saw, and whether both ends accepted.
func shake(client, server *Credential, expect Role) (Identity, bool) {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	clientErr := make(chan error)
	go func() {
		c, err := tls.Dial("tcp", l.Addr().String(), client.ClientTLS(expect))
		if err == nil {
			defer c.Close()
		}
		clientErr <- err
	}()
	s := tls.Server(must.Get(l.Accept()), server.ServerTLS())
	defer s.Close()
	serverErr := s.Handshake()
	return PeerIdentity(s.ConnectionState()), <-clientErr == nil && serverErr == nil
}

func TestHandshakes(t *testing.T) {
	ours, theirs := must.Get(NewAuthority()), must.Get(NewAuthority())
	manager, node := must.Get(ours.Issue(Manager, "m")), must.Get(ours.Issue(Node, "n1"))

	if who, ok := shake(node, manager, Manager); !ok || who != node.Identity() || who.Role != Node || who.Name != "n1" {
		t.Errorf("a node was seen as %+v, accepted %v", who, ok)
	}
	if who, ok := shake(ours.Anonymous(), manager, Manager); !ok || who != (Identity{}) {
		t.Errorf("a peer without a certificate was seen as %+v, accepted %v", who, ok)
	}
	if _, ok := shake(node, must.Get(ours.Issue(Process, "manager")), Manager); ok {
		t.Error("a process passed as a manager")
	}
	if _, ok := shake(node, must.Get(theirs.Issue(Manager, "m")), Manager); ok {
		t.Error("another cluster's manager was accepted")
	}
	stranger := must.Get(theirs.Issue(Admin, "a"))
	stranger.roots = node.roots
	if who, ok := shake(stranger, manager, Manager); ok || who.Role != "" {
		t.Errorf("another cluster's admin was seen as %+v", who)
	}
}

func TestEncodingAndRenewal(t *testing.T) {
	a := must.Get(DecodeAuthority(must.Get(NewAuthority()).Encode()))
	c := must.Get(Decode(must.Get(a.Issue(Node, "old")).Encode()))
	if err := c.Replace(must.Get(a.Issue(Node, "new")).Encode()); err != nil {
		t.Fatal(err)
	}
	if who, _ := shake(c, must.Get(a.Issue(Manager, "m")), Manager); who.Name != "new" {
		t.Errorf("after renewal the peer saw %+v", who)
	}
	if c.Replace(must.Get(must.Get(NewAuthority()).Issue(Node, "x")).Encode()) == nil {
		t.Error("it adopted another cluster's certificate")
	}
	if _, err := DecodeAuthority(c.Encode()); err == nil {
		t.Error("a node's credential decoded as an authority")
	}
}

func TestTokens(t *testing.T) {
	a := must.Get(NewAuthority())
	token := a.Token(Node, time.Now().Add(time.Hour))
	if err := a.CheckToken(token, Node); err != nil {
		t.Fatal(err)
	}
	for name, err := range map[string]error{
		"other role":    a.CheckToken(token, Store),
		"edited role":   a.CheckToken(strings.Replace(token, "node", "admin", 1), Admin),
		"other cluster": must.Get(NewAuthority()).CheckToken(token, Node),
		"expired":       a.CheckToken(a.Token(Node, time.Now().Add(-time.Second)), Node),
		"empty":         a.CheckToken("", Node),
	} {
		if err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func FuzzDecode(f *testing.F) {
	a := must.Get(NewAuthority())
	f.Add(a.Encode())
	f.Add(must.Get(a.Issue(Node, "n")).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := Decode(data); err == nil && must.Get(Decode(c.Encode())).Identity() != c.Identity() {
			t.Error("the identity changed in a round trip")
		}
	})
}
