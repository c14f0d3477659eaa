package kv

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/bubble"
)

// admitted offers work every 10 ms for a time, while the shard answers with the given delays, and returns the share that may begin.
func admitted(m *delayMeter, p *pacer, priority Priority, length time.Duration, delay func(i int) time.Duration) float64 {
	offered, begun := int(length/(10*time.Millisecond)), 0
	for i := range offered {
		time.Sleep(10 * time.Millisecond)
		m.note(time.Now().Add(-delay(i)))
		if _, ok := p.reserve(time.Now(), m.queue(time.Now()), priority, maxHold); ok {
			begun++
		}
	}
	return float64(begun) / float64(offered)
}

func TestWorkIsPacedOnlyByAStandingQueue(t *testing.T) {
	steady := func(d time.Duration) func(int) time.Duration { return func(int) time.Duration { return d } }
	stalls := func(i int) time.Duration { return time.Duration(60-i%60) * 10 * time.Millisecond }
	for name, c := range map[string]struct {
		priority    Priority
		settle      time.Duration
		delay       func(int) time.Duration
		least, most float64
	}{
		"stalls of 0.6 s":              {Normal, 0, stalls, 1, 1},
		"a queue under the aim":        {Critical, 0, steady(300 * time.Millisecond), 1, 1},
		"that queue, at a lower aim":   {Sheddable, time.Second, steady(300 * time.Millisecond), leastShare / 2, 0.3},
		"a delay that is no queue":     {Normal, 8 * time.Second, steady(400 * time.Millisecond), 1, 1},
		"a delay that is far too long": {Critical, 8 * time.Second, steady(2 * time.Second), leastShare / 2, 2 * leastShare},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				m, p, quick := new(delayMeter), new(pacer), steady(2*time.Millisecond)
				admitted(m, p, c.priority, 10*time.Second, quick)
				admitted(m, p, c.priority, c.settle, c.delay)
				if share := admitted(m, p, c.priority, 2*time.Second, c.delay); share < c.least || share > c.most {
					t.Errorf("%.2f of the work could begin, and not from %.2f to %.2f", share, c.least, c.most)
				}
				admitted(m, p, c.priority, 5*time.Second, quick)
				if p.limit != 0 {
					t.Errorf("5 s after the shard became quick, there is a limit of %.0f a second", p.limit)
				}
			})
		})
	}
}

type pacedStore struct {
	Store
	meter delayMeter
	pacer pacer
}

func (s *pacedStore) Reserve(_ int, p Priority, limit time.Duration) (time.Duration, bool) {
	return s.pacer.reserve(time.Now(), s.meter.queue(time.Now()), p, limit)
}

// A quiet gateway may have only one answer in a period, and its requests come together once a stall has ended.
func TestALateAnswerRefusesNoRequest(t *testing.T) {
	for _, priority := range []Priority{Sheddable, Normal, Critical} {
		for _, timeout := range []time.Duration{time.Second, time.Minute} {
			bubble.Test(t, func(t *testing.T) {
				s := new(pacedStore)
				var requests sync.WaitGroup
				defer requests.Wait()
				request := func() {
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					defer cancel()
					began := time.Now()
					if err := Admit(ctx, s, priority, Key{}); err != nil || time.Since(began) > min(timeout/4, maxHold+turnGrain) {
						t.Errorf("at priority %d, a request with %v waited %v and got %v", priority, timeout, time.Since(began), err)
					}
					s.meter.note(time.Now())
				}
				steadily := func() {
					for range 50 {
						requests.Go(request)
						time.Sleep(150 * time.Millisecond)
					}
				}
				steadily()
				time.Sleep(time.Second)
				s.meter.note(time.Now().Add(-time.Second))
				for range 7 {
					requests.Go(request)
				}
				steadily()
			})
		}
	}
}

type queuedStore struct{ Store }

func (queuedStore) Reserve(_ int, _ Priority, limit time.Duration) (time.Duration, bool) {
	return min(maxHold, limit), maxHold <= limit
}

func TestARequestWaitsForItsTurnsAtOnceAndKeepsMostOfItsTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		if err := Admit(t.Context(), queuedStore{}, Normal, Key{Name: "a"}, Key{Name: "b"}); err != nil || time.Since(began) != maxHold {
			t.Errorf("two turns took %v, and gave %v", time.Since(began), err)
		}
		hurried, cancel := context.WithTimeout(t.Context(), 2*maxHold)
		defer cancel()
		if err := Admit(hurried, queuedStore{}, Normal, Key{}); !errors.Is(err, ErrBusy) {
			t.Errorf("a turn that would take half of the request's time gave %v", err)
		}
	})
}
