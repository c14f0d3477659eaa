package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// takeAccounts adds up the next report's accounts.
func (r *rig) takeAccounts() (ended control.Tally, waiting uint64, oldest time.Duration) {
	for _, profile := range r.TakeProfiles() {
		for _, account := range profile.Accounts {
			for _, c := range account.Cohorts {
				ended.Add(&c.Ended)
				waiting, oldest = waiting+c.Waiting, max(oldest, c.Oldest)
			}
		}
	}
	return ended, waiting, oldest
}

func TestEveryRequestHasOneFate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, func(w http.ResponseWriter, r *http.Request) {
			status, err := strconv.Atoi(r.URL.Query().Get("status"))
			if err != nil {
				<-r.Context().Done()
				return
			}
			w.WriteHeader(status)
		})
		r.post("/app/0s/?status=200", "")
		r.post("/app/0s/?status=401", "")
		r.post("/app/0s/?status=307", "")
		r.post("/app/0s/?status=304", "")
		for range 2 { // the replay is not counted
			r.expect(r.post("/app/0s/?status=503", "", "Idempotency-Key", "k"), 500, "done")
		}
		r.refusals.Store(3)
		r.expect(r.post("/app/0s/?status=200", ""), 503, "refused")
		r.post("/never/routed", "")
		ctx, leave := context.WithCancel(t.Context())
		go r.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, "/app/hang/", nil))
		time.Sleep(time.Second)

		want := [control.Fates]uint64{control.Answered: 3, control.Redirected: 1, control.Rejected: 1, control.Failed: 2}
		if ended, waiting, _ := r.takeAccounts(); ended.Count != want || waiting != 1 {
			t.Errorf("%+v, and %d waiting", ended, waiting)
		}
		if ended, waiting, oldest := r.takeAccounts(); ended != (control.Tally{}) || waiting != 1 || oldest < time.Second {
			t.Errorf("%+v, and %d waiting for %v", ended, waiting, oldest)
		}
		leave()
		time.Sleep(time.Second)
		if ended, waiting, _ := r.takeAccounts(); ended.Count != [control.Fates]uint64{control.Abandoned: 1} || waiting != 0 {
			t.Errorf("%+v, and %d waiting", ended, waiting)
		}
	})
}

func TestAnAccountStaysSmall(t *testing.T) {
	var a account
	now := clock.Time(time.Hour)
	a.arrive(now)
	if allocations := testing.AllocsPerRun(100, func() { a.arrive(now) }); allocations > 0 {
		t.Errorf("an arrival allocates %v times", allocations)
	}
	for range 24 * 3600 {
		now = now.Add(time.Second)
		a.arrive(now)
	}
	if len(a.cohorts) > 200 {
		t.Errorf("a day of requests that hang takes %d cohorts", len(a.cohorts))
	}
}

func TestARouteThatACatchAllSwallowsIsStillAccountedFor(t *testing.T) {
	r := newRig(t, http.NotFound)
	r.program.Routes = append(r.program.Routes, control.Route{Pattern: "/", Timeout: routeTimeout})
	r.declare(http.NotFound, func() {})
	r.program.Routes = r.program.Routes[1:]
	r.add(3, http.NotFound)
	r.SetRights(lease.Rights{Until: forever, Newer: lease.Window{Version: 3, Until: forever}})
	r.post("/app/pay/1", "")
	r.post("/favicon.ico", "")
	rejected := map[string]uint64{}
	for _, profile := range r.TakeProfiles() {
		for _, account := range profile.Accounts {
			for _, c := range account.Cohorts {
				rejected[account.Pattern] += c.Ended.Count[control.Rejected]
			}
		}
	}
	if len(rejected) != 2 || rejected["/app/{name}/{rest...}"] != 1 {
		t.Errorf("the rejections by route are %v", rejected)
	}
}

func TestAGRPCErrorIsNoAnswer(t *testing.T) {
	r := newRig(t, func(w http.ResponseWriter, r *http.Request) {
		w.WriteHeader(http.StatusOK)
		w.Header().Set(http.TrailerPrefix+"Grpc-Status", r.PathValue("name"))
	})
	for code, want := range map[string]control.Fate{"0": control.Answered, "5": control.Rejected, "13": control.Failed, "14": control.Failed} {
		r.post("/app/"+code+"/", "", "Content-Type", "application/grpc")
		if ended, _, _ := r.takeAccounts(); ended.Count[want] != 1 {
			t.Errorf("the code %s was counted as %v", code, ended.Count)
		}
	}
}
