package audit

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/e2e/audit/wire"
)

// A release is a deploy over the old build, and the traffic and the faults that it meets.
type release struct {
	// build is the new one unless it is set, and before is the flaw of the old.
	build        string
	before, flaw wire.Flaw
	flags        []string
	// perSecond is 40 unless it is set. One request in ten asks for a report, and the others pay.
	perSecond int
	patience  time.Duration
	// beforehand runs before the traffic, and justBefore just before the deploy.
	beforehand, justBefore func(*site)
	// atCut runs once the new version has had its cut, until the deploy ends.
	atCut func(context.Context, *site)
}

// payments is how many different ones the traffic has.
const payments = 1500

// offer sends the release's traffic at a fixed rate.
func (s *site) offer(ctx context.Context, r release) {
	var requests sync.WaitGroup
	defer requests.Wait()
	ticks := time.Tick(time.Second / time.Duration(cmp.Or(r.perSecond, 40)))
	for sent := 1; ctx.Err() == nil; sent++ {
		request := ask{method: http.MethodPost, target: fmt.Sprint("/pay/", rand.N(payments)), patience: r.patience}
		switch {
		case sent%10 == 0:
			request.method, request.target = http.MethodGet, "/report"
		case sent%3 == 0:
			request = request.with("Idempotency-Key", fmt.Sprint("pay-", sent))
		}
		requests.Go(func() { s.send(request) })
		<-ticks
	}
}

// judged makes the release on a cluster of its own, and returns what deploy said.
func judged(t *testing.T, r release) (s *site, said string, status int) {
	s = startSite(t, r.before)
	if r.beforehand != nil {
		r.beforehand(s)
	}
	t.Cleanup(background(func(ctx context.Context) { s.offer(ctx, r) }))
	time.Sleep(8 * time.Second)
	if r.justBefore != nil {
		r.justBefore(s)
	}
	rollouts := len(s.status().Rollouts)
	defer background(func(ctx context.Context) {
		for ctx.Err() == nil && r.atCut != nil {
			if all := s.status().Rollouts; len(all) > rollouts && !slices.Contains([]string{"queued", "starting"}, all[rollouts].State) {
				r.atCut(ctx, s)
				return
			}
		}
	})()
	said, status = s.command(s.shipping(cmp.Or(r.build, wire.New), r.flaw, firstKey, r.flags...)...)
	t.Logf("deploy ended with status %d, and said:\n%s", status, said)
	return s, said, status
}

// deafenManagers lets the cut pass, and then keeps every report from the managers for 5 s.
func deafenManagers(_ context.Context, s *site) {
	time.Sleep(time.Second)
	defer s.cut("both ways", s.Managers, s.Machines)()
	time.Sleep(5 * time.Second)
}

func restartTheManager(_ context.Context, s *site) {
	time.Sleep(time.Second)
	s.Managers[0].Kill()
	if err := s.Managers[0].Start(); err != nil {
		s.t.Error(err)
	}
}

// leaveAProcessBehind retires a version whose process does not exit.
func leaveAProcessBehind(s *site) {
	s.shipUnjudged(wire.Renamed, wire.WorkSticks, firstKey)
	s.do(s.shipping(wire.Old, "", firstKey)...) // it waits 130 s for that process, which then stays
}

func testBrokenSitesAreRolledBack(t *testing.T) {
	t.Parallel()
	releases := map[string]release{
		"hangs at 2 a second":               {flaw: wire.Hangs, perSecond: 2, patience: time.Minute},
		"hangs for impatient clients":       {flaw: wire.HangsAThird, perSecond: 60, patience: 700 * time.Millisecond},
		"hangs for patient clients":         {flaw: wire.ReportsHang, patience: 3 * time.Minute},
		"exits after a flaky build":         {flaw: wire.Exits, before: wire.FailsAFew},
		"fails unheard":                     {flaw: wire.Fails, atCut: deafenManagers},
		"fails beside an old process":       {flaw: wire.Fails, beforehand: leaveAProcessBehind},
		"fails at 1 a second":               {flaw: wire.Fails, perSecond: 1},
		"fails for a second time":           {flaw: wire.Fails, justBefore: func(s *site) { s.command(s.shipping(wire.Renamed, wire.Fails, firstKey)...) }},
		"fails another route than named":    {flaw: wire.ReportsFail, flags: []string{"--expect-change", "POST /pay/{id}"}},
		"hangs as the leader dies":          {flaw: wire.Hangs, atCut: restartTheManager},
		"hangs on starved machines":         {flaw: wire.Hangs, atCut: starveMachines},
		"fails where a machine loses store": {flaw: wire.Fails, atCut: loseTheStore},
		"fails a renamed route":             {flaw: wire.Fails, build: wire.Renamed},
	}
	for _, flaw := range []wire.Flaw{
		wire.Panics, wire.Unavailable, wire.NotFound, wire.Forbidden, wire.BreaksOff, wire.Slow, wire.ExitsQuietly, wire.KillsItself,
		wire.CalleeHangs, wire.ReportsFail, wire.JobPanics, wire.JobFails, wire.WorkPanics, wire.FailsAFifth, wire.FailsKeyed, wire.Stalls, wire.Spins,
	} {
		releases[string(flaw)] = release{flaw: flaw}
	}
	for name, r := range releases {
		t.Run(name, func(t *testing.T) {
			if r.flaw != wire.HangsAThird {
				fullOnly(t)
			}
			s, said, status := judged(t, r)
			if status != 1 || !strings.Contains(said, "rolled back") {
				t.Fatal("it was not rolled back")
			}
			s.expect(http.MethodGet, "/report", wire.Old)
		})
	}
}

// It cannot be told from a dependency that fails, so it may stay.
func testSiteThatBreaksLaterIsNotCalledGood(t *testing.T) {
	fullOnly(t)
	if _, _, status := judged(t, release{flaw: wire.FailsLater}); status == 0 {
		t.Error("the deploy succeeded")
	}
}

// starveMachines leaves the machines a fifth of their time, as a host with other guests might.
func starveMachines(ctx context.Context, s *site) {
	for ctx.Err() == nil {
		for _, m := range s.Machines {
			m.Pause()
		}
		time.Sleep(240 * time.Millisecond)
		for _, m := range s.Machines {
			m.Resume()
		}
		time.Sleep(60 * time.Millisecond)
	}
}

func loseTheStore(ctx context.Context, s *site) {
	defer s.cut("both ways", s.Machines[:1], s.stores())()
	select {
	case <-ctx.Done():
	case <-time.After(15 * time.Second):
	}
}

// A fault may leave the verdict in doubt, but it may not cost a good build its place.
func testGoodSitesStay(t *testing.T) {
	fullOnly(t)
	t.Parallel()
	for name, r := range map[string]release{
		"with a cold cache":           {before: wire.ColdCache, flaw: wire.ColdCache, perSecond: 100, beforehand: warmTheCache},
		"as flaky as before":          {before: wire.FailsAFew, flaw: wire.FailsAFew},
		"with errors that are meant":  {flaw: wire.Fails, flags: []string{"--expect-change", "POST /pay/{id}"}},
		"after a bad one":             {justBefore: func(s *site) { s.command(s.shipping(wire.Renamed, wire.Hangs, firstKey)...) }},
		"as the leader dies":          {atCut: restartTheManager},
		"with a renamed route":        {build: wire.Renamed},
		"on starved machines":         {atCut: starveMachines},
		"unheard":                     {atCut: deafenManagers},
		"where a machine loses store": {atCut: loseTheStore},
	} {
		t.Run(name, func(t *testing.T) {
			s, _, status := judged(t, r)
			if inDoubt := status == 3 && r.atCut != nil; status != 0 && !inDoubt {
				t.Error("the deploy failed")
			}
			if got := s.send(ask{target: "/report"}); got.body != cmp.Or(r.build, wire.New) {
				t.Errorf("another build serves: %+v", got)
			}
		})
	}
}

func warmTheCache(s *site) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for id := range payments {
		for _, gateway := range s.Cluster.Gateways() {
			requests.Go(func() { s.send(ask{method: http.MethodPost, target: fmt.Sprint("/pay/", id), gateway: gateway}) })
		}
		time.Sleep(10 * time.Millisecond)
	}
}
