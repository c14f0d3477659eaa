//go:build scenarios

package scenario

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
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
	swept := func() bool { return r.deploy(r.binary("new"), "--dry-run") == nil }
	expect("/contact/k?name=first&phone=removed", "1 {first removed}")
	must.Pass(t, r.deploy(r.binary("both")))
	must.Eventually(t, "the window closes and the sweep ends", swept)

	// The old request writes only once the new version has stored the phone.
	var wg sync.WaitGroup
	wg.Go(func() { expect("/contact/k?name=second&await=signal", "2 {second}") })
	wg.Go(func() {
		if err := r.deploy(r.binary("new")); err != nil {
			t.Error(err)
		}
	})
	must.Eventually(t, "version 3 serves", func() bool { return strings.HasPrefix(r.send("/contact/other").body, "3 ") })
	expect("/contact/k", "3 {first }")
	expect("/contact/k?phone=555", "3 {first 555}")
	expect("/contact/signal?name=now", "3 {now }")
	wg.Wait()
	expect("/contact/k", "3 {second 555}")

	must.Have(r.run("rollback"))(t)
	expect("/contact/k?name=third", "4 {third}")
	time.Sleep(5 * time.Second) // the window of version 3 closes
	expect("/contact/k?name=fourth", "4 {fourth}")
	must.Pass(t, r.deploy(r.binary("new")))
	expect("/contact/k", "5 {fourth 555}")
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
