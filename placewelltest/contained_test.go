package placewelltest_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/placewelltest"
	"github.com/placewell/placewell/state"
)

var prices = state.NewTable[int]("prices")

type till struct {
	opened context.Context
	sold   atomic.Int64
	seen   sync.Map
}

// complaints is a test that collects its errors.
type complaints struct {
	testing.TB
	told chan string
}

func (c complaints) Error(args ...any) { c.told <- fmt.Sprint(args...) }

func TestCheckContainedExposesAFalseDeclaration(t *testing.T) {
	for name, c := range map[string]struct {
		serve func(*till, http.ResponseWriter, *http.Request)
		want  string
	}{
		"a count in memory": {func(s *till, w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"number": %d}`, s.sold.Add(1))
		}, "GET /: work that was not committed stays in a module's memory, and changes answer:number"},
		"a cache of its own write": {func(s *till, _ http.ResponseWriter, r *http.Request) {
			if _, stored := s.seen.Load("tea"); !stored && prices.Put(r.Context(), "tea", 5) == nil {
				s.seen.Store("tea", 5)
			}
		}, "changes write:prices"},
		"a kept context": {func(s *till, _ http.ResponseWriter, _ *http.Request) {
			_ = prices.Put(s.opened, "tea", 5)
		}, "with a context that its module has kept"},
		"a cache of a read, and a random ID": {func(s *till, w http.ResponseWriter, r *http.Request) {
			if _, cached := s.seen.Load("tea"); !cached {
				price, _, _ := prices.Get(r.Context(), "tea")
				s.seen.Store("tea", price)
			}
			price, _ := s.seen.Load("tea")
			fmt.Fprintf(w, `{"price": %d, "id": %q}`, price, rand.Text())
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			open := func(ctx context.Context) (*till, error) { return &till{opened: ctx}, nil }
			module := placewell.Define("till", open, placewell.Contained(), placewell.Route("GET /", c.serve))
			test := complaints{t, make(chan string, 1)}
			p := placewelltest.Start(test, placewelltest.Apart, placewelltest.Config{Modules: []placewell.Module{module}, CheckContained: true})
			response, err := http.Get(p.URL)
			must.Pass(t, err)
			response.Body.Close()
			var told string
			select {
			case told = <-test.told:
			default:
			}
			if !strings.Contains(told, c.want) || (told == "") != (c.want == "") {
				t.Errorf("the test was told %q, and not %q", told, c.want)
			}
		})
	}
}
