package manager

import (
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/rollout"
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

func TestARollbackMakesNoNewBuildUntilEveryManagerIsUpgraded(t *testing.T) {
	release := func(binary, config string) *control.Release {
		return &control.Release{Binary: binary, Config: []byte(config), Program: control.Program{Adoptable: true}}
	}
	state := &rollout.State{Last: 2, Earlier: []rollout.Build{{Origin: 1, Binary: "a"}}}
	state.Serving = rollout.Running{Version: 2, Build: rollout.Build{Origin: 2, Binary: "b"}}
	r := &leaderState{driver: rollout.NewDriver(1, state, nil)}
	r.releases = map[control.Version]*control.Release{1: release("a", "m.key = 1"), 2: release("b", "m.key = 2")}
	for upgraded, want := range map[bool]string{false: "m.key = 1", true: "m.key = 2"} {
		r.raised.Store(upgraded)
		a, err := r.aim(rollout.Request{Rollback: true}, admin.Deploy{}, admin.CarrySettings)
		if err != nil || string(a.release.Config) != want || (a.request.Build.Origin != 0) != upgraded {
			t.Errorf("upgraded %v: %+v, %v", upgraded, a, err)
		}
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
