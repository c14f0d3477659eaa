package haproxy

import (
	"bufio"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
)

func (r running) dial() net.Conn {
	conn := must.Have(r.client.Transport.(*http.Transport).DialContext(r.t.Context(), "", ""))(r.t)
	r.t.Cleanup(func() { conn.Close() })
	must.Pass(r.t, conn.SetDeadline(time.Now().Add(time.Minute)))
	return conn
}

// answerOn returns the next answer's status and outcome, or the error that comes in its place.
func answerOn(conn net.Conn) string {
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	return strings.TrimSpace(fmt.Sprint(response.StatusCode, " ", response.Header.Get("Placewell-Outcome")))
}

// A browser connects before it has a request, and sends that again if such a connection ends with no answer.
func TestAConnectionsFirstRequestGetsAnErrorIfItsGatewayDies(t *testing.T) {
	t.Parallel()
	t.Run("with a second pass", func(t *testing.T) { checkFirstRequests(t, false) })
	t.Run("with its socket gone", func(t *testing.T) { checkFirstRequests(t, true) })
}

func checkFirstRequests(t *testing.T, socketGone bool) {
	t.Parallel()
	r := start(t)
	r.follow(&admin.Gateways{List: []admin.Gateway{machine(t, "m", 0, func(_ http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			_, _ = io.Copy(io.Discard, r.Body) // The request breaks in any case.
			panic(http.ErrAbortHandler)
		}
	})}})
	if socketGone {
		must.Pass(t, os.Remove(filepath.Join(filepath.Dir(r.File), "front.sock")))
		must.Eventually(t, "HAProxy misses its socket", func() bool {
			return regexp.MustCompile(`(?m)^anew,self,.*,DOWN,`).MatchString(must.Have(r.run(t.Context(), []string{"show stat"}))(t))
		})
	}
	for _, method := range []string{http.MethodPost, http.MethodPatch, http.MethodPut, http.MethodDelete} {
		for _, size := range []int{0, 10, 200_000} {
			r.tally("/", 10) // This leaves a used connection to the gateway.
			conn := r.dial()
			fmt.Fprintf(conn, "%s / HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s", method, size, make([]byte, size))
			if got := answerOn(conn); got != "502" {
				t.Errorf("a %s of %d bytes got: %s", method, size, got)
			}
		}
	}
}

func TestClientsCannotCrowdOutTheirOwnSecondPass(t *testing.T) {
	t.Parallel()
	r := start(t)
	r.follow(&admin.Gateways{List: []admin.Gateway{machine(t, "m", 0, nil)}})
	most := must.Get(strconv.Atoi(maxConn.FindStringSubmatch(must.Have(r.run(t.Context(), []string{"show info"}))(t))[1]))
	var conns []net.Conn
	for range most + 20 {
		conns = append(conns, r.dial())
	}
	must.Eventually(t, "clients hold every connection", func() bool {
		return strings.Contains(must.Have(r.run(t.Context(), []string{"show info"}))(t), fmt.Sprintf("\nCurrConns: %d\n", most))
	})
	var clients sync.WaitGroup
	for _, conn := range conns {
		clients.Go(func() {
			fmt.Fprint(conn, "POST / HTTP/1.1\r\nHost: x\r\nContent-Length: 0\r\n\r\n")
			if got := answerOn(conn); got != "200" && got != "503 refused" {
				t.Errorf("a client got: %s", got)
			}
		})
	}
	clients.Wait()
}

func TestALargeUploadWithoutAKeyIsNotHeld(t *testing.T) {
	t.Parallel()
	r, began := start(t), make(chan struct{})
	r.follow(&admin.Gateways{List: []admin.Gateway{machine(t, "m", 0, func(_ http.ResponseWriter, r *http.Request) {
		close(began)
		_, _ = io.Copy(io.Discard, r.Body) // The answer shows an error.
	})}})
	conn, answer := r.dial(), make(chan string, 1)
	fmt.Fprintf(conn, "PUT / HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\nx", 64<<10+1)
	go func() { answer <- answerOn(conn) }()
	select {
	case got := <-answer:
		t.Fatalf("before the handler began, the client got: %s", got)
	case <-began:
	}
	must.Have(conn.Write(make([]byte, 64<<10)))(t)
	if got := <-answer; got != "200" {
		t.Errorf("the client got: %s", got)
	}
}

func TestAGatewaysCertificateNeedNotNameTheSite(t *testing.T) {
	t.Parallel()
	r := start(t)
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "m") }))
	t.Cleanup(server.Close)
	must.Pass(t, os.WriteFile(r.File+".pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	text := strings.Replace(string(must.Get(os.ReadFile(r.File))), "default-server ", "default-server verify required ca-file "+r.File+".pem ", 1)
	must.Pass(t, os.WriteFile(r.File, []byte(text), 0o600))
	r.follow(&admin.Gateways{List: []admin.Gateway{{Machine: "m", URL: server.URL}}})
	if _, got := r.send(http.MethodGet, "http://shop.example/"); got != "m" { //nolint:bodyclose // send has
		t.Errorf("the client got %q", got)
	}
}
