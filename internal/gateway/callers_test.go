package gateway

import (
	"context"
	"fmt"
	"net/http/httptest"
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

// cutTo serves a version whose callers are named by one header, where other builds have used another.
func (r *rig) cutTo(version control.Version, header string, others ...string) {
	r.program.CallerHeader, r.others.CallerHeaders = header, others
	r.add(version, echo)
	r.SetRights(lease.Rights{Until: forever, Newer: lease.Window{Version: version, Until: forever}})
}

func (r *rig) postAs(tenant, key string) *httptest.ResponseRecorder {
	return r.post("/only", "", keyHeader, key, "X-Tenant", tenant, "X-User", "user of "+tenant)
}

func TestAKeyRunsOnceAcrossAChangeOfCallerHeader(t *testing.T) {
	for _, headers := range [][2]string{{"", "x-tenant"}, {"x-tenant", ""}, {"x-tenant", "x-user"}} {
		r, before, after := newRig(t, echo), headers[0], headers[1]
		r.cutTo(2, before)
		r.expect(r.postAs("acme", "early"), 200, "done")

		r.cutTo(3, after, before)
		r.expectWithheld(r.postAs("acme", "early"), "credentials")
		r.expect(r.postAs("acme", "late"), 200, "done")
		r.expect(r.postAs("acme", "late"), 200, "done", OriginalVersionHeader, "3")
		r.refusals.Store(2)
		r.expect(r.postAs("acme", "refused"), 503, "refused")

		r.cutTo(4, before, after)
		r.expectWithheld(r.postAs("acme", "late"), "credentials")
		if early := r.postAs("acme", "early"); before == "" {
			r.expect(early, 200, "done", OriginalVersionHeader, "2")
		} else { // Its record does not say which header named its caller.
			r.expectWithheld(early, "credentials")
		}
		r.expectRuns(2)
		r.expect(r.postAs("acme", "refused"), 200, "done")
	}
}

func TestCallersKeepTheirOwnKeysAfterAChangeOfCallerHeader(t *testing.T) {
	r := newRig(t, echo)
	r.cutTo(2, "x-tenant", "")
	for _, tenant := range []string{"acme", "globex", ""} {
		r.expect(r.postAs(tenant, "k"), 200, "done", OriginalVersionHeader, "")
	}
	r.expect(r.postAs("acme", "k"), 200, "done", OriginalVersionHeader, "2")
	r.expectRuns(3)
}

func TestAClaimThatIsOvertakenByAChangeOfCallerHeaderRunsNothing(t *testing.T) {
	r := newRig(t, echo)
	r.store.swap = func(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
		r.store.swap = nil
		r.cutTo(2, "", "x-tenant")
		r.expect(r.postAs("acme", "k"), 200, "done")
		return r.store.Swap(ctx, w)
	}
	r.expect(r.postAs("acme", "k"), 503, "refused")
	r.expectRuns(1)
}

func TestARetryWithoutTheFormerCallerHeaderRunsOnce(t *testing.T) {
	r := newRig(t, echo)
	r.expect(r.postAs("acme", "k"), 200, "done")
	r.cutTo(2, "", "x-tenant")
	r.post("/only", "", keyHeader, "k")
	var wrong error
	if runs := r.runs.Load(); runs != 1 {
		wrong = fmt.Errorf("the key ran %d times", runs)
	}
	knownbug.Expect(t, "new-caller-header-runs-key-twice", wrong)
}

func TestAnotherHeadersValueIsNotTheSameCaller(t *testing.T) {
	r := newRig(t, echo)
	r.post("/only", "", keyHeader, "invoice-1", "X-Tenant", "42", "X-User", "7")
	r.cutTo(2, "x-user", "x-tenant")
	r.expectWithheld(r.post("/only", "", keyHeader, "invoice-1", "X-Tenant", "9", "X-User", "42"), "credentials")
}
