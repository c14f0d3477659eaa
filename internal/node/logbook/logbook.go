// Package logbook keeps the latest lines that a machine's programs have logged,
// so that an operator can read the whole fleet's from one place. Warnings, errors
// and the records of failed requests are kept for longer. It is no archive: every line also goes to the node's own output.
package logbook

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sort"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/placewell/placewell/internal/base/fairlog"
	"github.com/placewell/placewell/internal/cluster/failure"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// capacity bounds the bytes that a book keeps, and longestLine one line.
	capacity    = 1 << 20
	longestLine = 8 << 10
	lineCost    = 64
	service     = "logs"
	// failureCapacity bounds the bytes of the records of failed requests.
	failureCapacity = 16 << 20
)

// Line is one line of output.
type Line struct {
	Number uint64    `json:"-" cbor:"Number"`
	Time   time.Time `json:"time"`
	// Version is that of the process that wrote it, or 0 for the node.
	Version uint64 `json:"version"`
	Text    string `json:"text"`
}

// Query selects the last Limit lines after a number that contain some text.
type Query struct {
	After    uint64
	Contains string
	// WholeWord leaves out the lines in which the text is only part of a longer name.
	WholeWord bool
	Limit     int
}

func (q Query) matches(text string) bool {
	isName := func(i int) bool {
		return i >= 0 && i < len(text) && (text[i] == '-' || text[i] == '_' || unicode.IsLetter(rune(text[i])) || unicode.IsDigit(rune(text[i])))
	}
	for from := 0; from <= len(text); from++ {
		found := strings.Index(text[from:], q.Contains)
		if found < 0 {
			break
		}
		if from += found; !q.WholeWord || !isName(from-1) && !isName(from+len(q.Contains)) {
			return true
		}
	}
	return false
}

var (
	search       = rpc.Op[Query, []Line](1)
	findFailures = rpc.Op[failure.Query, []failure.Record](2)
)

// Book holds the latest lines.
type Book struct {
	// Failures is for the gateway's and the processes' parts of failed requests.
	Failures *failure.Book
	out      io.Writer

	mu    sync.Mutex
	lines []Line
	size  int
	last  uint64
	// troubles has a copy of each line that looks like a warning or an error.
	troubles fairlog.Log
	scratch  []byte
}

// New returns a book that copies everything to out.
func New(out io.Writer) *Book {
	return &Book{Failures: failure.NewBook(failureCapacity), out: out, troubles: fairlog.Log{CapacityBytes: troubleCapacity}}
}

// Writer returns a writer for one source of lines, to be used by one goroutine at a time.
func (b *Book) Writer(version uint64) io.Writer { return b.WriterOf(func() uint64 { return version }) }

// WriterOf is Writer for a process whose version may change.
func (b *Book) WriterOf(version func() uint64) io.Writer { return &writer{book: b, version: version} }

type writer struct {
	book    *Book
	version func() uint64
	partial []byte
}

func (w *writer) Write(p []byte) (int, error) {
	for line := range bytes.Lines(p) {
		w.partial = append(w.partial, line...)
		if bytes.HasSuffix(line, []byte("\n")) || len(w.partial) >= longestLine {
			_, _ = w.book.out.Write(w.partial) // a broken log must not stop the program
			w.book.add(w.version(), bytes.TrimRight(w.partial[:min(len(w.partial), longestLine)], "\r\n"))
			w.partial = w.partial[:0]
		}
	}
	return len(p), nil
}

func (b *Book) add(version uint64, text []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.last++
	b.lines = append(b.lines, Line{b.last, time.Now(), version, strings.ToValidUTF8(string(text), "\ufffd")})
	b.size += len(b.lines[len(b.lines)-1].Text) + lineCost
	if isTrouble(text) {
		b.keepTrouble(b.lines[len(b.lines)-1])
	}
	for b.size > capacity {
		b.size -= len(b.lines[0].Text) + lineCost
		b.lines = b.lines[1:]
	}
}

// Search returns the lines that match, oldest first.
func (b *Book) Search(q Query) []Line {
	b.mu.Lock()
	if q.After > b.last { // the number is from before a restart
		q.After = 0
	}
	var found []Line
	for _, line := range b.lines[sort.Search(len(b.lines), func(i int) bool { return b.lines[i].Number > q.After }):] {
		if q.matches(line.Text) {
			found = append(found, line)
		}
	}
	found = found[max(0, len(found)-max(q.Limit, 0)):]
	q.Limit -= len(found)
	oldest := b.last + 1 - uint64(len(b.lines))
	if q.Limit <= 0 || q.After+1 >= oldest {
		b.mu.Unlock()
		return found
	}
	kinds := b.troubles.Kinds()
	b.mu.Unlock()
	return append(searchTroubles(kinds, q, oldest), found...)
}

// Serve lets operators search the book.
func (b *Book) Serve(server *rpc.Server) {
	mux := rpc.NewMux()
	search.Handle(mux, func(_ context.Context, q Query) ([]Line, error) { return b.Search(q), nil })
	findFailures.Handle(mux, func(_ context.Context, q failure.Query) ([]failure.Record, error) { return b.Failures.Find(q), nil })
	server.Handle(service, []pki.Role{pki.Admin}, mux.Accept)
}

// Client searches the books of nodes.
type Client struct{ pool *rpc.Pool }

// NewClient returns a client that keeps its connections until Close.
func NewClient(dialer *rpc.Dialer) Client {
	return Client{rpc.NewPool(dialer, rpc.Target{Role: pki.Node, Service: service})}
}

// ask calls a machine. The address of one that is down may have gone to another.
func ask[Req, Resp any](ctx context.Context, c Client, machine, address string, op rpc.Op[Req, Resp], request Req) (none Resp, _ error) {
	conn, err := c.pool.Get(ctx, address)
	if err != nil {
		return none, err
	}
	if conn.Server().Name != machine {
		conn.Close()
		return none, fmt.Errorf("the node at %s is %s", address, conn.Server().Name)
	}
	return op.Call(ctx, conn, request)
}

// Search searches the book of a machine.
func (c Client) Search(ctx context.Context, machine, address string, q Query) ([]Line, error) {
	return ask(ctx, c, machine, address, search, q)
}

// Failures searches the records of failed requests at a machine.
func (c Client) Failures(ctx context.Context, machine, address string, q failure.Query) ([]failure.Record, error) {
	return ask(ctx, c, machine, address, findFailures, q)
}

// Close closes the client's connections.
func (c Client) Close() { c.pool.Close() }
