// Package books is an ordinary application, with an interface, constructors,
// database/sql and a stock router. The port changes no line of it.
package books

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/go-chi/chi/v5"
	"github.com/go-chi/chi/v5/middleware"
	_ "modernc.org/sqlite" // stands in for a database server
)

// Book is one entry of the catalogue.
type Book struct {
	ISBN     string
	Subtitle sql.NullString
	Added    time.Time
}

// Catalog holds books. Find's error matches sql.ErrNoRows if there is none.
type Catalog interface {
	Add(ctx context.Context, book Book) error
	Find(ctx context.Context, isbn string) (Book, error)
}

// SQLCatalog is a Catalog in a database.
type SQLCatalog struct{ db *sql.DB }

// OpenCatalog connects to the database.
func OpenCatalog(ctx context.Context, source string) (*SQLCatalog, error) {
	db, err := sql.Open("sqlite", source)
	if err != nil {
		return nil, err
	}
	const create = `create table if not exists books (isbn text primary key, subtitle text, added timestamp)`
	if _, err := db.ExecContext(ctx, create); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return &SQLCatalog{db}, nil
}

// Close closes the database.
func (c *SQLCatalog) Close() error { return c.db.Close() }

// Add implements Catalog.
func (c *SQLCatalog) Add(ctx context.Context, b Book) error {
	_, err := c.db.ExecContext(ctx, `replace into books values (?, ?, ?)`, b.ISBN, b.Subtitle, b.Added)
	return err
}

// Find implements Catalog.
func (c *SQLCatalog) Find(ctx context.Context, isbn string) (b Book, _ error) {
	row := c.db.QueryRowContext(ctx, `select * from books where isbn = ?`, isbn)
	if err := row.Scan(&b.ISBN, &b.Subtitle, &b.Added); err != nil {
		return Book{}, fmt.Errorf("book %s: %w", isbn, err)
	}
	return b, nil
}

// NewRouter returns the application's HTTP interface.
func NewRouter(catalog Catalog) http.Handler {
	r := chi.NewRouter()
	r.Use(middleware.RequestID, middleware.Recoverer, middleware.Timeout(5*time.Second))
	r.Put("/books/{isbn}", func(w http.ResponseWriter, r *http.Request) {
		subtitle := sql.NullString{String: r.FormValue("subtitle"), Valid: r.FormValue("subtitle") != ""}
		reply(w, "added", catalog.Add(r.Context(), Book{chi.URLParam(r, "isbn"), subtitle, time.Now().UTC()}))
	})
	r.Get("/books/{isbn}", func(w http.ResponseWriter, r *http.Request) {
		book, err := catalog.Find(r.Context(), chi.URLParam(r, "isbn"))
		reply(w, book, err)
	})
	return r
}

func reply(w http.ResponseWriter, value any, err error) {
	switch {
	case errors.Is(err, sql.ErrNoRows):
		http.Error(w, err.Error(), http.StatusNotFound)
	case err != nil:
		http.Error(w, "the catalogue failed", http.StatusInternalServerError)
	default:
		_ = json.NewEncoder(w).Encode(value) // the client may have gone
	}
}
