package gateway

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/transport/relay"
)

const oneMessage = "\x00\x00\x00\x00\x02hi"

func TestAStreamOfMessagesEndsWithItsOutcome(t *testing.T) {
	handler := func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", r.Header.Get("Content-Type"))
		fmt.Fprint(w, oneMessage[:len(oneMessage)-len(r.Header.Get("Short"))])
		w.(http.Flusher).Flush()
		panic(relay.Result{Outcome: relay.Unknown})
	}
	eachProtocol(t, handler, func(t *testing.T, _ *rig, url string, client *http.Client) {
		ask := func(kind, short string) (string, error) {
			request := posting(url, nil)
			request.Header = http.Header{"Content-Type": {kind}, "Short": {short}}
			_, body, trailer := send(t, client, request)
			got, err := io.ReadAll(body)
			return fmt.Sprint(string(got), *trailer), err
		}
		for kind, want := range map[string]string{
			"application/grpc":          "Grpc-Status:[2] Placewell-Outcome:[unknown]",
			"application/grpc-web":      "grpc-status: 2\r\n",
			"application/connect+proto": `{"error":{"code":"unknown"`,
		} {
			if got, err := ask(kind, ""); err != nil || !strings.HasPrefix(got, oneMessage) || !strings.Contains(got, want) {
				t.Errorf("%s gave %q, %v", kind, got, err)
			}
			if got, err := ask(kind, "x"); err == nil {
				t.Errorf("half a message of %s ended cleanly: %q", kind, got)
			}
		}
	})
}

func TestConnectClientsMayResendOnlyARefusal(t *testing.T) {
	r := newRig(t, func(http.ResponseWriter, *http.Request) { panic(relay.Result{Outcome: relay.Unknown}) })
	for _, header := range [][]string{{"Connect-Protocol-Version", "1"}, {"Content-Type", "application/connect+json"}} {
		for refusals, want := range map[int32]string{0: `"code":"unknown"`, 2: `"code":"unavailable"`} {
			r.refusals.Store(refusals)
			if got := r.post("/only", "", header...).Body.String(); !strings.Contains(got, want) {
				t.Errorf("with %v, got %q, want %s", header, got, want)
			}
		}
	}
}

func TestAHandlersOwnUnavailableIsNotPassedOn(t *testing.T) {
	r := newRig(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Connect-Protocol-Version") != "" {
			w.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprint(w, `{"code":"unavailable","message":"the bank is down"}`)
			return
		}
		w.Header().Set(r.Header.Get("Prefix")+"Grpc-Status", "14")
		w.Header().Set(r.Header.Get("Prefix")+grpcDetails, "CA4")
	})
	for _, prefix := range []string{"", http.TrailerPrefix} {
		got := r.post("/only", "", "Content-Type", "application/grpc", "Prefix", prefix).Result()
		must.Pass(t, got.Body.Close())
		get := func(name string) string { return cmp.Or(got.Header.Get(name), got.Trailer.Get(name)) }
		if get("Grpc-Status") != "2" || get(HandlerStatusHeader) != "14" || get(grpcDetails) != "" {
			t.Errorf("got the header %v and the trailer %v", got.Header, got.Trailer)
		}
	}
	if got := r.post("/only", "", "Connect-Protocol-Version", "1").Body.String(); !strings.Contains(got, `"code":"unknown"`) || !strings.Contains(got, "the bank") {
		t.Errorf("a Connect client got %s", got)
	}
}

func TestAStreamOfMessagesThatTimesOutEndsAsUnknown(t *testing.T) {
	eachProtocol(t, nil, func(t *testing.T, r *rig, url string, client *http.Client) {
		r.program.Routes = []control.Route{{Pattern: "/app/", Timeout: 300 * time.Millisecond}}
		r.add(2, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/grpc")
			fmt.Fprint(w, oneMessage)
			w.(http.Flusher).Flush()
			<-t.Context().Done()
		})
		r.SetRights(lease.Rights{Until: forever, Newer: lease.Window{Version: 2, Until: forever}})
		request := posting(url, nil)
		request.Header.Set("Content-Type", "application/grpc")
		header, body, trailer := send(t, client, request)
		if _, err := io.ReadAll(body); err != nil || cmp.Or(trailer.Get("Grpc-Status"), header.Get("Grpc-Status")) != "2" {
			t.Errorf("it ended with %v, %v", *trailer, err)
		}
	})
}
