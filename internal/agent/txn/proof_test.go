package txn_test

import (
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/placewelltest"
	"github.com/placewell/placewell/state"
)

var dates = state.NewTable[time.Time]("dates")

func TestARejectedWriteFailsItsTransaction(t *testing.T) {
	longKey := strings.Repeat("k", 2000)
	cancelled := func(write step) step {
		return func(ctx context.Context) error {
			ctx, cancel := context.WithCancel(ctx)
			cancel()
			return write(ctx)
		}
	}
	writes := map[string]step{
		"long key":         func(ctx context.Context) error { return accounts.Put(ctx, longKey, 1) },
		"long deletion":    func(ctx context.Context) error { return accounts.Delete(ctx, longKey) },
		"long insertion":   func(ctx context.Context) error { return accounts.Insert(ctx, longKey, 1) },
		"far date":         func(ctx context.Context) error { return dates.Put(ctx, "d", time.Unix(1<<40, 0)) },
		"negative give":    func(ctx context.Context) error { return space.Give(ctx, "s", -1) },
		"negative take":    func(ctx context.Context) error { return space.TakeOrAbort(ctx, "s", -1) },
		"cancelled put":    cancelled(putA),
		"cancelled update": cancelled(addToA),
		"cancelled take":   cancelled(func(ctx context.Context) error { return space.Take(ctx, "s", 0) }),
		"settle": func(ctx context.Context) error {
			_, err := placewell.Settle(ctx, "k1."+strings.Repeat("A", 43), placewell.Answer{Status: http.StatusOK})
			return err
		},
	}
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		for name, write := range writes {
			ignored := func(ctx context.Context) error {
				_ = write(ctx)
				return nil
			}
			for _, part := range []step{ignored, inFar(ignored)} {
				var flushed error
				err := state.Atomically(p.Context(), inTurn(addToA, part, func(ctx context.Context) error {
					flushed = state.Flush(ctx)
					return nil
				}))
				if err == nil || flushed == nil {
					t.Errorf("%s: Flush gave %v, and Atomically %v", name, flushed, err)
				}
			}
		}
		wantBalances(p.Context(), t, map[string]int{"a": 0})
	})
}

func TestAMethodThatEndsItsGoroutineFailsItsTransaction(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		exit := func(context.Context) error {
			runtime.Goexit()
			return nil
		}
		err := state.Atomically(p.Context(), func(ctx context.Context) error {
			onAnotherGoroutine(func() { _ = call(ctx, far, inTurn(addToA, exit)) })
			return nil
		})
		if err == nil {
			t.Error("the transaction committed")
		}
		wantBalances(p.Context(), t, map[string]int{"a": 0})
	})
}

func TestAHandlerWhoseClientHasLeftCommitsNothing(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		waiting, leave := context.WithCancel(t.Context())
		path := pathOf(func(w http.ResponseWriter, r *http.Request) {
			wantError(t, addToA(r.Context()), nil)
			leave()
			<-r.Context().Done()
			w.WriteHeader(http.StatusOK)
		})
		_, err := ownClient.Do(must.Get(http.NewRequestWithContext(waiting, http.MethodPost, p.URL+path, nil))) //nolint:bodyclose // there is no response
		wantError(t, err, context.Canceled)
		wantBalances(p.Context(), t, map[string]int{"a": 0}) // This waits for the lock.
	})
}

func TestAnAnswerThatIsNoClearYesCommitsNothing(t *testing.T) {
	const graphQL = `{"data":{"book":null},"errors":[{"message":"sold out"}]}`
	text := func(body string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, body) }
	}
	silent := func(s step) http.HandlerFunc {
		return func(_ http.ResponseWriter, r *http.Request) { _ = s(r.Context()) }
	}
	refuse := inFar(func(context.Context) error { return errOwn })
	scan := func(ctx context.Context) error {
		_, _, err := accounts.Scan(ctx, "no cursor", 1)
		return err
	}
	outside := func(s step) step { return func(ctx context.Context) error { return s(state.Outside(ctx)) } }
	answers := map[string]struct {
		give    http.HandlerFunc
		commits bool
	}{
		"silence":                     {silent(getA), true},
		"silence after a failed call": {silent(refuse), false},
		"silence after a shortage":    {silent(func(ctx context.Context) error { return space.Take(ctx, "s", 1) }), false},
		"a status after a failed call": {func(w http.ResponseWriter, r *http.Request) {
			wantError(t, refuse(r.Context()), errOwn)
			w.WriteHeader(http.StatusOK)
		}, true},
		"an upgrade":                   {func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusSwitchingProtocols) }, false},
		"a GraphQL error":              {text(graphQL), false},
		"a GraphQL result":             {text(`{"data":{"errors":[1]},"errors":[]}`), true},
		"a JSON-RPC batch's error":     {text(`[{"jsonrpc":"2.0","id":1,"result":1},{"jsonrpc":"2.0","id":2,"error":{"code":1}}]`), false},
		"a JSON-RPC result":            {text(`{"jsonrpc":"2.0","id":1,"result":1,"error":null}`), true},
		"a JSON-RPC 1.0 error":         {text(`{"id":0,"result":1,"error":null}` + "\n" + `{"id":1,"result":null,"error":"no space"}`), false},
		"a GraphQL error as an event":  {text("event: next\ndata: " + graphQL + "\n\n"), false},
		"silence after a scan":         {silent(scan), false},
		"silence after a scan outside": {silent(outside(scan)), false},
		"silence after a call outside": {silent(outside(refuse)), false},
		"silence after a body outside": {silent(outside(nested(refuse))), false},
		"a record about errors":        {text(`{"imported":9,"errors":["line 3"]}`), true},
		"a zipped GraphQL error": {func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Encoding", "gzip")
			zipped := gzip.NewWriter(w)
			_, err := fmt.Fprint(zipped, graphQL)
			wantError(t, errors.Join(err, zipped.Close()), nil)
		}, false},
		"a GraphQL error after Succeed": {func(w http.ResponseWriter, r *http.Request) {
			placewell.Succeed(r.Context())
			fmt.Fprint(w, graphQL)
		}, true},
	}
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		for name, answer := range answers {
			for _, key := range []string{"", strings.ReplaceAll(name, " ", "-")} {
				told := post(t, p.URL+pathOf(func(w http.ResponseWriter, r *http.Request) {
					wantError(t, add(r.Context(), name+key, 1), nil)
					answer.give(w, r)
				}), key)
				want, balance := "aborted 500", 0
				if answer.commits {
					want, balance = "done 200", 1
				}
				if !strings.HasPrefix(told, want) {
					t.Errorf("%s: the client was told %q, want %s", name, told, want)
				}
				wantBalances(p.Context(), t, map[string]int{name + key: balance})
			}
		}
		wantTold(t, post(t, p.URL+pathOf(text(graphQL)), ""), "done 200 "+graphQL) // It has written nothing.
	})
}
