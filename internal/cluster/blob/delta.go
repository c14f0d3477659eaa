package blob

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A machine that serves one executable is sent the next as its compressed difference from that base. As with
// the packed bytes, a manager makes it once, and each node passes on what it got (journal/quieter-rollouts.md).

const (
	// mostCompared bounds both executables, since a manager holds them in memory while it compares them.
	mostCompared = 64 << 20
	// patchCPU is about what it costs to decompress a piece of a difference, and to read the base's and add it.
	patchCPU = 150 * time.Microsecond
	// A stream sends windowPieces before it waits for credit. They would arrive in one burst, and at
	// every machine at once, so they leave windowPause apart.
	windowPieces, windowPause = 4, 30 * time.Millisecond
)

var errNoDelta = errors.New("it has no difference between these executables")

// A change names an executable, and a base that its asker holds.
type change struct{ Hash, Base string }

func (c change) key() string { return c.Hash + c.Base }

// sendDelta handles downloadDelta.
func (s *Store) sendDelta(ctx context.Context, c change) (none, error) {
	delta := s.delta(c)
	if len(delta) == 0 {
		return none{}, outcome.Refused("%w", errNoDelta)
	}
	w := chargedWriter{rpc.StreamOf(ctx), s.Budget}
	for i, part := range delta {
		if i > 0 && i < windowPieces {
			sleep.For(ctx, windowPause)
		}
		if _, err := w.Write(part); err != nil {
			return none{}, err
		}
	}
	return none{}, nil
}

// delta returns the compressed difference, if there is one. A store that serves beside requests has only the one that it was sent.
func (s *Store) delta(c change) pieces {
	s.latestDelta.making.Lock()
	defer s.latestDelta.making.Unlock()
	delta := s.latestDelta.get(c.key())
	if delta == nil && s.Budget == nil && s.comparable(c.Hash) && s.comparable(c.Base) {
		// After an error the asker tries the other forms, which report it.
		delta, _ = s.pack(func(w io.Writer) error {
			base, baseErr := s.read(c.Base)
			executable, err := s.read(c.Hash)
			if err := errors.Join(baseErr, err); err != nil {
				return err
			}
			return writeDifference(w, base, executable)
		})
		s.latestDelta.set(c.key(), delta)
	}
	return delta
}

func (s *Store) comparable(hash string) bool {
	size, err := s.size(hash)
	return err == nil && size <= mostCompared
}

func (s *Store) read(hash string) ([]byte, error) {
	size, err := s.size(hash)
	if err != nil {
		return nil, err
	}
	content := bytes.NewBuffer(make([]byte, 0, size))
	err = s.copyOut(content, hash)
	return content.Bytes(), err
}

// fetchDelta makes an executable from its base and their difference, which it keeps to pass on.
func (s *Store) fetchDelta(ctx context.Context, conn *rpc.Conn, c change, source string) error {
	path, err := s.Path(c.Base)
	if err != nil {
		return err
	}
	base, err := os.Open(path)
	if err != nil {
		return err
	}
	defer base.Close()
	_ = s.onDisk(func() error { return startReading(base) }) // It is only read later, then.
	stream, err := downloadDelta.Open(ctx, conn, c)
	if err != nil {
		return err
	}
	defer stream.Close()
	delta, err := unpack(chargedReader{impatientReader{stream, conn}, s.Budget, receivingCPU(source) + unpackCPU}, func(difference io.Reader) error {
		_, err := s.put(ctx, chargedReader{newPatcher(difference, base), s.Budget, patchCPU}, c.Hash)
		return err
	})
	if err == nil {
		s.latestDelta.set(c.key(), delta)
	}
	return err
}
