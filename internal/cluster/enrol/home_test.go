package enrol

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

var (
	production = pki.Cluster{ID: 1, Lineage: 7, Managers: []string{"a:1", "b:1", "c:1"}}
	elsewhere  = []string{"x:1", "y:1", "z:1"}
	rehearsal  = pki.Cluster{ID: 2, Lineage: 8, Managers: elsewhere}
	successor  = pki.Cluster{ID: 3, Lineage: 7, Heir: true, Managers: elsewhere}
)

// openHome starts a member whose credential file has the given list.
func openHome(t *testing.T, dir string, listed []string) *Home {
	t.Helper()
	credential := new(pki.Credential)
	must.Pass(t, Member{Dir: dir, File: File{Managers: listed}}.OpenHome(credential))
	return HomeOf(credential)
}

func wantRefusal(t *testing.T, what string, err error) {
	t.Helper()
	if !errors.Is(err, ErrOtherCluster) {
		t.Errorf("%s gave %v", what, err)
	}
}

func TestAMemberFollowsOnlyManagersThatTookItsOwnsPlace(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		theirs  pki.Cluster
		listed  []string
		follows bool
	}{
		"a rehearsal":                            {rehearsal, production.Managers, false},
		"a rehearsal at one of its addresses":    {pki.Cluster{ID: 2, Lineage: 8, Managers: []string{"a:1"}}, production.Managers, false},
		"a cluster at most of its addresses":     {pki.Cluster{ID: 2, Lineage: 8, Managers: []string{"a:1", "b:1", "z:1"}}, production.Managers, true},
		"a cluster that its file lists now":      {rehearsal, elsewhere, true},
		"a cluster that was added to its file":   {rehearsal, slices.Concat(production.Managers, elsewhere), true},
		"a restore that was not to take over":    {pki.Cluster{ID: 3, Lineage: 7, Managers: elsewhere}, production.Managers, false},
		"a cluster restored with the same store": {successor, production.Managers, true},
	} {
		dir := t.TempDir()
		must.Pass(t, openHome(t, dir, production.Managers).Meet(production, true))
		restarted := openHome(t, dir, c.listed)
		err := restarted.Meet(c.theirs, true)
		if (err == nil) != c.follows || (restarted.Cluster().ID == c.theirs.ID) != c.follows {
			t.Errorf("%s gave %v, and the member is in cluster %d", name, err, restarted.Cluster().ID)
		}
	}
}

func TestAnOutdatedListLeadsToNoOtherCluster(t *testing.T) {
	t.Parallel()
	h := openHome(t, t.TempDir(), elsewhere)
	must.Pass(t, h.Meet(pki.Cluster{ID: production.ID, Lineage: production.Lineage, Managers: elsewhere}, true))
	h.NoteManagers(production.Managers)
	wantRefusal(t, "a rehearsal at the addresses that the managers have left", h.Meet(rehearsal, true))
	if err := h.Meet(pki.Cluster{ID: 3, Lineage: production.Lineage, Managers: elsewhere}, true); err == nil || !strings.Contains(err.Error(), "--take-over") {
		t.Errorf("a restore there gave %v", err)
	}
}

func TestManagersThatRanBesideAServersOwnNeverSucceedThem(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		h := openHome(t, dir, production.Managers)
		must.Pass(t, h.Hear(production))
		wantRefusal(t, "a restore beside running managers", h.Admit(pki.Manager, successor))
		must.Pass(t, h.Hear(production))
		time.Sleep(time.Hour)
		wantRefusal(t, "the same, once those are silent", h.Admit(pki.Manager, successor))
		wantRefusal(t, "the same, after a restart", openHome(t, dir, production.Managers).Admit(pki.Manager, successor))
	})
}

func TestFormerManagersDoNotTakeAServerBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := openHome(t, t.TempDir(), production.Managers)
		must.Pass(t, h.Hear(production))
		time.Sleep(time.Hour)
		wantRefusal(t, "a command of the restored cluster", h.Admit(pki.Admin, successor))
		must.Pass(t, h.Admit(pki.Manager, successor))
		time.Sleep(time.Hour)
		wantRefusal(t, "a former manager", h.Admit(pki.Manager, production))
	})
}

func TestAnEmptyServerJoinsOnlyManagersThatItWasToldOf(t *testing.T) {
	t.Parallel()
	h := openHome(t, t.TempDir(), elsewhere)
	wantRefusal(t, "a poll of its address", h.Admit(pki.Manager, production))
	must.Pass(t, h.Admit(pki.Manager, rehearsal))
}

func TestADamagedTieIsNamed(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	path := filepath.Join(dir, "cluster")
	must.Pass(t, os.WriteFile(path, []byte("{"), 0o600))
	if err := (Member{Dir: dir}).OpenHome(new(pki.Credential)); err == nil || !strings.Contains(err.Error(), path) {
		t.Errorf("got %v", err)
	}
}

// A node needs certificates before it can meet the managers that have taken its own's place.
func TestManagersSignForAMemberOfTheirFormerCluster(t *testing.T) {
	t.Parallel()
	authority := must.Get(pki.NewAuthority())
	manager, node := must.Get(authority.Issue(pki.Manager, "manager")), must.Get(authority.Issue(pki.Node, "node"))
	restored := openHome(t, t.TempDir(), elsewhere)
	must.Pass(t, restored.Meet(successor, true))
	manager.SetMembership(restored)
	node.SetMembership(pki.Visitor(production.ID))
	server, listener := &rpc.Server{Credential: manager}, must.Get(net.Listen("tcp", "127.0.0.1:0"))
	mux := rpc.NewMux()
	sign.Handle(mux, func(_ context.Context, r request) ([]byte, error) {
		return authority.Sign(r.Role, r.Name, 0, r.PublicKey)
	})
	server.Handle(service, []pki.Role{pki.Node}, mux.Accept)
	go server.Serve(listener) //nolint:errcheck // It ends with Close.
	defer server.Close()
	must.Have(Member{Name: "node", File: File{Managers: []string{listener.Addr().String()}}}.ask(t.Context(), node, pki.Process))(t)
}

func TestAMemberRefusesALeaderThatLacksARecovery(t *testing.T) {
	t.Parallel()
	after := func(epoch, version uint64, commanded bool) pki.Cluster {
		c := production
		c.Recovery = pki.Recovery{Epoch: epoch, Version: version, Commanded: commanded}
		return c
	}
	dir, follower := t.TempDir(), pki.Cluster{ID: production.ID, Managers: production.Managers}
	h := openHome(t, dir, production.Managers)
	must.Pass(t, errors.Join(h.Hear(production), h.Hear(after(1, 10, true)), h.Admit(pki.Manager, follower), h.Admit(pki.Node, production)))
	h = openHome(t, dir, production.Managers)
	wantRefusal(t, "its poll", h.Hear(production))
	wantRefusal(t, "its connection", h.Admit(pki.Manager, production))
	wantRefusal(t, "its answer", h.Meet(production, true))
	wantRefusal(t, "one that has only caught the recovery's term", h.Meet(after(1, 12, false), true))
	must.Pass(t, h.Meet(after(2, 20, false), true))
	must.Pass(t, h.Meet(after(1, 30, true), true)) // from a survivor that missed both
	wantRefusal(t, "the first recovery's", h.Meet(after(1, 10, true), true))
	wantRefusal(t, "the second recovery's", h.Meet(after(2, 20, false), true))
}

func TestAFileMayBeCorrectedWithHostNames(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must.Pass(t, openHome(t, dir, []string{"localhost:1"}).Meet(pki.Cluster{ID: 1, Lineage: 7, Managers: []string{"127.0.0.1:1"}}, true))
	corrected := openHome(t, dir, []string{"localhost:2"})
	wantRefusal(t, "managers that it does not list", corrected.Meet(pki.Cluster{ID: 3, Lineage: 9, Managers: []string{"127.0.0.1:3"}}, true))
	must.Pass(t, corrected.Meet(pki.Cluster{ID: 2, Lineage: 8, Managers: []string{"127.0.0.1:2"}}, true))
}

func TestAnUpgradedServerPrefersTheManagersInItsFile(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		must.Pass(t, Member{Dir: dir}.RememberManagers(elsewhere))
		h := openHome(t, dir, production.Managers)
		wantRefusal(t, "a poll by those that it remembers", h.Admit(pki.Manager, rehearsal))
		if asked := h.Candidates(); !slices.Equal(asked, production.Managers) {
			t.Errorf("it asks %v", asked)
		}
		time.Sleep(headStart)
		must.Pass(t, h.Admit(pki.Manager, rehearsal)) // They may be its own, which have moved.
	})
}

func TestAnHeirTakesOverFromASecondBootstrap(t *testing.T) {
	t.Parallel()
	h := openHome(t, t.TempDir(), production.Managers)
	again := pki.Cluster{ID: 9, Lineage: 9, Managers: production.Managers}
	must.Pass(t, errors.Join(h.Meet(production, true), h.Meet(again, true), h.Meet(successor, true)))
}
