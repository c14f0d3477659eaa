package travel_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"reflect"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/placewell/placewell/internal/base/must"
)

func TestTheStandardLibrarysCommonErrorsAreBuiltIn(t *testing.T) {
	t.Parallel()
	silent := must.Have(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer silent.Close()
	conn := must.Have(net.Dial("tcp", silent.Addr().String()))(t)
	defer conn.Close()
	must.Pass(t, conn.SetReadDeadline(time.Now()))
	second := func(_ any, err error) error { return err }
	for _, original := range []error{
		second(conn.Read(make([]byte, 1))),
		second(net.DialTimeout("tcp", silent.Addr().String(), time.Nanosecond)),
		second((&http.Client{Timeout: 10 * time.Millisecond}).Get("http://" + silent.Addr().String())), //nolint:bodyclose // it fails
		second(net.ResolveTCPAddr("tcp", "no port")),
		&net.DNSError{Err: "no such host", Name: "a", IsNotFound: true},
		second(os.Open("no such file")),
		os.Rename("no such file", "other"),
		os.NewSyscallError("read", syscall.ECONNRESET),
		second(strconv.Atoi("x")),
		second(time.Parse(time.RFC3339, "x")),
		json.Unmarshal([]byte("{"), new(int)),
		json.Unmarshal([]byte(`{"N":"x"}`), new(struct{ N time.Duration })),
		&http.MaxBytesError{Limit: 1},
	} {
		for where, got := range copiesOf(t, fmt.Errorf("wrapped: %w", original)) {
			found := reflect.New(reflect.TypeOf(original))
			if !errors.As(got, found.Interface()) {
				t.Fatalf("%s: %T is not found", where, original)
			}
			copied := found.Elem().Interface().(error)
			general, _ := errors.AsType[net.Error](got)
			if copied.Error() != original.Error() || os.IsTimeout(copied) != os.IsTimeout(original) || os.IsNotExist(copied) != os.IsNotExist(original) ||
				os.IsTimeout(general) != os.IsTimeout(original) || errors.Is(got, syscall.ECONNRESET) != errors.Is(original, syscall.ECONNRESET) {
				t.Errorf("%s: %#v arrived as %#v", where, original, copied)
			}
		}
	}
}

func TestTheTypeInAnErrorOfJSONKeepsItsNameAndKind(t *testing.T) {
	t.Parallel()
	for _, into := range []any{new(int), new(time.Duration), new([]bool)} {
		want := reflect.TypeOf(into).Elem()
		for where, got := range copiesOf(t, json.Unmarshal([]byte(`"text"`), into)) {
			found, _ := errors.AsType[*json.UnmarshalTypeError](got)
			if is := found.Type; is.String() != want.String() || is.Name() != want.Name() || is.Kind() != want.Kind() || want.Name() == "int" && is != want {
				t.Errorf("%s: %v arrived as %#v", where, want, is)
			}
		}
	}
}

func TestATypeThatCannotTravelCrossesInItsDeclaredForm(t *testing.T) {
	t.Parallel()
	for where, got := range copiesOf(t, fmt.Errorf("in: %w", &locked{code: 7})) {
		if found, ok := errors.AsType[*locked](got); !ok || found.code != 7 {
			t.Errorf("%s: got %v", where, found)
		}
	}
}

// A retry library asks every error whether it is of the library's own type.
func TestAResetStreamRaisesNoFalseAlarm(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	_, reset := server.Client().Get(server.URL) //nolint:bodyclose // it fails
	if !errors.As(reset, new(http2.StreamError)) {
		t.Fatalf("got %v", reset)
	}
	for where, got := range copiesOf(t, reset) {
		if found, alarm := as[*plain](got); found || alarm != "" {
			t.Errorf("%s: got %v %s", where, found, alarm)
		}
		if _, alarm := as[http2.StreamError](got); alarm == "" {
			t.Errorf("%s: a true match raises no alarm", where)
		}
	}
}
