package rpc

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestASlowNameServerDelaysOnlyTheFirstDials(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const lookupTime, patience = 5 * time.Second, 2 * time.Second
		type answer struct {
			ips []netip.Addr
			err error
		}
		answers := make(chan answer, 1)
		cache := &nameCache{lookUp: func(context.Context, string, string) ([]netip.Addr, error) {
			time.Sleep(lookupTime)
			a := <-answers
			return a.ips, a.err
		}}
		resolve := func(want string, takes time.Duration) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			began := time.Now()
			ips, err := cache.resolve(ctx, "m1")
			if fmt.Sprint(ips) != want || (err == nil) != (ips != nil) || time.Since(began) != takes {
				t.Errorf("got %v and %v after %v, want %s after %v", ips, err, time.Since(began), want, takes)
			}
		}
		arrives := func(a answer) {
			answers <- a
			time.Sleep(lookupTime)
		}
		resolve("[]", patience)
		arrives(answer{ips: []netip.Addr{netip.MustParseAddr("192.0.2.1")}})
		resolve("[192.0.2.1]", freshWait)
		arrives(answer{ips: []netip.Addr{netip.MustParseAddr("192.0.2.2")}})
		resolve("[192.0.2.2]", freshWait)
		arrives(answer{err: &net.DNSError{IsTimeout: true}})
		resolve("[192.0.2.2]", freshWait)
		arrives(answer{err: &net.DNSError{IsNotFound: true}})
		resolve("[]", patience)
		arrives(answer{err: &net.DNSError{IsNotFound: true}})
	})
}

func TestADialTriesEachAddressOfAHostInEitherFamily(t *testing.T) {
	listener := must.Have(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer listener.Close()
	cache := &nameCache{lookUp: func(context.Context, string, string) ([]netip.Addr, error) {
		return []netip.Addr{netip.MustParseAddr("127.0.9.9"), netip.MustParseAddr("::ffff:127.0.0.1")}, nil
	}}
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	for from, want := range map[string]string{"127.0.9.1": "127.0.9.1", "::1": "127.0.0.1"} {
		conn := must.Have(cache.dial(t.Context(), netip.MustParseAddr(from), "m1:"+port))(t)
		conn.Close()
		if got := conn.LocalAddr().(*net.TCPAddr).IP.String(); got != want {
			t.Errorf("a member on %s dialled from %s", from, got)
		}
	}
}
