package gateway

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestOnlyAClientThatResendsIsAcknowledgedBeforeItsRequestRuns(t *testing.T) {
	const curl, browser = "Host: h\r\nUser-Agent: curl/8.1\r\n", "Host: h\r\nUser-Agent: Mozilla/5.0 Chrome/140\r\nOrigin: null\r\n"
	const post, end = "POST /app/1s/ HTTP/1.1\r\n", "Content-Length: 7\r\n\r\nhost: x"
	const get, chunked = "GET /app/0s/ HTTP/1.1\r\nHost: h\r\n\r\n", "Transfer-Encoding: chunked\r\n\r\n7\r\nhost: x\r\n0\r\n\r\n"
	for name, c := range map[string]struct {
		before, request string
		acknowledged    bool
	}{
		"curl on a kept connection":     {get, post + curl + end, true},
		"curl with chunks":              {get, post + curl + chunked, true},
		"curl after chunks":             {post + "Host: h\r\n" + chunked, post + curl + end, true},
		"a browser on a new connection": {"", post + browser + end, true},
		"curl on a new connection":      {"", post + curl + end, false},
		"curl with chunks on a new one": {"", post + curl + chunked, false},
		"a key":                         {get, post + curl + "Idempotency-Key: k\r\n" + end, false},
		"a PUT":                         {get, "PUT /app/1s/ HTTP/1.1\r\n" + curl + end, false},
		"HTTP 1.0":                      {get, "POST /app/1s/ HTTP/1.0\r\n" + curl + end, false},
		"a proxy":                       {get, post + curl + "X-Forwarded-For: 192.0.2.1\r\n" + end, false},
		"another client":                {get, post + "Host: h\r\nUser-Agent: node\r\n" + end, false},
		"Node under another name":       {"", post + strings.ToLower(browser[:4]) + browser[4:] + end, false},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := newRig(t, napping)
				client := r.dialLane()
				if c.before != "" {
					fmt.Fprint(client, c.before)
					client.receive()
				}
				r.runs.Store(0)
				go fmt.Fprint(client, c.request)
				synctest.Wait()
				// The pipe holds nothing, so a handler that waits for the acknowledgement has not begun.
				if waits := r.runs.Load() == 0; waits != c.acknowledged {
					t.Errorf("the handler waits: %v", waits)
				}
				response, body := client.response() //nolint:bodyclose // The method closes it.
				if (response.StatusCode == http.StatusContinue) != c.acknowledged {
					t.Fatalf("it first got %s", response.Status)
				}
				for response.StatusCode == http.StatusContinue {
					response, body = client.response() //nolint:bodyclose // The method closes it.
				}
				if body != "host: x" || c.acknowledged && !response.Close {
					t.Errorf("it got %q and %v, and was told of a close: %v", body, response.Header, response.Close)
				}
				client.Close()
				time.Sleep(time.Minute) // net/http may close a connection after a pause.
			})
		})
	}
}

// Behind an nginx that names no client, the connection's end is the only end of such a response.
func TestAnAcknowledgedStreamEndsItsConnection(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		client := newRig(t, converse).dialLane()
		client.send("/only", "one\n", "User-Agent: Chrome/140", "Origin: null")
		if all := string(must.Have(io.ReadAll(client))(t)); !strings.HasSuffix(all, "heard one\n\r\n0\r\n\r\n") || !strings.Contains(all, "Connection: close") {
			t.Errorf("it got %q", all)
		}
	})
}

func TestARouteThatRequiresAKeyRefusesAnUploadUnread(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRigWithCallers(t, echo, "", func(r *rig) { r.program.Routes[0].RequiresKey = true })
		client := r.beginUpload("POST", "Expect: 100-continue\r\nContent-Length: 1000000\r\n\r\n")
		response, body := client.response() //nolint:bodyclose // The method closes it.
		if response.StatusCode != http.StatusBadRequest || response.Header.Get(RetryableHeader) != "false" || !strings.Contains(body, "Idempotency-Key") {
			t.Errorf("it got %s, %v and %q", response.Status, response.Header, body)
		}
		client.Close()
		time.Sleep(time.Minute) // net/http closes such a connection after a pause.
		r.expectRuns(0)
	})
}
