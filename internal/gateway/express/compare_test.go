package express

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/header"
)

func describe(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	fmt.Fprintf(w, "%s %s %#v %s %q %q %d %v %q %q %v",
		r.Method, r.RequestURI, *r.URL, r.Proto, r.Host, r.Header, r.ContentLength, r.Close, r.Trailer, body, err)
}

// transcript returns all that a server says to some bytes, which come in two pieces.
func transcript(t *testing.T, s server, input string, split int) (answers []string) {
	c := connect(t, s)
	go func() {
		for _, piece := range []string{input[:split], input[split:]} {
			if piece != "" {
				_, _ = io.WriteString(c, piece)
			}
			time.Sleep(time.Duration(split) * 10 * time.Millisecond)
		}
	}()
	_ = c.SetReadDeadline(time.Now().Add(20 * time.Second))
	for len(answers) == 0 || answers[len(answers)-1] != "no response" {
		answers = append(answers, c.answer())
	}
	_, _ = io.Copy(io.Discard, c)
	return answers
}

func compare(t *testing.T, handler http.HandlerFunc, input string, split int) {
	var answers [2][]string
	var runs [2]atomic.Int32
	for i := range answers {
		bubble.Test(t, func(t *testing.T) {
			full := standard(func(w http.ResponseWriter, r *http.Request) {
				runs[i].Add(1)
				handler(w, r)
			})
			var s server = full
			if i == 1 {
				s = withLane(full)
			}
			answers[i] = transcript(t, s, input, split)
		})
	}
	var framing framingWatch
	if framing.see([]byte(input)); framing.ambiguous.Load() {
		// Unlike net/http, it closes the connection. Until then it must read the same requests.
		for i, got := range answers[1][:len(answers[1])-1] {
			open := strings.NewReplacer("close=true", "close=false")
			if i >= len(answers[0]) || open.Replace(got) != open.Replace(answers[0][i]) {
				t.Errorf("for %q, it said %.2000q, and net/http %.2000q", input, answers[1], answers[0])
			}
		}
		return
	}
	if want, got := strings.Join(answers[0], "\n"), strings.Join(answers[1], "\n"); got != want || runs[0].Load() != runs[1].Load() {
		t.Errorf("for %q, after %d runs:\n%.2000s\nnet/http, after %d:\n%.2000s", input, runs[1].Load(), got, runs[0].Load(), want)
	}
}

// A request that the lane read differently from net/http could smuggle another past a proxy.
func FuzzRequestsReadAsInNetHTTP(f *testing.F) {
	for _, field := range []string{
		"", "x-a:  1 \r\nX-A:2\r\nB:\r\n", "Content-Length: 4\r\n", "Content-Length: 4\r\nContent-Length: 5\r\n", "Content-Length: +4\r\n",
		"Content-Length : 4\r\n", "Content-Length: 004\r\n", "Content-Length: 4, 4\r\n", "Content-Length: 65540\r\n", "content-length: 0\r\n",
		"Transfer-Encoding: chunked\r\nContent-Length: 4\r\n", "A: 1\r\n folded\r\n", "A: 1\nContent-Length: 4\r\n", "A: \r\r\n", "A: \x00\r\n",
		"Host: other\r\n", "Connection: close\r\n", "Connection: keep-alive\r\n", "Pragma: no-cache\r\n", "Expect: 100-continue\r\n",
		"Trailer: A\r\n", ": 1\r\n", "A: \xff\r\n", "A: " + strings.Repeat("a", initialBufferBytes) + "\r\n",
	} {
		for _, split := range []uint8{0, 9, 50} {
			f.Add("POST /a%20b?c HTTP/1.1\r\nHost: h\r\n"+field+"\r\n0\r\n\r\n", split)
		}
	}
	for _, input := range []string{
		get + post + get, post + "\r\n" + get, get + "\r\n" + get, "GET / HTTP/1.0\r\n\r\n", "GET / HTTP/1.1\r\n\r\n", "GET / HTTP/1.1\nHost: h\n\n",
		"GET //a/%zz HTTP/1.1\r\nHost: h\r\n\r\n", "GET http://a/ HTTP/1.1\r\nHost: h\r\n\r\n", "GET /a b HTTP/1.1\r\nHost: h\r\n\r\n", "\r\n\r\n",
		"GET /a? HTTP/1.1\r\nHost: h\r\n\r\n", "GET /a?b c HTTP/1.1\r\nHost: h\r\n\r\n", "GET //a/.._-??%#\x7f HTTP/1.1\r\nHost: h\r\n\r\n",
		"GET /a#b?c HTTP/1.1\r\nHost: h\r\n\r\n", "GET /[`@{?#% HTTP/1.1\r\nHost: h\r\nB: 1\r\nA-1b: 2\r\nb: 3\r\nA-1B: 4\r\n\r\n",
		"GET / HTTP/1.1\r\nHost: h\r\n" + strings.Repeat("A: b\r\n", maxFields+1) + "\r\n",
	} {
		f.Add(input, uint8(0))
		f.Add(input, uint8(len(post)-2))
	}
	f.Fuzz(func(t *testing.T, input string, split uint8) {
		compare(t, describe, input+get, min(int(split), len(input)))
	})
}

func FuzzResponsesWrittenAsInNetHTTP(f *testing.F) {
	for _, status := range []uint16{200, 204, 304, 404, 103, 299} {
		for _, field := range [][2]string{
			{"A", "b"}, {"Content-Type", "a/b"}, {"Content-Type", ""}, {"Content-Encoding", "gzip"}, {"Content-Length", "6"}, {"Content-Length", "9"},
			{"Date", "today"}, {"Connection", "close"}, {"Connection", "a, close"}, {"Transfer-Encoding", "chunked"}, {"Trailer", "A"},
			{http.TrailerPrefix + "A", "b"}, {"A", "b\r\nForged: 1"}, {"A\r\nForged", "1"}, {"content-length", "1"}, {"A", " b "},
		} {
			f.Add(status, field[0], field[1], "<html>")
			f.Add(status, field[0], field[1], "")
		}
	}
	f.Fuzz(func(t *testing.T, status uint16, name, value, body string) {
		fields, code := header.List{{Name: name}}, max(int(status)%1000, 102)
		if value != "" {
			fields[0].Values = []string{value}
		}
		for _, whole := range []bool{false, true} {
			compare(t, func(w http.ResponseWriter, _ *http.Request) {
				if x, ok := w.(*Exchange); ok && whole && x.Respond(code, fields, []byte(body)) {
					return
				}
				fields.CopyTo(w.Header())
				w.WriteHeader(code)
				_, _ = io.WriteString(w, body)
			}, get+get, 0)
		}
	})
}

func TestAResponseLeavesTheLaneWithoutRunningAgain(t *testing.T) {
	for name, act := range map[string]func(w http.ResponseWriter){
		"nothing": func(http.ResponseWriter) {},
		"flush":   func(w http.ResponseWriter) { _ = http.NewResponseController(w).Flush() },
		"large":   func(w http.ResponseWriter) { _, _ = io.WriteString(w, strings.Repeat("a", maxResponse)) },
		"panic":   func(http.ResponseWriter) { panic("no") },
		"flush and abort": func(w http.ResponseWriter) {
			_ = http.NewResponseController(w).Flush()
			panic(http.ErrAbortHandler)
		},
	} {
		for _, wait := range []time.Duration{0, 2 * watchDisconnectAfter} {
			t.Run(fmt.Sprint(name, wait), func(t *testing.T) {
				for _, split := range []int{0, len(post)} {
					compare(t, func(w http.ResponseWriter, r *http.Request) {
						w.Header().Set("A", "b")
						describe(w, r)
						time.Sleep(wait)
						act(w)
						_, _ = io.WriteString(w, "end")
					}, post+get+post, split)
				}
			})
		}
	}
}
