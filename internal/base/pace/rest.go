package pace

import "time"

// stint is how long background work goes on between rests.
const stint = 500 * time.Microsecond

// Rester breaks one goroutine's long work into stints, so that it keeps neither a core
// nor Go's collector waiting. The zero value begins with a rest.
type Rester struct{ rested time.Time }

// Rested returns a Rester that begins with a stint.
func Rested() Rester { return Rester{time.Now()} }

// Rest sleeps if a stint is over, for that many times its length.
func (r *Rester) Rest(times float64) {
	if worked := time.Since(r.rested); worked >= stint {
		time.Sleep(time.Duration(times * float64(min(worked, 2*stint))))
		r.rested = time.Now()
	}
}
