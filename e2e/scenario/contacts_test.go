//go:build scenarios

package scenario

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
	"github.com/placewell/placewell/internal/trial/local"
)

func TestAFieldThatIsAddedAgainOutlivesOldRequestsAndRollbacks(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Options{Machines: 2, Lease: shortLease, ManagerFlags: []string{"--rollback-window=2s"}})
	expect := func(path, want string) {
		t.Helper()
		if got := r.send(path); got.body != want {
			t.Errorf("%s: got %+v, want %s", path, got, want)
		}
	}
	expect("/contact/k?name=first&phone=removed", "1 {first removed}")
	must.Pass(t, r.deploy(r.binary("nophone")))
	r.says(r.deploy(r.binary("old")), `table "contacts"`, "the field Phone was removed")
	r.says(r.deploy(r.binary("nophone"), "--erase", "contacts:Fax"), "no removed field Fax")
	must.Eventually(t, "the window closes", func() bool { return r.deploy(r.binary("nophone"), "--erase", "contacts:Phone") == nil })
	must.Eventually(t, "the sweep ends", func() bool { return r.deploy(r.binary("old"), "--dry-run") == nil })
	// No command shows an erased value, so only the store itself can say whether that is gone.
	store := manage.NewClient(&rpc.Dialer{Credential: must.Have(r.authority().Issue(pki.Process, "test"))(t)}, 1)
	defer store.Close()
	store.SetMap(r.status().Stores)
	stored := string(must.Have(store.Get(t.Context(), kv.Key{Space: "contacts", Name: "k"}))(t).Value)
	if strings.Contains(stored, "removed") || !strings.Contains(stored, "first") {
		t.Errorf("after the sweep, the store has %q", stored)
	}

	// The old request writes only once the new version has stored the phone.
	var wg sync.WaitGroup
	wg.Go(func() { expect("/contact/k?name=second&await=signal", "3 {second}") })
	// Requests go on until the verdict, or the polling below would pass for traffic that the new version has lost.
	stopAsking := r.keepAsking()
	wg.Go(func() {
		if err := r.deploy(r.binary("old")); err != nil {
			t.Error(err)
		}
	})
	must.Eventually(t, "version 4 serves", func() bool { return strings.HasPrefix(r.send("/contact/other").body, "4 ") })
	expect("/contact/k", "4 {first }")
	expect("/contact/k?phone=555", "4 {first 555}")
	expect("/contact/signal?name=now", "4 {now }")
	wg.Wait()
	stopAsking()
	expect("/contact/k", "4 {second 555}")

	must.Have(r.run("rollback"))(t)
	expect("/contact/k?name=third", "5 {third}")
	time.Sleep(5 * time.Second) // the window of version 4 closes
	expect("/contact/k?name=fourth", "5 {fourth}")
	must.Pass(t, r.deploy(r.binary("old")))
	expect("/contact/k", "6 {fourth 555}")
}

func TestAnUnknownWriteIsNotReportedAsTheHandlersError(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Options{Machines: 1})
	if got := r.send("/contact/k?name=first"); got.status != http.StatusOK {
		t.Fatalf("got %+v", got)
	}
	for _, replica := range r.Shards[0] {
		replica.Pause()
		defer replica.Resume()
	}
	if got := r.send("/contact/k?name=second"); got.outcome != "unknown" {
		t.Errorf("got %+v", got)
	}
}
