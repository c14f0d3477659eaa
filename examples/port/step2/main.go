// Step2 makes the catalogue a module of its own, behind the interface it had.
package main

import (
	"context"

	"example.com/port/books"
	"github.com/placewell/placewell"
)

var (
	add  = placewell.Method[books.Book, struct{}]("catalog.Add")
	find = placewell.Method[string, books.Book]("catalog.Find")
)

type settings struct{ Database string }

func open(ctx context.Context, s settings) (*books.SQLCatalog, error) {
	return books.OpenCatalog(ctx, s.Database)
}

var catalog = placewell.DefineWith("catalog", open, placewell.MaxReplicas(8),
	placewell.Bind(find, (*books.SQLCatalog).Find),
	placewell.Bind(add, func(c *books.SQLCatalog, ctx context.Context, b books.Book) (struct{}, error) {
		return struct{}{}, c.Add(ctx, b)
	}))

// anywhere is a books.Catalog that reaches the module wherever it runs.
type anywhere struct{}

func (anywhere) Find(ctx context.Context, isbn string) (books.Book, error) {
	return find.Call(ctx, isbn)
}

func (anywhere) Add(ctx context.Context, b books.Book) error {
	_, err := add.Call(ctx, b)
	return err
}

var app = placewell.Define("app", placewell.New[anywhere], placewell.Mount("/", books.NewRouter))

func main() { placewell.Main(app, catalog) }
