package gateway

import (
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/testing/need"
)

// site redirects as its query says, and logs what it runs.
type site struct {
	mu  sync.Mutex
	log []string
}

func (s *site) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	saw := fmt.Sprintf("%s %s %q %s", r.Method, r.RequestURI, must.Get(io.ReadAll(r.Body)), r.Header.Get("Cookie"))
	s.mu.Lock()
	s.log = append(s.log, saw)
	s.mu.Unlock()
	query := r.URL.Query()
	status, _ := strconv.Atoi(query.Get("status"))
	_, err := r.Cookie("seen")
	if status == 0 || query.Has("once") && (err == nil || r.Method == http.MethodGet) {
		fmt.Fprint(w, saw)
		return
	}
	if query.Has("cookie") {
		w.Header().Set("Set-Cookie", "seen=1; Path=/")
	}
	if w.Header().Set("Location", r.RequestURI); query.Has("to") {
		w.Header().Set("Location", query.Get("to"))
	}
	if w.WriteHeader(status); query.Has("flush") {
		w.(http.Flusher).Flush()
		time.Sleep(20 * time.Millisecond)
	}
}

func (s *site) take() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	log := s.log
	s.log = nil
	return log
}

var sitePatterns = []string{"/a/{name}", "/dir/"}

func siteRig(t *testing.T, handler http.HandlerFunc) *rig {
	r := newRig(t, handler)
	r.declare(handler, func() {
		r.program.Routes = nil
		for _, pattern := range sitePatterns {
			r.program.Routes = append(r.program.Routes, control.Route{Pattern: pattern, Timeout: routeTimeout})
		}
	})
	return r
}

// A follower sends a keyed request, follows its redirects, and returns the last status and
// body. It keeps cookies in a jar, which is its own until newFollower is called again.
type follower func(url, key string) string

func goFollower(method string, major int) func(*testing.T) follower {
	return func(t *testing.T) follower {
		transport := &http.Transport{Protocols: new(http.Protocols)}
		transport.Protocols.SetHTTP1(major == 1)
		transport.Protocols.SetUnencryptedHTTP2(major == 2)
		t.Cleanup(transport.CloseIdleConnections)
		client := &http.Client{Transport: transport, Jar: must.Get(cookiejar.New(nil))}
		return func(url, key string) string {
			request := must.Get(http.NewRequest(method, url, strings.NewReader("order")))
			request.Header = http.Header{keyHeader: {key}, "Content-Type": {"text/plain"}, "X-Auth-Token": {"alice"}}
			response, err := client.Do(request)
			must.Pass(t, err)
			defer response.Body.Close()
			return fmt.Sprint(string(must.Get(io.ReadAll(response.Body))), response.StatusCode)
		}
	}
}

func curlFollower(flags ...string) func(*testing.T) follower {
	return func(t *testing.T) follower {
		if _, err := exec.LookPath("curl"); err != nil {
			need.Missing(t, "this test needs curl on the PATH")
		}
		jar := t.TempDir() + "/jar"
		return func(url, key string) string {
			args := []string{"-q", "-sL", "--noproxy", "*", "-b", jar, "-c", jar, "-d", "order", "-w", "%{http_code}", "-H", keyHeader + ": " + key, url}
			return string(must.Get(exec.CommandContext(t.Context(), "curl", append(args, flags...)...).Output()))
		}
	}
}

func TestAFollowedRedirectEndsAsUnderNetHTTPAndIsReplayed(t *testing.T) {
	targets := []string{"/dir"}
	for _, status := range []int{301, 302, 303, 307, 308} {
		for _, rest := range []string{
			"to=/a/y", "to=y%3Fq%3D%25C3%25A9%23part", "to=/a/y&cookie", "to=/a/y&flush", "to=/dir", "to=/nowhere",
			"cookie&to=/a/y%3Fstatus%3D307%26to%3D/a/z%253Fstatus%253D303%2526to%253D/a/end",
		} {
			targets = append(targets, fmt.Sprintf("/a/x?status=%d&%s", status, rest))
		}
	}
	for name, c := range map[string]struct {
		newFollower func(*testing.T) follower
		more        []string
	}{
		"Go":           {goFollower(http.MethodPost, 1), []string{"/a/x?status=303&once"}},
		"Go, HTTP/2":   {goFollower(http.MethodPut, 2), nil},
		"curl":         {curlFollower(), []string{"/a/x?status=302&once"}},
		"curl -X POST": {curlFollower("-X", "POST"), nil},
		"curl as POST": {curlFollower("--post301", "--post302", "--post303"), nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, mux := new(site), http.NewServeMux()
			for _, pattern := range sitePatterns {
				mux.Handle(pattern, s)
			}
			r := siteRig(t, s.ServeHTTP)
			plain := httptest.NewUnstartedServer(mux)
			plain.Config.Protocols = r.Server().Protocols
			plain.Start()
			defer plain.Close()
			one, _ := r.listen(1)
			another, _ := r.listen(1)
			for i, target := range slices.Concat(targets, c.more) {
				key := strconv.Itoa(i)
				want, wantLog := c.newFollower(t)(plain.URL+target, key), s.take()
				follow := c.newFollower(t)
				got := []string{follow("http://"+one+target, key), follow("http://"+another+target, key), c.newFollower(t)("http://"+another+target, key)}
				if log := s.take(); len(slices.Compact(append(got, want))) != 1 || !slices.Equal(log, wantLog) {
					t.Errorf("%s: got %q, want %q; ran %q, want %q", target, got, want, log, wantLog)
				}
			}
		})
	}
}

func (r *rig) send(method, target, body string, headers ...string) *httptest.ResponseRecorder {
	request, w := httptest.NewRequest(method, target, strings.NewReader(body)), httptest.NewRecorder()
	for i := 0; i < len(headers); i += 2 {
		request.Header.Add(headers[i], headers[i+1])
	}
	r.ServeHTTP(w, request)
	return w
}

func TestOnlyOneFollowerOfARedirectRuns(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := siteRig(t, new(site).ServeHTTP)
		const first = "/a/x?status=307&to=/a/y"
		alice, bob := []string{keyHeader, "k", "X-Auth-Token", "alice"}, []string{keyHeader, "k", "X-Auth-Token", "bob"}
		r.expect(r.post(first, "order", alice...), 307, "done")
		r.expectWithheld(r.post(first, "order", bob...), "credentials")
		r.expectWithheld(r.post("/a/z", "order", alice...), "request")
		r.expectWithheld(r.post("/a/y", "other", alice...), "request")
		r.expectWithheld(r.send(http.MethodDelete, "/a/y", "order", alice...), "request")
		r.expectRuns(1)

		r.refusals.Store(2)
		r.expect(r.post("/a/y", "order", alice...), 503, "refused")
		var group sync.WaitGroup
		for range 8 {
			group.Go(func() { r.post("/a/y", "order", alice...) })
		}
		group.Wait()
		r.expect(r.post("/a/y", "order", alice...), 200, "done", OriginalVersionHeader, "2")
		r.expectWithheld(r.post("/a/y", "order", bob...), "credentials")
		if chain := must.Get(ledger.Inspect(t.Context(), r.store, ledger.Key("", "k"))); len(chain) != 2 || chain[1].Standing != ledger.Answered {
			t.Errorf("an operator sees %+v", chain)
		}

		time.Sleep(ledger.DefaultRetention.Answers)
		r.expect(r.post(first, "order", alice...), 307, "done")
		r.expect(r.post("/a/y", "order", alice...), 504, "unknown")
		r.expectRuns(2)
	})
}

// Whatever a handler redirects to, and whatever a retry changes but its method and URL, it does not run.
func TestARetryIsNotTakenForTheNextHop(t *testing.T) {
	var status int
	var to string
	r := siteRig(t, func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, to, status) })
	changes := [][]string{
		{"Authorization", "new"},
		{"Authorization", "new", "X-Forwarded-Prefix", "/shop"},
		{"Authorization", "old", "X-Forwarded-Prefix", "/shop", "X-Forwarded-Host", "pay.test"},
		{"Authorization", "new", "X-Forwarded-Proto", "https"},
	}
	var runs int32
	for _, method := range []string{http.MethodGet, http.MethodPost} {
		for _, status = range []int{301, 302, 303, 307, 308} {
			for _, to = range []string{"/a/x", "/shop/a/x", "https://example.com/a/x", "http://pay.test/a/x", "http://pay.test/"} {
				for _, body := range []string{"", "order"} {
					runs++
					key := []string{keyHeader, fmt.Sprint(runs)}
					r.expect(r.send(method, "/a/x", body, append(key, "Authorization", "old")...), status, "done")
					for _, changed := range changes {
						r.expectWithheld(r.send(method, "/a/x", body, append(key, changed...)...), "credentials")
						r.expectWithheld(r.send(method, "/a/%78", "", append(key, changed...)...), "credentials")
					}
					r.expect(r.send(method, "/a/x", body, append(key, "Authorization", "old")...), status, "done", VersionHeader, "")
					r.expectRuns(runs)
				}
			}
		}
	}
}

func TestARedirectBackToAnEarlierHopDoesNotRunItAgain(t *testing.T) {
	r := siteRig(t, func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, map[string]string{"x": "/a/y", "y": "/a/x"}[r.PathValue("name")], http.StatusTemporaryRedirect)
	})
	for _, path := range []string{"/a/x", "/a/y"} {
		r.expect(r.post(path, "order", keyHeader, "k", "Authorization", "old"), 307, "done")
	}
	for _, path := range []string{"/a/x", "/a/y"} {
		r.expectWithheld(r.post(path, "order", keyHeader, "k", "Authorization", "new"), "credentials")
	}
	r.expectRuns(2)
}

func TestAnyGetMayFollowTheRedirectOfAPost(t *testing.T) {
	r := siteRig(t, new(site).ServeHTTP)
	for i, to := range []string{"/shop/a/paid", "https://pay.test/"} {
		key := strconv.Itoa(i)
		r.expect(r.post("/a/x?status=303&to="+to, "order", keyHeader, key), 303, "done")
		r.expect(r.send(http.MethodGet, "/a/paid", "", keyHeader, key), 200, "done")
		r.expect(r.send(http.MethodGet, "/a/paid", "", keyHeader, key), 200, "done", OriginalVersionHeader, "2")
	}
	r.expectRuns(4)
}
