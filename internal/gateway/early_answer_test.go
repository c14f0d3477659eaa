package gateway

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// A browser sends its request again if the upload breaks, unless the answer is an error.
func TestASuccessLetsItsUploadEnd(t *testing.T) {
	for status, whole := range map[int]bool{http.StatusOK: true, http.StatusForbidden: false} {
		bubble.Test(t, func(t *testing.T) {
			r := newRig(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) })
			near, far := net.Pipe()
			r.serveLane(far)
			const pieces = 8
			piece, sent := make([]byte, 1<<20), make(chan error, 1)
			go func() {
				_, err := fmt.Fprintf(near, "PUT /app/a/ HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n", pieces*len(piece))
				for i := 0; i < pieces && err == nil; i++ {
					time.Sleep(100 * time.Millisecond)
					_, err = near.Write(piece)
				}
				sent <- err
			}()
			laneClient{near, bufio.NewReader(near)}.receive()
			if err := <-sent; (err == nil) != whole {
				t.Errorf("after a %d, the upload ended with %v", status, err)
			}
			if rest, err := io.ReadAll(near); len(rest) > 0 || err != nil {
				t.Errorf("the connection went on with %q, %v", rest, err)
			}
			r.expectRuns(1)
		})
	}
}

// HAProxy may drop an answer that it has yet to read when a write fails.
func TestAnErrorLetsAProxysUploadEnd(t *testing.T) {
	r := newRig(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) })
	r.config.Proxies = must.Get(ParseProxies([]string{"127.0.0.1"}))
	address, _ := r.listen(1)
	conn := must.Have(net.Dial("tcp", address))(t)
	defer conn.Close()
	body := make([]byte, 32<<20) // more than the sockets hold
	fmt.Fprintf(conn, "PUT /app/a/ HTTP/1.1\r\nHost: h\r\nX-Forwarded-For: 192.0.2.1\r\nContent-Length: %d\r\n\r\n", len(body))
	must.Have(conn.Write(body))(t)
	if line, err := bufio.NewReader(conn).ReadString('\n'); line != "HTTP/1.1 403 Forbidden\r\n" {
		t.Errorf("it got %q, %v", line, err)
	}
}
