package blob

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/placewell/placewell/internal/base/outcome"
)

// An executable travels compressed, which halves its packets. Those are the part of a rollout that requests feel
// most, since no priority applies to them. A manager compresses it once, and each node passes on the bytes that it got.

const (
	// A larger executable than mostPacked travels as it is, since the compressed bytes are kept in memory, for packedFor.
	mostPacked, packedFor = 128 << 20, 2 * time.Minute
	packWindow            = 1 << 20
	// longestPacking is how long compression may hold up a download, which gets no byte meanwhile. A manager
	// that needs longer is short of CPU, and the executable arrives sooner as it is.
	longestPacking = time.Second
	// unpackCPU is about what it costs to decompress a piece.
	unpackCPU = 270 * time.Microsecond
)

var errNotPacked = errors.New("it has no compressed copy of the executable")

// pieces collects what is written to it. To grow one buffer instead would hold up a node's requests for milliseconds.
type pieces [][]byte

func (p *pieces) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, piece) {
		*p = append(*p, slices.Clone(part))
	}
	return len(data), nil
}

// A deadlineWriter fails once its deadline has passed.
type deadlineWriter struct {
	io.Writer
	deadline time.Time
}

func (w deadlineWriter) Write(data []byte) (int, error) {
	if !time.Now().Before(w.deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return w.Writer.Write(data)
}

// packedCopy holds the compressed bytes of the latest executable. They are empty, but not nil, if they took too long to make.
type packedCopy struct {
	// making is held while they are made.
	making sync.Mutex

	mu     sync.Mutex
	hash   string
	pieces pieces
	expiry *time.Timer
}

func (c *packedCopy) get(hash string) pieces {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.hash != hash {
		return nil
	}
	return c.pieces
}

func (c *packedCopy) set(hash string, packed pieces) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.expiry != nil {
		c.expiry.Stop()
	}
	if c.hash, c.pieces = hash, packed; packed != nil {
		c.expiry = time.AfterFunc(packedFor, func() { c.set("", nil) })
	}
}

// packed returns an executable's compressed bytes, or a refusal. A store that serves beside requests has only those that it was sent.
func (s *Store) packed(hash string) (pieces, error) {
	path, err := s.Path(hash)
	if err != nil {
		return nil, outcome.Refused("%w", errAbsent)
	}
	s.latest.making.Lock()
	defer s.latest.making.Unlock()
	packed := s.latest.get(hash)
	if info, err := os.Stat(path); packed == nil && err == nil && info.Size() <= mostPacked && s.Budget == nil {
		if packed, err = s.pack(hash); err != nil {
			return nil, outcome.Refused("%w", err)
		}
		s.latest.set(hash, packed)
	}
	if len(packed) == 0 {
		return nil, outcome.Refused("%w", errNotPacked)
	}
	return packed, nil
}

// pack compresses an executable. It returns no pieces if that takes too long.
func (s *Store) pack(hash string) (pieces, error) {
	var packed pieces
	encoder, err := zstd.NewWriter(&packed, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(packWindow))
	if err == nil {
		err = errors.Join(s.copyOut(deadlineWriter{encoder, time.Now().Add(s.packWithin)}, hash), encoder.Close())
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return pieces{}, nil
	}
	return packed, err
}

// putPacked is put for compressed bytes, which it keeps to pass on.
func (s *Store) putPacked(ctx context.Context, r io.Reader, hash string) error {
	var packed pieces
	decoder, err := zstd.NewReader(io.TeeReader(io.LimitReader(r, 2*mostPacked), &packed), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(packWindow))
	if err != nil {
		return err
	}
	defer decoder.Close()
	if _, err = s.put(ctx, decoder, hash); err == nil {
		s.latest.set(hash, packed)
	}
	return err
}
