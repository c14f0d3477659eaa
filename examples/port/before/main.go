// Before is the program as it was, without Placewell.
package main

import (
	"context"
	"log"
	"net/http"
	"os"

	"example.com/port/books"
)

func main() {
	catalog, err := books.OpenCatalog(context.Background(), os.Getenv("DATABASE"))
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(http.ListenAndServe("127.0.0.1:8080", books.NewRouter(catalog)))
}
