package txn_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/client"
	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/agent/onebox"
	"github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/placewelltest"
	"github.com/placewell/placewell/state"
)

// conflict changes a record that the transaction has read.
func conflict(ctx context.Context) error {
	_, _, err := accounts.Get(ctx, "read")
	return errors.Join(err, add(state.Outside(ctx), "read", 1))
}

// answer writes a 200 with a body, and a header of names and values in turn.
func answer(body string, header ...string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		for field := range slices.Chunk(header, 2) {
			w.Header().Set(field[0], field[1])
		}
		fmt.Fprint(w, body)
	}
}

var endings = []struct {
	name, told string
	commits    int
	end        http.HandlerFunc
}{
	{"success", "done 200 booked", 1, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "booked") }},
	{"no settle token", "done 200", 1, func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, placewell.SettleToken(r)) }},
	{"own refusal", "done 402", 0, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusPaymentRequired) }},
	{"own server error", "done 500", 0, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) }},
	{"gRPC error", "done 200", 0, func(w http.ResponseWriter, _ *http.Request) { w.Header().Set(http.TrailerPrefix+"Grpc-Status", "9") }},
	{"Connect error", "done 200 \x02\x00\x00\x00\x0c{\"error\":{}}", 0, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/connect+json")
		fmt.Fprint(w, "\x02\x00\x00\x00\x0c{\"error\":{}}")
	}},
	{"gRPC error in lower case", "done 200", 0, func(w http.ResponseWriter, _ *http.Request) { w.Header().Set(http.TrailerPrefix+"grpc-status", "9") }},
	{"gRPC success", "done 200", 1, answer("", "Content-Type", "application/grpc+proto", "Grpc-Status", "0")},
	{"gRPC with no status", "aborted 500", 0, answer("", "Content-Type", "application/grpc+proto")},
	{"gRPC-Web success in the header", "done 200", 1, answer("", "Content-Type", "application/grpc-web", "Grpc-Status", "0")},
	{"gRPC-Web trailers in another compression", "aborted 500", 0, answer("\x81\x00\x00\x00\x02zz", "Content-Type", "application/grpc-web")},
	{"Connect success", "done 200 \x02\x00\x00\x00\x02{}", 1, answer("\x02\x00\x00\x00\x02{}", "Content-Type", "application/connect+json")},
	{"Connect with no end", "aborted 500", 0, answer("\x00\x00\x00\x00\x02{}", "Content-Type", "application/connect+json")},
	{"Connect end in another compression", "aborted 500", 0, answer("\x03\x00\x00\x00\x02zz", "Content-Type", "application/connect+json")},
	{"Connect compressed whole", "aborted 500", 0, answer("zz", "Content-Type", "application/connect+json", "Content-Encoding", "br")},
	{"error status after a write", "aborted 500", 0, func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "booked")
		w.WriteHeader(http.StatusConflict)
	}},
	{"error status after another", "aborted 500", 0, func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusCreated)
		w.WriteHeader(http.StatusInternalServerError)
	}},
	{"Fail", "aborted 500", 0, func(w http.ResponseWriter, r *http.Request) { placewell.Fail(w, r, errOwn) }},
	{"panic", "aborted 500", 0, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }},
	{"unseen shortage", "aborted 500", 0, func(_ http.ResponseWriter, r *http.Request) { _ = space.TakeOrAbort(r.Context(), "empty", 1) }},
	{"conflict after a flush", "aborted 409", 0, func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, "booked", conflict(r.Context()), http.NewResponseController(w).Flush())
	}},
	{"refusal after a conflict", "aborted 409", 0, func(w http.ResponseWriter, r *http.Request) {
		http.Error(w, fmt.Sprint(conflict(r.Context())), http.StatusNotFound)
	}},
	{"shortage after a conflict", "aborted 409", 0, func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, conflict(r.Context()), space.TakeOrAbort(r.Context(), "empty", 1))
	}},
	{"seen shortage after a conflict", "aborted 409", 0, func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, conflict(r.Context()), space.TakeOrAbort(r.Context(), "empty", 1), state.Flush(r.Context()))
	}},
	{"Fail after a conflict", "aborted 409", 0, func(w http.ResponseWriter, r *http.Request) {
		placewell.Fail(w, r, errors.Join(errOwn, conflict(r.Context())))
	}},
	{"panic after a conflict", "aborted 409", 0, func(_ http.ResponseWriter, r *http.Request) {
		_ = conflict(r.Context())
		panic(http.ErrAbortHandler)
	}},
	{"long body", "aborted 500", 0, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, 256<<10+1)) }},
	{"hijack", "done 200 true", 1, func(w http.ResponseWriter, _ *http.Request) {
		_, _, err := http.NewResponseController(w).Hijack()
		fmt.Fprint(w, errors.Is(err, http.ErrNotSupported))
	}},
}

func TestAnAtomicRouteCommitsOnlyASuccessAndRunsOnce(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		for i, ending := range endings {
			for _, key := range []string{"", fmt.Sprint("key-", i)} {
				t.Run(ending.name+" "+key, func(t *testing.T) {
					var runs atomic.Int32
					url := p.URL + pathOf(func(w http.ResponseWriter, r *http.Request) {
						runs.Add(1)
						wantError(t, call(r.Context(), far, func(ctx context.Context) error { return add(ctx, t.Name(), 1) }), nil)
						wantError(t, space.Give(r.Context(), t.Name(), 1), nil)
						ending.end(w, r)
					})
					wantTold(t, post(t, url, key), ending.told)
					if key != "" {
						wantTold(t, post(t, url, key), ending.told)
					}
					wantSpace(p.Context(), t, t.Name(), int64(ending.commits))
					wantBalances(p.Context(), t, map[string]int{t.Name(): ending.commits})
					if runs.Load() != 1 {
						t.Errorf("the handler ran %d times", runs.Load())
					}
				})
			}
		}
	})
}

func TestTheGoClientIsToldAbortedAfterALostReply(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		var runs atomic.Int32
		url := p.URL + pathOf(func(w http.ResponseWriter, r *http.Request) {
			runs.Add(1)
			wantError(t, add(r.Context(), "a", 1), nil)
			wantError(t, call(r.Context(), far, func(context.Context) error { return nil }), placewell.ErrUnknown)
			w.WriteHeader(http.StatusCreated)
		})
		p.LoseNextReply(far)
		response, err := (&http.Client{Transport: &client.Transport{}}).Post(url, "", nil)
		if err == nil {
			response.Body.Close()
		}
		if !errors.Is(err, client.ErrAborted) || client.MayHaveRun(err) || errors.Is(err, client.ErrRefused) || runs.Load() != 1 {
			t.Errorf("after %d runs the error is %v", runs.Load(), err)
		}
		wantBalances(p.Context(), t, map[string]int{"a": 0})
	})
}

func TestAGatewayThatDoesNotKnowOfAtomicRoutesIsRefused(t *testing.T) {
	t.Parallel()
	program := must.Have(decl.Compile(modules))(t)
	program.Description.Routes[0].Atomic, program.Description.TellCauses = false, true
	config := onebox.Config{Program: program, Settings: must.Have(settings.Parse(nil, program.Modules))(t)}
	box := must.Have(onebox.Start(t.Context(), config, onebox.Together(len(modules))))(t)
	defer box.Close()
	w := httptest.NewRecorder()
	path := pathOf(func(http.ResponseWriter, *http.Request) { t.Error("the handler ran") })
	box.Gateway.ServeHTTP(w, httptest.NewRequest(http.MethodPost, path, nil))
	if w.Code != http.StatusServiceUnavailable || !strings.Contains(w.Body.String(), "has not begun a transaction") {
		t.Errorf("the client was told %d %s", w.Code, w.Body)
	}
}

// ownClient stays off the default transport, whose connections any test's server closes when it stops.
var ownClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
