package txn_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/placewelltest"
	"github.com/placewell/placewell/state"
)

// The program of these tests runs whatever function a test names, in either of two modules or in a handler.
var (
	accounts = state.NewTable[int]("accounts")
	lists    = state.NewTable[[]int]("lists")
	space    = state.NewCounter("space")

	near = placewell.Method[int64, struct{}]("near.Run")
	far  = placewell.Method[int64, struct{}]("far.Run")

	errOwn = placewell.Sentinel(errors.New("the program's own error"))

	functions    sync.Map
	lastFunction atomic.Int64
)

type runner struct{}

var modules = []placewell.Module{
	placewell.Define("front", placewell.New[runner], placewell.Route("/atomic/{function}", (*runner).serve, placewell.Atomic()),
		placewell.Route("/plain/{function}", (*runner).serve)),
	placewell.Define("near", placewell.New[runner], placewell.Bind(near, (*runner).run)),
	placewell.Define("far", placewell.New[runner], placewell.Bind(far, (*runner).run)),
}

func register(function any) int64 {
	number := lastFunction.Add(1)
	functions.Store(number, function)
	return number
}

func (*runner) run(ctx context.Context, number int64) (struct{}, error) {
	function, _ := functions.Load(number)
	return struct{}{}, function.(func(context.Context) error)(ctx)
}

func (*runner) serve(w http.ResponseWriter, r *http.Request) {
	function, _ := functions.Load(must.Get(strconv.ParseInt(r.PathValue("function"), 10, 64)))
	function.(http.HandlerFunc)(w, r)
}

func call(ctx context.Context, method placewell.Contract[int64, struct{}], function func(context.Context) error) error {
	_, err := method.Call(ctx, register(function))
	return err
}

func pathOf(handler http.HandlerFunc) string { return fmt.Sprint("/atomic/", register(handler)) }

func plainPathOf(handler http.HandlerFunc) string { return fmt.Sprint("/plain/", register(handler)) }

func inEachLayout(t *testing.T, body func(*testing.T, *placewelltest.Program)) {
	t.Parallel()
	placewelltest.Run(t, placewelltest.Config{Modules: modules}, body)
}

// post returns the outcome and status of a request, and its body if it is done.
func post(t *testing.T, url, key string) string {
	t.Helper()
	request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, url, nil))
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	response, err := ownClient.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	told := fmt.Sprint(response.Header.Get("Placewell-Outcome"), " ", response.StatusCode)
	if body, _ := io.ReadAll(response.Body); response.Header.Get("Placewell-Outcome") == "done" && len(body) > 0 {
		told += " " + string(body)
	}
	return told
}

func add(ctx context.Context, key string, amount int) error {
	_, err := accounts.Update(ctx, key, func(balance *int, _ bool) error {
		*balance += amount
		return nil
	})
	return err
}

// wantBalances takes 0 for no record.
func wantBalances(ctx context.Context, t *testing.T, want map[string]int) {
	t.Helper()
	for key, balance := range want {
		if got, exists, err := accounts.Get(ctx, key); got != balance || exists != (balance != 0) || err != nil {
			t.Errorf("%s has %d, %v, %v; want %d", key, got, exists, err, balance)
		}
	}
}

func wantSpace(ctx context.Context, t *testing.T, key string, want int64) {
	t.Helper()
	if least, most, err := space.Bounds(ctx, key); least != want || most != want || err != nil {
		t.Errorf("%s has from %d to %d, %v; want %d", key, least, most, err, want)
	}
}

func wantError(t *testing.T, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Errorf("the error is %v, want %v", got, want)
	}
}

func wantTold(t *testing.T, got, want string) {
	t.Helper()
	if got != want {
		t.Errorf("the client was told %.200q, want %q", got, want)
	}
}
