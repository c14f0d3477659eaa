package gateway

import (
	"context"
	"net/http/httptest"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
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

		r.cutTo(4, before)
		retry("late", after, "3")
		r.expect(r.postAs("acme", "early"), 200, "done", OriginalVersionHeader, "2")
		r.expectRuns(2)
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
	for _, headers := range changesOfHeader {
		for overtaken := range 2 {
			r, writes := newRig(t, echo), 0
			r.cutTo(2, headers[0])
			r.store.swap = func(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
				if writes++; writes > overtaken {
					r.store.swap = nil
					r.cutTo(3, headers[1])
					r.postAs("acme", "k")
				}
				return r.store.Swap(ctx, w)
			}
			r.postAs("acme", "k")
			r.expectRuns(1)
		}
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
