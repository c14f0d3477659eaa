package pki

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/bubble"
)

type closer struct{ closed bool }

func (c *closer) Close() error {
	c.closed = true
	return nil
}

func TestARevocationEndsOnlyEarlierGenerationsOfItsName(t *testing.T) {
	peers := map[Identity]bool{
		{Role: Node, Name: "a"}:                true,
		{Role: Process, Name: "a"}:             true,
		{Role: Node, Name: "a", Generation: 1}: false,
		{Role: Node, Name: "b"}:                false,
		{Role: Store, Name: "a"}:               false,
	}
	var g guard
	conns := map[Identity]*closer{}
	for peer := range peers {
		conns[peer] = new(closer)
		must.Pass(t, g.Admit(conns[peer], peer))
	}
	g.Revoke(g.Revocations().Raised(Named(Node, "a")))
	list := g.Revocations()
	g.Revoke(&Revocations{Counts: map[Subject]uint64{Named(Node, "a"): 0}})
	if g.Revocations() != list {
		t.Error("an older list changed a newer one")
	}
	for peer, revoked := range peers {
		if err := g.Admit(new(closer), peer); conns[peer].closed != revoked || (err != nil) != revoked {
			t.Errorf("%+v: closed is %v, and a new connection gave %v", peer, conns[peer].closed, err)
		}
	}
}

func TestACertificateSignedAtAWrongDateIsValidAtTheRightOne(t *testing.T) {
	var authority *Authority
	var early *Credential
	bubble.Test(t, func(*testing.T) {
		authority = must.Get(NewAuthority())
		time.Sleep(10 * day)
		early = must.Get(authority.Issue(Node, "n"))
	})
	bubble.Test(t, func(t *testing.T) { // each bubble starts at the same date
		if !early.Valid() {
			t.Error("it is not valid")
		}
	})
}
