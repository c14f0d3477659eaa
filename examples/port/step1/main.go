// Step1 runs the whole program as one module.
package main

import (
	"context"
	"net/http"
	"os"

	"example.com/port/books"
	"github.com/placewell/placewell"
)

func open(ctx context.Context) (*books.SQLCatalog, error) {
	return books.OpenCatalog(ctx, os.Getenv("DATABASE"))
}

var app = placewell.Define("app", open,
	placewell.Mount("/", func(c *books.SQLCatalog) http.Handler { return books.NewRouter(c) }))

func main() { placewell.Main(app) }
