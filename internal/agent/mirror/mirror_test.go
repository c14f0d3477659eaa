package mirror

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/gateway"
	"github.com/placewell/placewell/internal/store/scratch"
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
	m.Follow(starting, &control.Mirror{Serving: serving, OneIn: []uint32{1}, Gap: gap})
	t.Cleanup(func() { m.Follow(0, nil) })
	for range samples {
		g.keep(gateway.Sample{Request: make([]byte, 100)})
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
	synctest.Test(t, func(t *testing.T) {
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
	synctest.Test(t, func(t *testing.T) {
		g := new(fakeGateway)
		m := follow(t, g, 0, 2*maxKept)
		if tally := after(m, MaxAge); tally.Waiting != maxKept || tally.Requests != 2*maxKept || tally.Compared != 0 {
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

func TestOnlyWhatRepeatsCountsAsAHangOrAsSlow(t *testing.T) {
	hang := func(ctx context.Context) (int, error) { <-ctx.Done(); return 0, ctx.Err() }
	slow := func(context.Context) (int, error) { time.Sleep(time.Second); return http.StatusOK, nil }
	wrong := func(context.Context) (int, error) { return http.StatusTeapot, nil }
	for name, c := range map[string]struct {
		trouble              func(context.Context) (int, error)
		runs, differed, slow int
	}{
		"a pause":          {hang, 1, 0, 0},
		"a hang":           {hang, maxRounds, maxRounds - 1, 0},
		"a cold cache":     {slow, 1, 0, 0},
		"a slow build":     {slow, maxRounds, 0, 1},
		"a chance failure": {wrong, 1, 1, 0},
		"a bug":            {wrong, maxRounds, maxRounds, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			m := follow(t, &fakeGateway{next: func(ctx context.Context, run int) (int, error) {
				if run <= c.runs {
					return c.trouble(ctx)
				}
				return http.StatusOK, nil
			}}, time.Millisecond, 1)
			tally := after(m, time.Minute)
			if tally.Compared != 1 || tally.Repeating != 0 || tally.Slow != c.slow || tally.Fields[control.AnyField].Differed != c.differed {
				t.Errorf("%s: the tally is %+v", name, tally)
			}
		})
	}
}

func TestASlowRequestsRoundsAreTalliedOneByOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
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
