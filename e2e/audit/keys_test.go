package audit

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"mime/multipart"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/e2e/audit/wire"
	"github.com/placewell/placewell/internal/base/must"
)

func testRequestsDoNotTouchOneAnother(t *testing.T) {
	s := startSite(t, "")
	s.retryRedirectedOrders()
	s.askForOthersAnswers()
	s.overlapUploads()
	s.askForOptions()
	s.requireUsualPriority()
}

// proxied lists what a proxy may say about the URL that the client used.
var proxied = [][]string{
	nil,
	{"X-Forwarded-Prefix", "/shop"},
	{"X-Forwarded-Prefix", "/shop/"},
	{"X-Forwarded-Prefix", "/", "X-Forwarded-Prefix", "/shop"},
	{"X-Script-Name", "/shop"},
	{"X-Original-Uri", "/shop/orders/"},
	{"X-Forwarded-Host", "shop.example", "X-Forwarded-Proto", "https"},
	{"Forwarded", "host=shop.example;proto=https"},
}

// retryRedirectedOrders sends an order that redirects to its own URL, as a proxy shows that.
// Each retry differs as a next hop might, and none may run.
func (s *site) retryRedirectedOrders() {
	keys := 0
	for _, status := range []int{301, 302, 303, 307, 308} {
		for _, to := range []string{"", "/shop", "https://shop.example", "//shop.example/shop"} {
			for _, headers := range proxied {
				keys++
				order := ask{method: http.MethodPost, target: fmt.Sprintf("/orders/?status=%d&to=%s", status, to), body: "one"}
				order = order.with(headers...).with("Idempotency-Key", fmt.Sprint("redirected-", keys))
				if got := s.send(order.with("Authorization", "token 0")); got.outcome != done || got.status != status {
					s.t.Fatalf("%+v gave %+v", order, got)
				}
				s.send(order.with("Authorization", "token 1"))
				s.send(order.with("Authorization", "token 0", "Cookie", "session=fresh"))
				s.send(order.with("Host", "shop.example", "Referer", "https://shop.example/orders/"))
				s.send(order.with("X-Forwarded-Prefix", "/shop", "X-Forwarded-Proto", "https"))
			}
		}
	}
	runs := groupBy(s.events(wire.Ran), func(e wire.Event) string { return e.Attempt })
	if again := len(s.events(wire.Ran)) - keys; again != 0 || len(runs) != keys {
		s.t.Errorf("%d keys made %d orders too many", keys, again)
	}
}

// askForOthersAnswers sends one key for two callers or sites. The second must get neither an answer nor a run.
func (s *site) askForOthersAnswers() {
	for i, pair := range [][2][]string{
		{{"Host", "acme.example"}, {"Host", "globex.example"}},
		{{"Host", "acme.example:8080"}, {"Host", "acme.example.globex.example:8080"}},
		{{"Host", "acme.example"}, nil},
		{nil, {"Host", "globex.example"}},
		{{"Host", "1.acme.example"}, {"Host", "2.acme.example"}},
		{{"X-Forwarded-Host", "acme.example"}, {"X-Forwarded-Host", "globex.example"}},
		{{"X-Forwarded-Host", "edge.example, acme.example"}, {"X-Forwarded-Host", "edge.example, globex.example"}},
		{{"X-Forwarded-Host", "edge.example", "X-Forwarded-Host", "acme.example"}, {"X-Forwarded-Host", "edge.example", "X-Forwarded-Host", "globex.example"}},
		{{"Host", "acme.example", "X-Forwarded-Host", "globex.example"}, {"Host", "globex.example", "X-Forwarded-Host", "acme.example"}},
		{{"Forwarded", "for=10.0.0.1;host=acme.example"}, {"Forwarded", "for=10.0.0.1;host=globex.example"}},
		{{"Forwarded", `for="[::1]";HOST="acme.example"`}, {"Forwarded", `for="[::1]";HOST="globex.example"`}},
		{{"Forwarded", "for=10.0.0.1", "Forwarded", "host=acme.example"}, {"Forwarded", "for=10.0.0.1", "Forwarded", "host=globex.example"}},
		{{"X-Forwarded-Prefix", "/acme"}, {"X-Forwarded-Prefix", "/globex"}},
		{{"X-Original-Host", "acme.example"}, {"X-Original-Host", "globex.example"}},
		{{"X-Forwarded-User", "ann"}, {"X-Forwarded-User", "bob"}},
		{{"X-Forwarded-Client-Cert", "Hash=1"}, {"X-Forwarded-Client-Cert", "Hash=2"}},
		{{"Authorization", "ann"}, nil},
		{{"Authorization", "proxy", "Authorization", "ann"}, {"Authorization", "proxy", "Authorization", "bob"}},
		{{"Cookie", "theme=dark", "Cookie", "user=ann"}, {"Cookie", "theme=dark", "Cookie", "user=bob"}},
	} {
		order := ask{method: http.MethodPost, target: "/orders/"}.with("Idempotency-Key", fmt.Sprint("shared-", i))
		own := s.send(order.with(pair[0]...))
		if other := s.send(order.with(pair[1]...)); other.outcome != mismatch {
			s.t.Errorf("the key of %q gave %+v to %q", pair[0], other, pair[1])
		}
		if again := s.send(order.with(pair[0]...)); own.outcome != done || again != own {
			s.t.Errorf("%q got %+v, and then %+v", pair[0], own, again)
		}
	}
}

// upload returns a form with one part, which is a file if it has a file's name.
func upload(query, filename, content string) ask {
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	if filename == "" {
		_ = form.WriteField("quantity", content) // a buffer takes every write
	} else {
		must.Get(io.WriteString(must.Get(form.CreateFormFile("file", filename)), content))
	}
	_ = form.Close()
	return ask{method: http.MethodPost, target: "/upload?" + query, body: body.String()}.with("Content-Type", form.FormDataContentType())
}

// overlapUploads has handlers hold files while other requests come and go, whose parts end as those files do.
func (s *site) overlapUploads() {
	contents := []string{"item,quantity\nbolt,1", "1", strings.Repeat("bolt,1\n", 20_000)}
	for _, query := range []string{"hold=1s", "hold=1s&own"} {
		var held sync.WaitGroup
		for _, content := range slices.Repeat(contents, 3) {
			held.Go(func() {
				if got := s.send(upload(query, "stock.csv", content)); got.body != fmt.Sprintf("%x", sha256.Sum256([]byte(content))) {
					s.t.Errorf("an upload of %d bytes with %q gave %+v", len(content), query, got)
				}
			})
		}
		time.Sleep(300 * time.Millisecond)
		for _, content := range slices.Repeat(contents, 4) {
			s.send(upload("", "", content))
			s.send(upload("", "other.csv", content))
		}
		held.Wait()
	}
}

func (s *site) askForOptions() {
	conn := must.Have(net.Dial("tcp", strings.TrimPrefix(s.Gateway(), "http://")))(s.t)
	defer conn.Close()
	must.Pass(s.t, conn.SetDeadline(time.Now().Add(clientPatience)))
	fmt.Fprint(conn, "OPTIONS * HTTP/1.1\r\nHost: acme.example\r\nConnection: close\r\n\r\n")
	if answer, _ := io.ReadAll(conn); !bytes.HasPrefix(answer, []byte("HTTP/1.1 200 ")) {
		s.t.Errorf("OPTIONS * gave %q", answer)
	}
}
