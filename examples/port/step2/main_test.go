package main

import (
	"testing"

	"example.com/port/books/bookstest"
	"github.com/placewell/placewell"
	"github.com/placewell/placewell/placewelltest"
)

func TestStep2(t *testing.T) {
	config := placewelltest.Config{
		Modules:  []placewell.Module{app, catalog},
		Settings: "catalog.database = '" + bookstest.Database(t) + "'",
	}
	placewelltest.Run(t, config, func(t *testing.T, p *placewelltest.Program) { bookstest.Exercise(t, p.URL) })
}
