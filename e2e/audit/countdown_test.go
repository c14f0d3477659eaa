package audit

import (
	"bytes"
	"context"
	"io"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/e2e/audit/wire"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

// probe sends each gateway a read every few milliseconds, so that some come close to each side of a cut.
func (r *rig) probe(ctx context.Context, machines []*local.Member) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		key := "probe-" + r.newName()
		for _, m := range machines {
			request := r.Request(wire.Order{Op: wire.Get, Key: key})
			requests.Go(func() { r.Send(request, first, m.Gateway) })
		}
	}
}

// watchForCut returns a function that waits until a manager has committed another cut, which it does 300 ms ahead, and
// returns its place. That need not be the one that leads now, since a starved host may hold an election during a deploy.
func (r *rig) watchForCut(managers []*local.Member) (await func() int) {
	logs, texts := make([]*os.File, len(managers)), make([][]byte, len(managers))
	for i, m := range managers {
		logs[i] = must.Have(os.Open(m.Log))(r.t)
		r.t.Cleanup(func() { logs[i].Close() })
		must.Have(logs[i].Seek(0, io.SeekEnd))(r.t)
	}
	return func() int {
		for began := time.Now(); time.Since(began) < commandPatience; time.Sleep(time.Millisecond) {
			for i, log := range logs {
				if texts[i] = append(texts[i], must.Have(io.ReadAll(log))(r.t)...); bytes.Contains(texts[i], []byte("phase=draining")) {
					return i
				}
			}
		}
		r.t.Fatal("no manager has logged a cut")
		return 0
	}
}

// answerLate has some gateways take their last countdown only after the cut, and get no other for a
// while. Its bounds are then all that keeps them from admitting to the old version.
// The followers are silent from silence milliseconds before the cut.
func answerLate(cut time.Time, silence time.Duration, followers, late []*local.Member) {
	at := func(ms time.Duration, do func(*local.Member), members []*local.Member) {
		time.Sleep(time.Until(cut.Add(ms * time.Millisecond)))
		for _, m := range members {
			do(m)
		}
	}
	pause, resume := (*local.Member).Pause, (*local.Member).Resume
	at(-silence, pause, followers)
	at(-40, pause, late)
	at(-30, resume, followers)
	at(5, pause, followers)
	at(15, resume, late)
	at(100, resume, followers)
}

// cutWithLateAnswers releases a build, and probes ten gateways through its cut. Most of them hear late.
// A status would come too late to give the cut's instant, so it assumes some notice, and returns the true one.
func (r *rig) cutWithLateAnswers(assumed, silence time.Duration, build string, command ...string) (notice time.Duration) {
	managers := r.byRole(r.Managers)
	awaitCut := r.watchForCut(managers)
	defer background(func(context.Context) {
		if err := r.release(build, command...); err != nil {
			r.t.Errorf("a release failed: %v", err)
		}
	})()
	leader, logged := awaitCut(), time.Now()
	if managers[0], managers[leader] = managers[leader], managers[0]; leader != 0 {
		r.logf("the lead has passed to %s", managers[0].Name)
	}
	stop := background(func(ctx context.Context) { r.probe(ctx, r.Machines[:10]) })
	answerLate(logged.Add(assumed), silence, managers[1:], r.Machines[:7])
	time.Sleep(200 * time.Millisecond)
	stop()
	rollouts := r.status().Rollouts
	if len(rollouts) == 0 {
		r.t.Fatal("the leader gave no status")
	}
	return rollouts[len(rollouts)-1].Cut.Sub(logged)
}

// Followers answer the countdown only in a fleet of 50 or more, so this test runs alone.
func TestGatewaysHearLateFromFollowers(t *testing.T) { hearLate(t, 150) }

// A follower that has heard of a cut early passes those loose bounds on, so that all gateways open to the
// new version about as late. Here none has, and the prompt gateways open well before the late ones.
func TestGatewaysHearLateFromFollowersThatHaveJustHeard(t *testing.T) { hearLate(t, 280) }

// On a busy host the pauses may miss a cut, which then does not count.
func hearLate(t *testing.T, silence time.Duration) {
	fullOnly(t)
	const wanted, mostCuts, assumed, tolerance = 16, 60, 290 * time.Millisecond, 15 * time.Millisecond
	r := startFleet(t, "a", 1, 51)
	r.stopLoad()
	r.fault(Fault{Name: "followers and gateways pause briefly at each cut", Harmless: true}, func(*Fault) {
		for cuts, hits := 0, 0; hits < wanted; cuts++ {
			if cuts == mostCuts {
				t.Fatalf("the pauses hit only %d of %d cuts", hits, cuts)
			}
			build, command := "b", r.deployment("b", "--judge-for", "0", "--urgent")
			if cuts%2 == 1 {
				build, command = "a", []string{"rollback"}
			}
			notice := r.cutWithLateAnswers(assumed, silence, build, command...)
			r.logf("the cut came %v after its log line", notice)
			if (notice - assumed).Abs() <= tolerance {
				hits++
			}
		}
	})
}
