package manager

import (
	"testing"

	"github.com/placewell/placewell/internal/transport/pki"
)

func TestACertificateShowsHowOftenItsNameWasRevoked(t *testing.T) {
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	m := new(manager)
	if m.Credential, err = authority.Issue(pki.Manager, "m"); err != nil {
		t.Fatal(err)
	}
	m.learnGeneration(pki.Identity{Role: pki.Node, Name: "first"})
	m.learnGeneration(pki.Identity{Role: pki.Node, Name: "rebuilt", Generation: 2})
	if got := m.Credential.Revocations(); len(got.Counts) != 1 || got.Count(pki.Named(pki.Node, "rebuilt")) != 2 {
		t.Errorf("got %+v", got)
	}
}
