package stall

import (
	"slices"
	"testing"
	"time"
)

// A server models a replica with a few workers, each of which takes a fixed time for a call.
type server struct {
	Detector
	workers int
	takes   time.Duration
	// calls holds when each call under way came, and worked how long each of the first has been worked on.
	calls, worked     []time.Duration
	entered, finished uint64
	asked             int
	insisted          bool
	longest           time.Duration
}

func (s *server) step(now, step time.Duration) {
	for len(s.worked) < min(s.workers, len(s.calls)) {
		s.worked = append(s.worked, 0)
	}
	for i := range s.worked {
		s.worked[i] += step
	}
	for len(s.worked) > 0 && s.worked[0] >= s.takes {
		s.longest, s.finished = max(s.longest, now-s.calls[0]), s.finished+1
		s.calls, s.worked = s.calls[1:], s.worked[1:]
	}
}

type servers struct {
	all [4]server
	// to says which server is offered each quarter of the calls.
	to  [4]int
	now time.Duration
}

func newServers(workers int, takes time.Duration) *servers {
	f := &servers{to: [4]int{0, 1, 2, 3}}
	for i := range f.all {
		f.all[i] = server{workers: workers, takes: takes}
	}
	return f
}

// run offers 400 calls a second. A server that has no room passes a call on to the next.
func (f *servers) run(length time.Duration) {
	const step = 10 * time.Millisecond
	for i := range f.all {
		f.all[i].asked, f.all[i].longest = 0, 0
	}
	for end := f.now + length; f.now < end; f.now += step {
		for _, from := range f.to {
			s := &f.all[from]
			for at := from + 1; s.Room() > 0 && len(s.calls) >= s.Room() && at < from+len(f.all); at++ {
				s = &f.all[at%len(f.all)]
			}
			s.calls, s.entered = append(s.calls, f.now), s.entered+1
		}
		for i := range f.all {
			if f.all[i].step(f.now, step); f.now%Tick == 0 {
				f.tick(i)
			}
		}
	}
}

func (f *servers) tick(i int) {
	s := &f.all[i]
	if s.Observe(Sample{Entered: s.entered, Finished: s.finished, Running: len(s.calls), Insisted: s.insisted, Timeout: 30 * time.Second}, Tick); !s.Asking() {
		return
	}
	var reports []Report
	for other := range f.all {
		reports = append(reports, f.all[other].Report())
	}
	s.asked++
	s.Hear(slices.Delete(reports, i, i+1), false)
}

func (f *servers) limited() (which []int) {
	for i := range f.all {
		if f.all[i].Room() > 0 {
			which = append(which, i)
		}
	}
	return which
}

func TestASlowReplicaIsLimitedUntilItIsQuick(t *testing.T) {
	f := newServers(4, 10*time.Millisecond)
	f.run(time.Minute)
	cold := &f.all[0]
	cold.takes = 300 * time.Millisecond
	if f.run(2 * time.Second); !slices.Equal(f.limited(), []int{0}) {
		t.Fatalf("after 2 s, %v are limited", f.limited())
	}
	f.run(15 * time.Second) // for its queue
	before := cold.finished
	if f.run(time.Minute); cold.longest > cold.takes || cold.finished-before < 5*60 {
		t.Errorf("in a minute it served %d calls, and one took %v", cold.finished-before, cold.longest)
	}
	cold.takes = 10 * time.Millisecond
	if f.run(time.Second); len(f.limited()) > 0 {
		t.Errorf("a second after it became quick, %v are limited", f.limited())
	}
}

func TestReplicasThatAreAllSlowAreNotLimitedAndSeldomAsk(t *testing.T) {
	f := newServers(1000, 10*time.Millisecond)
	f.run(time.Minute)
	for i := range f.all {
		f.all[i].takes = 700 * time.Millisecond
	}
	for range time.Minute / Tick {
		if f.run(Tick); len(f.limited()) > 0 {
			t.Fatalf("%v are limited", f.limited())
		}
	}
	if f.run(time.Minute); f.all[0].asked > int(time.Minute/compareEvery) {
		t.Errorf("it asked the others %d times in a minute", f.all[0].asked)
	}
}

func TestASlowReplicaGetsItsCallsBackWhenTheOthersFallBehind(t *testing.T) {
	f := newServers(4, 20*time.Millisecond)
	f.all[0].workers, f.all[0].takes = 1000, 300*time.Millisecond
	if f.run(10 * time.Second); !slices.Equal(f.limited(), []int{0}) {
		t.Fatalf("%v are limited", f.limited())
	}
	for i := 1; i < len(f.all); i++ {
		f.all[i].takes = 40 * time.Millisecond // which serves their own calls and no more
	}
	f.run(10 * time.Second)
	f.run(time.Minute)
	for i := range f.all {
		if longest := f.all[i].longest; longest > time.Second {
			t.Errorf("a call at replica %d took %v, though the four have room for all", i, longest)
		}
	}
}

// While its calls are rising or falling, Little's law misjudges a replica by any factor.
func TestReplicasAreNotLimitedWhenLongCallsMoveBetweenThem(t *testing.T) {
	f := newServers(1000, 2*time.Second)
	for _, to := range [][4]int{{0, 1, 2, 2}, {0, 1, 2, 3}, {0, 0, 0, 0}, {1, 1, 2, 3}, {3, 3, 3, 3}} {
		f.to = to
		for range 30 * time.Second / Tick {
			if f.run(Tick); len(f.limited()) > 0 {
				t.Fatalf("when the calls go to %v, %v are limited", to, f.limited())
			}
		}
	}
}

func TestAReplicaWhoseCallsComeBackIsExcused(t *testing.T) {
	f := newServers(1000, 10*time.Millisecond)
	owner := &f.all[0]
	owner.takes = 500 * time.Millisecond
	if f.run(5 * time.Second); len(f.limited()) != 1 {
		t.Fatalf("%v are limited", f.limited())
	}
	owner.insisted = true
	limited := 0
	for range 10 * time.Minute / Tick {
		f.run(Tick)
		limited += len(f.limited())
	}
	if limited == 0 || limited > 5*mostInsisted {
		t.Errorf("in ten minutes it was limited for %d ticks", limited)
	}
}
