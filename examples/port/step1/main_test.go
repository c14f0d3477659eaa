package main

import (
	"testing"

	"example.com/port/books/bookstest"
	"github.com/placewell/placewell"
	"github.com/placewell/placewell/placewelltest"
)

func TestStep1(t *testing.T) {
	bookstest.Database(t)
	config := placewelltest.Config{Modules: []placewell.Module{app}}
	placewelltest.Run(t, config, func(t *testing.T, p *placewelltest.Program) { bookstest.Exercise(t, p.URL) })
}
