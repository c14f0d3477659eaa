package blob

import (
	"context"
	"errors"
	"io"
	"os"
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

// pieces collects what is written to it, and fills each piece before the next. To grow one buffer instead would hold up a node's requests for milliseconds.
type pieces [][]byte

func (p *pieces) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		if len(*p) == 0 || len((*p)[len(*p)-1]) == piece {
			*p = append(*p, make([]byte, 0, piece))
		}
		last := &(*p)[len(*p)-1]
		n := min(len(rest), piece-len(*last))
		*last, rest = append(*last, rest[:n]...), rest[n:]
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

// packedCopy holds the compressed bytes of the latest executable, or difference. They are empty, but not nil, if they took too long to make.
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
	size, err := s.size(hash)
	if err != nil {
		return nil, outcome.Refused("%w", errAbsent)
	}
	s.latest.making.Lock()
	defer s.latest.making.Unlock()
	packed := s.latest.get(hash)
	if packed == nil && size <= mostPacked && s.Budget == nil {
		if packed, err = s.pack(func(w io.Writer) error { return s.copyOut(w, hash) }); err != nil {
			return nil, outcome.Refused("%w", err)
		}
		s.latest.set(hash, packed)
	}
	if len(packed) == 0 {
		return nil, outcome.Refused("%w", errNotPacked)
	}
	return packed, nil
}

// pack compresses what write writes. It returns no pieces if that takes too long.
func (s *Store) pack(write func(io.Writer) error) (pieces, error) {
	var packed pieces
	encoder, err := zstd.NewWriter(&packed, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(packWindow))
	if err == nil {
		err = errors.Join(write(deadlineWriter{encoder, time.Now().Add(s.packWithin)}), encoder.Close())
	}
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return pieces{}, nil
	case err != nil:
		return nil, err
	}
	return packed, nil
}

// unpack has read read what r decompresses to, and returns the compressed bytes.
func unpack(r io.Reader, read func(io.Reader) error) (pieces, error) {
	var packed pieces
	decoder, err := zstd.NewReader(io.TeeReader(io.LimitReader(r, 2*mostPacked), &packed), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(packWindow))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	err = read(decoder)
	return packed, err
}

// putPacked is put for compressed bytes, which it keeps to pass on.
func (s *Store) putPacked(ctx context.Context, r io.Reader, hash string) error {
	packed, err := unpack(r, func(r io.Reader) error {
		_, err := s.put(ctx, r, hash)
		return err
	})
	if err == nil {
		s.latest.set(hash, packed)
	}
	return err
}
