//go:build scenarios

package scenario

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/trial/local"
)

var (
	goodRollouts = flag.Int("good-rollouts", 2, "how many times each kind of good build is deployed")
	badRates     = flag.String("bad-rates", "20", "the requests a second at which each kind of bad build is deployed, with commas between")
)

// shipment is a deploy of testdata/moody, and its circumstances.
type shipment struct {
	// old is the shape of the version before, or else moody, and binary that of the new one, if it differs.
	old, binary string
	// Both versions have the settings in both, and only the new one has the fault.
	both, fault string
	rate        float64
	// patience is when its clients give up.
	patience time.Duration
	// atCut, if set, runs from the new version's cut until ctx ends with its verdict.
	atCut func(ctx context.Context, r *rig)
}

// shop is a rig that serves moody, under a steady load.
type shop struct {
	*rig
	shipment
	stopLoad func()
}

func newShop(t *testing.T, rel shipment) *shop {
	s := &shop{rig: newEmptyRig(t, local.Options{Machines: 3}), shipment: rel}
	must.Pass(t, s.deployMoody(cmp.Or(rel.old, "moody"), ""))
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	s.stopLoad = func() { cancel(); clients.Wait() }
	t.Cleanup(s.stopLoad)
	client := &http.Client{Timeout: rel.patience, Transport: &http.Transport{MaxIdleConnsPerHost: 100}}
	clients.Go(func() {
		// Requests arrive at random, whether or not earlier ones have been answered. A fifth only look.
		for next := time.Now(); ctx.Err() == nil; time.Sleep(time.Until(next)) {
			next = next.Add(time.Duration(mathrand.ExpFloat64() / rel.rate * float64(time.Second)))
			url := s.Machines[mathrand.N(len(s.Machines))].Gateway + []string{"/look", "/pay/1", "/pay/2", "/pay/3", "/pay/4"}[mathrand.N(5)]
			clients.Go(func() {
				if response, err := client.Do(must.Get(http.NewRequestWithContext(ctx, http.MethodPost, url, nil))); err == nil {
					_, _ = io.Copy(io.Discard, response.Body) // the gateway counts a failure
					response.Body.Close()
				}
			})
		}
	})
	time.Sleep(max(8*time.Second, time.Duration(20/rel.rate*float64(time.Second))))
	return s
}

func (s *shop) deployMoody(binary, fault string, flags ...string) error {
	must.Pass(s.t, os.WriteFile(s.file("config"), fmt.Appendf(nil, "secrets = 'apart'\n[shop]\nSalt = %q\nFault = %q\nSour = %q\n%s\n", rand.Text(), fault, s.file("sour"), s.both), 0o600))
	return s.deploy(s.rig.binary(binary), flags...)
}

// history leaves the shards alone, which a status does not.
func (s *shop) history() (all []admin.Rollout) {
	must.Pass(s.t, json.Unmarshal(must.Have(s.run("history", "--json"))(s.t), &all))
	return all
}

// roll deploys the release. It returns its rollout and any that followed, and the command's error.
func (s *shop) roll(flags ...string) ([]admin.Rollout, error) {
	known := s.history()
	version := known[len(known)-1].Version + 1
	ctx, cancel := context.WithCancel(s.t.Context())
	var mischief sync.WaitGroup
	if s.atCut != nil {
		mischief.Go(func() {
			for ctx.Err() == nil {
				if all := s.history(); all[len(all)-1].Version == version && !all[len(all)-1].Cut.IsZero() {
					time.Sleep(time.Until(all[len(all)-1].Cut))
					s.atCut(ctx, s.rig)
					return
				}
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	err := s.deployMoody(cmp.Or(s.shipment.binary, s.old, "moody"), s.fault, flags...)
	cancel()
	mischief.Wait()
	all := s.history()
	return all[len(all)-int(all[len(all)-1].Version-version)-1:], err
}

func pauseLeader(_ context.Context, r *rig) {
	r.Managers[0].Pause()
	time.Sleep(5 * time.Second)
	r.Managers[0].Resume()
}

func loseStore(ctx context.Context, r *rig) {
	var stores []netip.Addr
	for _, m := range r.Shards[0] {
		stores = append(stores, m.IP)
	}
	heal := must.Have(network.Cut([]netip.Addr{r.Machines[0].IP}, stores))(r.t)
	<-ctx.Done()
	must.Pass(r.t, heal())
}

// takeCPU keeps many threads busy on each of the cores that the cluster has.
func takeCPU(ctx context.Context, _ *rig) {
	threads := 8 * runtime.NumCPU()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(threads + runtime.NumCPU()))
	var burners sync.WaitGroup
	for range threads {
		burners.Go(func() {
			for ctx.Err() == nil {
				continue
			}
		})
	}
	burners.Wait()
}

func TestEachKindOfBadBuildIsUndone(t *testing.T) {
	for name, kind := range map[string]struct {
		shipment
		evidence string
	}{
		"fails":                 {shipment{fault: "fails"}, "5xx"},
		"fails half":            {shipment{fault: "fails half"}, "5xx"},
		"fails soon":            {shipment{fault: "fails soon"}, "5xx"},
		"panics":                {shipment{fault: "panics"}, "5xx"},
		"hangs":                 {shipment{fault: "hangs"}, "still waiting"},
		"hangs, clients go":     {shipment{fault: "hangs", patience: time.Second}, "abandoned"},
		"hangs half":            {shipment{fault: "hangs half", patience: time.Second}, "abandoned"},
		"hangs halfway":         {shipment{fault: "hangs halfway", patience: 2 * time.Second}, "/pay/{id}"},
		"deadlocks":             {shipment{fault: "deadlocks", patience: 2 * time.Second}, "/pay/{id}"},
		"exits":                 {shipment{fault: "exits", both: "Failing = 0.03"}, "crashed"},
		"fails unheard":         {shipment{fault: "fails", atCut: pauseLeader}, "5xx"},
		"fails when renamed":    {shipment{fault: "fails", binary: "renamed"}, "--expect-change '/pay/{booking}'"},
		"drops a route":         {shipment{binary: "moved"}, "no longer routed"},
		"rejects":               {shipment{fault: "rejects"}, "4xx"},
		"is slow":               {shipment{fault: "is slow"}, "latency"},
		"books nothing":         {shipment{fault: "books nothing"}, "signal:bookings"},
		"has a job that panics": {shipment{fault: "has a job that panics"}, "job:remind"},
	} {
		for rate := range strings.SplitSeq(*badRates, ",") {
			if testing.Short() && name != "hangs half" && name != "has a job that panics" && name != "drops a route" && name != "books nothing" {
				continue
			}
			t.Run(name+" at "+rate, func(t *testing.T) {
				t.Parallel()
				rel := kind.shipment
				must.Have(fmt.Sscan(rate, &rel.rate))(t)
				s := newShop(t, rel)
				rollouts, err := s.roll()
				if err == nil || len(rollouts) != 2 || !strings.Contains(rollouts[0].Evidence, kind.evidence) ||
					rollouts[0].Verdict != admin.Bad || rollouts[1].Restores != rollouts[0].Version-1 {
					t.Fatalf("%v: %+v", err, rollouts)
				}
				t.Logf("undone in %.1f s, judged in %.1f s: %s",
					rollouts[1].Cut.Sub(rollouts[0].Cut).Seconds(), rollouts[1].Requested.Sub(rollouts[0].Cut).Seconds(), rollouts[0].Evidence)
			})
		}
	}
}

func TestEachKindOfGoodBuildStands(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes")
	}
	for name, rel := range map[string]shipment{
		"1 a second":                    {rate: 1},
		"5 a second":                    {rate: 5, both: "Failing = 0.03"},
		"20 a second":                   {rate: 20},
		"usual errors":                  {rate: 100, both: "Failing = 0.03"},
		"200 a second":                  {rate: 200},
		"2000 a second":                 {rate: 2000},
		"a cold cache":                  {rate: 100, both: "Keys = 1500", old: "resumable"},
		"a small cold cache":            {rate: 20, both: "Keys = 100", old: "resumable"},
		"the leader is paused":          {rate: 20, atCut: pauseLeader},
		"the store is lost":             {rate: 50, both: "Reads = true", atCut: loseStore},
		"the store is lost to a callee": {rate: 50, both: "Reads = true", old: "split", atCut: loseStore},
		"the CPU is taken":              {rate: 200, both: "Hashes = 50000", atCut: takeCPU},
	} {
		t.Run(name, func(t *testing.T) {
			if name != "the CPU is taken" {
				t.Parallel()
			}
			rel.patience = time.Second
			s := newShop(t, rel)
			if rel.old == "resumable" {
				time.Sleep(3 * time.Minute) // the old version's cache has to be warm
			}
			for i := range *goodRollouts {
				// The version before has to have been healthy for a while.
				if i > 0 && rel.old == "resumable" {
					must.Have(s.run("rollback"))(t)
					time.Sleep(10 * time.Second)
				} else if i > 0 && rel.atCut != nil {
					time.Sleep(30 * time.Second)
				}
				rollouts, err := s.roll()
				first := rollouts[0]
				t.Logf("%s after %.1f s: %s", first.Verdict, first.Ended.Sub(first.Cut).Seconds(), first.Evidence)
				// The judge cannot clear a version while a module that every gateway calls is failing, or
				// while its host is so starved that it loses a large share of a route.
				unclear := rel.old == "split" || name == "the CPU is taken" && strings.Contains(first.Evidence, "too many to call it good")
				if len(rollouts) != 1 || err != nil && (!unclear || first.Verdict != admin.Doubtful) {
					t.Errorf("%v: %+v", err, rollouts)
				}
			}
		})
	}
}

func TestAChangeThatIsMeantStands(t *testing.T) {
	t.Parallel()
	s := newShop(t, shipment{rate: 40, fault: "rejects"})
	if err := s.deployMoody("moody", "", "--expect-change", "/pay"); err == nil || !strings.Contains(err.Error(), "whole pattern") {
		t.Fatal(err)
	}
	if rollouts, err := s.roll("--expect-change", "/pay/{id}", "--expect-change", "signal:bookings"); err != nil || rollouts[0].Verdict != admin.Good {
		t.Fatalf("%v: %+v", err, rollouts)
	}
}

// sour makes every build of moody that runs with the fault "turns" answer 401, or stop doing so.
func (s *shop) sour(is bool) {
	if is {
		must.Pass(s.t, os.WriteFile(s.file("sour"), nil, 0o600))
	} else {
		must.Pass(s.t, os.Remove(s.file("sour")))
	}
}

func TestABuildThatBreaksAfterItsVerdictIsNoticed(t *testing.T) {
	t.Parallel()
	s := newShop(t, shipment{rate: 40, fault: "turns"})
	must.Have(s.roll("--judge-for", "3s"))(t)
	noticed := func() bool {
		return slices.ContainsFunc(s.status().Notices, func(n notice.Notice) bool {
			return n.Kind == "release_regressed" && strings.Contains(n.Text, "/pay/{id}") && strings.Contains(n.Text, "4xx")
		})
	}
	s.sour(true)
	must.Eventually(t, "the regression is noticed", noticed)
	response, err := client.Get("http://" + s.Managers[0].Metrics + "/metrics")
	must.Pass(t, err)
	defer response.Body.Close()
	if page := string(must.Have(io.ReadAll(response.Body))(t)); !strings.Contains(page, "placewell_release_regressed 1") {
		t.Errorf("the metrics are:\n%s", page)
	}
	logged := func() bool { return strings.Contains(s.status().Rollouts[1].Regression, "/pay/{id}") }
	must.Eventually(t, "the history has the regression", logged)
	s.sour(false)
	must.Eventually(t, "the notice ends, and the history has the recovery", func() bool { return !noticed() && !logged() })
}

func TestABuildThatBreaksLateInItsWatchIsNotCalledGood(t *testing.T) {
	t.Parallel()
	s := newShop(t, shipment{rate: 40, fault: "turns"})
	s.atCut = func(context.Context, *rig) { time.Sleep(3 * time.Second); s.sour(true) }
	rollouts, err := s.roll()
	if err == nil || len(rollouts) != 1 || rollouts[0].Verdict != admin.Doubtful {
		t.Fatalf("%v: %+v", err, rollouts)
	}
	// A job in CI that tries again must get the same status.
	again := exec.Command(s.rig.binary("placewell"), "deploy", s.rig.binary("moody"), "--credential", s.Credential())
	if said, _ := again.CombinedOutput(); again.ProcessState.ExitCode() != 3 || !strings.Contains(string(said), "went well") {
		t.Errorf("%v:\n%s", again.ProcessState, said)
	}
}
