package gateway

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

// It would otherwise send another client's request on a connection that the gateway is closing.
func TestAProxyIsToldThatAnUnreadBodyEndsItsConnection(t *testing.T) {
	r := newRig(t, converse)
	r.config.Proxies = must.Get(ParseProxies([]string{"127.0.0.1"}))
	address, _ := r.listen(1)
	conn := must.Have(net.Dial("tcp", address))(t)
	defer conn.Close()
	fmt.Fprint(conn, "PUT /app/a/ HTTP/1.1\r\nHost: x\r\nX-Forwarded-For: 192.0.2.1\r\nContent-Length: 100000\r\n\r\nenough\n")
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	must.Pass(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK || !response.Close {
		t.Errorf("it got %s, and was told of the end: %v", response.Status, response.Close)
	}
}

// net/http sends the head of a long answer while the handler still writes it.
func TestTheHeadOfAWholeAnswerSaysWhetherItsConnectionEnds(t *testing.T) {
	for _, peer := range []string{"a proxy", "a client"} {
		for _, size := range []int{10, 10_000} {
			r := newRig(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, size)) }) // The answer shows an error.
			if peer == "a proxy" {
				r.config.Proxies = must.Get(ParseProxies([]string{"127.0.0.1"}))
			}
			address, _ := r.listen(1)
			conn := must.Have(net.Dial("tcp", address))(t)
			t.Cleanup(func() { conn.Close() })
			answers := bufio.NewReader(conn)
			for range 2 {
				fmt.Fprintf(conn, "PUT /app/a/ HTTP/1.1\r\nHost: x\r\nContent-Length: 100000\r\n\r\n%s", make([]byte, 100_000))
				response, err := http.ReadResponse(answers, nil)
				if err != nil {
					t.Fatalf("with answers of %d bytes, %s lost a request: %v", size, peer, err)
				}
				must.Have(io.Copy(io.Discard, response.Body))(t)
				if response.Body.Close(); response.Close {
					break
				}
			}
		}
	}
}
