package enrol

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func manager(t *testing.T) (*pki.Authority, []string, *rpc.Server) {
	authority, managers, server, leaders := emptyManager(t)
	leaders.Store(new(pki.Revocations))
	return authority, managers, server
}

// emptyManager returns one that has not heard from a leader, until a leader's list is stored.
func emptyManager(t *testing.T) (*pki.Authority, []string, *rpc.Server, *atomic.Pointer[pki.Revocations]) {
	authority := must.Get(pki.NewAuthority())
	server := &rpc.Server{Credential: must.Get(authority.Issue(pki.Manager, "m"))}
	leaders := new(atomic.Pointer[pki.Revocations])
	Serve(server, authority, func(context.Context, Joiner) error {
		list := leaders.Load()
		if list == nil {
			return errors.New("no manager leads")
		}
		server.Credential.Revoke(list)
		return nil
	})
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	return authority, []string{listener.Addr().String()}, server, leaders
}

func TestJoinRenewAndRestart(t *testing.T) {
	authority, managers, server := manager(t)
	m := Member{File: must.Get(NewFile(authority, pki.Node, managers, time.Hour)), Dir: t.TempDir(), Name: "n1"}
	node := must.Get(m.Join(t.Context()))
	if id := must.Get(m.JoinProcesses(t.Context(), node)).Identity(); id.Role != pki.Process || id.Name != "n1" {
		t.Errorf("processes are %+v", id)
	}

	m.File.Token = "no longer valid"
	if renewed := must.Get(m.ask(t.Context(), node, pki.Node)); renewed.Identity() != node.Identity() {
		t.Errorf("renewed as %+v", renewed.Identity())
	}
	server.Close()
	if again := must.Get(m.Join(t.Context())); again.Identity() != node.Identity() {
		t.Errorf("restarted as %+v", again.Identity())
	}
	m.Name = "n2"
	if _, err := m.Join(t.Context()); err == nil || !strings.Contains(err.Error(), `"n1"`) {
		t.Errorf("another name in the same directory: %v", err)
	}
}

func TestNobodyRisesAboveTheirRole(t *testing.T) {
	authority, managers, _ := manager(t)
	m := Member{File: must.Get(NewFile(authority, pki.Node, managers, time.Hour)), Dir: t.TempDir(), Name: "n1"}
	for who, sponsor := range map[string]*pki.Credential{
		"a token":   authority.Anonymous(),
		"a node":    must.Get(authority.Issue(pki.Node, "n1")),
		"a process": must.Get(authority.Issue(pki.Process, "n1")),
	} {
		for _, role := range []pki.Role{pki.Manager, pki.Admin, pki.Store} {
			if _, err := m.ask(t.Context(), sponsor, role); err == nil {
				t.Errorf("%s became a %s", who, role)
			}
		}
	}
	if _, err := m.ask(t.Context(), must.Get(authority.Issue(pki.Node, "n2")), pki.Node); err == nil {
		t.Error("one node took another's name")
	}
	m.File = must.Get(NewFile(authority, pki.Node, managers, -time.Hour))
	if _, err := m.Join(t.Context()); err == nil || !strings.Contains(err.Error(), "expired") {
		t.Errorf("an old token: %v", err)
	}
}

func TestFiles(t *testing.T) {
	file := must.Get(NewFile(must.Get(pki.NewAuthority()), pki.Admin, []string{"a:1"}, 0))
	path := filepath.Join(t.TempDir(), "admin.json")
	if err := file.Save(path); err != nil {
		t.Fatal(err)
	}
	if file.Save(path) == nil {
		t.Error("a credential was overwritten")
	}
	if _, err := Load(path, pki.Node); err == nil || !strings.Contains(err.Error(), "node.json") {
		t.Errorf("the wrong role: %v", err)
	}
	fromWindows := "\ufeff" + strings.ReplaceAll(string(must.Get(os.ReadFile(path))), "\n", "\r\n")
	must.Pass(t, os.WriteFile(path, []byte(fromWindows), 0o600))
	if got, err := Load(path, pki.Admin); err != nil || got.PEM != file.PEM {
		t.Errorf("saved on Windows: %v", err)
	}
}

func FuzzFile(f *testing.F) {
	f.Add(must.Get(json.Marshal(must.Get(NewFile(must.Get(pki.NewAuthority()), pki.Node, []string{"a:1"}, time.Hour)))))
	f.Fuzz(func(t *testing.T, text []byte) {
		if file, err := parse(text, pki.Node); err == nil {
			if _, err := file.Credential(); err != nil {
				t.Errorf("an accepted file is unusable: %v", err)
			}
		}
	})
}

// Anyone who can reach a manager can send this.
func FuzzAnonymousRequest(f *testing.F) {
	authority := must.Get(pki.NewAuthority())
	issued := authority.Token(pki.Node, time.Now().Add(time.Hour))
	f.Add(string(pki.Node), "n1", issued)
	f.Add(string(pki.Admin), "n1", strings.Replace(issued, string(pki.Node), string(pki.Admin), 1))
	f.Fuzz(func(t *testing.T, role, name, token string) {
		r := request{Role: pki.Role(role), Name: name, Token: token}
		if permit(authority, pki.Identity{}, r) == nil && (token != issued || r.Role != pki.Node) {
			t.Errorf("permitted %+v", r)
		}
	})
}

func TestCheckAddresses(t *testing.T) {
	for list, valid := range map[string]bool{
		"a:7400,10.0.0.2:1,[::1]:65535": true,
		"a:7400, b:7400":                false,
		"a:7400,a:7400":                 false,
		"a:7400,":                       false,
		"a":                             false,
		"a:":                            false,
		"a:0":                           false,
		"a:74000":                       false,
		":7400":                         false,
		"https://a:7400":                false,
	} {
		if err := CheckAddresses(strings.Split(list, ",")); (err == nil) != valid {
			t.Errorf("%q gave %v", list, err)
		}
	}
}

// A manager of v0.5.0 whose date was ahead signed such certificates.
func TestACertificateThatIsNotYetValidIsReplaced(t *testing.T) {
	authority, managers, _ := manager(t)
	rootBlock, rest := pem.Decode(authority.Encode())
	keyBlock, _ := pem.Decode(rest)
	root := must.Get(x509.ParseCertificate(rootBlock.Bytes))
	early := must.Get(authority.Anonymous().Obtain(func(public []byte) ([]byte, error) {
		template := must.Get(x509.ParseCertificate(must.Get(authority.Sign(pki.Node, "n1", 0, public))))
		template.NotBefore = time.Now().Add(8 * 24 * time.Hour)
		return x509.CreateCertificate(rand.Reader, template, root, template.PublicKey, must.Get(x509.ParsePKCS8PrivateKey(keyBlock.Bytes)))
	}))
	m := Member{File: must.Get(NewFile(authority, pki.Node, managers, time.Hour)), Dir: t.TempDir(), Name: "n1"}
	must.Pass(t, os.WriteFile(filepath.Join(m.Dir, "node.pem"), early.Encode(), 0o600))
	node := must.Have(m.Join(t.Context()))(t)
	must.Have(m.JoinProcesses(t.Context(), node))(t)
	if early.Valid() || !node.Valid() {
		t.Error("the node kept the certificate")
	}
}

func TestACredentialGivenAsTextIsNotQuoted(t *testing.T) {
	file := must.Get(NewFile(must.Get(pki.NewAuthority()), pki.Node, []string{"a:1"}, time.Hour))
	for _, text := range []string{string(must.Get(json.Marshal(file))), file.Token} {
		if _, err := Load(text, pki.Node); err == nil || strings.Contains(err.Error(), file.Token) {
			t.Errorf("got %v", err)
		}
	}
}
