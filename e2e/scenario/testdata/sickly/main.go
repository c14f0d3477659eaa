// Sickly is a program whose calls hang, spin, leak, fail or recurse, in the processes that are told to.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell"
)

var (
	quote      = placewell.Method[string, int]("pricing.Quote")
	quoteApart = placewell.Method[string, int]("tariffs.Quote")
	stock      = placewell.Method[string, int]("depot.Stock")
	ping       = placewell.Method[time.Time, int]("shop.Ping")
	pong       = placewell.Method[time.Time, int]("tariffs.Pong")
	errGrew    = errors.New("the deadline grew")
	errToldTo  = errors.New("told to fail")
)

// sickly obeys the file in Dir that is named after its process's id, or else the file "all".
type sickly struct {
	Dir   string
	order atomic.Pointer[string]
	calls atomic.Int64

	database sync.Mutex
}

type sicklyConfig struct{ Dir string }

func openSickly(ctx context.Context, config sicklyConfig) (*sickly, error) {
	s := &sickly{Dir: config.Dir}
	s.order.Store(new(""))
	go func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			order, err := os.ReadFile(filepath.Join(s.Dir, strconv.Itoa(os.Getpid())))
			if err != nil {
				order, _ = os.ReadFile(filepath.Join(s.Dir, "all"))
			}
			s.order.Store(new(string(order)))
		}
	}()
	return s, nil
}

// quote returns the process's id, unless it has been told to do something else.
func (s *sickly) quote(_ context.Context, item string) (int, error) {
	if strings.HasPrefix(item, "bad") {
		return 0, fmt.Errorf("process %d has no such item", os.Getpid())
	}
	if item == "slow" {
		time.Sleep(500 * time.Millisecond)
	}
	switch *s.order.Load() {
	case "error":
		return 0, errToldTo
	case "deadlock":
		select {}
	case "spin":
		for *s.order.Load() == "spin" {
		}
	case "spin some":
		for spins := s.calls.Add(1)%5 == 0; spins && *s.order.Load() == "spin some"; {
		}
	case "cold": // It has one connection to a database, and so serves ten calls a second.
		s.database.Lock()
		defer s.database.Unlock()
		if *s.order.Load() == "cold" {
			time.Sleep(100 * time.Millisecond)
		}
	case "await": // a dependency that has hung, and will come back
		for *s.order.Load() == "await" {
			time.Sleep(100 * time.Millisecond)
		}
	}
	return os.Getpid(), nil
}

// leak blocks one request in five for ever.
func (s *sickly) leak(http.ResponseWriter, *http.Request) {
	if s.calls.Add(1)%5 == 0 {
		select {}
	}
}

func (s *sickly) job(ctx context.Context) error {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		if *s.order.Load() == "fail" {
			return errToldTo
		}
	}
	return nil
}

// bounce returns a method that calls next without end, and checks that its deadline is its caller's.
func bounce(next placewell.Contract[time.Time, int]) func(*sickly, context.Context, time.Time) (int, error) {
	return func(_ *sickly, ctx context.Context, callers time.Time) (int, error) {
		deadline, _ := ctx.Deadline()
		if deadline.After(callers) {
			return 0, fmt.Errorf("%w by %v", errGrew, deadline.Sub(callers))
		}
		return next.Call(ctx, deadline)
	}
}

func answer[A any](method placewell.Contract[A, int], arg A) func(*sickly, http.ResponseWriter, *http.Request) {
	return func(_ *sickly, w http.ResponseWriter, r *http.Request) {
		n, err := method.Call(r.Context(), arg)
		if err != nil {
			placewell.Fail(w, r, err)
			return
		}
		fmt.Fprint(w, n)
	}
}

// item passes on the path's item, or else one of many.
func item(method placewell.Contract[string, int]) func(*sickly, http.ResponseWriter, *http.Request) {
	return func(s *sickly, w http.ResponseWriter, r *http.Request) {
		answer(method, cmp.Or(r.PathValue("item"), fmt.Sprint(s.calls.Add(1))))(s, w, r)
	}
}

// page is a handler that fails by itself.
func (s *sickly) page(w http.ResponseWriter, _ *http.Request) {
	if *s.order.Load() == "error" {
		w.WriteHeader(http.StatusBadGateway)
	}
	fmt.Fprint(w, os.Getpid())
}

// sleep takes as long as the path says, and with "stream" it answers first.
func (*sickly) sleep(w http.ResponseWriter, r *http.Request) {
	if r.URL.Query().Has("stream") {
		_ = http.NewResponseController(w).Flush()
	}
	d, _ := time.ParseDuration(r.PathValue("for"))
	time.Sleep(d)
}

func main() {
	timeout := placewell.Timeout(4 * time.Second)
	placewell.Main(
		placewell.DefineWith("shop", openSickly, placewell.TellCauses(),
			placewell.Bind(ping, bounce(pong)),
			placewell.Route("/local", answer(quote, ""), timeout),
			placewell.Route("/remote", answer(quoteApart, ""), timeout),
			placewell.Route("/patient", answer(quote, "")),
			placewell.Route("/recurse", answer(ping, time.Now().Add(time.Hour))),
			placewell.Route("/quote/{item...}", item(quote)),
			placewell.Route("/stock/{item...}", item(stock)),
			placewell.Route("/page", (*sickly).page),
			placewell.Route("/leak", (*sickly).leak, timeout),
			placewell.Route("/sleep/{for}", (*sickly).sleep),
			placewell.Route("/long/{for}", (*sickly).sleep, placewell.Timeout(10*time.Minute))),
		placewell.DefineWith("pricing", openSickly, placewell.Bind(quote, (*sickly).quote), placewell.Job("reprice", (*sickly).job)),
		placewell.DefineWith("depot", openSickly, placewell.BindKeyed(stock, (*sickly).quote, func(item string) string { return item })),
		placewell.DefineWith("tariffs", openSickly, placewell.Isolated(), placewell.Bind(quoteApart, (*sickly).quote), placewell.Bind(pong, bounce(ping))))
}
