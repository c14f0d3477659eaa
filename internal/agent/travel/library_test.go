package travel

import (
	"bufio"
	"bytes"
	"compress/flate"
	"context"
	"crypto/aes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/base64"
	"encoding/csv"
	"encoding/hex"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"math/big"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/textproto"
	"net/url"
	"os"
	"os/exec"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"text/template"
	"time"

	"google.golang.org/protobuf/types/known/structpb"

	"github.com/placewell/placewell/internal/base/must"
)

func second[T any](_ T, err error) error { return err }

func recovered(f func()) (err error) {
	defer func() { err = recover().(error) }()
	f()
	return nil
}

// libraryErrors returns errors of the standard library, by provoking them where it can.
//
//nolint:staticcheck // The arguments are wrong on purpose.
func libraryErrors() map[string]error {
	var number struct{ N int }
	var text any = "text"
	all := map[string]error{
		"dns timeout":   &net.OpError{Op: "dial", Net: "tcp", Err: &net.DNSError{UnwrapErr: context.DeadlineExceeded, Name: "a.test", IsTimeout: true}},
		"dns not found": &url.Error{Op: "Get", URL: "u", Err: &net.DNSError{Err: "no such host", Name: "a.test", IsNotFound: true}},
		"accept":        &net.OpError{Op: "accept", Addr: &net.UnixAddr{Name: "s", Net: "unix"}, Err: syscall.ECONNRESET},
		"syscall":       &net.OpError{Op: "read", Err: os.NewSyscallError("read", syscall.ETIMEDOUT)},
		"address":       second(net.ResolveTCPAddr("tcp", "no port")),
		"network":       second(net.ResolveTCPAddr("none", "")),
		"netip":         second(netip.ParseAddr("1.2.3")),
		"url":           second(url.Parse("http://a/%zz")),
		"textproto":     &textproto.Error{Code: 550, Msg: "no"},
		"open":          second(os.Open("/no/such/file")),
		"link":          os.Rename("/no/such/file", "/no/such/other"),
		"file deadline": &os.PathError{Op: "read", Path: "p", Err: os.ErrDeadlineExceeded},
		"errno":         syscall.EAGAIN,
		"exit":          second(exec.Command("sh", "-c", "echo why >&2; exit 3").Output()),
		"no program":    second(exec.LookPath("no-such-program")),
		"range":         second(strconv.ParseInt("300", 10, 8)),
		"syntax":        second(strconv.Atoi("x")),
		"time":          second(time.Parse(time.RFC3339, "2020-13-01")),
		"duration":      second(time.ParseDuration("x")),
		"json type":     json.Unmarshal([]byte(`{"N":"x"}`), &number),
		"json syntax":   json.Unmarshal([]byte(`{]`), &number),
		"json target":   json.Unmarshal([]byte(`{}`), any(map[string][]level{})),
		"json channel":  second(json.Marshal(any(make(chan int)))),
		"json value":    second(json.Marshal(math.Inf(1))),
		"json method":   second(json.Marshal(json.RawMessage("{"))),
		"xml syntax":    xml.Unmarshal([]byte("<a><b></a>"), &number),
		"xml type":      second(xml.Marshal(any(map[int]int{}))),
		"csv":           second(csv.NewReader(strings.NewReader("a,b\nc\n")).ReadAll()),
		"base64":        second(base64.StdEncoding.DecodeString("!")),
		"hex":           second(hex.DecodeString("zz")),
		"asn1":          second(asn1.Unmarshal([]byte{1}, &number)),
		"flate":         second(io.ReadAll(flate.NewReader(strings.NewReader("\xff")))),
		"aes":           second(aes.NewCipher(nil)),
		"regexp":        second(regexp.Compile(strings.Repeat("(", 2))),
		"template":      template.Must(template.New("t").Parse("{{.Missing}}")).Execute(io.Discard, number),
		"max bytes":     second(io.ReadAll(http.MaxBytesReader(nil, io.NopCloser(strings.NewReader("abc")), 2))),
		"not supported": http.ErrNotSupported,
		"buffer":        fmt.Errorf("%w and %w", bufio.ErrTooLong, bytes.ErrTooLarge),
		"alert":         &net.OpError{Op: "remote error", Err: tls.AlertError(40)},
		"index":         recovered(func() { _ = make([]int, number.N)[3] }),
		"assertion":     recovered(func() { _ = text.(int) }),
		"reflect":       recovered(func() { reflect.ValueOf(text).Int() }),
		"protobuf":      &detailed{Detail: must.Get(structpb.NewValue(map[string]any{"a": 1}))},
	}
	addNetworkErrors(all)
	addCertificateErrors(all)
	return all
}

func addNetworkErrors(all map[string]error) {
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/slow" {
			<-r.Context().Done()
		}
		http.Error(w, "short and stout", http.StatusTeapot)
	})
	plain, secure := httptest.NewServer(handler), httptest.NewUnstartedServer(handler)
	secure.Config.ErrorLog = log.New(io.Discard, "", 0)
	secure.StartTLS()
	defer secure.Close()
	get := func(client *http.Client, url string) error {
		response, err := client.Post(url, "text/plain", strings.NewReader("body"))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		return &apiError{response}
	}
	address := plain.Listener.Addr().String()
	all["client timeout"] = second((&http.Client{Timeout: 20 * time.Millisecond}).Get(plain.URL + "/slow")) //nolint:bodyclose // it fails
	all["untrusted"] = get(plain.Client(), secure.URL)
	all["api"] = get(secure.Client(), secure.URL)
	all["not TLS"] = second(tls.Dial("tcp", address, nil))

	conn := must.Get(net.Dial("tcp", address))
	_ = conn.SetDeadline(time.Unix(1, 0))
	all["read deadline"] = second(conn.Read(make([]byte, 1)))
	conn.Close()
	all["closed"] = second(conn.Read(make([]byte, 1)))
	all["in use"] = second(net.Listen("tcp", address))
	all["dial timeout"] = second((&net.Dialer{Deadline: time.Unix(1, 0)}).Dial("tcp", address))
	plain.Close()
}

func addCertificateErrors(all map[string]error) {
	key := must.Get(ecdsa.GenerateKey(elliptic.P384(), rand.Reader))
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: "a"}, DNSNames: []string{"a.test"}, NotAfter: time.Unix(100, 0),
	}
	cert := must.Get(x509.ParseCertificate(must.Get(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))))
	all["hostname"] = cert.VerifyHostname("b.test")
	all["expired"] = second(cert.Verify(x509.VerifyOptions{Roots: x509.NewCertPool()}))
	all["authority"] = second(cert.Verify(x509.VerifyOptions{Roots: x509.NewCertPool(), CurrentTime: time.Unix(50, 0)}))
	all["roots"] = errors.Join(x509.SystemRootsError{Err: io.EOF}, x509.InsecureAlgorithmError(x509.MD5WithRSA))
}
