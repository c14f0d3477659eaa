package handlers

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"time"
)

// answering returns a handler that sets a header, given as name, value, name, value, and writes a body.
func answering(status int, body []byte, header ...string) func(http.ResponseWriter, *http.Request, Note) {
	return func(w http.ResponseWriter, _ *http.Request, note Note) {
		for i := 0; i < len(header); i += 2 {
			w.Header().Add(header[i], header[i+1])
		}
		w.WriteHeader(status)
		note(w.Write(nil))
		if n, err := w.Write(body); len(body) <= 2000 { // HTTP/2 may have closed the stream of a HEAD
			note(n, err)
		}
	}
}

func headCases() []Case {
	cases := []Case{
		{Name: "nothing", Serve: func(http.ResponseWriter, *http.Request, Note) {}},
		{Name: "repeated header", Serve: answering(201, Text(10), "Set-Cookie", "a=1", "Set-Cookie", "b=2", "Empty", "")},
		{Name: "line end in a header", Serve: answering(200, Text(10), "Odd", "a\r\nInjected: b"), Only: http1},
		{Name: "unusual status", Serve: answering(799, Text(10))},
		{Name: "body after 204", Serve: answering(204, Text(10))},
		{Name: "304 with a length", Serve: answering(304, nil, "Content-Length", "10", "Etag", `"a"`), Only: http1},
		{Name: "encoded is not sniffed", Serve: answering(200, Text(Large), "Content-Encoding", "br")},
		{Name: "connection close", Serve: answering(200, Text(10), "Connection", "close"), Only: http1},
		{Name: "chunked by hand", Serve: answering(200, Text(10), "Transfer-Encoding", "chunked"), Only: http1},
		{Name: "identity by hand", Serve: answering(200, Text(Large), "Transfer-Encoding", "identity"), Only: http1},
		{Name: "invalid status", Serve: answering(42, nil), Fails: true},
		{Name: "late changes", Serve: func(w http.ResponseWriter, _ *http.Request, _ Note) {
			w.Header()["Content-Type"] = nil
			_, _ = w.Write(Text(10))
			w.Header().Set("Late", "ignored")
			w.WriteHeader(http.StatusInternalServerError)
			w.WriteHeader(42)
		}},
		{Name: "interim", Only: framed, Serve: func(w http.ResponseWriter, _ *http.Request, _ Note) {
			w.Header().Set("Link", "</a.css>; rel=preload")
			w.WriteHeader(http.StatusEarlyHints)
			w.Header().Del("Link")
			w.WriteHeader(http.StatusProcessing)
			_, _ = w.Write(Text(10))
		}},
		{Name: "range", Method: "GET", Header: http.Header{"Range": {"bytes=5-280000"}}, Serve: serveContent},
		{Name: "HEAD of content", Method: "HEAD", Serve: serveContent},
		{Name: "HEAD flushed", Method: "HEAD", Serve: func(w http.ResponseWriter, _ *http.Request, _ Note) { flush(w) }},
		{Name: "OPTIONS", Method: "OPTIONS", Serve: answering(204, nil, "Allow", "GET")},
	}
	for _, size := range []int{10, 5000, 100_000, Large, Huge} {
		unstored := size == Huge
		cases = append(cases,
			Case{Name: fmt.Sprint("sniffed ", size), Serve: answering(200, Text(size)), Unstored: unstored},
			Case{Name: fmt.Sprint("HEAD ", size), Method: "HEAD", Serve: answering(200, Text(size)), Unstored: unstored},
			Case{Name: fmt.Sprint("length ", size), Serve: answering(200, Text(size), "Content-Length", strconv.Itoa(size)), Unstored: unstored},
			Case{Name: fmt.Sprint("trailers ", size), Serve: withTrailers(size), Unstored: unstored},
		)
	}
	return cases
}

func serveContent(w http.ResponseWriter, r *http.Request, _ Note) {
	http.ServeContent(w, r, "", time.Unix(1e9, 0), bytes.NewReader(Text(Large)))
}

func withTrailers(size int) func(http.ResponseWriter, *http.Request, Note) {
	return func(w http.ResponseWriter, _ *http.Request, _ Note) {
		h := w.Header()
		h.Set("Trailer", "Declared, Early, Changed, Unused")
		h.Set("Early", "1")
		h.Set("Changed", "old")
		_, _ = w.Write(Text(size))
		h.Set("Declared", "2")
		h.Set("Changed", "new")
		h.Set(http.TrailerPrefix+"Late", "3")
	}
}

// declaring returns a handler that declares a length, and then makes writes of the given sizes.
func declaring(length int, flushed bool, sizes ...int) func(http.ResponseWriter, *http.Request, Note) {
	return func(w http.ResponseWriter, r *http.Request, note Note) {
		w.Header().Set("Content-Length", strconv.Itoa(length))
		for _, size := range sizes {
			// HTTP/2 checks a length only once the head has gone, and has an error of its own.
			if n, err := w.Write(Text(size)); r.ProtoMajor == 1 {
				note(n, err)
			}
			if flushed {
				flush(w)
			}
		}
	}
}

func lengthCases() []Case {
	return []Case{
		{Name: "short and empty", Serve: declaring(10, false), Fails: true, Only: http1},
		{Name: "short", Serve: declaring(10, false, 5), Fails: true},
		{Name: "short and flushed", Serve: declaring(10, true, 5), Fails: true},
		{Name: "short and large", Serve: declaring(400_000, false, Large), Fails: true},
		{Name: "short and huge", Serve: declaring(Huge+1, false, Huge), Fails: true},
		{Name: "long", Serve: declaring(10, false, 11, 10), Fails: true},
		{Name: "long and large", Serve: declaring(400_000, false, Large, Large), Fails: true},
		{Name: "long after all of it", Serve: declaring(10, true, 10, 1)},
		{Name: "long after all of a large one", Serve: declaring(Large, true, Large, 1)},
		{Name: "exact in pieces", Serve: declaring(30, true, 20, 9, 1)},
		{Name: "zero and flushed", Serve: declaring(0, true, 0)},
		{Name: "not a length", Serve: answering(200, Text(Large), "Content-Length", "ten"), Only: framed},
	}
}

// stopping returns a handler that writes a part of its response, and then calls stop.
func stopping(size int, flushed bool, stop func()) func(http.ResponseWriter, *http.Request, Note) {
	return func(w http.ResponseWriter, _ *http.Request, _ Note) {
		if _, _ = w.Write(Text(size)); flushed {
			flush(w)
		}
		stop()
	}
}

func abort() { panic(http.ErrAbortHandler) }

func streamCases() []Case {
	return []Case{
		{Name: "abort", Serve: stopping(10, false, abort), Fails: true},
		{Name: "abort flushed", Serve: stopping(10, true, abort), Fails: true},
		{Name: "abort large", Serve: stopping(Large, false, abort), Fails: true},
		{Name: "panic flushed", Serve: stopping(10, true, func() { panic("on purpose") }), Fails: true},
		{Name: "Goexit", Serve: stopping(10, false, runtime.Goexit), Fails: true},
		{Name: "flushed", Serve: stopping(5000, true, func() {})},
		{Name: "flush before any body", Serve: func(w http.ResponseWriter, _ *http.Request, _ Note) {
			flush(w)
			_, _ = w.Write(Text(10))
		}},
		{Name: "flush within the signature", Serve: func(w http.ResponseWriter, _ *http.Request, _ Note) {
			fmt.Fprint(w, "<ht")
			flush(w)
			fmt.Fprint(w, "ml><body>")
		}},
		{Name: "other ways to write", Only: http1, Serve: func(w http.ResponseWriter, _ *http.Request, note Note) {
			note(w.(io.StringWriter).WriteString("<html>"))
			note(w.(io.ReaderFrom).ReadFrom(strings.NewReader(strings.Repeat("x", Large))))
		}},
		{Name: "deadlines that are met", Serve: func(w http.ResponseWriter, _ *http.Request, note Note) {
			c, later := http.NewResponseController(w), time.Now().Add(time.Minute)
			note(c.SetReadDeadline(later), c.SetWriteDeadline(later), c.EnableFullDuplex(), c.Flush())
			note(c.SetWriteDeadline(time.Time{}), c.SetReadDeadline(time.Time{}))
			note(w.Write(Text(Large)))
		}},
		{Name: "write deadline", Fails: true, Serve: func(w http.ResponseWriter, _ *http.Request, note Note) {
			c := http.NewResponseController(w)
			note(c.SetWriteDeadline(time.Now().Add(-time.Second)))
			time.Sleep(50 * time.Millisecond) // HTTP/2 resets the stream in the background
			_, err := w.Write(Text(Large))
			note(errors.Join(err, c.Flush()) != nil)
		}},
	}
}
