// Berth is a program that tells where each part of a request ran. Its keyed module does not open while a file exists.
package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/placewell/placewell"
)

var reserve = placewell.Method[string, int]("stock.Reserve")

type stock struct{}

func openStock(ctx context.Context, settings struct{ Gate string }) (*stock, error) {
	for _, err := os.Stat(settings.Gate); err == nil && ctx.Err() == nil; _, err = os.Stat(settings.Gate) {
		time.Sleep(20 * time.Millisecond)
	}
	return new(stock), ctx.Err()
}

// Reserve returns the process ID of its node.
func (*stock) Reserve(context.Context, string) (int, error) { return os.Getppid(), nil }

type front struct{}

// book answers with the gateway's address, and the nodes under which it and the call ran.
func (*front) book(w http.ResponseWriter, r *http.Request) {
	owner, err := reserve.Call(r.Context(), r.PathValue("key"))
	if err != nil {
		placewell.Fail(w, r, err)
		return
	}
	fmt.Fprint(w, r.Context().Value(http.LocalAddrContextKey), " ", os.Getppid(), " ", owner)
}

func main() {
	placewell.Main(
		placewell.DefineWith("stock", openStock, placewell.BindKeyed(reserve, (*stock).Reserve, func(key string) string { return key })),
		placewell.Define("front", placewell.New[front], placewell.Route("POST /book/{key}", (*front).book, placewell.KeyParamOf(reserve, "key"))))
}
