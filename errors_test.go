package placewell_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/placewelltest"
	"github.com/placewell/placewell/state"
)

type overbooked struct{ By int }

func (e *overbooked) Error() string { return fmt.Sprint("overbooked by ", e.By) }

var (
	errNoRoute    = placewell.Sentinel(errors.New("no route"))
	_             = placewell.ErrorType[*overbooked]()
	errUndeclared = errors.New("undeclared")
)

func TestDeclaredErrorsCrossSeveralCalls(t *testing.T) {
	slow := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	defer slow.Close()
	_, timeout := (&http.Client{Timeout: 10 * time.Millisecond}).Get(slow.URL) //nolint:bodyclose // it fails
	sentinels := []error{errNoRoute, placewell.ErrStillRunning, state.ErrBadCursor, state.ErrDelete}
	everywhere(t, func(t *testing.T, p *program) {
		_, err := outer.Call(p.Context(), 0)
		if found, ok := errors.AsType[net.Error](err); !ok || !found.Timeout() {
			t.Errorf("%v is no longer a timeout", err)
		}
		if found, ok := errors.AsType[*overbooked](err); !ok || found.By != 2 {
			t.Errorf("got %#v from %v", found, err)
		}
		for _, sentinel := range sentinels {
			if !errors.Is(err, sentinel) {
				t.Errorf("it no longer matches %v", sentinel)
			}
		}
	}, module(outer, func(ctx context.Context, _ int) (int, error) {
		_, err := inner.Call(ctx, 0)
		return 0, fmt.Errorf("booking: %w", err)
	}), module(inner, func(context.Context, int) (int, error) {
		return 0, errors.Join(timeout, &overbooked{2}, errors.Join(sentinels...))
	}))
}

// spy is a test that keeps its failures to itself.
type spy struct {
	testing.TB
	mu       sync.Mutex
	failures string
}

func (s *spy) Error(args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failures += fmt.Sprintln(args...)
}

func TestAMissingDeclarationFailsItsRequestAndTestEvenIfThePanicIsRecovered(t *testing.T) {
	probe := func(ctx context.Context, _ int) (_ int, _ error) {
		defer func() { _ = recover() }()
		_, err := inner.Call(ctx, 0)
		t.Errorf("errors.Is answered %v", errors.Is(err, errUndeclared))
		return
	}
	config := placewelltest.Config{Modules: []placewell.Module{
		placewell.Define("front", placewell.New[empty], placewell.Route("GET /{where}", func(_ *empty, w http.ResponseWriter, r *http.Request) {
			if r.PathValue("where") == "method" {
				_, _ = outer.Call(r.Context(), 0)
			} else {
				_, _ = probe(r.Context(), 0)
			}
			_, _ = io.WriteString(w, "booked")
		})),
		module(outer, probe),
		module(inner, func(context.Context, int) (int, error) { return 0, errUndeclared }),
	}}
	for _, layout := range []placewelltest.Layout{placewelltest.Together, placewelltest.Apart} {
		for _, where := range []string{"handler", "method"} {
			test := &spy{TB: t}
			response := must.Have(http.Get(placewelltest.Start(test, layout, config).URL + "/" + where))(t) //nolint:bodyclose // the next line does
			must.Pass(t, response.Body.Close())
			test.mu.Lock()
			if outcome := response.Header.Get("Placewell-Outcome"); outcome != "failed" || !strings.Contains(test.failures, "placewell.Sentinel(") {
				t.Errorf("%s, in a %s: the outcome is %q, and the test was told %q", layout, where, outcome, test.failures)
			}
			test.mu.Unlock()
		}
	}
}

type lockedError struct{ Mu sync.Mutex }

func (*lockedError) Error() string { return "locked" }

// Declarations belong to the process, so the program runs in one of its own.
func TestABadDeclarationOfAnErrorStopsTheProgram(t *testing.T) {
	t.Parallel()
	const variable = "PLACEWELL_TEST_BAD_ERRORS"
	if os.Getenv(variable) != "" {
		placewell.ErrorType[*lockedError]()
		placewell.ErrorType[overbooked]()
		placewell.ErrorTypeOf(nil)
		placewell.ErrorTypeVia(func(*overbooked) int { return 0 }, func(int) *overbooked { return nil })
		placewell.ErrorTypeVia(func(*lockedError) any { return 0 }, func(any) *lockedError { return nil })
		{
			type namesake struct{ error }
			placewell.ErrorType[namesake]()
		}
		type namesake struct{ error }
		placewell.ErrorType[namesake]()
		_ = placewell.Sentinel[error](nil)
		for range 2 {
			_ = placewell.Sentinel(errors.New("twin"))
		}
		placewell.Main(placewell.Define("front", placewell.New[empty]))
	}
	program := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	program.Env = append(os.Environ(), variable+"=1")
	output, err := program.CombinedOutput()
	for _, want := range []string{
		"errors_test.go:", "lockedError.Mu cannot travel", "overbooked is not an error, but *placewell_test.overbooked is",
		"a nil error has no type", "Sentinel was given nil", `two sentinels with the text "twin"`, "declare it with placewell.ErrorTypeVia",
		"overbooked is declared already", "ErrorTypeVia: interface {} cannot travel", "two declared error types are named placewell_test.namesake",
	} {
		if err == nil || !strings.Contains(string(output), want) {
			t.Errorf("it ended with %v, and did not say %q:\n%s", err, want, output)
		}
	}
}
