package e2e

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/client"
	"github.com/placewell/placewell/internal/base/must"
)

// fresh opens a connection for each request, and so never resends one by itself.
var fresh = &http.Client{Timeout: patience, Transport: &http.Transport{DisableKeepAlives: true}}

// retrying is a client as Placewell's users would make it.
var retrying = &http.Client{Timeout: patience, Transport: &client.Transport{Base: fresh.Transport}}

type answer struct {
	status, version int
	outcome, body   string
	err             error
}

// send makes a request. Headers are name, value, name, value...
func send(c *http.Client, method, url string, headers ...string) answer {
	request := must.Get(http.NewRequest(method, url, nil))
	if method == http.MethodPost {
		request = must.Get(http.NewRequest(method, url, strings.NewReader("a body")))
	}
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := c.Do(request)
	if err != nil {
		return answer{err: err}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	version, _ := strconv.Atoi(response.Header.Get("Placewell-Version"))
	return answer{response.StatusCode, version, response.Header.Get("Placewell-Outcome"), string(body), err}
}

func (a answer) String() string {
	return fmt.Sprintf("%d %s %q %v", a.status, a.outcome, a.body, a.err)
}

func healthy(gateway string) bool {
	return send(fresh, http.MethodGet, gateway+"/.placewell/health").status == http.StatusOK
}

// expect gets a URL, and returns the version that answered with the body.
func expect(t *testing.T, url, body string) (version int) {
	t.Helper()
	a := send(retrying, http.MethodGet, url)
	if a.status != http.StatusOK || a.body != body {
		t.Fatalf("%s gave %v, want %q", url, a, body)
	}
	return a.version
}

// load increments counters until the returned function is called, which checks that
// no request failed and that each ran once. Each sender has counters of its own.
func load(t *testing.T, c *http.Client, gateway func() string) (finish func()) {
	const senders, counters = 4, 16
	var stopped atomic.Bool
	var sent atomic.Int64
	var group sync.WaitGroup
	prefix := time.Now().UnixNano()
	for sender := range senders {
		group.Go(func() {
			for i := 0; !stopped.Load(); i++ {
				a := send(c, http.MethodPost, fmt.Sprintf("%s/count/%d-%d-%d", gateway(), prefix, sender, i%counters))
				if want := strconv.Itoa(i/counters + 1); a.body != want {
					t.Errorf("%s: a request under load gave %v, want %s", time.Now().Format(time.TimeOnly), a, want)
					return
				}
				sent.Add(1)
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	stop := func() {
		stopped.Store(true)
		group.Wait()
	}
	t.Cleanup(stop)
	// Every counter is touched before the test goes on, and again before it ends.
	round := func() {
		goal := sent.Load() + 2*senders*counters
		must.Eventually(t, "the load has made its round", func() bool { return sent.Load() >= goal || t.Failed() })
	}
	round()
	return func() {
		round()
		stop()
		t.Logf("%d requests", sent.Load())
	}
}

func always(gateway string) func() string { return func() string { return gateway } }
