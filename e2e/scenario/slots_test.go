//go:build scenarios

package scenario

import (
	"fmt"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/trial/local"
)

func (r *rig) writeContacts(count int) (kept func() int) {
	for n := range count {
		r.expectBody(fmt.Sprint("/contact/k", n, "?name=first"), "{first }")
	}
	return func() int { return strings.Count(r.ok("export", "contacts"), `"Name":"first"`) }
}

func TestAHotSlotIsFoundAndMovedAndTheFirstShardRemoved(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Options{Machines: 1, Lease: shortLease})
	kept, first, second := r.writeContacts(100), r.Shards[0], r.newShard("second")
	r.says(r.try("shard", "remove", "1"), "the store's last")
	r.ok("shard", "add", addressesOf(second))
	slot, quiet, ended := fmt.Sprint(kv.Slot("hot")), make(chan struct{}), make(chan struct{})
	go func() {
		defer close(ended)
		for {
			select {
			case <-quiet:
				return
			default:
				r.expectBody("/contact/hot?name=busy", "{busy }")
			}
		}
	}()
	defer func() { close(quiet); <-ended }()
	must.Eventually(t, "the hot slot shows", func() bool {
		shown := r.ok("shard", "hot")
		return strings.Contains(shown, slot) && strings.Contains(shown, `contacts "hot"`)
	})
	for number, shard := range map[string][]*local.Member{"1": first, "2": second} {
		r.ok("shard", "move", slot, number)
		if at := r.ok("shard", "locate", "hot"); strings.TrimSpace(at) != addressesOf(shard) {
			t.Errorf("after its move to shard %s, the key is at %s", number, at)
		}
	}
	r.says(r.try("shard", "move", "70000", "1"), "not a slot")
	r.says(r.try("shard", "move", "5", "3"), "no shard 3")
	for range 2 {
		r.ok("shard", "remove", "1")
	}
	for _, m := range first {
		m.Kill()
	}
	r.says(r.try("shard", "move", "5", "1"), "no shard 1")
	must.Pass(t, r.deploy(r.binary("both")))
	r.backUp("store", "store")
	if status := r.ok("status"); kept() != 100 || strings.Contains(status, "\nPROBLEM") {
		t.Errorf("%d records are left, and the status is\n%s", kept(), status)
	}
}

func TestAnExpiryNeedsConsentAndThenEmptiesTheTable(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Options{Machines: 1, Lease: shortLease})
	kept := r.writeContacts(100)
	r.says(r.deploy(r.binary("expiring")), "--expire contacts")
	r.says(r.deploy(r.binary("old"), "--expire", "contacts"), "would do nothing")
	if kept() != 100 {
		t.Fatal("a refused deploy has deleted records")
	}
	must.Pass(t, r.deploy(r.binary("expiring"), "--expire", "contacts"))
	must.Eventually(t, "the records are gone", func() bool { return kept() == 0 })
	if tables := r.ok("tables"); !strings.Contains(tables, "deleted 2s after") {
		t.Errorf("the tables are\n%s", tables)
	}
	must.Pass(t, r.deploy(r.binary("expiring")))
	kept = r.writeContacts(10)
	must.Eventually(t, "the next version's are gone too", func() bool { return kept() == 0 })
}

func TestUpgradeMustEndBeforeASlotIsMoved(t *testing.T) {
	r := newEarlierRig(t, previous)
	second := r.newShard("second")
	r.ok("shard", "add", addressesOf(second))
	r.restartOn(today(), r.Managers...)
	r.awaitRefusedRemoval("every store server must run v0.10.0")
	r.says(r.try("shard", "add", addressesOf(r.newShard("third"))), "every store server must run v0.10.0")
}

func (r *rig) awaitRefusedRemoval(refusal string) {
	must.Eventually(r.t, "the refusal names "+refusal, func() bool {
		err := r.try("shard", "remove", "2")
		if err == nil {
			r.t.Fatal("the shard was removed")
		}
		return strings.Contains(err.Error(), refusal)
	})
}
