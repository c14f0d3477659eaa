package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/client"
	"github.com/placewell/placewell/placewelltest"
)

// A fault is what the network does to one attempt.
type fault int

const (
	none         fault = iota
	dropRequest        // the connection breaks before the gateway hears
	dropReply          // it breaks after the gateway has answered
	cutReply           // it breaks in the middle of the answer
	proxyTimeout       // a proxy answers 504 after passing the request on
	refusal            // the request is refused, as by a gateway without a lease
	faults
)

// padding makes an answer long enough to be cut.
var padding = strings.Repeat(".", 20<<10)

// rig is a real gateway behind a faulty network.
type rig struct {
	url      string
	client   *http.Client
	attempts atomic.Int32

	mu   sync.Mutex
	runs map[string]int // by the request's body
}

func (r *rig) Serve(w http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	r.mu.Lock()
	r.runs[string(body)]++
	r.mu.Unlock()
	if status, err := strconv.Atoi(request.URL.Query().Get("redirect")); err == nil {
		http.Redirect(w, request, "/next", status)
		return
	}
	switch string(body) {
	case "fail":
		placewell.Fail(w, request, placewell.ErrRefused)
	case "unknown":
		<-request.Context().Done()
	default:
		fmt.Fprint(w, padding, string(body))
	}
}

func (r *rig) ran(body string) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.runs[body]
}

// newRig starts a rig in which next gives the fault of each attempt, counted from 0.
func newRig(t *testing.T, patience time.Duration, next func(attempt int) fault) *rig {
	return newRigOver(t, (*httptest.Server).Start, patience, next)
}

func startHTTP2(s *httptest.Server) {
	s.EnableHTTP2 = true
	s.StartTLS()
}

func newRigOver(t *testing.T, start func(*httptest.Server), patience time.Duration, next func(attempt int) fault) *rig {
	r := &rig{runs: map[string]int{}}
	module := placewell.Define("app", func(context.Context) (*rig, error) { return r, nil },
		placewell.Route("/", (*rig).Serve), placewell.Route("/hurried", (*rig).Serve, placewell.Timeout(time.Second)))
	gateway, _ := url.Parse(placewelltest.Start(t, placewelltest.Together, placewelltest.Config{Modules: []placewell.Module{module}}).URL)
	proxy := httputil.NewSingleHostReverseProxy(gateway)
	network := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		switch next(int(r.attempts.Add(1)) - 1) {
		case none:
			proxy.ServeHTTP(w, request)
		case dropReply:
			proxy.ServeHTTP(httptest.NewRecorder(), request)
			fallthrough
		case dropRequest:
			panic(http.ErrAbortHandler)
		case cutReply:
			proxy.ServeHTTP(cutWriter{w}, request)
		case proxyTimeout:
			proxy.ServeHTTP(httptest.NewRecorder(), request)
			w.WriteHeader(http.StatusGatewayTimeout)
		case refusal:
			w.Header().Set("Placewell-Outcome", "refused")
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	start(network)
	t.Cleanup(network.Close)
	r.url, r.client = network.URL, &http.Client{Transport: &client.Transport{Base: network.Client().Transport, Patience: patience}}
	return r
}

type cutWriter struct{ http.ResponseWriter }

func (w cutWriter) Write(p []byte) (int, error) {
	_, _ = w.ResponseWriter.Write(p[:len(p)/2])
	w.ResponseWriter.(http.Flusher).Flush()
	panic(http.ErrAbortHandler)
}

// script gives the faults in order, and then the last for ever.
func script(list ...fault) func(int) fault {
	return func(attempt int) fault { return list[min(attempt, len(list)-1)] }
}

// post sends a body that can be read only once.
func (r *rig) post(path, body string) (status int, answer string, err error) {
	response, err := r.client.Post(r.url+path, "text/plain", io.MultiReader(strings.NewReader(body)))
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return response.StatusCode, string(text), err
}

func TestEachRequestRunsOnceAndIsAnswered(t *testing.T) {
	t.Parallel()
	t.Run("over HTTP/1", func(t *testing.T) { sendThroughFaults(t, (*httptest.Server).Start) })
	t.Run("over one HTTP/2 connection", func(t *testing.T) { sendThroughFaults(t, startHTTP2) })
}

func sendThroughFaults(t *testing.T, start func(*httptest.Server)) {
	t.Parallel()
	r := newRigOver(t, start, 0, func(attempt int) fault {
		if random := rand.New(rand.NewPCG(1, uint64(attempt))); random.IntN(3) == 0 {
			return fault(random.IntN(int(faults)))
		}
		return none
	})
	const senders, each = 20, 20
	var group sync.WaitGroup
	for sender := range senders {
		group.Go(func() {
			for i := range each {
				body := fmt.Sprint(sender, "/", i)
				if _, answer, err := r.post("/", body); err != nil || answer != padding+body || r.ran(body) != 1 {
					t.Errorf("%s ran %d times, and got %d bytes and %v", body, r.ran(body), len(answer), err)
				}
			}
		})
	}
	group.Wait()
	if r.attempts.Load() < senders*each*5/4 {
		t.Errorf("only %d attempts: the faults did not strike", r.attempts.Load())
	}
}

func TestErrorSaysWhetherAnythingRan(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		faults []fault
		want   error
		runs   int
	}{
		"only refusals": {[]fault{none, refusal}, client.ErrRefused, 0},
		// The connection is a reused one, so Go's transport resends unasked.
		"a lost reply, then refusals":      {[]fault{none, dropReply, refusal}, client.ErrUnknown, 1},
		"a proxy's timeout, then refusals": {[]fault{none, proxyTimeout, refusal}, client.ErrUnknown, 1},
		"an answer that is always cut":     {[]fault{none, cutReply}, client.ErrUnknown, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 500*time.Millisecond, script(c.faults...))
			if _, _, err := r.post("/", "warm"); err != nil {
				t.Fatal(err)
			}
			_, _, err := r.post("/", "x")
			failure, ok := errors.AsType[*client.Error](err)
			if !ok || failure.Key == "" || !errors.Is(err, c.want) ||
				errors.Is(err, client.ErrRefused) == errors.Is(err, client.ErrUnknown) {
				t.Errorf("got %v, want only %v, with a key", err, c.want)
			}
			if r.ran("x") != c.runs {
				t.Errorf("it ran %d times, want %d", r.ran("x"), c.runs)
			}
		})
	}
}

func TestWhatRanInPartIsNotRunAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, script(none))
	if status, _, err := r.post("/", "fail"); status != http.StatusInternalServerError || err != nil || r.attempts.Load() != 1 {
		t.Errorf("a failure: %d and %v after %d attempts", status, err, r.attempts.Load())
	}
	if _, _, err := r.post("/hurried", "unknown"); !errors.Is(err, client.ErrUnknown) || r.ran("unknown") != 1 {
		t.Errorf("a timeout: %v after %d runs", err, r.ran("unknown"))
	}
}

func TestKeys(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, script(none))
	send := func(method, key, body string) (status int, sentKey string) {
		request, _ := http.NewRequest(method, r.url, strings.NewReader(body))
		if key != "" {
			request.Header.Set(client.KeyHeader, key)
		}
		response, err := r.client.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if request.Header.Get(client.KeyHeader) != key {
			t.Error("the caller's request was changed")
		}
		return response.StatusCode, response.Request.Header.Get(client.KeyHeader)
	}
	if _, key := send(http.MethodGet, "", ""); key != "" {
		t.Errorf("a GET had the key %q", key)
	}
	if _, key := send(http.MethodDelete, "", ""); key == "" {
		t.Error("a DELETE had no key")
	}
	send(http.MethodPost, "mine", "a")
	if send(http.MethodPost, "mine", "a"); r.ran("a") != 1 {
		t.Errorf("with the caller's key, it ran %d times", r.ran("a"))
	}
	if status, _ := send(http.MethodPost, "mine", "b"); status != http.StatusUnprocessableEntity {
		t.Errorf("a key that was used: %d", status)
	}
	if status, _ := send(http.MethodPost, `"unclosed`, "c"); status != http.StatusBadRequest {
		t.Errorf("a malformed key: %d", status)
	}
	if _, _, err := r.post("/", strings.Repeat("x", 9<<20)); !errors.Is(err, client.ErrRefused) {
		t.Errorf("a body that is too large: %v", err)
	}
}

func TestFailureToConnect(t *testing.T) {
	t.Parallel()
	untrusted := httptest.NewTLSServer(http.NotFoundHandler())
	defer untrusted.Close()
	gone := httptest.NewServer(http.NotFoundHandler())
	gone.Close()
	for address, retried := range map[string]bool{untrusted.URL: false, gone.URL: true} {
		var dials atomic.Int32
		base := &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			dials.Add(1)
			return new(net.Dialer).DialContext(ctx, network, address)
		}}
		r := rig{url: address, client: &http.Client{Transport: &client.Transport{Base: base, Patience: time.Second}}}
		if _, _, err := r.post("/", "x"); !errors.Is(err, client.ErrRefused) || dials.Load() > 1 != retried {
			t.Errorf("%s: %v after %d dials", address, err, dials.Load())
		}
	}
}
