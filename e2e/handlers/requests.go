package handlers

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"time"
)

// describe notes all that a handler can see of its request, but for what names the server or the run.
func describe(w http.ResponseWriter, r *http.Request, note Note) {
	header := r.Header.Clone()
	header.Del("Idempotency-Key")
	header.Del("Dialled")
	note(r.Method, r.Proto, r.ProtoMajor, r.ProtoMinor, r.Host, r.URL.RawQuery, r.Pattern, header)
	note(r.ContentLength, r.TransferEncoding, r.Close, len(r.Trailer), r.RequestURI == r.URL.RequestURI())
	if s := r.TLS; s != nil {
		note(s.Version, s.HandshakeComplete, s.ServerName, s.NegotiatedProtocol, s.CipherSuite, s.CurveID, s.DidResume)
	}
	_, server := r.Context().Value(http.ServerContextKey).(*http.Server)
	local, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	_, _, err := net.SplitHostPort(r.RemoteAddr)
	note(server, local.String() == r.Header.Get("Dialled"), err)
	readAll(w, r, note)
	note(r.Trailer)
}

func readAll(w http.ResponseWriter, r *http.Request, note Note) {
	body, err := io.ReadAll(r.Body)
	note(len(body), sha256.Sum256(body), err)
	fmt.Fprint(w, len(body))
}

func limited(w http.ResponseWriter, r *http.Request, note Note) {
	n, err := io.Copy(io.Discard, http.MaxBytesReader(w, r.Body, 100))
	_, tooLarge := errors.AsType[*http.MaxBytesError](err)
	note(n, tooLarge)
	http.Error(w, "too large", http.StatusRequestEntityTooLarge)
}

func echoInFullDuplex(w http.ResponseWriter, r *http.Request, note Note) {
	w.Header().Set("Content-Type", "text/plain")
	note(http.NewResponseController(w).EnableFullDuplex())
	flush(w)
	note(io.Copy(w, r.Body))
}

// A case whose handler must start before its body has arrived uses PUT, since a POST over HTTP/1 waits for its body.
func requestCases() []Case {
	expect := http.Header{"Expect": {"100-continue"}}
	cases := []Case{
		{Name: "GET", Method: "GET", Serve: describe, Header: http.Header{"Twice": {"1", "2"}, "Cookie": {"a=1"}, "Pragma": {"no-cache"}}},
		{Name: "asks to close", Serve: describe, Header: http.Header{"Connection": {"close"}}, Only: http1},
		{Name: "unusual method", Method: "PROPFIND", Serve: describe, Body: Text(10)},
		{Name: "empty chunks", Serve: describe, Chunked: true, Only: http11},
		{Name: "expects and is refused", Method: "PUT", Header: expect, Body: Text(Large), Only: framed, Unkeyed: true, Serve: answering(403, Text(10))},
		{Name: "expects and is told", Method: "PUT", Header: expect, Body: Text(Large), Only: http11, Unkeyed: true,
			Serve: func(w http.ResponseWriter, r *http.Request, note Note) {
				w.WriteHeader(http.StatusContinue)
				readAll(w, r, note)
			}},
		{Name: "read deadline", Method: "PUT", Body: Text(Large), Stall: true, Unkeyed: true, Serve: func(w http.ResponseWriter, r *http.Request, note Note) {
			note(http.NewResponseController(w).SetReadDeadline(time.Now().Add(200 * time.Millisecond)))
			_, err := io.Copy(io.Discard, r.Body)
			note(errors.Is(err, os.ErrDeadlineExceeded), r.ProtoMajor == 2 || os.IsTimeout(err))
			w.WriteHeader(http.StatusBadRequest)
		}},
		{Name: "cut short", Method: "PUT", Body: Text(Large), Stall: true, HalfClose: true, Only: http1, Unkeyed: true,
			Serve: func(w http.ResponseWriter, r *http.Request, note Note) {
				n, err := io.Copy(io.Discard, r.Body)
				note(n, errors.Is(err, io.ErrUnexpectedEOF))
				w.WriteHeader(http.StatusBadRequest)
			}},
		{Name: "echo in full duplex", Body: Text(Large), Serve: echoInFullDuplex},
		{Name: "echo a PUT in full duplex", Method: "PUT", Body: Text(Large), Serve: echoInFullDuplex},
	}
	for _, size := range []int{1000, 40_000, Large, Huge} {
		body := Text(size)
		cases = append(cases,
			Case{Name: fmt.Sprint("body ", size), Serve: describe, Body: body},
			Case{Name: fmt.Sprint("PUT ", size), Method: "PUT", Serve: describe, Body: body},
			Case{Name: fmt.Sprint("chunks ", size), Serve: describe, Body: body, Chunked: true, Trailer: http.Header{"Sum": {"1"}}, Only: framed},
			Case{Name: fmt.Sprint("expects ", size), Serve: describe, Body: body, Header: expect},
			Case{Name: fmt.Sprint("unread ", size), Serve: answering(200, Text(10)), Body: body},
			Case{Name: fmt.Sprint("over the limit ", size), Serve: limited, Body: body},
			Case{Name: fmt.Sprint("chunks over the limit ", size), Serve: limited, Body: body, Chunked: true, Only: framed},
			Case{Name: fmt.Sprint("read after close ", size), Body: body, Serve: func(_ http.ResponseWriter, r *http.Request, note Note) {
				r.Body.Close()
				n, err := r.Body.Read(make([]byte, 1))
				note(n, err != nil, r.ProtoMajor == 2 || errors.Is(err, http.ErrBodyReadAfterClose))
			}},
		)
	}
	return cases
}

// late answers after the gateway has noticed a half-close.
func late(size int) func(http.ResponseWriter, *http.Request, Note) {
	return func(w http.ResponseWriter, r *http.Request, note Note) {
		time.Sleep(150 * time.Millisecond)
		readAll(w, r, note)
		time.Sleep(100 * time.Millisecond)
		_, _ = w.Write(Text(size))
	}
}

func awaitEnd(w http.ResponseWriter, r *http.Request, note Note) {
	<-w.(http.CloseNotifier).CloseNotify() //nolint:staticcheck // routers still use it
	<-r.Context().Done()
	note(r.Context().Err())
	fmt.Fprint(w, "goodbye")
}

// upgrade answers all that the client sends, once that has ended.
func upgrade(w http.ResponseWriter, r *http.Request, note Note) {
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		panic(err)
	}
	defer conn.Close()
	_, tcp := conn.RemoteAddr().(*net.TCPAddr)
	note(tcp, conn.RemoteAddr().String() == r.RemoteAddr, conn.LocalAddr().String() == r.Header.Get("Dialled"))
	note(w.Write([]byte("too late")))
	fmt.Fprint(conn, "HTTP/1.1 101 Switching Protocols\r\nUpgrade: echo\r\nConnection: Upgrade\r\n\r\n")
	sent, err := io.ReadAll(buffered)
	time.Sleep(150 * time.Millisecond)
	note(err, conn.SetDeadline(time.Now().Add(time.Minute)))
	note(fmt.Fprintf(conn, "heard %s", sent))
}

func connectionCases() []Case {
	return []Case{
		{Name: "half-close", HalfClose: true, Only: http1, Serve: late(10)},
		{Name: "half-close and a large answer", HalfClose: true, Only: http1, Serve: late(Large)},
		{Name: "half-close after a large body", HalfClose: true, Only: http1, Body: Text(100_000), Serve: late(10)},
		{Name: "half-close ends the context", HalfClose: true, Only: http1, Unkeyed: true, Serve: awaitEnd},
		{Name: "leaves", Leave: true, Unkeyed: true, Serve: awaitEnd},
		{Name: "leaves a stream", Unkeyed: true, Leave: true, Serve: endless("text/plain")},
		{Name: "leaves an event stream", Leave: true, Serve: endless("text/event-stream")},
		{
			Name: "upgrade", Method: "GET", Header: http.Header{"Upgrade": {"echo"}, "Connection": {"Upgrade"}},
			AfterUpgrade: "hello", Only: http11, Unstored: true, Serve: upgrade,
		},
	}
}

// endless writes until that fails. With a key, only an event stream's writes fail when its client leaves.
func endless(contentType string) func(http.ResponseWriter, *http.Request, Note) {
	return func(w http.ResponseWriter, _ *http.Request, _ Note) {
		w.Header().Set("Content-Type", contentType)
		for err := error(nil); err == nil; {
			_, err = w.Write(Text(Large))
		}
	}
}
