package mirror

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/gateway"
	"github.com/placewell/placewell/internal/store/scratch"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/relay"
)

const serving, starting = 1, 2

// A fakeGateway answers each copy on the old version with 200, and leaves those on the new one to next.
type fakeGateway struct {
	next     func(ctx context.Context, run int) (status int, _ error)
	queueing atomic.Bool

	mu   sync.Mutex
	keep func(gateway.Sample)
	runs int
}

func (g *fakeGateway) Sample(_ control.Version, _ []uint32, keep func(gateway.Sample)) { g.keep = keep }
func (g *fakeGateway) Queueing() bool                                                  { return g.queueing.Load() }

func (g *fakeGateway) Copy(ctx context.Context, _ gateway.Sample, version control.Version, _ string, _ scratch.Host) (relay.Answer, error) {
	if version == serving || g.next == nil {
		return relay.Answer{Status: http.StatusOK}, nil
	}
	g.mu.Lock()
	g.runs++
	run := g.runs
	g.mu.Unlock()
	status, err := g.next(ctx, run)
	return relay.Answer{Status: status}, err
}

// follow starts a mirror of one route, which has kept some samples.
func follow(t *testing.T, g *fakeGateway, gap time.Duration, samples int) *Mirror {
	m := &Mirror{Gateway: g}
	m.Follow(starting, &control.Mirror{Serving: serving, Routes: []control.MirrorRoute{{OneIn: 1}}, Gap: gap})
	t.Cleanup(func() { m.Follow(0, nil) })
	for range samples {
		g.keep(gateway.Sample{Request: make([]byte, 100), Done: true, Status: http.StatusOK})
	}
	return m
}

func after(m *Mirror, d time.Duration) control.RouteTally {
	time.Sleep(d)
	synctest.Wait()
	tally, _ := m.Tally()
	return tally.Routes[0]
}

func TestCopiesKeepToTheirPaceAndGiveWayToAQueue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := new(fakeGateway)
		g.queueing.Store(true)
		m := follow(t, g, 100*time.Millisecond, 50)
		if tally := after(m, time.Second); tally.Compared != 0 || tally.Waiting != 50 {
			t.Errorf("while requests queue, the tally is %+v", tally)
		}
		g.queueing.Store(false)
		if tally := after(m, time.Second); tally.Compared < 9 || tally.Compared > 11 {
			t.Errorf("a second later, it is %+v", tally)
		}
	})
}

func TestSamplesAreBoundedInNumberSizeAndAge(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := new(fakeGateway)
		m := follow(t, g, 0, 2*maxKept)
		if tally := after(m, maxWait); tally.Waiting != maxKept || tally.Requests != 2*maxKept || tally.Compared != 0 {
			t.Errorf("the tally is %+v", tally)
		}
		if tally := after(m, time.Millisecond); tally.Waiting != 0 {
			t.Errorf("%d samples have outlasted their age", tally.Waiting)
		}
		for range 100 {
			g.keep(gateway.Sample{Request: make([]byte, maxKeptBytes/10)})
		}
		if tally := after(m, 0); tally.Waiting != 10 {
			t.Errorf("%d large samples are kept", tally.Waiting)
		}
	})
}

func TestOnlyWhatRepeatsOrLastsCountsAsAHangOrAsSlow(t *testing.T) {
	taking := func(d time.Duration, err error) func(context.Context) (int, error) {
		return func(ctx context.Context) (int, error) {
			if !sleep.For(ctx, d) {
				return 0, ctx.Err()
			}
			return http.StatusOK, err
		}
	}
	timeout, lost := taking(time.Second, gateway.ErrTimedOut), taking(0, outcome.ErrUnknown)
	wrong := func(context.Context) (int, error) { return http.StatusTeapot, nil }
	type counts struct{ compared, differed, slow, hung, lost int }
	for name, c := range map[string]struct {
		trouble func(context.Context) (int, error)
		runs    int
		want    counts
	}{
		"a pause":           {timeout, 1, counts{compared: 1}},
		"a hang":            {timeout, maxRounds, counts{hung: maxRounds - 1}},
		"a long hang":       {taking(30*time.Second, gateway.ErrTimedOut), maxRounds, counts{hung: maxRounds}},
		"a lost process":    {lost, 1, counts{compared: 1}},
		"a crash":           {lost, maxRounds, counts{lost: maxRounds - 1}},
		"a cold cache":      {taking(time.Second, nil), 1, counts{compared: 1}},
		"a very cold cache": {taking(20*time.Second, nil), 1, counts{compared: 1}},
		"a slow build":      {taking(time.Second, nil), maxRounds, counts{compared: 1, slow: 1}},
		"a chance failure":  {wrong, 1, counts{compared: 1, differed: 1}},
		"a bug":             {wrong, maxRounds, counts{compared: 1, differed: maxRounds}},
	} {
		bubble.Test(t, func(t *testing.T) {
			var runs atomic.Int64
			m := follow(t, &fakeGateway{next: func(ctx context.Context, _ int) (int, error) {
				if int(runs.Load()) < c.runs {
					status, err := c.trouble(ctx)
					if ctx.Err() == nil { // A cache whose filling is cut short stays cold.
						runs.Add(1)
					}
					return status, err
				}
				return http.StatusOK, nil
			}}, time.Millisecond, 1)
			tally := after(m, time.Minute)
			got := counts{tally.Compared, tally.Fields[control.AnyField].Differed, tally.Slow, tally.Hung.Differed, tally.Lost.Differed}
			if got != c.want || tally.Repeating != 0 || tally.Overdue != 0 || len(tally.Partly) > 0 {
				t.Errorf("%s: the tally is %+v", name, tally)
			}
		})
	}
}

func TestNoMoreCopiesStartWhileSomeAreOverdue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := follow(t, &fakeGateway{next: func(ctx context.Context, _ int) (int, error) { <-ctx.Done(); return 0, ctx.Err() }}, 100*time.Millisecond, 100)
		if tally := after(m, 9*time.Second); tally.Overdue != tally.Running || tally.Running < maxOverdue || tally.Running > 32 {
			t.Errorf("the tally is %+v", tally)
		}
	})
}

func TestCostlyCopiesKeepToTheSpareCPU(t *testing.T) {
	for took, want := range map[time.Duration]int{100 * time.Microsecond: 100, 20 * time.Millisecond: 25, time.Second: 5} {
		bubble.Test(t, func(t *testing.T) {
			g := new(fakeGateway)
			m := follow(t, g, 0, 0)
			for range 100 {
				g.keep(gateway.Sample{Done: true, Status: http.StatusOK, Took: took})
			}
			m.Follow(starting, &control.Mirror{Serving: serving, Routes: []control.MirrorRoute{{OneIn: 1, Gap: time.Second}}, Gap: time.Millisecond, Cores: 0.3})
			if tally := after(m, 5*time.Second); tally.Compared < want*3/4 || tally.Compared > want+1 {
				t.Errorf("of requests that take %v, %d were copied", took, tally.Compared)
			}
		})
	}
}

func TestASlowRequestsRoundsAreTalliedOneByOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := follow(t, &fakeGateway{next: func(context.Context, int) (int, error) {
			time.Sleep(time.Second)
			return http.StatusTeapot, nil
		}}, time.Millisecond, 1)
		if tally := after(m, 2500*time.Millisecond); tally.Repeating != 1 || tally.Fields[control.StatusField].Differed != 2 {
			t.Errorf("after two rounds, the tally is %+v", tally)
		}
		if tally := after(m, time.Minute); tally.Repeating != 0 || tally.Fields[control.StatusField].Samples != 1 {
			t.Errorf("after all, it is %+v", tally)
		}
	})
}
