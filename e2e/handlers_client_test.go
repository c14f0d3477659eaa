package e2e

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/http/httputil"
	"net/textproto"
	"strings"
	"time"

	"github.com/placewell/placewell/e2e/handlers"
	"github.com/placewell/placewell/internal/base/must"
)

// exchangePatience bounds one exchange. It is shorter than the route's timeout.
const exchangePatience = 20 * time.Second

// site is a server of the handlers.
type site struct {
	address string
	tls     *tls.Config // nil if it serves in the clear
}

// observation is what a client saw of one exchange.
type observation struct {
	interim         []string
	status          int
	header, trailer http.Header
	body            []byte
	// err is why the response did not end cleanly.
	err error
}

func (o *observation) addInterim(status int, header http.Header) {
	o.interim = append(o.interim, fmt.Sprint(status, header))
}

func (o *observation) read(response *http.Response, body io.Reader) {
	o.status, o.header = response.StatusCode, response.Header
	o.body, o.err = io.ReadAll(body)
	o.trailer = response.Trailer
}

// String leaves out Placewell's own headers, and those that are a server's to choose.
func (o observation) String() string {
	header := o.header.Clone()
	maps.DeleteFunc(header, func(name string, _ []string) bool {
		return strings.HasPrefix(name, "Placewell-") || name == "Date" || name == "Connection"
	})
	return fmt.Sprintf("%v %d %v, %d bytes %.20q %.4x, trailer %v, error %v",
		o.interim, o.status, header, len(o.body), o.body, sha256.Sum256(o.body), o.trailer, o.err)
}

func (s site) dial(protocol string) (net.Conn, error) {
	if s.tls == nil {
		return net.Dial("tcp", s.address)
	}
	config := s.tls.Clone()
	config.NextProtos = []string{map[bool]string{true: "h2", false: "http/1.1"}[protocol == handlers.HTTP2]}
	return tls.Dial("tcp", s.address, config)
}

// get returns the body of a plain request, or its error.
func (s site) get(path string) string {
	o := s.exchange(handlers.HTTP11, handlers.Case{Method: "GET"}, path, "")
	if o.err != nil {
		return o.err.Error()
	}
	return string(o.body)
}

// exchange sends a case's request on a new connection.
func (s site) exchange(protocol string, c handlers.Case, path, key string) (o observation) {
	header := http.Header{"Dialled": {s.address}}
	if maps.Copy(header, c.Header); key != "" {
		header.Set("Idempotency-Key", key)
	}
	c.Method, c.Header = cmp.Or(c.Method, "POST"), header
	conn, err := s.dial(protocol)
	if err != nil {
		return observation{err: err}
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(exchangePatience))
	if c.Leave {
		go func() {
			s.get("/began" + path[strings.LastIndex(path, "/"):])
			conn.Close()
		}()
	}
	if protocol == handlers.HTTP2 {
		return exchange2(conn, c, path)
	}
	return exchange1(conn, protocol, c, path)
}

// exchange1 writes the request itself, since net/http's client knows neither HTTP/1.0 nor half-closing.
func exchange1(conn net.Conn, protocol string, c handlers.Case, path string) (o observation) {
	head, body := encode1(protocol, c, path)
	proceed, over := make(chan struct{}, 1), make(chan struct{})
	defer close(over)
	closeWrite := conn.(interface{ CloseWrite() error }).CloseWrite
	go func() { // Errors show in the response. A server may give that before it has read everything.
		if protocol == handlers.HTTP11 && c.Header.Get("Expect") != "" {
			_, _ = conn.Write(head)
			select {
			case <-proceed:
			case <-over:
				return
			}
			head = nil
		}
		if _, _ = conn.Write(append(head, body...)); c.HalfClose {
			_ = closeWrite()
		}
	}()
	for from := bufio.NewReader(conn); ; {
		response, err := http.ReadResponse(from, &http.Request{Method: c.Method}) //nolint:bodyclose // the connection is closed
		switch {
		case err != nil:
			o.err = err
		case response.StatusCode == http.StatusSwitchingProtocols:
			fmt.Fprint(conn, c.AfterUpgrade)
			_ = closeWrite()
			o.read(response, from)
		case response.StatusCode >= http.StatusOK:
			o.read(response, response.Body)
		default:
			if o.addInterim(response.StatusCode, response.Header); len(o.interim) == 1 {
				proceed <- struct{}{}
			}
			continue
		}
		return o
	}
}

func encode1(protocol string, c handlers.Case, path string) (head, body []byte) {
	var b bytes.Buffer
	if body = c.Body; c.Chunked {
		c.Header.Set("Transfer-Encoding", "chunked")
		for name := range c.Trailer {
			c.Header.Add("Trailer", name)
		}
		chunks := httputil.NewChunkedWriter(&b)
		must.Get(chunks.Write(c.Body))
		chunks.Close()
		_ = c.Trailer.Write(&b)
		body = append(bytes.Clone(b.Bytes()), "\r\n"...)
	} else if len(body) > 0 {
		c.Header.Set("Content-Length", fmt.Sprint(len(body)))
	}
	if c.Stall {
		body = body[:len(body)-1]
	}
	b.Reset()
	fmt.Fprintf(&b, "%s %s %s\r\nHost: example.com\r\n", c.Method, path, protocol)
	_ = c.Header.Write(&b)
	return append(b.Bytes(), "\r\n"...), body
}

func exchange2(conn net.Conn, c handlers.Case, path string) (o observation) {
	transport := &http.Transport{
		Protocols: new(http.Protocols), DisableCompression: true, ExpectContinueTimeout: exchangePatience,
		DialContext: func(context.Context, string, string) (net.Conn, error) { return struct{ net.Conn }{conn}, nil },
	}
	transport.Protocols.SetUnencryptedHTTP2(true) // any TLS is already in conn
	ctx := httptrace.WithClientTrace(context.Background(), &httptrace.ClientTrace{
		Got1xxResponse: func(status int, header textproto.MIMEHeader) error {
			o.addInterim(status, http.Header(header))
			return nil
		},
	})
	request := must.Get(http.NewRequestWithContext(ctx, c.Method, "http://example.com"+path, bytes.NewReader(c.Body)))
	if request.Header, request.Trailer, request.GetBody = c.Header, c.Trailer, nil; c.Chunked {
		request.ContentLength = -1
	}
	if c.Stall {
		from, to := io.Pipe()
		request.Body = from
		go to.Write(c.Body[:len(c.Body)-1]) //nolint:errcheck // as in exchange1
	}
	client, err := transport.NewClientConn(ctx, "http", "example.com:80")
	if err != nil {
		return observation{err: err}
	}
	response, err := client.RoundTrip(request)
	if err != nil {
		return observation{err: err}
	}
	defer response.Body.Close()
	o.read(response, response.Body)
	return o
}
