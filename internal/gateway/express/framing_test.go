package express

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestARequestWithTwoLengthsIsTheLastOnItsConnection(t *testing.T) {
	const (
		chunks  = "\r\n2\r\nhi\r\n0\r\n\r\n"
		chunked = "POST /chunked HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n" + chunks
		sized   = "POST /sized HTTP/1.1\r\nHost: h\r\nContent-Length: 2\r\n\r\nhi"
		next    = "GET /next HTTP/1.1\r\nHost: h\r\n\r\n"
	)
	large := fmt.Sprintf("POST /large HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s", 2*maxReadAhead, strings.Repeat("x", 2*maxReadAhead))
	for _, last := range []string{
		"POST /last HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\nContent-Length: 4\r\n" + chunks,
		"POST /last?keep HTTP/1.1\nHost: h\ncontent-LENGTH:4\nA: b\n \nTRANSFER-encoding: chunked\n" + chunks,
		"POST /last HTTP/1.0\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked\r\nContent-Length: 0\r\n\r\n",
	} {
		for _, requests := range [][]string{{last}, {last + next}, {chunked, sized, chunked, last + next}, {large, last + next}} {
			for _, piece := range []int{1, 1 << 10} {
				bubble.Test(t, func(t *testing.T) {
					c := connect(t, withLane(standard(func(w http.ResponseWriter, r *http.Request) {
						if r.URL.Query().Has("keep") {
							w.Header().Set("Connection", "keep-alive")
						}
						if r.URL.Path == "/next" {
							t.Errorf("a request after %q was served", last)
						}
						fmt.Fprint(w, r.URL.Path)
					})))
					in := bufio.NewReader(c)
					for _, request := range requests {
						go func() {
							for part := range slices.Chunk([]byte(request), piece) {
								_, _ = c.Write(part) // The connection may close first.
							}
						}()
						response, err := http.ReadResponse(in, nil)
						if err != nil || response.StatusCode != http.StatusOK {
							t.Fatalf("%q got %v, %v", request, response, err)
						}
						_, _ = io.Copy(io.Discard, response.Body)
						response.Body.Close()
					}
					_ = c.SetReadDeadline(time.Now().Add(time.Second))
					if rest, err := io.ReadAll(in); len(rest) > 0 || err != nil {
						t.Errorf("after %q came %q, %v", last, rest, err)
					}
				})
			}
		}
	}
}
