package placewell_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/placewelltest"
)

// settling is a program whose handler gives the test its token, and then ends as its path says.
type settling struct {
	*placewelltest.Program
	t      *testing.T
	tokens chan string
	resume chan struct{}
}

func startSettling(t *testing.T, options ...placewell.Option) settling {
	s := settling{t: t, tokens: make(chan string, 9), resume: make(chan struct{})}
	serve := func(_ *empty, w http.ResponseWriter, r *http.Request) {
		s.tokens <- placewell.SettleToken(r)
		switch r.PathValue("how") {
		case "fail":
			placewell.Fail(w, r, errors.New("the bank is down"))
		case "panic":
			panic(http.ErrAbortHandler)
		case "late":
			<-r.Context().Done()
		case "wait":
			<-s.resume
		case "huge":
			_, _ = w.Write(make([]byte, 600<<10))
		case "redirect":
			http.Redirect(w, r, "/fail", http.StatusTemporaryRedirect)
		}
	}
	options = append(options, placewell.Route("/{how}", serve), placewell.Route("/brief/{how}", serve, placewell.Timeout(time.Second)))
	front := placewell.Define("front", placewell.New[empty], options...)
	s.Program = placewelltest.Start(t, placewelltest.Together, placewelltest.Config{Modules: []placewell.Module{front}})
	return s
}

func (s settling) post(path, user, want string) {
	s.t.Helper()
	request := must.Get(http.NewRequest(http.MethodPost, s.URL+path, nil))
	request.Header = http.Header{"Idempotency-Key": {path}, "X-User": {user}}
	response, err := http.DefaultClient.Do(request)
	must.Pass(s.t, err)
	defer response.Body.Close()
	body := must.Get(io.ReadAll(response.Body))
	if got := fmt.Sprintf("%s %d %s %s", response.Header.Get("Placewell-Outcome"), response.StatusCode, response.Header.Get("Receipt"), body); !strings.HasPrefix(got, want) {
		s.t.Errorf("%s for %s: got %.200q, want %q", path, user, got, want)
	}
}

func (s settling) settle(token, body string, want bool, wantErr error) {
	s.t.Helper()
	answer := placewell.Answer{Status: 201, Header: http.Header{"receipt": {"7"}, "Content-Length": {"1"}, "Placewell-Outcome": {"failed"}}, Body: []byte(body)}
	if settled, err := placewell.Settle(s.Context(), token, answer); settled != want || !errors.Is(err, wantErr) {
		s.t.Errorf("settling with %q gave %v, %v", body, settled, err)
	}
}

func TestAnUnknownKeyIsSettledOnceAndForItsOwnCaller(t *testing.T) {
	s := startSettling(t)
	for _, path := range []string{"/fail", "/panic", "/brief/late", "/redirect"} {
		s.post(path, "alice", "unknown 504")
		token := <-s.tokens
		if path == "/redirect" {
			s.settle(token, "the first hop", false, nil)
			token = <-s.tokens
		}
		s.settle(token, "booked", true, nil)
		s.settle(token, "booked again", true, nil)
		s.post(path, "alice", "done 201 7 booked")
		s.post(path, "bob", "mismatch 422")
	}
	if len(s.tokens) > 0 {
		t.Error("a retry ran")
	}
}

func TestAJobsFormerRunCannotSettleAKey(t *testing.T) {
	runs := make(chan context.Context)
	s := startSettling(t, placewell.Job("sweeper", func(_ *empty, ctx context.Context) error {
		select {
		case runs <- context.WithoutCancel(ctx):
		case <-ctx.Done():
		}
		return errors.New("it fails, and is started again")
	}))
	former, _ := <-runs, <-runs
	s.post("/fail", "alice", "unknown 504")
	if settled, err := placewell.Settle(former, <-s.tokens, placewell.Answer{Status: 201}); settled || err == nil || !strings.Contains(err.Error(), "taken over") {
		t.Errorf("the former run's Settle gave %v, %v", settled, err)
	}
	s.post("/fail", "alice", "unknown 504")
}

func TestATokenFitsOnlyItsCallersKey(t *testing.T) {
	s := startSettling(t, placewell.CallerHeader("X-User"))
	s.post("/fail", "alice", "unknown 504")
	s.post("/fail", "bob", "unknown 504")
	s.settle(<-s.tokens, "for alice", true, nil)
	s.post("/fail", "bob", "unknown 504")
	s.post("/fail", "alice", "done 201 7 for alice")
}

func TestARequestsOwnAnswerStands(t *testing.T) {
	s := startSettling(t)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		s.post("/wait", "alice", "done 200")
	}()
	token := <-s.tokens
	s.settle(token, "early", false, placewell.ErrStillRunning)
	close(s.resume)
	<-ended
	s.settle(token, "late", false, nil)
	s.post("/wait", "alice", "done 200")

	// This answer has reached its client, although it was too large to store.
	s.post("/huge", "alice", "done 200")
	s.settle(<-s.tokens, "other", false, nil)
	s.post("/huge", "alice", "unknown 504")
}

func TestSettleSaysWhatIsWrong(t *testing.T) {
	s := startSettling(t)
	if got := fetch(t, s.URL+"/fail"); got.outcome != "failed" || <-s.tokens != "" {
		t.Errorf("without a key, got %+v or a token", got)
	}
	s.post("/fail", "alice", "unknown 504")
	token := <-s.tokens
	for _, c := range []struct {
		token  string
		answer placewell.Answer
		want   string
	}{
		{"", placewell.Answer{Status: 200}, "not a token"},
		{token + "AAAA", placewell.Answer{Status: 200}, "not a token"},
		{token[:len(token)-2] + "\n\n", placewell.Answer{Status: 200}, "not a token"},
		{token, placewell.Answer{}, "the status is 0"},
		{token, placewell.Answer{Status: 303}, "the status is 303"},
		{token, placewell.Answer{Status: 204, Body: []byte("x")}, "no body"},
		{token, placewell.Answer{Status: 200, Body: make([]byte, 1<<20)}, "the limit is"},
	} {
		if _, err := placewell.Settle(s.Context(), c.token, c.answer); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
	if _, err := placewell.Settle(t.Context(), token, placewell.Answer{Status: 200}); err == nil {
		t.Error("a context that is not the runtime's was accepted")
	}
	s.post("/fail", "alice", "unknown 504")
}
