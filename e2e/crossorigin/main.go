// Crossorigin is the program that a page of another origin calls in the browser tests.
// It allows the origin in its settings, and can end a request with each outcome.
package main

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell"
)

type settings struct{ Origin string }

type shop struct {
	settings
	runs    atomic.Int32
	release chan struct{}
}

func open(_ context.Context, s settings) (*shop, error) {
	return &shop{settings: s, release: make(chan struct{})}, nil
}

func (s *shop) serve(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Origin") == s.Origin {
		w.Header().Set("Access-Control-Allow-Origin", s.Origin)
		w.Header().Set("Access-Control-Allow-Credentials", "true")
		w.Header().Set("Access-Control-Allow-Headers", "Idempotency-Key")
	}
	if r.Method == http.MethodOptions {
		return
	}
	s.runs.Add(1)
	switch name := r.PathValue("name"); name {
	case "fail":
		panic("the order is lost")
	case "lose", "wait":
		<-s.release
	case "303", "307":
		status, _ := strconv.Atoi(name) // both are numbers
		w.Header().Set("Set-Cookie", "saw"+name+"=1; Path=/")
		http.Redirect(w, r, "/app/receipt", status)
	}
}

// finish ends the requests that wait, and says how many have run.
func (s *shop) finish(w http.ResponseWriter, _ *http.Request) {
	close(s.release)
	fmt.Fprint(w, s.runs.Load())
}

func main() {
	placewell.Main(placewell.DefineWith("shop", open, placewell.MaxReplicas(1),
		placewell.Route("/app/{name}", (*shop).serve),
		placewell.Route("/brief/{name}", (*shop).serve, placewell.Timeout(2*time.Second)),
		placewell.Route("GET /finish", (*shop).finish)))
}
