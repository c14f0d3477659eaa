// Hello is the smallest program of two modules. Try: curl localhost:8080/hello/Ada
package main

import (
	"context"
	"fmt"
	"net/http"

	"github.com/placewell/placewell"
)

var greet = placewell.Method[string, string]("greeter.Greet")

type greeter struct{}
type front struct{}

func (*greeter) Greet(_ context.Context, name string) (string, error) { return "Hello, " + name, nil }

func (*front) Hello(w http.ResponseWriter, r *http.Request) {
	if text, err := greet.Call(r.Context(), r.PathValue("name")); err != nil {
		placewell.Fail(w, r, err)
	} else {
		fmt.Fprintln(w, text)
	}
}

func main() {
	placewell.Main(placewell.Define("greeter", placewell.New[greeter], placewell.Bind(greet, (*greeter).Greet)),
		placewell.Define("front", placewell.New[front], placewell.Route("GET /hello/{name}", (*front).Hello)))
}
