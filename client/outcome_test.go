package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/client"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/bubble"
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

func TestARequestMayHaveRunIfItsClientTimesOutInAPause(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := &http.Client{Transport: &client.Transport{Base: pausing{}}, Timeout: time.Second}
		_, err := c.Post("http://gateway.example/book", "", strings.NewReader("x")) //nolint:bodyclose // there is no response
		if _, ours := errors.AsType[*client.Error](err); err == nil || ours || !client.MayHaveRun(err) {
			t.Errorf("want the client's own timeout, which may have run, and got %v", err)
		}
	})
}

func TestOnlyAProofSaysThatARequestHasNotRun(t *testing.T) {
	post := func(ctx context.Context, handler http.HandlerFunc) error {
		server := httptest.NewServer(handler)
		defer server.Close()
		request := must.Get(http.NewRequestWithContext(ctx, http.MethodPost, server.URL, nil))
		_, err := (&http.Client{Transport: &client.Transport{Patience: time.Millisecond}}).Do(request) //nolint:bodyclose // it is closed after an error
		if err == nil {
			t.Fatal("the request did not fail")
		}
		return err
	}
	refused := post(t.Context(), answering(503, "", outcome, "refused"))
	redirected := post(t.Context(), answering(307, "", outcome, "done", "Location", "/again"))
	cancelled, cancel := context.WithCancelCause(t.Context())
	for name, c := range map[string]struct {
		err  error
		want bool
	}{
		"a refusal":                {refused, false},
		"a wrapped refusal":        {fmt.Errorf("booking: %w", refused), false},
		"an abort":                 {post(t.Context(), answering(409, "", outcome, "aborted", "Placewell-Retryable", "true")), false},
		"an unknown outcome":       {post(t.Context(), answering(504, "", outcome, "unknown")), true},
		"too many redirects":       {redirected, true},
		"a malformed redirect":     {post(t.Context(), answering(307, "", outcome, "done", "Location", "http://[")), true},
		"a refusal and some other": {errors.Join(refused, redirected), true},
		"another request's refusal": {post(cancelled, func(_ http.ResponseWriter, r *http.Request) {
			cancel(refused)
			<-r.Context().Done()
		}), true},
	} {
		if client.MayHaveRun(c.err) != c.want {
			t.Errorf("MayHaveRun of %s is %t: %v", name, !c.want, c.err)
		}
	}
}
