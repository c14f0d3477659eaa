package e2e

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/coder/websocket"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

// certificate writes a certificate and its key to one file, and returns settings that trust it.
func certificate(t *testing.T) (file string, trust *tls.Config) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	file, trust = filepath.Join(t.TempDir(), "site.pem"), &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "example.com"}
	trust.RootCAs.AddCert(server.Certificate())
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	key := must.Get(x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey))
	must.Pass(t, os.WriteFile(file, append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
	return file, trust
}

func TestProtocolsOverTLS(t *testing.T) {
	t.Parallel()
	file, trust := certificate(t)
	c := start(t, local.Options{Lease: shortLease, NodeFlags: []string{"--tls-cert", file, "--tls-key", file}})
	host := hostOf(c.Machines[0].Gateway)
	url := "https://" + host
	http1 := &http.Client{Transport: &http.Transport{TLSClientConfig: trust.Clone()}}
	http2 := &http.Client{Transport: &http.Transport{TLSClientConfig: trust.Clone(), ForceAttemptHTTP2: true}}

	t.Run("WebSocket", func(t *testing.T) { checkWebSocket(t, http1, url) })
	t.Run("gRPC", func(t *testing.T) { checkGRPC(t, host, trust) })
	t.Run("Connect", func(t *testing.T) { checkConnect(t, http2, url) })
	t.Run("Connect as gRPC", func(t *testing.T) { checkConnect(t, http2, url, connect.WithGRPC()) })

	streams := map[string]io.Reader{}
	for protocol, client := range map[string]*http.Client{"HTTP/1.1": http1, "HTTP/2.0": http2} {
		header, rest := openEvents(t, client, url)
		contains(t, header.Get("Seen-By-Middleware"), protocol+" tls=true")
		streams[protocol] = rest
	}
	c.ok(c.deployment(`greeting = "two"`)...)
	// The runtime cancels these streams, so each must be broken off in its protocol's own way.
	for protocol, brokenOff := range map[string]string{"HTTP/1.1": "unexpected EOF", "HTTP/2.0": "INTERNAL_ERROR; received from peer"} {
		if text, err := io.ReadAll(streams[protocol]); err == nil || !strings.HasSuffix(err.Error(), brokenOff) || string(text) != "\ndata: goodbye after 3s\n\n" {
			t.Errorf("a stream of the old version ended with %q and %v", text, err)
		}
	}
}

// openEvents returns once the first event has come, while the handler still runs.
func openEvents(t *testing.T, client *http.Client, url string) (http.Header, io.Reader) {
	response, err := client.Get(url + "/events")
	must.Pass(t, err)
	t.Cleanup(func() { response.Body.Close() })
	events := bufio.NewReader(response.Body)
	contains(t, must.Get(events.ReadString('\n')), "data: one")
	if events.Buffered() > 1 {
		t.Error("the first event was held back until the last")
	}
	return response.Header, events
}

func checkWebSocket(t *testing.T, client *http.Client, url string) {
	options := &websocket.DialOptions{HTTPClient: client}
	socket, _, err := websocket.Dial(t.Context(), url+"/socket", options) //nolint:bodyclose // the socket owns it
	must.Pass(t, err)
	for _, size := range []int{1, 30_000} {
		message := bytes.Repeat([]byte{7}, size)
		must.Pass(t, socket.Write(t.Context(), websocket.MessageBinary, message))
		if _, echo, err := socket.Read(t.Context()); !bytes.Equal(echo, message) {
			t.Fatalf("%d bytes came back as %d: %v", size, len(echo), err)
		}
	}
	must.Pass(t, socket.Close(websocket.StatusNormalClosure, ""))
}

func checkGRPC(t *testing.T, host string, trust *tls.Config) {
	conn := must.Get(grpc.NewClient("passthrough:///"+host, grpc.WithTransportCredentials(credentials.NewTLS(trust))))
	defer conn.Close()
	health := grpc_health_v1.NewHealthClient(conn)
	if reply, err := health.Check(t.Context(), nil); reply.GetStatus() != grpc_health_v1.HealthCheckResponse_SERVING {
		t.Errorf("a call gave %v and %v", reply, err)
	}
	if _, err := health.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{Service: "none"}); grpcstatus.Code(err) != codes.NotFound {
		t.Errorf("a handler's error came as %v", err)
	}
	if reply, err := must.Get(health.Watch(t.Context(), nil)).Recv(); reply.GetStatus() != grpc_health_v1.HealthCheckResponse_SERVING {
		t.Errorf("a stream gave %v and %v", reply, err)
	}
}

func checkConnect(t *testing.T, client *http.Client, url string, options ...connect.ClientOption) {
	type text = wrapperspb.StringValue
	once := connect.NewClient[text, text](client, url+"/probe.Echo/Once", options...)
	if reply, err := once.CallUnary(t.Context(), connect.NewRequest(&text{Value: "hi"})); err != nil || reply.Msg.Value != "hi" {
		t.Errorf("a call gave %v and %v", reply, err)
	}
	if _, err := once.CallUnary(t.Context(), connect.NewRequest(&text{})); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("a handler's error came as %v", err)
	}
	chat := connect.NewClient[text, text](client, url+"/probe.Echo/Chat", options...).CallBidiStream(t.Context())
	for _, word := range []string{"one", "two"} {
		must.Pass(t, chat.Send(&text{Value: word}))
		if reply, err := chat.Receive(); reply.GetValue() != word {
			t.Fatalf("%q came back as %v and %v", word, reply, err)
		}
	}
	must.Pass(t, chat.CloseRequest())
	if _, err := chat.Receive(); !errors.Is(err, io.EOF) {
		t.Errorf("the chat ended with %v", err)
	}
}
