package synth

import (
	"context"
	"net/http"
	"sync"
	"syscall"
	"time"
)

// The ways in which a release can be bad.
const (
	// Fails answers 500, and runs nothing.
	Fails = "fails"
	// WrongAnswers answers 200 with a wrong price.
	WrongAnswers = "wrong_answers"
	// WrongWrites stores a wrong value in a field that no answer shows.
	WrongWrites = "wrong_writes"
	// Slow waits, so that a request takes Factor times as long.
	Slow = "slow"
	// Costly computes, so that a process uses Factor times the CPU.
	Costly = "costly"
	// Leaks keeps ever more memory.
	Leaks = "leaks"
)

// OnPurpose is the body of the answers that a release which Fails gives.
const OnPurpose = "this release fails on purpose"

// Underpricing is what a release with WrongAnswers takes off a price.
const Underpricing = 10

// Flaw is what is wrong with a bad release. Its methods do nothing on a nil Flaw.
type Flaw struct {
	How string
	// Percent is the share of requests that fail, are wrong or are slow.
	Percent         float64
	Factor, MiBPerS float64

	once sync.Once
	leak illness
	burn burner
}

// strikes reports whether a request suffers in that way.
func (f *Flaw) strikes(how, id string) bool {
	return f != nil && f.How == how && float64(basis.text(id).text("|fail")>>32%10_000) < 100*f.Percent
}

// Answer returns a method's Answer as the release gives it.
func (f *Flaw) Answer(m *Method) func(http.ResponseWriter, *http.Request) error {
	return func(w http.ResponseWriter, r *http.Request) error {
		if _, id := parameters(r.URL.RawQuery); f.strikes(Fails, id) {
			http.Error(w, OnPurpose, http.StatusInternalServerError)
			return nil
		}
		return m.answer(w, r, f)
	}
}

// enter runs a request, and returns its price too.
func (f *Flaw) enter(ctx context.Context, m *Method, key int64, id string) (Reply, int64, error) {
	price := 100 + key%900
	if f.strikes(WrongAnswers, id) {
		price -= Underpricing
	}
	if !f.strikes(Slow, id) {
		reply, err := m.Enter(ctx, key, id)
		return reply, price, err
	}
	began := time.Now()
	reply, err := m.Enter(ctx, key, id)
	if err == nil {
		err = Sleep(ctx, time.Duration((f.Factor-1)*float64(time.Since(began))))
	}
	return reply, price, err
}

// waste is what each run of a method costs in a release that Leaks or is Costly.
func (f *Flaw) waste() {
	if f == nil {
		return
	}
	f.once.Do(func() { f.leak.MiBPerS = f.MiBPerS })
	switch f.How {
	case Leaks:
		f.leak.grow()
	case Costly:
		work(f.burn.steps(f.Factor-1), 1)
	}
}

// burner spreads extra work evenly over the runs of methods. It measures the process's CPU, since
// the runtime's part of that depends on the placement and the load.
type burner struct {
	mu      sync.Mutex
	perStep float64 // in nanoseconds
	// The present period began at since, when the process had used cpu. It has had runs, of each steps.
	since      time.Time
	cpu        time.Duration
	runs, each int
}

const burnPeriod = 250 * time.Millisecond

// steps returns the work that adds a share to what the process would otherwise use.
func (b *burner) steps(share float64) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.perStep == 0 {
		b.perStep, b.since, b.cpu = timeOfStep(), time.Now(), processCPU()
	}
	if b.runs > 0 && time.Since(b.since) >= burnPeriod {
		cpu := processCPU()
		own := float64(cpu-b.cpu)/float64(b.runs)/b.perStep - float64(b.each)
		b.since, b.cpu, b.runs, b.each = time.Now(), cpu, 0, int(share*max(own, 0))
	}
	b.runs++
	return b.each
}

// timeOfStep takes the best of several tries, since any may be interrupted.
func timeOfStep() float64 {
	const steps = 20_000
	best := time.Hour
	for range 5 {
		began := time.Now()
		work(steps, 1)
		best = min(best, time.Since(began))
	}
	return float64(max(best, 1)) / steps
}

func processCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it cannot fail for this process
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
