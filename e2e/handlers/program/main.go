// Program serves the handlers that the differential test compares with net/http. They run on one
// machine, so that every other gateway reaches them over the network.
package main

import (
	"net/http"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/e2e/handlers"
)

func main() {
	placewell.Main(placewell.Define("handlers", placewell.New[struct{}], placewell.RequireLabel("host"), placewell.MaxReplicas(1),
		placewell.Mount("/", func(*struct{}) http.Handler { return handlers.New() })))
}
