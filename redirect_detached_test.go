package placewell_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/placewelltest"
	"github.com/placewell/placewell/state"
)

func TestWorkAfterARedirectIsRefusedOnlyIfTheRequestMayRunAgain(t *testing.T) {
	notes := state.NewTable[int]("redirect-notes")
	detached := make(chan context.Context, 2)
	front := placewell.Define("front", placewell.New[empty], placewell.Route("/", func(_ *empty, w http.ResponseWriter, r *http.Request) {
		detached <- context.WithoutCancel(r.Context())
		w.Header()[r.Header.Get("Name")] = r.Header["To"]
		if r.URL.Path == "/rewritten" {
			r.Method, r.Host, r.URL.Path = http.MethodPost, "b.example", "/"
		}
		w.WriteHeader(http.StatusPermanentRedirect)
	}))
	p := placewelltest.Start(t, placewelltest.Together, placewelltest.Config{Modules: []placewell.Module{front}})
	for i, c := range []struct {
		path, name, to string
		moves          bool
	}{
		{"/same", "Location", "http://b.example/same", true},
		{"/same", "Location", "https://A.example:8443/same", false},
		{"/same", "Location", "/same?step=2", false},
		{"/same", "Location", "http://b.example/same?step=2", false},
		{"/a%20b", "Location", "http://b.example/a%20b", true},
		{"/same", "location", " http://b.example/same", true},
		{"/rewritten", "Location", "http://b.example/rewritten", true},
	} {
		for _, host := range []string{"a.example", "b.example"} {
			request := must.Get(http.NewRequest(http.MethodPut, p.URL+c.path, nil))
			request.Host, request.Header = host, http.Header{"Idempotency-Key": {fmt.Sprint(i)}, "Name": {c.name}, "To": {c.to}}
			response, err := http.DefaultTransport.RoundTrip(request)
			must.Pass(t, err)
			response.Body.Close()
		}
		runs := len(detached)
		if err := notes.Put(<-detached, "k", 1); (err != nil) != c.moves || (runs == 2) != c.moves {
			t.Errorf("%+v: it ran %d times, and the first run's write gave %v", c, runs, err)
		}
		if runs == 2 {
			<-detached
		}
	}
}

func TestBackgroundWorkCannotWriteForARequestThatMayRunAgain(t *testing.T) {
	notes := state.NewTable[int]("redirect-notes")
	detached, written := make(chan context.Context, 1), make(chan error, 1)
	front := placewell.Define("front", placewell.New[empty], placewell.Route("/", func(_ *empty, w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Location", "http://b.example/")
		w.WriteHeader(http.StatusPermanentRedirect)
		detached <- context.WithoutCancel(r.Context())
	}))
	queue := make(chan context.Context)
	worker := placewell.Define("worker", placewell.New[empty], placewell.Background(func(*empty, context.Context) error {
		written <- notes.Put(<-queue, "k", 1)
		return nil
	}))
	p := placewelltest.Start(t, placewelltest.Together, placewelltest.Config{Modules: []placewell.Module{front, worker}})
	request := must.Get(http.NewRequest(http.MethodPut, p.URL, nil))
	request.Header.Set("Idempotency-Key", "one")
	response, err := http.DefaultTransport.RoundTrip(request)
	must.Pass(t, err)
	response.Body.Close()
	if queue <- <-detached; <-written == nil {
		t.Error("the write was made")
	}
}
