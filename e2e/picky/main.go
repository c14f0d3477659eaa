// Picky is a program that asks for a label of its machines, and for a header of its retries.
package main

import (
	"fmt"
	"net/http"
	"sync/atomic"

	"github.com/placewell/placewell"
)

func count(runs *atomic.Int64, w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, runs.Add(1)) }

func main() {
	placewell.Main(placewell.Define("picky", placewell.New[atomic.Int64], placewell.Route("/", count),
		placewell.RequireLabel("gpu"), placewell.CredentialHeader("x-tenant")))
}
