// Monolith is the floor: every module in one net/http process, with direct calls.
// Its argument is the address to serve.
package main

import (
	"log"
	"net/http"
	"os"

	"github.com/placewell/placewell/bench/peer"
)

func main() {
	p := peer.Load(nil)
	for _, m := range p.Modules {
		p.Open(m)
	}
	log.Fatal(http.ListenAndServe(os.Args[1], p.Handler()))
}
