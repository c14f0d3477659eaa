package rpc

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
)

func TestEveryCallerGetsItsOwnReply(t *testing.T) {
	sizes := []int{0, 1, 128, maxPayload - 1, maxPayload, maxPayload + 1, 3 * maxPayload, 1 << 20}
	eachNetwork(t, func(t *testing.T, network string) {
		conn, _ := connect(t, network, echo)
		var callers sync.WaitGroup
		for seed := range uint64(8) {
			callers.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 30 {
					request := randomBytes(random, sizes[random.IntN(len(sizes))])
					reply, err := conn.Call(t.Context(), 1, request, []byte("kept"))
					if err != nil || !bytes.Equal(reply, append([]byte("kept"), request...)) {
						t.Errorf("seed %d: sent %d bytes, got %d and %v", seed, len(request), len(reply), err)
					}
				}
			})
		}
		callers.Wait()
		if n := conn.InFlight(); n != 0 {
			t.Errorf("%d calls are still in flight", n)
		}
	})
}

func TestAHandlerMayAskForRoom(t *testing.T) {
	conn, _ := connect(t, "unix", func(ctx context.Context, op uint16, request, reply []byte) ([]byte, error) {
		size := int(op) * len(request)
		if reply = RoomFor(ctx, reply, size); len(reply) != 0 || cap(reply) < size {
			t.Errorf("for %d bytes it has %d, and room for %d", size, len(reply), cap(reply))
		}
		return append(reply, bytes.Repeat(request, int(op))...), nil
	})
	for _, times := range []int{1, 5000, 0, 60_000} {
		if got := must.Get(conn.Call(t.Context(), uint16(times), []byte("abc"), nil)); !bytes.Equal(got, bytes.Repeat([]byte("abc"), times)) {
			t.Errorf("a reply of %d bytes is wrong", len(got))
		}
	}
}

func TestAConnectionGivesLargeBuffersBack(t *testing.T) {
	conn, _ := connect(t, "tcp", echo)
	for _, size := range []int{1 << 20, 1} {
		must.Get(conn.Call(t.Context(), 0, make([]byte, size), nil))
	}
	conn.Close()
	if out := conn.out; max(cap(out.queue), cap(out.batch), cap(out.socket.records)) > keptCapacity {
		t.Errorf("it keeps %d, %d and %d bytes", cap(out.queue), cap(out.batch), cap(out.socket.records))
	}
}

// A worker is always found, however many calls wait for one that comes after them.
func TestCallsMayWaitForEachOther(t *testing.T) {
	const calls = 3000
	var begun, callers sync.WaitGroup
	begun.Add(calls)
	conn, _ := connect(t, "unix", func(context.Context, uint16, []byte, []byte) ([]byte, error) {
		begun.Done()
		begun.Wait()
		return nil, nil
	})
	for range calls {
		callers.Go(func() {
			if _, err := conn.Call(t.Context(), 0, nil, nil); err != nil {
				t.Error(err)
			}
		})
	}
	callers.Wait()
}

func TestStreamsCarryBothDirections(t *testing.T) {
	eachNetwork(t, func(t *testing.T, network string) {
		conn, _ := connect(t, network, func(ctx context.Context, _ uint16, request, _ []byte) ([]byte, error) {
			stream := StreamOf(ctx)
			_, err := io.Copy(stream, stream)
			return request, err
		})
		stream := must.Get(conn.Open(t.Context(), 1, []byte("result")))
		defer stream.Close()
		sent := randomBytes(rand.New(rand.NewPCG(1, 0)), 10*window+5)
		go func() {
			_, _ = stream.Write(sent)
			_ = stream.CloseWrite()
		}()
		if got, err := io.ReadAll(stream); err != nil || !bytes.Equal(got, sent) {
			t.Fatalf("got %d of %d bytes, and %v", len(got), len(sent), err)
		}
		if result, err := stream.Result(); string(result) != "result" || err != nil {
			t.Fatalf("the result is %q, %v", result, err)
		}
	})
}

// However a server stops, a refused call never ran and an answered one ran once.
// After a Shutdown no call is unknown.
func TestOutcomesAreTrueWhenAServerStops(t *testing.T) {
	eachNetwork(t, func(t *testing.T, network string) {
		for round := range 20 {
			gentle := round%2 == 0
			var runs [1 << 16]atomic.Int32
			var next, total atomic.Int32
			busy := make(chan struct{})
			conn, server := connect(t, network, func(_ context.Context, op uint16, _, _ []byte) ([]byte, error) {
				if runs[op].Add(1); total.Add(1) == int32(1+10*round) {
					close(busy)
				}
				return nil, nil
			})
			var results sync.Map
			var callers sync.WaitGroup
			for range 16 {
				callers.Go(func() {
					for op := next.Add(1); int(op) < len(runs); op = next.Add(1) {
						_, err := conn.Call(t.Context(), uint16(op), nil, nil)
						if results.Store(op, err); err != nil {
							return
						}
					}
				})
			}
			if <-busy; !gentle {
				server.Close()
			}
			if err := server.Shutdown(t.Context()); err != nil {
				t.Fatal(err)
			}
			callers.Wait()
			for op, result := range results.Range {
				err, _ := result.(error)
				switch ran := runs[op.(int32)].Load(); {
				case err == nil && ran == 1:
				case errors.Is(err, outcome.ErrRefused) && ran == 0:
				case errors.Is(err, outcome.ErrUnknown) && ran <= 1 && !gentle:
				default:
					t.Errorf("round %d: a call ran %d times and ended with %v", round, ran, err)
				}
			}
		}
	})
}
