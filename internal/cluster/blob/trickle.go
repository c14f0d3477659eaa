package blob

import (
	"os"
	"time"
)

const (
	// piece is how much is taken in between pauses. Smaller ones cost more in wake-ups
	// than they save in delay.
	piece = 256 << 10
	// An executable arrives beside others at up to fastRate bytes a second. At full
	// speed, decrypting and hashing it would take a core. Beside requests it begins at
	// slowRate, and speeds up only if it is large: to all that has come, in each rampTime.
	slowRate, fastRate = 2 << 20, 16 << 20
	rampTime           = 3 * time.Second
)

// trickle writes a file at a limited rate, and sends it to its disk meanwhile, so that
// a log on the same disk never waits for all of it.
type trickle struct {
	file *os.File
	// leastRate is in bytes a second, or 0 for no limit.
	leastRate       float64
	written, passed int64
	rested          time.Time
}

// newTrickle sets no limit for a store's first executable, since nothing serves yet.
func (s *Store) newTrickle(file *os.File) *trickle {
	t := &trickle{file: file, rested: time.Now()}
	if others, _ := os.ReadDir(s.dir); len(others) > 0 {
		if t.leastRate = fastRate; s.BesideRequests {
			t.leastRate = slowRate
		}
	}
	return t
}

func (t *trickle) Write(p []byte) (int, error) {
	n, err := t.file.Write(p)
	t.written += int64(n)
	if fresh := t.written - t.passed; t.leastRate > 0 && fresh >= piece {
		startWriteback(t.file, t.passed, fresh)
		rate := min(max(float64(t.written)/rampTime.Seconds(), t.leastRate), fastRate)
		time.Sleep(time.Duration(float64(fresh)/rate*float64(time.Second)) - time.Since(t.rested))
		t.passed, t.rested = t.written, time.Now()
	}
	return n, err
}
