// Probe is the program that the end-to-end tests deploy. Its settings make its
// versions differ, and its counters show how many times a request ran.
package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/state"
)

type change struct {
	Key string
	By  int
}

var (
	add    = placewell.Method[change, int]("counter.Add")
	counts = state.NewTable[tally]("counts")
)

type tally struct{ Count int }

type counter struct{}

func (*counter) Add(ctx context.Context, c change) (int, error) {
	sum, err := counts.Update(ctx, c.Key, func(t *tally, _ bool) error { t.Count += c.By; return nil })
	return sum.Count, err
}

// front is both the module and its settings.
type front struct {
	Greeting string
	// Broken fails the module's check, and Stuck keeps it from opening.
	Broken, Stuck bool
	// Verbose adds so many bytes to the error of Stuck.
	Verbose int
	// Slow makes it take two seconds to open, and two to pass its check.
	Slow bool
	// Failing makes /greet answer 500, and Crashing makes it end the process.
	Failing, Crashing bool
	// Database makes it fail to open, with an error that quotes the value and clears a terminal.
	Database string
}

func openFront(ctx context.Context, settings front) (*front, error) {
	if settings.Slow {
		time.Sleep(2 * time.Second)
	}
	if settings.Stuck {
		return nil, errors.New("the database is away" + strings.Repeat("!", settings.Verbose))
	}
	if settings.Database != "" {
		return nil, errors.New("\x1b[2J\u009b2Jcannot reach " + settings.Database)
	}
	placewell.Logger(ctx).Info("front is open")
	return &settings, nil
}

func (f *front) check(context.Context) error {
	if f.Slow {
		time.Sleep(2 * time.Second)
	}
	if f.Broken {
		return errors.New("two and two make five")
	}
	return nil
}

func (f *front) greet(w http.ResponseWriter, _ *http.Request) {
	if f.Crashing {
		go panic("the greeting is lost")
	}
	if f.Failing {
		w.WriteHeader(http.StatusInternalServerError)
	}
	fmt.Fprint(w, f.Greeting)
}

func (*front) count(w http.ResponseWriter, r *http.Request) { respond(w, r, 0) }

func (*front) increment(w http.ResponseWriter, r *http.Request) { respond(w, r, 1) }

// hang has its effect, and then never answers.
func (*front) hang(_ http.ResponseWriter, r *http.Request) {
	_, _ = add.Call(r.Context(), change{r.PathValue("key"), 1}) // the test reads the count
	<-r.Context().Done()
}

func respond(w http.ResponseWriter, r *http.Request, by int) {
	if sum, err := add.Call(r.Context(), change{r.PathValue("key"), by}); err != nil {
		placewell.Fail(w, r, err)
	} else {
		fmt.Fprint(w, sum)
	}
}

func main() {
	timeout := placewell.Timeout(10 * time.Second)
	placewell.Main(
		placewell.Define("counter", placewell.New[counter], placewell.Isolated(), placewell.MaxReplicas(2),
			placewell.Bind(add, (*counter).Add)),
		placewell.DefineWith("front", openFront, placewell.Check((*front).check),
			placewell.Route("GET /greet", (*front).greet, timeout),
			placewell.Route("GET /count/{key}", (*front).count, timeout),
			placewell.Route("POST /count/{key}", (*front).increment, timeout),
			placewell.Route("/hang/{key}", (*front).hang, placewell.Timeout(3*time.Second)),
			// A stream must outlast a rollout and the grace after its cut, to show that the drain ends it.
			placewell.Mount("/", (*front).protocols, placewell.Timeout(20*time.Second))))
}
