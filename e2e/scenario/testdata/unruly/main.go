// Unruly is a program that misbehaves on request.
package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/placewell/placewell"
)

// act does what the order says, and returns the version that did it.
var act = placewell.Method[order, uint64]("worker.Act")

type order struct{ What, ID string }

// worker logs each order to the file "runs" in Dir before it obeys. Its process
// crashes whenever the file "crash" is there.
type worker struct{ Dir string }

func openWorker(ctx context.Context, w worker) (*worker, error) {
	go func() {
		for ctx.Err() == nil {
			time.Sleep(100 * time.Millisecond)
			if _, err := os.Stat(filepath.Join(w.Dir, "crash")); err == nil {
				panic("told to crash")
			}
		}
	}()
	return &w, nil
}

func (w *worker) act(ctx context.Context, o order) (uint64, error) {
	runs, err := os.OpenFile(filepath.Join(w.Dir, "runs"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return 0, err
	}
	defer runs.Close()
	if _, err := fmt.Fprintln(runs, o.ID); err != nil {
		return 0, err
	}
	switch o.What {
	case "panic":
		panic("told to panic")
	case "exit":
		os.Exit(3)
	case "dawdle":
		time.Sleep(200 * time.Millisecond)
	case "hang":
		select {}
	}
	return placewell.Version(ctx), nil
}

type front struct{}

// do answers with its own version and the worker's.
func (*front) do(w http.ResponseWriter, r *http.Request) {
	version, err := act.Call(r.Context(), order{r.PathValue("what"), r.PathValue("id")})
	if err != nil {
		placewell.Fail(w, r, err)
		return
	}
	fmt.Fprint(w, placewell.Version(r.Context()), version)
}

// forge lists the runtime's headers that reached it, and answers with false ones.
func (*front) forge(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Placewell-Outcome", "refused")
	w.Header().Set("Placewell-Version", "99")
	w.Header().Set("Placewell-Original-Version", "99")
	for name := range r.Header {
		if strings.HasPrefix(strings.ToLower(name), "placewell-") {
			fmt.Fprintln(w, name)
		}
	}
}

func main() {
	timeout := placewell.Timeout(2 * time.Second)
	placewell.Main(
		placewell.Define("front", placewell.New[front],
			placewell.Route("/do/{what}/{id}", (*front).do, timeout),
			placewell.Route("/forge", (*front).forge, timeout),
			placewell.Route("/contact/{key}", contacts()),
			placewell.Route("/add/{key}/{n}", counters(), timeout)),
		placewell.DefineWith("worker", openWorker, placewell.Isolated(), placewell.Bind(act, (*worker).act)))
}
