package kv

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/testing/simnet"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

var crowdedKey = Key{Space: "s"}

// clientOf returns a client that has found a shard, which passes each write to take. It also counts the later searches.
func clientOf(t *testing.T, take func(*Request) error) (_ *Client, searches *atomic.Int64) {
	credential := must.Have(must.Have(pki.NewAuthority())(t).Issue(pki.Store, "test"))(t)
	network, server, mux := simnet.New(1), &rpc.Server{Credential: credential}, rpc.NewMux()
	searches = new(atomic.Int64)
	OpTestify.Handle(mux, func(context.Context, Testimony) (Description, error) {
		searches.Add(1)
		return Description{Group: 1}, nil
	})
	mux.Handle(OpSwap, func(_ context.Context, _ uint16, request, reply []byte) ([]byte, error) {
		var r Request
		return new(Answer).Append(reply), errors.Join(r.Parse(request), take(&r))
	})
	server.Handle(Service, []pki.Role{pki.Store}, mux.Accept)
	t.Cleanup(func() { server.Close() })
	go server.Serve(network.Join(t.Context(), "leader:1", time.Millisecond)) //nolint:errcheck // It ends when the test closes it.
	client := NewClient(&rpc.Dialer{Credential: credential, Network: network.Join(t.Context(), "client", time.Millisecond).Dial}, 1)
	t.Cleanup(client.Close)
	client.SetMap(&Map{Epoch: 1, Shards: [][]string{{"leader:1"}}})
	<-client.routes.Load().links[0].search()
	searches.Store(0)
	return client, searches
}

func TestABusyShardIsNotTakenForALostLeader(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const writes = 20
		var sends atomic.Int64
		client, searches := clientOf(t, func(*Request) error { sends.Add(1); return ErrBusy })
		var all sync.WaitGroup
		for range writes {
			all.Go(func() {
				if _, _, err := client.Swap(t.Context(), Write{Key: crowdedKey, Always: true}); !errors.Is(err, ErrBusy) {
					t.Errorf("a write ended with %v", err)
				}
			})
		}
		time.Sleep(3 * proofTime)
		if err := Admit(t.Context(), client, Critical, crowdedKey); !errors.Is(err, ErrBusy) {
			t.Errorf("new work met %v", err)
		}
		all.Wait()
		if most := int64(writes * RetryTimeout / RetryPause / 2); sends.Load() > most || searches.Load() > 0 {
			t.Errorf("%d writes took %d sends and %d searches", writes, sends.Load(), searches.Load())
		}
		time.Sleep(2 * proofTime)
		must.Pass(t, Admit(t.Context(), client, Sheddable, crowdedKey))
	})
}

func TestAWriteInDoubtIsNeverRefusedAsBusy(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		client, _ := clientOf(t, func(r *Request) error {
			if r.Try == 0 {
				return outcome.ErrUnknown
			}
			return ErrBusy
		})
		_, _, err := client.Swap(t.Context(), Write{Key: crowdedKey, Always: true})
		if !errors.Is(err, outcome.ErrUnknown) || errors.Is(err, outcome.ErrRefused) || errors.Is(err, ErrBusy) {
			t.Errorf("the write ended with %v", err)
		}
	})
}

func TestLargeWritesWaitInTheirClientAndHoldUpNoSmallOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const commit = time.Second
		var held atomic.Int64
		client, _ := clientOf(t, func(r *Request) error {
			if now := held.Add(int64(len(r.Value))); now > maxBytesUnderWay {
				t.Errorf("the shard holds %d MiB", now>>20)
			}
			if len(r.Value) > 0 {
				time.Sleep(commit)
			}
			held.Add(-int64(len(r.Value)))
			return nil
		})
		var all sync.WaitGroup
		value := make([]byte, MaxValue)
		for range 2 * maxBytesUnderWay / MaxValue {
			all.Go(func() {
				if _, _, err := client.Swap(t.Context(), Write{Key: crowdedKey, Always: true, Value: value}); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(commit / 2)
		began := time.Now()
		if _, _, err := client.Swap(t.Context(), Write{Key: crowdedKey, Always: true}); err != nil || time.Since(began) >= commit/2 {
			t.Errorf("a small write took %v, and ended with %v", time.Since(began), err)
		}
		all.Wait()
	})
}

// putLarge makes n of the largest writes at once, and returns their errors.
func putLarge(ctx context.Context, client *Client, n int) error {
	var all sync.WaitGroup
	value, errs := make([]byte, MaxValue), make([]error, n)
	for i := range n {
		all.Go(func() { _, _, errs[i] = client.Swap(ctx, Write{Key: crowdedKey, Always: true, Value: value}) })
	}
	all.Wait()
	return errors.Join(errs...)
}

const largestUnderWay = maxBytesUnderWay / MaxValue

func TestALargeWriteWaitsForAsLongAsItsLineMoves(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const rounds = 5
		var sends atomic.Int64
		client, _ := clientOf(t, func(*Request) error {
			if sends.Add(1) == rounds*largestUnderWay { // The last in line still has time for another try.
				return ErrBusy
			}
			time.Sleep(RetryTimeout / 3)
			return nil
		})
		must.Pass(t, putLarge(t.Context(), client, rounds*largestUnderWay))
	})
}

func TestLargeWritesGiveUpTogetherIfTheirLineStands(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		client, _ := clientOf(t, func(*Request) error { return ErrBusy })
		client.routes.Load().links[0].setServers([]string{"gone:1"}, 2)
		began := time.Now()
		err := putLarge(t.Context(), client, 3*largestUnderWay)
		if took := time.Since(began); !errors.Is(err, outcome.ErrRefused) || took > RetryTimeout+time.Second {
			t.Errorf("the writes took %v, and ended with %v", took, err)
		}
	})
}

func TestAWaitForRoomRefusesNoHigherPriority(t *testing.T) {
	for waiting := Sheddable; waiting <= Critical; waiting++ {
		bubble.Test(t, func(t *testing.T) {
			const writes = 12
			client, _ := clientOf(t, func(*Request) error { time.Sleep(proofTime / 5); return nil })
			// There is room for one write at a time, and only after a long wait.
			room := client.routes.Load().links[0].room
			must.Pass(t, room.Acquire(t.Context(), maxBytesUnderWay))
			time.AfterFunc(2*crowdedAfter, func() { room.Release(largeValue) })
			ctx := context.WithValue(t.Context(), PriorityKey{}, waiting)
			var all sync.WaitGroup
			for range writes {
				all.Go(func() {
					if _, _, err := client.Swap(ctx, Write{Key: crowdedKey, Always: true, Value: make([]byte, largeValue)}); err != nil {
						t.Error(err)
					}
				})
			}
			all.Wait()
			for p := Sheddable; p <= Critical; p++ {
				if err := Admit(t.Context(), client, p, crowdedKey); errors.Is(err, ErrBusy) != (p <= waiting) {
					t.Errorf("while writes of priority %d waited, work of priority %d met %v", waiting, p, err)
				}
			}
		})
	}
}
