// Package bookstest holds the one test that every stage of the port must pass.
package bookstest

import (
	"io"
	"net/http"
	"strings"
	"testing"
)

// Database names a new database, and puts the name in the DATABASE variable.
func Database(t *testing.T) string {
	source := "file:" + t.TempDir() + "/books.db?_pragma=busy_timeout(10000)"
	t.Setenv("DATABASE", source)
	return source
}

// Exercise uses the application at url.
func Exercise(t *testing.T, url string) {
	for _, step := range []struct {
		method, path string
		status       int
		want         string
	}{
		{http.MethodGet, "/books/0", http.StatusNotFound, "book 0: sql: no rows"},
		{http.MethodPut, "/books/1?subtitle=Tides", http.StatusOK, "added"},
		{http.MethodGet, "/books/1", http.StatusOK, `{"String":"Tides","Valid":true},"Added":"2`},
	} {
		request, _ := http.NewRequest(step.method, url+step.path, nil)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if response.StatusCode != step.status || !strings.Contains(string(body), step.want) {
			t.Errorf("%s %s: got %d %s", step.method, step.path, response.StatusCode, body)
		}
	}
}
