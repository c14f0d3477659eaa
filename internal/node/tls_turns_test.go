package node

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http/httptest"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/rawsock"
)

func oneTurn() *tlsTurns {
	return &tlsTurns{cores: 1, free: 1, tight: func() bool { return false }}
}

// A busy node runs a goroutine some milliseconds after it has been woken.
func TestABusyNodeSoonGivesAPoolItsConnections(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		turns, began := newTLSTurns(1, func() bool { return false }), time.Now()
		var handshakes sync.WaitGroup
		for range 128 {
			handshakes.Go(func() {
				if _, err := turns.take(); err != nil {
					t.Error(err)
					return
				}
				time.Sleep(10 * time.Millisecond)
				turns.giveBack(time.Millisecond)
			})
		}
		handshakes.Wait()
		if took := time.Since(began); took > 400*time.Millisecond {
			t.Errorf("128 handshakes took %v", took)
		}
	})
}

func TestTLSHandshakesGiveWayOnlyInAnOverload(t *testing.T) {
	for tight, want := range map[bool]struct {
		done int32
		took time.Duration
	}{false: {2000, 2500 * time.Millisecond}, true: {200, time.Second}} {
		bubble.Test(t, func(t *testing.T) {
			turns, began := newTLSTurns(1, func() bool { return tight }), time.Now()
			var done atomic.Int32
			var handshakes sync.WaitGroup
			for range 2000 {
				handshakes.Go(func() {
					if _, err := turns.take(); err == nil {
						time.Sleep(time.Millisecond)
						done.Add(1)
						turns.giveBack(time.Millisecond)
					}
				})
			}
			time.Sleep(crowdTime / 2)
			early := turns.crowded()
			time.Sleep(crowdTime)
			if early || !turns.crowded() {
				t.Errorf("crowded is %t and then %t", early, turns.crowded())
			}
			handshakes.Wait()
			if took := time.Since(began); (took-want.took).Abs() > want.took/20 || done.Load()/10 != want.done/10 || turns.crowded() {
				t.Errorf("with tight set to %t, %d handshakes were done in %v", tight, done.Load(), took)
			}
		})
	}
}

func TestTheNewestTLSHandshakeGoesFirstAndTheOldestIsDropped(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		turns := oneTurn()
		must.Have(turns.take())(t)
		var served, dropped []int
		for i := range waitersPerCore + 1 {
			go func() {
				if _, err := turns.take(); err != nil {
					dropped = append(dropped, i)
					return
				}
				served = append(served, -i)
				turns.pass()
			}()
			synctest.Wait()
		}
		turns.pass()
		synctest.Wait()
		if len(served) != waitersPerCore || !slices.IsSorted(served) || !slices.Equal(dropped, []int{0}) {
			t.Errorf("%d were served, newest first is %t, and %v were dropped", len(served), slices.IsSorted(served), dropped)
		}
	})
}

func TestNoClientKeepsOrWastesATurn(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells that a client has left")
	}
	example := httptest.NewTLSServer(nil)
	example.Close()
	turns := oneTurn()
	listener := turns.listen(rawsock.Listener{Listener: must.Have(net.Listen("tcp", "127.0.0.1:0"))(t)}, example.TLS)
	defer listener.Close()
	counts := func(free, waiting int) func() bool {
		return func() bool {
			turns.mu.Lock()
			defer turns.mu.Unlock()
			return turns.free == free && len(turns.waiters) == waiting
		}
	}
	shake := func(config *tls.Config) (net.Conn, <-chan error) {
		client, server := must.Have(net.Dial("tcp", listener.Addr().String()))(t), must.Have(listener.Accept())(t)
		t.Cleanup(func() { client.Close(); server.Close() })
		result := make(chan error, 1)
		go func() { _ = tls.Client(client, config).Handshake() }()
		go func() { result <- server.(*tls.Conn).Handshake() }()
		return client, result
	}

	must.Have(turns.take())(t)
	client, result := shake(&tls.Config{InsecureSkipVerify: true})
	must.Eventually(t, "a handshake waits", counts(0, 1))
	must.Pass(t, client.(*net.TCPConn).SetLinger(10)) // so that Close waits until the server knows
	client.Close()
	turns.pass()
	if err := <-result; !errors.Is(err, errClientLeft) {
		t.Errorf("the handshake of a client that had left ended with %v", err)
	}

	_, result = shake(&tls.Config{InsecureSkipVerify: true, NextProtos: []string{"unknown"}})
	if err := <-result; err == nil {
		t.Error("a handshake for an unknown protocol succeeded")
	}

	stalled := make(chan struct{})
	shake(&tls.Config{InsecureSkipVerify: true, VerifyConnection: func(tls.ConnectionState) error {
		close(stalled)
		<-t.Context().Done()
		return nil
	}})
	<-stalled
	_, result = shake(&tls.Config{InsecureSkipVerify: true})
	must.Pass(t, <-result)
	must.Eventually(t, "the turn is free", counts(1, 0))
}
