package gateway

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/gateway/spool"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/header"
)

const largeBody = 4 * maxInlineBody

// framings are the ways to send a body whose end is not at hand. Each gives a request's start, without its method, and the rest.
var framings = map[string][2]string{
	"a length":     {fmt.Sprintf("Content-Length: %d\r\n\r\n%s", largeBody, strings.Repeat("x", largeBody-1)), "x"},
	"large chunks": {fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n", largeBody, strings.Repeat("x", largeBody)), "0\r\n\r\n"},
	"small chunks": {"Transfer-Encoding: chunked\r\n\r\n1\r\nx\r\n", "0\r\n\r\n"},
	"a trailer":    {"Transfer-Encoding: chunked\r\nTrailer: Sum\r\n\r\n1\r\nx\r\n0\r\n", "Sum: 1\r\n\r\n"},
}

// beginUpload sends a request's start, and returns once the gateway has done all that it can with that.
func (r *rig) beginUpload(method, start string) laneClient {
	near, far := net.Pipe()
	r.serveLane(far)
	go fmt.Fprintf(near, "%s /app/0s/ HTTP/1.1\r\nHost: h\r\n%s", method, start)
	synctest.Wait()
	return laneClient{near, bufio.NewReader(near)}
}

func (c laneClient) response() (*http.Response, string) {
	response := must.Get(http.ReadResponse(c.answers, nil))
	defer response.Body.Close()
	return response, string(must.Get(io.ReadAll(response.Body)))
}

func TestOnlyAnIdempotentRequestStartsBeforeItsBodyIsWhole(t *testing.T) {
	for method, early := range map[string]int32{"POST": 0, "PATCH": 0, "LOCK": 0, "PUT": 1} {
		for name, parts := range framings {
			t.Run(method+" with "+name, func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					r := newRig(t, func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, len(must.Get(io.ReadAll(r.Body)))) })
					c := r.beginUpload(method, parts[0])
					time.Sleep(routeTimeout - time.Second) // A small body would have had only half of that.
					r.expectRuns(early)
					fmt.Fprint(c, parts[1])
					_, body := c.response() //nolint:bodyclose // The method closes it.
					if want := fmt.Sprint(strings.Count(parts[0]+parts[1], "x")); body != want {
						t.Errorf("the handler read %s bytes of %s", body, want)
					}
					r.expectRuns(1)
				})
			})
		}
	}
}

func TestAnUploadThatNeverEndsRunsNothingAndLeavesNothing(t *testing.T) {
	for name, parts := range framings {
		for _, leaves := range []bool{false, true} {
			bubble.Test(t, func(t *testing.T) {
				r := newRig(t, echo)
				r.spool.Dir, r.spool.MaxFiles = t.TempDir(), 2
				began, c := time.Now(), r.beginUpload("POST", parts[0])
				if files := must.Get(os.ReadDir(r.spool.Dir)); len(files) > 0 {
					t.Errorf("with %s, a crash would leave %v", name, files)
				}
				if !leaves {
					response, body := c.response() //nolint:bodyclose // The method closes it.
					if response.Header.Get(OutcomeHeader) != "refused" || !strings.Contains(body, "PUT or HTTP/2") || time.Since(began) != routeTimeout {
						t.Errorf("with %s, it was told %q and %v after %v", name, body, response.Header, time.Since(began))
					}
				}
				c.Close()
				synctest.Wait()
				r.expectRuns(0)
				if r.Unfinished() != 0 || r.bodyBytes.Load() != 0 {
					t.Errorf("with %s, the gateway still holds %d requests and %d bytes", name, r.Unfinished(), r.bodyBytes.Load())
				}
				r.expect(r.post("/only", strings.Repeat("x", largeBody)), http.StatusOK, "done")
				time.Sleep(time.Minute) // net/http closes such a connection after a pause.
			})
		}
	}
}

func TestAnUploadHoldsNoVersionAndRunsOnTheNewest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, echo)
		parts := framings["a length"]
		c := r.beginUpload("POST", parts[0])
		r.cutTo(2, "")
		if !r.Drained(1) || r.Unfinished() != 1 {
			t.Errorf("version 1 is drained: %v, and a stopping node would wait for %d requests", r.Drained(1), r.Unfinished())
		}
		fmt.Fprint(c, parts[1])
		if response, body := c.response(); response.Header.Get(VersionHeader) != "2" || len(body) != largeBody { //nolint:bodyclose // The method closes it.
			t.Errorf("it got %d bytes and %v", len(body), response.Header)
		}
	})
}

func TestAHandlerHasItsWholeTimeoutAfterAnUploadAndKeepsTheConnection(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, func(w http.ResponseWriter, r *http.Request) {
			must.Get(r.Body.Read(make([]byte, 1)))
			time.Sleep(routeTimeout - time.Second)
			fmt.Fprint(w, r.Context().Err())
		})
		parts := framings["a length"]
		c := r.beginUpload("POST", parts[0])
		time.Sleep(routeTimeout - time.Second)
		for _, rest := range []string{parts[1], "POST /only HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\n\r\nx"} {
			fmt.Fprint(c, rest)
			if response, body := c.response(); body != "<nil>" || response.Close { //nolint:bodyclose // The method closes it.
				t.Errorf("it got %q and %v", body, response.Header)
			}
		}
	})
}

func TestAnUploadThatCannotRunIsAnsweredBeforeItIsSent(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*rig)
		status int
	}{
		"no route":    {func(r *rig) { r.program.Routes = r.program.Routes[1:] }, http.StatusNotFound},
		"a full disk": {func(r *rig) { r.setDisk(1<<40, 1<<20) }, http.StatusServiceUnavailable},
		"a tiny disk": {func(r *rig) { r.setDisk(1<<20, 1<<20) }, http.StatusRequestEntityTooLarge},
		"no disk":     {func(r *rig) { r.spool.Dir = "/no/such/directory" }, http.StatusServiceUnavailable},
	} {
		bubble.Test(t, func(t *testing.T) {
			r := newRigWithCallers(t, echo, "", c.change)
			client := r.beginUpload("POST", "Expect: 100-continue\r\nContent-Length: 1000000\r\n\r\n")
			if response, body := client.response(); response.StatusCode != c.status { //nolint:bodyclose // The method closes it.
				t.Errorf("with %s, it got %s: %s", name, response.Status, body)
			}
			client.Close()
			time.Sleep(time.Minute) // net/http closes such a connection after a pause.
			r.expectRuns(0)
		})
	}
}

func (r *rig) setDisk(size, free uint64) {
	r.spool.Measure = func(string) (spool.Disk, error) { return spool.Disk{Size: size, Free: free}, nil }
}

func TestOneCallersUploadsLeaveRoomForAnothers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRigWithCallers(t, napping, "x-tenant")
		r.spool.MaxFiles = 4
		body := strings.Repeat("x", largeBody)
		for range 2 {
			go r.post("/app/1s/", body, "X-Tenant", "greedy")
		}
		synctest.Wait()
		r.expect(r.post("/app/0s/", body, "X-Tenant", "greedy"), http.StatusServiceUnavailable, "refused")
		r.expect(r.post("/app/0s/", body, "X-Tenant", "modest"), http.StatusOK, "done")
		time.Sleep(2 * time.Second)
		r.expect(r.post("/app/0s/", body, "X-Tenant", "greedy"), http.StatusOK, "done")
	})
}

func TestAnUploaderIsTheLastAddressThatNoTrustedProxyHas(t *testing.T) {
	r := newRigWithCallers(t, echo, "")
	r.config.Proxies = must.Get(ParseProxies([]string{"10.0.0.0/24"}))
	for _, c := range []struct{ peer, forwardedFor, want string }{
		{"192.0.2.1:5", "", "192.0.2.1"},
		{"192.0.2.1:5", "192.0.2.9", "192.0.2.1"},
		{"10.0.0.1:5", "192.0.2.9, 192.0.2.1, 10.0.0.2", "192.0.2.1"},
		{"10.0.0.1:5", "", "10.0.0.1"},
		{"[2001:db8::7]:5", "", "2001:db8::/64"},
	} {
		q := request{gateway: r.Gateway, version: r.versions[1], r: httptest.NewRequest(http.MethodPost, "/", nil)}
		if q.r.RemoteAddr = c.peer; c.forwardedFor != "" {
			q.header = header.Of(http.Header{forwardedFor: {c.forwardedFor}}, nil)
		}
		if got := q.uploader(); got != c.want {
			t.Errorf("from %s for %q, the uploader is %s", c.peer, c.forwardedFor, got)
		}
	}
}

// HAProxy may drop an answer that it has yet to read when a write fails.
func TestARefusalLetsAProxysUploadEnd(t *testing.T) {
	r := newRig(t, echo)
	r.config.Proxies = must.Get(ParseProxies([]string{"127.0.0.1"}))
	r.setDisk(1<<40, 0)
	address, _ := r.listen(1)
	conn := must.Have(net.Dial("tcp", address))(t)
	defer conn.Close()
	body := bytes.Repeat([]byte("x"), 32<<20) // more than the sockets hold
	fmt.Fprintf(conn, "POST /only HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n", len(body))
	must.Have(conn.Write(body))(t)
	if line, err := bufio.NewReader(conn).ReadString('\n'); line != "HTTP/1.1 503 Service Unavailable\r\n" {
		t.Errorf("it got %q, %v", line, err)
	}
}
