package ledger

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
)

var (
	seeds     = flag.Uint64("seeds", 5000, "how many seeds to simulate")
	firstSeed = flag.Uint64("seed", 0, "the first seed")
)

// The simulation sends retries of one key to any number of gateways. Each step
// starts an attempt, moves one on, crashes its gateway, or applies, delays or
// loses one of the writes that are on their way. Meanwhile a program tries to
// settle the key (sweeper_test.go). Then the faults stop.

const (
	simLimit = 30 * time.Second
	simSteps = 120
)

var simRetention = Retention{Answers: 3 * time.Minute, Keys: 24 * time.Hour}

type world struct {
	random  *rand.Rand
	faulty  bool
	now     time.Duration
	record  kv.Record
	written time.Duration
	expiry  kv.Expiry
	tries   []*try
	network []*message
	lastID  uint64

	ran      *try // the attempt that ran the request
	answered bool // a client was given its answer
	stranded bool // a gateway stopped while it held, or might hold, the claim

	sweeper

	// tamper breaks the ledger on purpose.
	tamper    func(*Attempt, *kv.Write)
	violation string
}

// try is an attempt at a gateway.
type try struct {
	*Attempt
	waiting bool
	over    bool
}

type message struct {
	write kv.Write
	from  *try // nil once the sender has stopped waiting
	// swept is the answer, if the write is the program's.
	swept []byte
}

func (w *world) violate(format string, args ...any) {
	if w.violation == "" {
		w.violation = fmt.Sprintf(format, args...)
	}
}

func (w *world) chance(percent int) bool { return w.faulty && w.random.IntN(100) < percent }

func (w *world) begin(fingerprint byte) *try {
	w.lastID++
	t := &try{Attempt: newAttempt(kv.Key{}, Fingerprint{fingerprint}, w.lastID, simLimit, simRetention)}
	w.tries = append(w.tries, t)
	return t
}

func (w *world) step() {
	w.now += time.Duration(w.random.Int64N(int64(6 * time.Second)))
	w.tries = slices.DeleteFunc(w.tries, func(t *try) bool { return t.over })
	switch choice := w.random.IntN(10); {
	case choice == 0 && w.faulty:
		w.begin(byte(w.random.IntN(8) / 7))
	case choice == 1 && w.chance(60):
		w.sweep()
	case choice < 4 && len(w.network) > 0:
		i := w.random.IntN(len(w.network))
		if m := w.network[i]; m.from != nil || !w.chance(70) {
			w.network = slices.Delete(w.network, i, i+1)
			w.deliver(m)
		}
	case len(w.tries) > 0:
		w.advance(w.tries[w.random.IntN(len(w.tries))])
	}
}

func (w *world) advance(t *try) {
	switch {
	case w.chance(2):
		w.stop(t)
	case !t.waiting:
		write := t.next()
		if w.tamper != nil {
			w.tamper(t.Attempt, &write)
		}
		t.waiting = true
		w.network = append(w.network, &message{write: write, from: t})
	case w.chance(30):
		w.detach(t)
		w.reply(t, kv.Record{}, false, outcome.ErrUnknown)
	}
}

func (w *world) detach(t *try) {
	for _, m := range w.network {
		if m.from == t {
			m.from = nil
		}
	}
}

func (w *world) stop(t *try) {
	w.detach(t)
	t.over, w.stranded = true, w.stranded || t.placed || t.waiting
}

func (w *world) deliver(m *message) {
	found, won, err := w.expiry.At(w.record, w.now-w.written), false, error(nil)
	switch {
	case w.chance(10):
		err = outcome.ErrRefused
	case w.chance(10):
		err = outcome.ErrUnknown
	default:
		if won = m.write.Matches(found); won {
			w.checkWrite(m, found)
			w.record = kv.Record{Revision: w.record.Revision + 1, Value: m.write.Value}
			w.written, w.expiry, found = w.now, m.write.Expiry, kv.Record{Revision: w.record.Revision}
		}
		if w.chance(20) {
			err = outcome.ErrUnknown
		}
	}
	if m.from != nil && err != nil {
		w.reply(m.from, kv.Record{}, false, err)
	} else if m.from != nil {
		w.reply(m.from, found, won, nil)
	}
}

// reply does with a result what Ledger and a gateway do.
func (w *world) reply(t *try, r kv.Record, won bool, err error) {
	t.waiting = false
	claiming := t.goal.state == running
	switch decided := t.observe(r, won, err); {
	case !decided && (err == nil || !w.chance(40)):
	case !decided && claiming && t.placed:
		t.release()
	case !decided:
		w.stop(t)
	case claiming && t.verdict.Standing == Claimed && w.chance(50):
		t.release() // every process refused
	case claiming && t.verdict.Standing == Claimed:
		if w.ran != nil {
			w.violate("attempts %d and %d both ran", w.ran.goal.attempt, t.goal.attempt)
		}
		w.ran = t
		t.settle(7, w.ownAnswer(t))
	case claiming:
		t.over = true
		w.check(t)
	default:
		t.over = true
		if t.goal.state == settled {
			if w.answered = t.reached; !t.reached && w.swept == nil {
				w.violate("attempt %d lost its claim", t.goal.attempt)
			}
			if t.reached {
				w.give(t.goal.answer)
			}
		}
	}
}

// check judges what a retry was told.
func (w *world) check(t *try) {
	same := w.ran != nil && w.ran.goal.fingerprint == t.goal.fingerprint
	if t.verdict.Standing == Answered {
		w.give(t.verdict.Answer)
	}
	switch v := t.verdict; {
	case w.swept != nil:
		w.checkSwept(t, same)
	case v.Standing == Answered && (!same || string(v.Answer) != string(w.ran.goal.answer) || v.Version != 7):
		w.violate("attempt %d got a wrong answer: %+v", t.goal.attempt, v)
	case w.answered && !same && v.Standing != Mismatch:
		w.violate("another request was told %+v", v)
	case w.answered && same && v.Standing != Answered && (v.Standing != Unknown || w.now-w.written < simRetention.Answers):
		w.violate("a request that was answered became %+v", v)
	}
}

func (w *world) quiesce() {
	for steps := 0; len(w.tries)+len(w.network) > 0; steps++ {
		if w.step(); steps > 100*simSteps {
			w.violate("attempts do not end")
			return
		}
	}
}

func simulate(seed uint64, tamper func(*Attempt, *kv.Write)) *world {
	return (&world{tamper: tamper}).run(seed)
}

func (w *world) run(seed uint64) *world {
	w.random, w.faulty = rand.New(rand.NewPCG(seed, 0)), true
	for range simSteps {
		w.step()
	}
	w.faulty = false
	w.quiesce()
	w.now += simLimit
	last := w.begin(0)
	w.quiesce()
	if last.verdict.Standing == Running || !w.stranded && !w.answered && w.swept == nil {
		w.violate("after the faults a retry is told %+v", last.verdict)
	}
	w.sweepAtLast()
	return w
}

func TestSimulation(t *testing.T) {
	var answered, stranded int
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		w := simulate(seed, nil)
		if w.violation != "" {
			t.Fatalf("-seed %d: %s", seed, w.violation)
		}
		if w.answered {
			answered++
		} else {
			stranded++
		}
	}
	t.Logf("%d runs ended with an answer, and %d with a key that a stopped gateway held", answered, stranded)
}

func TestSimulationCatchesABrokenLedger(t *testing.T) {
	for name, tamper := range map[string]func(*Attempt, *kv.Write){
		"an unconditional release": func(a *Attempt, w *kv.Write) { w.Always = a.goal.state == released },
		"no tombstone": func(a *Attempt, w *kv.Write) {
			if a.goal.state == released {
				w.Expiry.DeleteAfter = 1
			}
		},
		"claims that lapse": func(a *Attempt, w *kv.Write) {
			if a.goal.state == running {
				w.Expiry.DeleteAfter = simLimit
			}
		},
		"no attempt ids":          func(a *Attempt, w *kv.Write) { a.goal.attempt = 1; *w = a.next() },
		"keys go with the answer": func(_ *Attempt, w *kv.Write) { w.Expiry.DeleteAfter = w.Expiry.TrimAfter },
	} {
		seed := uint64(0)
		for ; seed < 5000 && simulate(seed, tamper).violation == ""; seed++ {
			continue
		}
		if t.Logf("%s: seed %d: %s", name, seed, simulate(seed, tamper).violation); seed == 5000 {
			t.Errorf("%s was not caught", name)
		}
	}
}
