package gateway

import (
	"context"
	"fmt"
	"net/http/httptest"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/kv"
)

// changesOfHeader are the CallerHeaders before and after.
var changesOfHeader = [][2]string{{"", "x-tenant"}, {"x-tenant", ""}, {"x-tenant", "x-user"}}

// cutTo serves a version whose callers are named by a header.
func (r *rig) cutTo(version control.Version, header string) {
	r.program.CallerHeader = header
	r.add(version, echo)
	r.SetRights(lease.Rights{Until: forever, Newer: lease.Window{Version: version, Until: forever}})
}

func (r *rig) postAs(tenant, key string) *httptest.ResponseRecorder {
	return r.post("/only", "", keyHeader, key, "X-Tenant", tenant, "X-User", "user of "+tenant)
}

func TestAKeyRunsOnceAcrossAChangeOfCallerHeader(t *testing.T) {
	for _, headers := range changesOfHeader {
		r, before, after := newRig(t, echo), headers[0], headers[1]
		// Only a key that was used without a caller has a record by which any build knows its retry.
		retry := func(key, usedUnder, version string) {
			if w := r.postAs("acme", key); usedUnder == "" {
				r.expect(w, 200, "done", OriginalVersionHeader, version)
			} else {
				r.expect(w, 504, "unknown")
			}
		}
		r.cutTo(2, before)
		r.expect(r.postAs("acme", "early"), 200, "done")

		r.cutTo(3, after)
		retry("early", before, "2")
		r.expect(r.postAs("acme", "late"), 200, "done")
		r.expect(r.postAs("acme", "late"), 200, "done", OriginalVersionHeader, "3")
		for range 2 {
			r.refusals.Store(2)
			r.expect(r.postAs("acme", "refused"), 503, "refused")
		}

		r.cutTo(4, before)
		retry("late", after, "3")
		r.expect(r.postAs("acme", "early"), 200, "done", OriginalVersionHeader, "2")
		r.expectRuns(2)
		r.expect(r.postAs("acme", "refused"), 200, "done", OriginalVersionHeader, "")
		r.expectRuns(3)
	}
}

func TestAKeyWhoseClaimWasRefusedIsFreeUnderAnotherCallerHeader(t *testing.T) {
	r := newRigWithCallers(t, echo, "x-tenant")
	r.store.swap = func(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
		if w.Key == ledger.CallerKey("acme", "k") {
			return kv.Record{}, false, outcome.Refused("the shard is down")
		}
		return r.store.Store.Swap(ctx, w)
	}
	r.expect(r.postAs("acme", "k"), 503, "refused")
	r.cutTo(2, "")
	r.expect(r.postAs("acme", "k"), 200, "done")
}

func TestOneCallersRefusalDoesNotFreeTheKeyThatAnotherHasUsed(t *testing.T) {
	for overtaken := range 4 { // It binds, claims, and releases both.
		r := newRigWithCallers(t, echo, "x-tenant")
		r.refusals.Store(2)
		r.beforeWrite(overtaken, func() {
			refusals := r.refusals.Swap(0)
			r.expect(r.postAs("globex", "k"), 200, "done")
			r.refusals.Store(refusals)
		})
		r.expect(r.postAs("acme", "k"), 503, "refused")
		r.cutTo(2, "")
		r.expect(r.postAs("globex", "k"), 504, "unknown")
		r.expectRuns(1)
	}
}

// beforeWrite calls step once, when so many writes to the store have gone before.
func (r *rig) beforeWrite(earlier int, step func()) {
	r.store.swap = func(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
		if earlier == 0 {
			r.store.swap = nil
			step()
		}
		earlier--
		return r.store.Store.Swap(ctx, w)
	}
}

func TestEachCallerHasItsOwnKeys(t *testing.T) {
	r := newRigWithCallers(t, echo, "x-tenant")
	for _, replayed := range []string{"", "1"} {
		for _, tenant := range []string{"acme", "", "globex"} {
			r.expect(r.postAs(tenant, "k"), 200, "done", OriginalVersionHeader, replayed)
		}
	}
	r.expectRuns(3)
	if v := must.Get(ledger.Inspect(t.Context(), r.store, ledger.Key("", "k")))[0]; v.Standing != ledger.Answered {
		t.Errorf("for the request without a caller, an operator sees %+v", v)
	}
}

func TestAWriteThatIsOvertakenByAChangeOfCallerHeaderRunsOnce(t *testing.T) {
	statuses := map[string]int{"done": 200, "running": 409, "unknown": 504}
	for _, c := range []struct {
		before, after string
		writes        int // that the first attempt has made
		first, second string
		replayed      string // to the first
	}{
		// The second attempt runs. Only a record without a caller can prove that the first is its retry.
		{"x-tenant", "", 0, "done", "done", "3"},
		{"", "x-tenant", 0, "unknown", "done", ""},
		{"x-tenant", "x-user", 0, "unknown", "done", ""},
		// The first attempt runs.
		{"", "x-tenant", 1, "done", "running", ""},
		{"x-tenant", "", 1, "done", "unknown", ""},
		{"x-tenant", "x-user", 1, "done", "unknown", ""},
		{"x-tenant", "", 2, "done", "unknown", ""},
		{"x-tenant", "x-user", 2, "done", "unknown", ""},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			r := newRig(t, echo)
			r.cutTo(2, c.before)
			r.beforeWrite(c.writes, func() {
				r.cutTo(3, c.after)
				r.expect(r.postAs("acme", "k"), statuses[c.second], c.second)
			})
			r.expect(r.postAs("acme", "k"), statuses[c.first], c.first, OriginalVersionHeader, c.replayed)
			r.expectRuns(1)
		})
	}
}

func TestARetryWithoutTheFormerCallerHeaderRunsOnce(t *testing.T) {
	for _, header := range []string{"", "x-user"} {
		r := newRigWithCallers(t, echo, "x-tenant")
		r.expect(r.postAs("acme", "k"), 200, "done")
		r.cutTo(2, header)
		r.expect(r.post("/only", "", keyHeader, "k", "X-User", "alice"), 504, "unknown")
		r.expect(r.post("/gone", "", keyHeader, "k", "X-User", "alice"), 504, "unknown")
		r.expectRuns(1)
	}
}

func TestAnotherHeadersValueIsNotTheSameCaller(t *testing.T) {
	r := newRigWithCallers(t, echo, "x-tenant")
	r.post("/only", "", keyHeader, "invoice-1", "X-Tenant", "42", "X-User", "7")
	r.cutTo(2, "x-user")
	r.expect(r.post("/only", "", keyHeader, "invoice-1", "X-Tenant", "9", "X-User", "42"), 504, "unknown")
	r.expect(r.post("/only", "", keyHeader, "invoice-2", "X-Tenant", "3", "X-User", "5"), 200, "done")
	r.expect(r.post("/only", "", keyHeader, "invoice-2", "X-Tenant", "5", "X-User", "8"), 200, "done", OriginalVersionHeader, "")
}

func TestAKeyThatWasUsedWithoutACallerIsNotAnothersMismatch(t *testing.T) {
	r := undeclaredRig(t, echo)
	r.expect(r.postAs("acme", "k"), 200, "done")
	r.cutTo(3, "x-tenant")
	r.expect(r.postAs("globex", "k"), 504, "unknown")
	r.expectRuns(1)
}
