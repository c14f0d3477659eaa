package rpc

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func TestTriedWritesAreConsumedInOrder(t *testing.T) {
	eachNetwork(t, func(t *testing.T, network string) {
		begin := make(chan struct{})
		conn, _ := connect(t, network, func(ctx context.Context, _ uint16, _, reply []byte) ([]byte, error) {
			<-begin
			err := Consume(ctx, func(b []byte) error { reply = append(reply, b...); return nil })
			if errors.Is(err, io.EOF) {
				err = nil
			}
			return reply, err
		})
		stream := must.Get(conn.Open(t.Context(), 1, nil))
		defer stream.Close()
		random := rand.New(rand.NewPCG(2, 2))
		var sent []byte
		for b := randomBytes(random, 1000); stream.TryWrite(b); b = randomBytes(random, 1000) {
			if sent = append(sent, b...); len(sent) > window {
				t.Fatal("more than a window was taken while nothing was read")
			}
		}
		close(begin)
		for range 100 {
			b := randomBytes(random, random.IntN(maxPayload+5000))
			if sent = append(sent, b...); !stream.TryWrite(b) {
				must.Get(stream.Write(b))
			}
		}
		if err := stream.CloseWrite(); err != nil {
			t.Fatal(err)
		}
		if got := must.Get(stream.Result()); !bytes.Equal(got, sent) {
			t.Errorf("the %d bytes consumed are not the %d sent", len(got), len(sent))
		}
	})
}

func TestConsumeEndsWithItsFirstError(t *testing.T) {
	conn, _ := connect(t, "pipe", func(ctx context.Context, _ uint16, _, _ []byte) ([]byte, error) {
		return nil, Consume(ctx, func(b []byte) error {
			if len(b) > 0 {
				return errors.New("unwanted")
			}
			return nil
		})
	})
	stream := must.Get(conn.Open(t.Context(), 1, nil))
	defer stream.Close()
	stream.TryWrite([]byte{1})
	if _, err := stream.Result(); err == nil || !strings.Contains(err.Error(), "unwanted") {
		t.Errorf("got %v", err)
	}
}
