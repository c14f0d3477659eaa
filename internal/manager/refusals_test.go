package manager

import (
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestAStoreIsNotGivenUpInTheMiddleOfAHealthyMove(t *testing.T) {
	moving := &kv.Map{Epoch: 2, Shards: [][]string{{"a"}, {"b"}}, Moving: true}
	s := &stores{editing: newLock()}
	s.shards.Store(moving)
	giver, taker := kv.Inspection{Settings: kv.Settings{Map: moving}}, kv.Inspection{Settings: kv.Settings{Map: moving, Index: 1}, Lacking: true}
	s.topology.Store(&kv.Topology{Map: moving, Shards: []kv.Inspection{giver, taker}})
	if err := s.forget(); err == nil || !strings.Contains(err.Error(), "being added") {
		t.Errorf("got %v", err)
	}
}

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
