package blob

import (
	"context"
	"io"
	"net/netip"
	"os"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
)

const (
	// piece is how much is moved between pauses. Its packets arrive in one burst, behind which requests
	// queue. A stream gives its sender credit for no less.
	piece = 64 << 10
	// writebackStep is how much is sent to the disk at a time.
	writebackStep = 4 * piece
	// pieceCPU is about what it costs to decrypt, hash and write a piece, and networkCPU what
	// it costs a small virtual machine to receive one from another.
	pieceCPU, networkCPU = 250 * time.Microsecond, 750 * time.Microsecond
	// piecePause keeps a manager to 64 MiB a second, so that a log on the same disk is not held up.
	piecePause = time.Millisecond
)

// A Budget shares out the CPU that a machine's requests can spare.
type Budget interface {
	Spend(cpu time.Duration)
	// Wait returns once more work may be done, or ctx ends.
	Wait(ctx context.Context)
}

// trickle writes a file piece by piece, and sends it to its disk meanwhile, so that
// a log on the same disk never waits for all of it.
type trickle struct {
	file                    *os.File
	pause                   func()
	written, paused, passed int64
}

func (s *Store) newTrickle(ctx context.Context, file *os.File) *trickle {
	return &trickle{file: file, pause: func() {
		if s.Budget == nil {
			sleep.For(ctx, piecePause)
			return
		}
		s.Budget.Spend(pieceCPU)
		s.Budget.Wait(ctx)
	}}
}

func (t *trickle) Write(p []byte) (int, error) {
	n, err := t.file.Write(p)
	t.written += int64(n)
	if fresh := t.written - t.passed; fresh >= writebackStep {
		startWriteback(t.file, t.passed, fresh)
		t.passed = t.written
	}
	for t.written-t.paused >= piece {
		t.paused += piece
		t.pause()
	}
	return n, err
}

// receivingCPU returns what the network adds to the cost of a piece from an address.
func receivingCPU(source string) time.Duration {
	if address, err := netip.ParseAddrPort(source); err == nil && address.Addr().IsLoopback() {
		return 0
	}
	return networkCPU
}

// A chargedReader charges cpu for each piece to a budget, if there is one. The trickle then rests for it.
type chargedReader struct {
	io.Reader
	budget Budget
	cpu    time.Duration
}

func (r chargedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if r.budget != nil {
		r.budget.Spend(r.cpu * time.Duration(n) / piece)
	}
	return n, err
}

// A chargedWriter charges what it sends to a budget, if there is one. It goes at its receiver's
// pace, and the machine's other background work gives way to it.
type chargedWriter struct {
	io.Writer
	budget Budget
}

func (w chargedWriter) Write(p []byte) (int, error) {
	if w.budget != nil {
		w.budget.Spend((pieceCPU + networkCPU) * time.Duration(len(p)) / piece)
	}
	return w.Writer.Write(p)
}
