package placewell_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/placewelltest"
)

type answer struct {
	status             int
	outcome, retryable string
}

func fetch(t testing.TB, url string) answer {
	t.Helper()
	response, err := http.Get(url)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	return answer{response.StatusCode, response.Header.Get("Placewell-Outcome"), response.Header.Get("Placewell-Retryable")}
}

func TestOutcomes(t *testing.T) {
	// The outer method hides what became of the inner call, unless n is 1.
	hide := module(outer, func(ctx context.Context, n int) (int, error) {
		if _, err := inner.Call(ctx, n); n == 1 {
			return 0, err
		}
		return 0, errors.New("something went wrong")
	})
	front := placewell.Define("front", placewell.New[empty], placewell.Route("GET /{how}", func(_ *empty, w http.ResponseWriter, r *http.Request) {
		_, err := outer.Call(r.Context(), len(r.FormValue("show")))
		switch r.PathValue("how") {
		case "fail":
			placewell.Fail(w, r, err)
		case "panic":
			panic(err)
		case "error":
			w.WriteHeader(http.StatusBadGateway)
		}
	}))
	everywhere(t, func(t *testing.T, p *program) {
		none := func(placewelltest.Named) {}
		for _, c := range []struct {
			path  string
			fault func(placewelltest.Named)
			want  answer
		}{
			{"/fail", none, answer{500, "failed", ""}},
			{"/panic", none, answer{500, "failed", ""}},
			{"/error", none, answer{502, "done", ""}},
			{"/fail?show=1", p.RefuseNext, answer{500, "failed", "true"}},
			{"/fail", p.LoseNextReply, answer{504, "unknown", ""}},
			{"/panic", p.LoseNextReply, answer{504, "unknown", ""}},
			{"/error", p.LoseNextReply, answer{504, "unknown", ""}},
			{"/cope", p.LoseNextReply, answer{200, "done", ""}},
		} {
			c.fault(inner)
			if got := fetch(t, p.URL+c.path); got != c.want {
				t.Errorf("%s: got %v, want %v", c.path, got, c.want)
			}
		}
	}, front, hide, module(inner, func(context.Context, int) (int, error) { return 0, nil }))
}

func TestAHandlerThatFailsDuringACallIsUnknown(t *testing.T) {
	started, release := make(chan struct{}), make(chan struct{})
	front := placewell.Define("front", placewell.New[empty], placewell.Route("GET /{when}", func(_ *empty, w http.ResponseWriter, r *http.Request) {
		returned := make(chan struct{})
		go func() {
			defer close(returned)
			_, _ = outer.Call(r.Context(), 0)
		}()
		if <-started; r.PathValue("when") == "after" {
			release <- struct{}{}
			<-returned
		}
		placewell.Fail(w, r, errors.New("another part went wrong"))
	}))
	everywhere(t, func(t *testing.T, p *program) {
		for range 2 { // the first call is sampled, and takes another path
			if got, want := fetch(t, p.URL+"/during"), (answer{504, "unknown", ""}); got != want {
				t.Errorf("during the call: got %v, want %v", got, want)
			}
			release <- struct{}{}
			if got, want := fetch(t, p.URL+"/after"), (answer{500, "failed", ""}); got != want {
				t.Errorf("after the call: got %v, want %v", got, want)
			}
		}
	}, front, module(outer, func(context.Context, int) (int, error) {
		started <- struct{}{}
		<-release
		return 0, nil
	}))
}

func TestAKeyedStreamThatAMoveEndsIsNotReplayedAsWhole(t *testing.T) {
	serve := func(_ *empty, w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/event-stream")
		fmt.Fprint(w, "the first part")
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	}
	front := placewell.Define("front", placewell.New[empty], placewell.Route("POST /", serve))
	p := placewelltest.Start(t, placewelltest.Shifting, placewelltest.Config{Modules: []placewell.Module{front}})
	for _, want := range []string{"done, unexpected EOF", "unknown, <nil>"} {
		request := must.Get(http.NewRequest(http.MethodPost, p.URL, nil))
		request.Header.Set("Idempotency-Key", "k")
		response, err := http.DefaultClient.Do(request)
		must.Pass(t, err)
		_, err = io.ReadAll(response.Body)
		response.Body.Close()
		if got := fmt.Sprint(response.Header.Get("Placewell-Outcome"), ", ", err); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestOnlyAHandlerHasTheServersContextValues(t *testing.T) {
	has := func(ctx context.Context) bool { return ctx.Value(http.ServerContextKey) != nil }
	look := placewell.Method[int, bool]("back.Look")
	back := placewell.Define("back", placewell.New[empty],
		placewell.Bind(look, func(_ *empty, ctx context.Context, _ int) (bool, error) { return has(ctx), nil }))
	front := placewell.Define("front", placewell.New[empty], placewell.Route("/", func(_ *empty, _ http.ResponseWriter, r *http.Request) {
		if inMethod, err := look.Call(r.Context(), 0); !has(r.Context()) || inMethod || err != nil {
			t.Errorf("in the handler %v, and in a method %v, %v", has(r.Context()), inMethod, err)
		}
	}))
	placewelltest.Run(t, placewelltest.Config{Modules: []placewell.Module{front, back}}, func(t *testing.T, p *placewelltest.Program) {
		if got := fetch(t, p.URL); got.outcome != "done" {
			t.Error(got)
		}
	})
}

func TestAMoveBreaksOffOnlyTheStreamsThatItCancels(t *testing.T) {
	serve := func(_ *empty, w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/"+r.PathValue("type"))
		fmt.Fprint(w, "hello ")
		w.(http.Flusher).Flush()
		if r.PathValue("type") == "event-stream" {
			<-r.Context().Done()
		} else {
			<-placewell.Draining(r.Context())
		}
		fmt.Fprint(w, "goodbye")
	}
	var group sync.WaitGroup
	for kind, want := range map[string]error{"event-stream": io.ErrUnexpectedEOF, "plain": nil} {
		front := placewell.Define("front", placewell.New[empty], placewell.Route("GET /{type}", serve))
		p := placewelltest.Start(t, placewelltest.Shifting, placewelltest.Config{Modules: []placewell.Module{front}})
		group.Go(func() {
			response, err := http.Get(p.URL + "/" + kind)
			if err != nil {
				t.Error(err)
				return
			}
			defer response.Body.Close()
			if body, err := io.ReadAll(response.Body); string(body) != "hello goodbye" || !errors.Is(err, want) {
				t.Errorf("%s: got %q, %v", kind, body, err)
			}
		})
	}
	group.Wait()
}

func TestARouteMayNameTheKeyOfAMethodThatItCalls(t *testing.T) {
	owner := placewell.Define("owner", placewell.New[empty], placewell.BindKeyed(inner,
		func(_ *empty, _ context.Context, n int) (int, error) { return n, nil }, strconv.Itoa))
	front := placewell.Define("front", placewell.New[empty], placewell.Route("GET /{n}", func(_ *empty, w http.ResponseWriter, r *http.Request) {
		w.WriteHeader(must.Get(inner.Call(r.Context(), must.Get(strconv.Atoi(r.PathValue("n"))))))
	}, placewell.KeyParamOf(inner, "n")))
	everywhere(t, func(t *testing.T, p *program) {
		for status := 200; status < 204; status++ {
			if got := fetch(t, fmt.Sprint(p.URL, "/", status)); got != (answer{status, "done", ""}) {
				t.Errorf("key %d gave %v", status, got)
			}
		}
	}, front, owner)
}
