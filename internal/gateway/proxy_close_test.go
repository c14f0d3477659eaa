package gateway

import (
	"bufio"
	"fmt"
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
