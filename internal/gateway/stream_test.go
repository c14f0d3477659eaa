package gateway

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/transport/relay"
)

// eachProtocol runs test against a real server, with the URL of its first route.
func eachProtocol(t *testing.T, handler http.HandlerFunc, test func(t *testing.T, r *rig, url string, client *http.Client)) {
	for major := 1; major <= 2; major++ {
		t.Run(fmt.Sprint("HTTP", major), func(t *testing.T) {
			r := newRig(t, handler)
			address, client := r.listen(major)
			test(t, r, "http://"+address+"/app/a%2Fb/c/d?q=1", client)
		})
	}
}

func send(t *testing.T, client *http.Client, request *http.Request) (header http.Header, body *bufio.Reader, trailer *http.Header) {
	t.Helper()
	response, err := client.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { response.Body.Close() })
	return response.Header, bufio.NewReader(response.Body), &response.Trailer
}

func posting(url string, body io.Reader) *http.Request {
	return must.Get(http.NewRequest(http.MethodPost, url, body))
}

func TestBodiesAndTrailersOfEverySizeArrive(t *testing.T) {
	handler := func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		w.Header().Set("Trailer", "Declared")
		w.Header().Set("Saw", fmt.Sprintf("%s %s %s %s %s %v",
			r.Pattern, r.PathValue("name"), r.PathValue("rest"), r.URL.RawQuery, r.Trailer.Get("Sum"), err))
		_, _ = w.Write(body)
		w.Header().Set("Declared", "1")
		w.Header().Set(http.TrailerPrefix+"Late", "2")
	}
	eachProtocol(t, handler, func(t *testing.T, r *rig, url string, client *http.Client) {
		for _, size := range []int{1, maxInlineBody, maxInlineBody + 1, relay.MaxBuffered + 1, 3 << 20} {
			for _, sum := range []string{"", "sum"} {
				sent := make([]byte, size)
				_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(sent)
				request := posting(url, bytes.NewReader(sent))
				if sum != "" {
					request.ContentLength, request.Trailer = -1, http.Header{"Sum": {sum}}
				}
				r.refusals.Store(1) // the body must survive a refusal
				header, body, trailer := send(t, client, request)
				got, err := io.ReadAll(body)
				want := "/app/{name}/{rest...} a/b c/d q=1 " + sum + " <nil>"
				if err != nil || !bytes.Equal(got, sent) || header.Get("Saw") != want ||
					fmt.Sprint(*trailer) != "map[Declared:[1] Late:[2]]" {
					t.Errorf("got %d of %d bytes, %v, %v, %v", len(got), size, err, header, *trailer)
				}
			}
		}
	})
}

// converse answers each line at once.
func converse(w http.ResponseWriter, r *http.Request) {
	w.(http.Flusher).Flush()
	for lines := bufio.NewScanner(r.Body); lines.Scan() && lines.Text() != "enough"; {
		if lines.Text() == "fail" {
			panic(relay.Result{Outcome: relay.Failed})
		}
		fmt.Fprintln(w, "heard", lines.Text())
		w.(http.Flusher).Flush()
	}
}

func TestStreamsRunBothWaysAndBreakOffOnFailure(t *testing.T) {
	for ending, clean := range map[string]bool{"enough": true, "fail": false, "lease lost": false} {
		eachProtocol(t, converse, func(t *testing.T, r *rig, url string, client *http.Client) {
			from, to := io.Pipe()
			defer to.Close()
			request := posting(url, from)
			if client.Transport.(*http.Transport).Protocols.HTTP1() {
				request.Method = http.MethodPut
			}
			header, body, _ := send(t, client, request)
			for i := range 3 {
				fmt.Fprintln(to, i)
				if line, err := body.ReadString('\n'); line != fmt.Sprintln("heard", i) {
					t.Fatalf("got %q, %v", line, err)
				}
			}
			if ending == "lease lost" {
				r.SetRights(lease.Rights{})
			}
			fmt.Fprintln(to, ending)
			rest, err := io.ReadAll(body)
			if len(rest) > 0 || (err == nil) != clean || header.Get(OutcomeHeader) != "done" {
				t.Errorf("after %q, got %q, %v and %v", ending, rest, err, header)
			}
		})
	}
}

func TestAClientThatLeavesCancelsTheHandler(t *testing.T) {
	cancelled := make(chan error)
	handler := func(w http.ResponseWriter, r *http.Request) {
		w.(http.Flusher).Flush()
		<-r.Context().Done()
		cancelled <- r.Context().Err()
	}
	eachProtocol(t, handler, func(t *testing.T, _ *rig, url string, client *http.Client) {
		response, err := client.Get(url)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if err := <-cancelled; !strings.Contains(err.Error(), "canceled") {
			t.Error(err)
		}
	})
}

func TestAKeyedStreamIsNotWholeUntilItIsStored(t *testing.T) {
	for _, text := range []string{"", "all of it"} {
		handler := func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", fmt.Sprint(len(text)))
			fmt.Fprint(w, text)
			w.(http.Flusher).Flush()
			time.Sleep(20 * time.Millisecond) // for the gateway to pass on all that it will
			panic(relay.Result{Outcome: relay.Failed})
		}
		eachProtocol(t, handler, func(t *testing.T, _ *rig, url string, client *http.Client) {
			request := posting(url, nil)
			request.Header.Set(keyHeader, "k")
			if response, err := client.Do(request); err == nil {
				defer response.Body.Close()
				if got, err := io.ReadAll(response.Body); err == nil || len(got) == len(text) {
					t.Errorf("of %q, the client got %q and %v", text, got, err)
				}
			}
		})
	}
}

func TestABrokenUploadIsNotAWholeOne(t *testing.T) {
	reading, ended := make(chan bool), make(chan error)
	r := newRig(t, func(_ http.ResponseWriter, r *http.Request) {
		close(reading)
		_, err := io.ReadAll(r.Body)
		ended <- err
	})
	address, _ := r.listen(1)
	conn := must.Get(net.Dial("tcp", address))
	fmt.Fprint(conn, "PUT /app/a/ HTTP/1.1\r\nHost: x\r\nContent-Length: 1000000\r\n\r\nhalf")
	<-reading
	conn.Close()
	if err := <-ended; err == nil || errors.Is(err, io.EOF) {
		t.Errorf("the handler read %v", err)
	}
}

func TestUpgradesInBothStyles(t *testing.T) {
	r := newRig(t, func(w http.ResponseWriter, r *http.Request) {
		if r.PathValue("name") == "header" {
			w.Header().Set("Upgrade", "echo")
			w.WriteHeader(http.StatusSwitchingProtocols)
		}
		conn, buffered, err := http.NewResponseController(w).Hijack()
		if err != nil {
			t.Error(err)
			return
		}
		if r.PathValue("name") == "raw" {
			fmt.Fprint(conn, "HTTP/1.1 101 Switching Protocols\r\nUpgrade: echo\r\nPlacewell-Version: 9\r\n\r\n")
		}
		go func() { // outlives the handler
			defer conn.Close()
			_, _ = io.CopyN(conn, buffered, int64(len("early late")))
		}()
	})
	address, _ := r.listen(1)
	for _, style := range []string{"header", "raw"} {
		conn := must.Get(net.Dial("tcp", address))
		defer conn.Close()
		fmt.Fprintf(conn, "GET /app/%s/ HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: echo\r\nX-Request-Id: up-1\r\n\r\nearly", style)
		from := bufio.NewReader(conn)
		response, err := http.ReadResponse(from, nil)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		fmt.Fprint(conn, " late")
		got, err := io.ReadAll(from)
		if head := fmt.Sprint(response.StatusCode, response.Header); string(got) != "early late" || err != nil ||
			head != "101 map[Placewell-Outcome:[done] Placewell-Request-Id:[up-1] Placewell-Version:[1] Upgrade:[echo]]" {
			t.Errorf("%s: got %s, %q, %v", style, head, got, err)
		}
	}
}

// If the rest of a body were read as a request, a client could slip one past a proxy.
func TestTheUnreadRestOfABodyIsNotARequest(t *testing.T) {
	r := newRig(t, converse)
	address, _ := r.listen(1)
	conn := must.Get(net.Dial("tcp", address))
	defer conn.Close()
	fmt.Fprint(conn, "PUT /app/a/ HTTP/1.1\r\nHost: x\r\nContent-Length: 100000\r\n\r\nenough\n")
	from := bufio.NewReader(conn)
	response, err := http.ReadResponse(from, nil)
	if err != nil {
		t.Fatal(err)
	}
	_, _ = io.Copy(io.Discard, response.Body)
	response.Body.Close()
	fmt.Fprint(conn, "POST /only HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n")
	if rest, _ := io.ReadAll(from); len(rest) > 0 {
		t.Errorf("the connection stayed open, and said %q", rest)
	}
}
