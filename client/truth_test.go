package client_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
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

// serving starts a server that gives each request to the next handler, and all later ones to the last.
func serving(t *testing.T, handlers ...http.HandlerFunc) (url string, requests *atomic.Int32) {
	requests = new(atomic.Int32)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handlers[min(int(requests.Add(1)), len(handlers))-1](w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL, requests
}

// answering takes headers as name, value, name, value.
func answering(status int, body string, headers ...string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		for i := 0; i < len(headers); i += 2 {
			w.Header().Set(headers[i], headers[i+1])
		}
		w.WriteHeader(status)
		fmt.Fprint(w, body)
		w.(http.Flusher).Flush()
	}
}

func postTo(url string) (string, error) {
	response, err := (&http.Client{Transport: &client.Transport{}}).Post(url, "", nil)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return fmt.Sprint(response.StatusCode, " ", string(body), response.Trailer.Get("Problem")), err
}

const outcome, digest = "Placewell-Outcome", "Placewell-Head-Digest"

func TestOnlyTheSameAnswerIsResumed(t *testing.T) {
	broken := func(w http.ResponseWriter, r *http.Request) {
		answering(201, "confirmed, ", outcome, "done", digest, "a")(w, r)
		panic(http.ErrAbortHandler)
	}
	replay := func(status int, body, head string) http.HandlerFunc {
		return answering(status, body, outcome, "done", digest, head, "Placewell-Original-Version", "1", http.TrailerPrefix+"Problem", ", late")
	}
	url, _ := serving(t, broken, replay(201, "confirmed, paid", "a"))
	if got := must.Have(postTo(url))(t); got != "201 confirmed, paid, late" {
		t.Errorf("the resumed answer is %q", got)
	}
	for name, other := range map[string]http.HandlerFunc{
		"status": replay(410, "confirmed, paid", ""), "body": replay(201, "cancelled, free", "a"),
		"header": replay(201, "confirmed, paid", "b"), "shorter body": replay(201, "conf", "a"),
	} {
		url, _ := serving(t, broken, other)
		if got, err := postTo(url); !errors.Is(err, client.ErrUnknown) {
			t.Errorf("with another %s, got %q, %v", name, got, err)
		}
	}
}

func TestAProxysErrorIsNotFinal(t *testing.T) {
	for _, status := range []int{408, 499, 500, 520, 524} {
		url, _ := serving(t, answering(status, ""), answering(201, "made", outcome, "done"))
		if got, err := postTo(url); got != "201 made" {
			t.Errorf("after a proxy's %d, got %q, %v", status, got, err)
		}
	}
}

func TestNothingAfterARedirectSaysThatNothingWasDone(t *testing.T) {
	for name, hop := range map[string]http.HandlerFunc{
		"failed":   answering(500, "", outcome, "failed"),
		"rejected": answering(400, "", outcome, "refused", "Placewell-Retryable", "false"),
		"mismatch": answering(422, "", outcome, "mismatch", "Placewell-Mismatch", "request"),
		"proxy":    answering(429, ""),
	} {
		url, _ := serving(t, answering(303, "", outcome, "done", "Location", "/receipt"), hop)
		if got, err := postTo(url); !errors.Is(err, client.ErrUnknown) {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
}

func TestAnotherSiteIsSentNothingTwice(t *testing.T) {
	for name, fault := range map[string]http.HandlerFunc{
		"504": answering(504, ""), "break": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
	} {
		// The first booking leaves a connection, on which Go's transport would resend by itself.
		site, bookings := serving(t, answering(201, ""), fault, answering(201, ""))
		url, _ := serving(t, answering(307, "", outcome, "done", "Location", site))
		must.Have(postTo(url))(t)
		if _, err := postTo(url); !errors.Is(err, client.ErrUnknown) || bookings.Load() != 2 {
			t.Errorf("after a %s, got %v and %d bookings", name, err, bookings.Load())
		}
	}
}

func TestAnotherSiteIsSentNoEmptyRequestTwice(t *testing.T) {
	for _, body := range []io.Reader{nil, http.NoBody, strings.NewReader("")} {
		site, bookings := serving(t, answering(201, ""), func(_ http.ResponseWriter, r *http.Request) {
			if r.ContentLength != 0 || r.Header.Get(client.KeyHeader) == "" { // Some sites refuse a chunked body.
				t.Errorf("a %T came with the length %d and %v", body, r.ContentLength, r.Header)
			}
			panic(http.ErrAbortHandler)
		}, answering(201, ""))
		url, _ := serving(t, answering(307, "", outcome, "done", "Location", site))
		c := &http.Client{Transport: new(client.Transport)}
		first := must.Have(c.Post(url, "", body))(t) //nolint:bodyclose // it is closed below
		must.Have(io.ReadAll(first.Body))(t)         // This leaves a connection.
		must.Pass(t, first.Body.Close())
		if first.Request.Header.Get(client.KeyHeader) == "" {
			t.Errorf("the response's request has %v", first.Request.Header)
		}
		if _, err := c.Post(url, "", body); !errors.Is(err, client.ErrUnknown) || bookings.Load() != 2 { //nolint:bodyclose // there is no response
			t.Errorf("with a %T, got %v and %d bookings", body, err, bookings.Load())
		}
	}
}

// silence is a base that never gets an answer.
type silence struct{}

func (silence) RoundTrip(r *http.Request) (*http.Response, error) {
	<-r.Context().Done()
	time.Sleep(time.Millisecond) // Closing a connection takes a moment.
	return nil, cmp.Or(r.Body.Close(), r.Context().Err())
}

func TestAClientsTimeoutIsUnknown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := &http.Client{Transport: &client.Transport{Base: silence{}}, Timeout: time.Second}
		_, err := c.Post("http://gateway.example/book", "", strings.NewReader("x")) //nolint:bodyclose // there is no response
		if failure, ok := errors.AsType[*client.Error](err); !ok || failure.Key == "" || !errors.Is(err, client.ErrUnknown) {
			t.Errorf("got %v", err)
		}
	})
}

// A caller may reuse its request's memory once it has the response, as connect-go does.
func TestAnAnswerIsResumedAfterItsRequestIsReleased(t *testing.T) {
	url, _ := serving(t, func(w http.ResponseWriter, r *http.Request) {
		answering(201, "confirmed, ", outcome, "done")(w, r)
		panic(http.ErrAbortHandler)
	}, func(w http.ResponseWriter, r *http.Request) {
		answering(201, "confirmed, "+string(must.Get(io.ReadAll(r.Body))), outcome, "done", "Placewell-Original-Version", "1")(w, r)
	})
	order := []byte("tea")
	response, err := (&http.Client{Transport: new(client.Transport)}).Post(url, "", bytes.NewReader(order))
	must.Pass(t, err)
	defer response.Body.Close()
	copy(order, "ale")
	if got, err := io.ReadAll(response.Body); err != nil || string(got) != "confirmed, tea" {
		t.Errorf("got %q and %v", got, err)
	}
}

func TestABodyThatIsTooLargeToKeepIsSentByGetBody(t *testing.T) {
	const size = 9 << 20
	url, _ := serving(t, func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, must.Get(io.Copy(io.Discard, r.Body))) })
	for _, declared := range []int64{size, -1} {
		request := must.Have(http.NewRequestWithContext(t.Context(), http.MethodPut, url, bytes.NewReader(make([]byte, size))))(t)
		request.ContentLength = declared
		response, err := new(client.Transport).RoundTrip(request)
		must.Pass(t, err)
		if got := must.Have(io.ReadAll(response.Body))(t); response.Body.Close() != nil || string(got) != fmt.Sprint(size) {
			t.Errorf("with the length %d, %s bytes arrived", declared, got)
		}
	}
}
