package books_test

import (
	"net/http/httptest"
	"testing"

	"example.com/port/books"
	"example.com/port/books/bookstest"
)

func TestWithoutPlacewell(t *testing.T) {
	catalog, err := books.OpenCatalog(t.Context(), bookstest.Database(t))
	if err != nil {
		t.Fatal(err)
	}
	defer catalog.Close()
	server := httptest.NewServer(books.NewRouter(catalog))
	defer server.Close()
	bookstest.Exercise(t, server.URL)
}
