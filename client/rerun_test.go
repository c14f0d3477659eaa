package client_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/client"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func (r *rig) postWith(path, key, token string) error {
	request := must.Get(http.NewRequest(http.MethodPost, r.url+path, strings.NewReader("x")))
	request.Header = http.Header{client.KeyHeader: {key}, "X-Auth-Token": {token}}
	response, err := r.client.Do(request)
	if err == nil {
		response.Body.Close()
	}
	return err
}

func TestARetryWithARefreshedTokenIsUnknown(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, script(none))
	must.Pass(t, r.postWith("/", "mine", "old"))
	if err := r.postWith("/", "mine", "new"); !errors.Is(err, client.ErrUnknown) || r.ran("x") != 1 || r.attempts.Load() != 2 {
		t.Errorf("got %v after %d runs and %d attempts", err, r.ran("x"), r.attempts.Load())
	}
}

func TestARefusalAfterARedirectDoesNotSayThatNothingRan(t *testing.T) {
	t.Parallel()
	for status, runs := range map[string]int{"303": 1, "307": 2} {
		r := newRig(t, time.Nanosecond, script(none, refusal, none))
		err := r.postWith("/?redirect="+status, "", "alice")
		failure, ok := errors.AsType[*client.Error](err)
		if !ok || !errors.Is(err, client.ErrUnknown) || errors.Is(err, client.ErrRefused) {
			t.Fatalf("after a %s: %v", status, err)
		}
		for range 2 {
			must.Pass(t, r.postWith("/?redirect="+status, failure.Key, "alice"))
		}
		if r.ran("x") != runs {
			t.Errorf("with a %s, %d hops got the body, want %d", status, r.ran("x"), runs)
		}
	}
}

func TestHopsShareTheKeyThatTheTransportMade(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, script(none))
	response, err := r.client.Post(r.url+"/?redirect=307", "", strings.NewReader("x"))
	must.Pass(t, err)
	defer response.Body.Close()
	first, second := response.Request.Response.Request.Header.Get(client.KeyHeader), response.Request.Header.Get(client.KeyHeader)
	if response.StatusCode != http.StatusOK || first == "" || second != first {
		t.Errorf("got %s, with the keys %q and %q", response.Status, first, second)
	}
}

// runningUntil is a gateway whose key is running until then.
type runningUntil time.Time

func (end runningUntil) RoundTrip(*http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	if w.Header().Set("Placewell-Outcome", "done"); time.Now().Before(time.Time(end)) {
		w.Header().Set("Placewell-Outcome", "running")
		w.WriteHeader(http.StatusConflict)
	}
	return w.Result(), nil
}

func TestByDefaultALongRequestIsWaitedFor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for patience, want := range map[time.Duration]error{0: nil, time.Minute: client.ErrUnknown} {
			transport := &client.Transport{Base: runningUntil(time.Now().Add(10 * time.Minute)), Patience: patience}
			r := rig{url: "http://gateway.test", client: &http.Client{Transport: transport}}
			if err := r.postWith("/", "", ""); !errors.Is(err, want) {
				t.Errorf("with a patience of %v: got %v, want %v", patience, err, want)
			}
		}
	})
}

// A cuttingProxy answers 504 to the first attempt once its timeout has passed, and passes on the others.
type cuttingProxy struct {
	timeout time.Duration
	gateway http.RoundTripper
}

func (p cuttingProxy) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Header.Get(client.RetryHeader) != "" {
		return p.gateway.RoundTrip(r)
	}
	time.Sleep(p.timeout)
	w := httptest.NewRecorder()
	w.WriteHeader(http.StatusGatewayTimeout)
	return w.Result(), nil
}

func TestAFirstAttemptThatIsCutAfterAMinuteIsRetried(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			timeout, patience time.Duration
			want              error
		}{
			{time.Minute, 0, nil},
			{80 * time.Second, 0, nil},
			{time.Minute, time.Minute, client.ErrUnknown},
			{90 * time.Second, 0, client.ErrUnknown}, // A key that is kept for twice the patience is about to expire.
			{5 * time.Minute, time.Hour, nil},
		} {
			proxy := cuttingProxy{c.timeout, runningUntil(time.Now().Add(10 * time.Minute))}
			r := rig{url: "http://gateway.test", client: &http.Client{Transport: &client.Transport{Base: proxy, Patience: c.patience}}}
			if err := r.postWith("/", "", ""); !errors.Is(err, c.want) {
				t.Errorf("cut after %v, with a patience of %v: got %v, want %v", c.timeout, c.patience, err, c.want)
			}
		}
	})
}
