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
	for _, planned := range []bool{true, false} {
		for _, used := range []bool{true, false} {
			t.Run(fmt.Sprintf("planned=%t,used=%t", planned, used), func(t *testing.T) { checkFullProxy(t, planned, used) })
		}
	}
}

// fill returns more connections than HAProxy takes, once it has taken all that it can. The first of them may have been used for a read.
func (r running) fill(used bool) (conns []net.Conn) {
	info := func() string { return must.Have(r.run(r.t.Context(), []string{"show info"}))(r.t) }
	most := must.Get(strconv.Atoi(maxConn.FindStringSubmatch(info())[1]))
	r.client.CloseIdleConnections()
	for len(conns) < most+20 {
		conn := r.dial()
		if used && len(conns) < most {
			fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: x\r\n\r\n")
			response := must.Have(http.ReadResponse(bufio.NewReader(conn), nil))(r.t) //nolint:bodyclose // The next line does.
			if response.Body.Close(); response.Close {
				conn.Close()
				conn = r.dial()
			}
		}
		conns = append(conns, conn)
	}
	must.Eventually(r.t, "clients hold every connection", func() bool { return strings.Contains(info(), fmt.Sprintf("\nCurrConns: %d\n", most)) })
	return conns
}

func checkFullProxy(t *testing.T, planned, used bool) {
	t.Parallel()
	r := start(t)
	r.follow(&admin.Gateways{List: []admin.Gateway{machine(t, "m", 0, nil)}})
	if !planned {
		r.reloadByHand()
	}
	var clients sync.WaitGroup
	for _, conn := range r.fill(used) {
		clients.Go(func() {
			fmt.Fprint(conn, "POST / HTTP/1.1\r\nHost: x\r\nContent-Length: 0\r\n\r\n")
			if got := answerOn(conn); got != "200" && (!used || got != "503 refused") {
				t.Errorf("a client got: %s", got)
			}
		})
	}
	clients.Wait()
}

func TestARefusedPostThatFitsTheBufferIsResent(t *testing.T) {
	t.Parallel()
	gateway := func(name string, status int) admin.Gateway {
		return machine(t, name, 0, func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodGet {
				_, _ = io.Copy(io.Discard, r.Body) // The answer shows an error.
				w.WriteHeader(status)
			}
		})
	}
	r := start(t)
	r.follow(&admin.Gateways{List: []admin.Gateway{gateway("refuses", http.StatusServiceUnavailable), gateway("serves", http.StatusOK)}})
	for i := range 40 {
		conn, method := r.dial(), []string{http.MethodPost, http.MethodPatch}[i%2]
		fmt.Fprintf(conn, "%s / HTTP/1.1\r\nHost: x\r\nContent-Length: 100000\r\n\r\nx", method)
		r.tally("/", 1) // HAProxy has now seen the head without the rest.
		must.Have(conn.Write(make([]byte, 100_000-1)))(t)
		if got := answerOn(conn); got != "200" {
			t.Fatalf("a %s got: %s", method, got)
		}
	}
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
