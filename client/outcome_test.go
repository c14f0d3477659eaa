package client_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/client"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

func TestAnotherRequestsOutcomeIsNotThisOnes(t *testing.T) {
	for _, others := range []error{client.ErrAborted, client.ErrRefused, client.ErrUnknown} {
		ctx, cancel := context.WithCancelCause(t.Context())
		url, _ := serving(t, func(_ http.ResponseWriter, r *http.Request) {
			cancel(&client.Error{Key: "other", Err: errors.Join(others, io.ErrNoProgress)})
			<-r.Context().Done()
		})
		for _, want := range []error{client.ErrUnknown, client.ErrRefused} { // The second is cancelled before it is sent.
			_, err := new(client.Transport).RoundTrip(must.Get(http.NewRequestWithContext(ctx, http.MethodPost, url, nil))) //nolint:bodyclose // there is no response
			for _, each := range []error{client.ErrAborted, client.ErrRefused, client.ErrUnknown} {
				if errors.Is(err, each) != errors.Is(want, each) || !errors.Is(err, io.ErrNoProgress) {
					t.Errorf("got %v, want it to match its cause and just %v", err, want)
				}
			}
		}
	}
}

func TestABodyThatIsCancelledReportsNoOtherRequestsOutcome(t *testing.T) {
	url, _ := serving(t, func(w http.ResponseWriter, r *http.Request) {
		answering(http.StatusOK, "confirmed, ", outcome, "done")(w, r)
		<-r.Context().Done()
	})
	for _, method := range []string{http.MethodGet, http.MethodPost} {
		ctx, cancel := context.WithCancelCause(t.Context())
		response, err := new(client.Transport).RoundTrip(must.Get(http.NewRequestWithContext(ctx, method, url, nil)))
		must.Pass(t, err)
		cancel(client.ErrAborted)
		if _, err := io.ReadAll(response.Body); errors.Is(err, client.ErrAborted) || !errors.Is(err, client.ErrUnknown) {
			t.Errorf("the body of a %s gave %v", method, err)
		}
		response.Body.Close()
	}
}

func TestAHandshakeThatTimesOutIsTriedAgain(t *testing.T) {
	server := httptest.NewTLSServer(answering(http.StatusOK, "", outcome, "done"))
	defer server.Close()
	paused := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer paused.Close()
	var dialled atomic.Bool
	base := server.Client().Transport.(*http.Transport)
	base.TLSHandshakeTimeout = 200 * time.Millisecond
	base.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if !dialled.Swap(true) {
			address = paused.Addr().String()
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	response, err := (&http.Client{Transport: &client.Transport{Base: base}}).Post(server.URL, "", nil)
	must.Pass(t, err)
	response.Body.Close()
}

// pausing is a base whose process is paused as it gives up.
type pausing struct{ silence }

func (p pausing) RoundTrip(r *http.Request) (*http.Response, error) {
	defer time.Sleep(time.Second)
	return p.silence.RoundTrip(r)
}

func TestAClientsTimeoutIsUnknownAfterAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &http.Client{Transport: &client.Transport{Base: pausing{}}, Timeout: time.Second}
		_, err := c.Post("http://gateway.example/book", "", strings.NewReader("x")) //nolint:bodyclose // there is no response
		if err == nil || errors.Is(err, client.ErrRefused) || errors.Is(err, client.ErrAborted) {
			t.Fatalf("got %v", err)
		}
		if errors.Is(err, client.ErrUnknown) {
			err = nil
		}
		knownbug.Expect(t, "client-timeout-hides-unknown", err)
	})
}
