package client_test

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/client"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// breakingGateway leaves its second request unanswered, and closes that connection after a while.
type breakingGateway struct {
	after    time.Duration
	requests atomic.Int32
}

func (g *breakingGateway) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		for in := bufio.NewReader(far); ; {
			r, err := http.ReadRequest(in)
			if err != nil {
				return
			}
			_, _ = io.Copy(io.Discard, r.Body)
			if g.requests.Add(1) == 2 {
				time.Sleep(g.after)
				return
			}
			_, _ = io.WriteString(far, "HTTP/1.1 204 No Content\r\nPlacewell-Outcome: done\r\n\r\n")
		}
	}()
	return near, nil
}

func TestGosTransportResendsNoKeyAfterThePatience(t *testing.T) {
	for _, c := range []struct {
		after time.Duration
		body  string
		sends int32
		want  error
	}{
		{80 * time.Second, "order", 2, nil},
		{170 * time.Second, "order", 1, client.ErrUnknown},
		{170 * time.Second, "", 1, client.ErrUnknown},
	} {
		bubble.Test(t, func(t *testing.T) {
			g := &breakingGateway{after: c.after}
			base := &http.Transport{DialContext: g.dial}
			defer base.CloseIdleConnections()
			post := func(body string) error {
				response, err := (&http.Client{Transport: &client.Transport{Base: base}}).Post("http://gateway.test", "text/plain", strings.NewReader(body))
				if err == nil {
					response.Body.Close()
				}
				return err
			}
			if err := post("first"); err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
			err := post(c.body)
			if sends := g.requests.Load() - 1; !errors.Is(err, c.want) || sends != c.sends {
				t.Errorf("%+v: got %v after %d sends", c, err, sends)
			}
		})
	}
}

func TestARetryWhoseConnectionComesAfterThePatienceIsNotSent(t *testing.T) {
	for wait, want := range map[time.Duration]error{30 * time.Second: nil, 7 * time.Hour: client.ErrUnknown} {
		bubble.Test(t, func(t *testing.T) {
			g, dials := new(breakingGateway), 0
			g.requests.Store(1) // The first request is then the one that is left unanswered.
			base := &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				if dials++; dials == 2 {
					time.Sleep(wait)
				}
				return g.dial(ctx, network, address)
			}}
			defer base.CloseIdleConnections()
			response, err := (&http.Client{Transport: &client.Transport{Base: base}}).Post("http://gateway.test", "text/plain", strings.NewReader("order"))
			if err == nil {
				response.Body.Close()
			}
			if sends := g.requests.Load() - 1; !errors.Is(err, want) || (sends == 1) != (want != nil) {
				t.Errorf("with a connection after %v, got %v after %d sends", wait, err, sends)
			}
		})
	}
}
