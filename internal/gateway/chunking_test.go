package gateway

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

// Behind a proxy, only a missing last chunk shows that a stream broke off.
func TestAHandlerCannotTurnChunkingOff(t *testing.T) {
	address, client := newRig(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Transfer-Encoding", "identity")
		_, _ = io.WriteString(w, "a row")
		w.(http.Flusher).Flush()
	}).listen(1)
	response, err := client.Get("http://" + address + "/app/a/")
	must.Pass(t, err)
	defer response.Body.Close()
	if !slices.Equal(response.TransferEncoding, []string{"chunked"}) {
		t.Errorf("its transfer encoding is %q", response.TransferEncoding)
	}
}

func TestAChunkedResponseNeverSaysThatItsConnectionWillClose(t *testing.T) {
	address, _ := newRig(t, func(w http.ResponseWriter, r *http.Request) {
		w.(http.Flusher).Flush()
		if r.PathValue("name") == "reads" {
			_, _ = io.Copy(io.Discard, r.Body)
		}
	}).listen(1)
	const next = "GET /app/next/ HTTP/1.1\r\nHost: x\r\n\r\n"
	body := strings.Repeat(next, 2*maxInlineBody/len(next))
	for name, length := range map[string]int{"reads": len(body), "leaves": 100 * len(body)} {
		conn := must.Have(net.Dial("tcp", address))(t)
		defer conn.Close()
		go fmt.Fprintf(conn, "PUT /app/%s/ HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s", name, length, body)
		from := bufio.NewReader(conn)
		response, err := http.ReadResponse(from, nil)
		must.Pass(t, err)
		must.Have(io.ReadAll(response.Body))(t)
		if response.Body.Close(); response.Close {
			t.Errorf("a handler that %s its body was announced as the last", name)
		}
		fmt.Fprint(conn, next)
		if _, err := from.ReadByte(); (err == nil) != (name == "reads") {
			t.Errorf("after a handler that %s its body, another request gave %v", name, err)
		}
	}
}

// net/http skips such a body. If that fails, it would take the rest for a request.
func TestAStreamEndsItsConnectionIfTheHandlerNeverReadTheBody(t *testing.T) {
	address, _ := newRig(t, func(w http.ResponseWriter, _ *http.Request) { w.(http.Flusher).Flush() }).listen(1)
	conn := must.Have(net.Dial("tcp", address))(t)
	defer conn.Close()
	fmt.Fprint(conn, "PUT /app/a/ HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\nno size\r\n", "POST /only HTTP/1.1\r\nHost: x\r\n\r\n")
	from := bufio.NewReader(conn)
	response, err := http.ReadResponse(from, nil)
	must.Pass(t, err)
	defer response.Body.Close()
	must.Have(io.ReadAll(response.Body))(t)
	if _, err := from.ReadByte(); err == nil {
		t.Error("the rest of the body was answered as a request")
	}
}
