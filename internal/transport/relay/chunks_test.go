package relay

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/buffer"
)

// ragged gives reads of every size.
type ragged struct {
	from   io.Reader
	random *rand.Rand
}

func (r ragged) Read(p []byte) (int, error) {
	return r.from.Read(p[:min(len(p), 1+r.random.IntN(1<<r.random.IntN(19)))])
}

// A readerStream drops what it is written.
type readerStream struct{ from io.Reader }

func (readerStream) WriteAfter(_, _ []byte) error { return nil }

func (s readerStream) Swap(spent []byte) ([]byte, error) {
	room := buffer.Grow(spent[:0], 256<<10)
	n, err := s.from.Read(room[:cap(room)])
	return room[:n], err
}

// upload returns the body of a request whose stream is from.
func upload(ctx context.Context, from io.Reader) *body {
	return newBody(ctx, &Exchange{stream: readerStream{from}}, new(http.Request))
}

func TestABodyArrivesHoweverItIsCut(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		sent := make([]byte, random.IntN(1<<20))
		_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(sent)
		var wire []byte
		err := sendData(ragged{bytes.NewReader(sent[:len(sent)/8]), random}, seed%2 == 0, func(head, data []byte) error {
			wire = append(append(wire, head...), data...)
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		wire = appendChunk(appendChunk(wire, chunkData, nil), chunkData, sent[len(sent)/8:])
		wire = appendChunk(wire, chunkEnd, appendHeader(nil, http.Header{"Sum": {"1"}}))

		whole := upload(t.Context(), ragged{bytes.NewReader(wire), random})
		got, err := io.ReadAll(ragged{whole, rand.New(rand.NewPCG(seed, 1))})
		if err != nil || !bytes.Equal(got, sent) || whole.request.Trailer.Get("Sum") != "1" {
			t.Fatalf("seed %d: %d bytes of %d, trailer %v, %v", seed, len(got), len(sent), whole.request.Trailer, err)
		}
		got, err = io.ReadAll(upload(t.Context(), ragged{bytes.NewReader(wire[:random.IntN(len(wire))]), random}))
		if !errors.Is(err, io.ErrUnexpectedEOF) || !bytes.HasPrefix(sent, got) {
			t.Fatalf("seed %d: a body that was cut short gave %d bytes, %v", seed, len(got), err)
		}
	}
}

func TestDataThatHasArrivedIsOneChunkAndWaitsForNoMore(t *testing.T) {
	wire := appendChunk(appendChunk(appendChunk(nil, chunkData, []byte("a")), chunkData, []byte("bc")), chunkData, []byte("def"))
	chunks := chunkReader{from: readerStream{bytes.NewReader(wire[:len(wire)-1])}}
	if _, payload, err := chunks.next(); string(payload) != "abc" || err != nil || chunks.atHand() {
		t.Errorf("got %q, %v", payload, err)
	}
}

func TestAnOversizedChunkIsNotWaitedFor(t *testing.T) {
	chunks := chunkReader{from: readerStream{bytes.NewReader(appendNumber([]byte{chunkData}, maxChunk+1))}}
	if _, _, err := chunks.next(); err == nil || errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("got %v", err)
	}
}

func TestAWaitingReadIsInterrupted(t *testing.T) {
	for _, want := range []error{http.ErrBodyReadAfterClose, context.Canceled} {
		bubble.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			silent, client := io.Pipe()
			defer client.Close()
			b := upload(ctx, silent)
			go func() {
				if synctest.Wait(); errors.Is(want, context.Canceled) {
					cancel()
				} else {
					b.Close()
				}
			}()
			if _, err := b.Read(make([]byte, 1)); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		})
	}
}
