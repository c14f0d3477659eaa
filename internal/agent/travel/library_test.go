package travel_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"reflect"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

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

func TestALibrarysErrorThatCannotTravelIsRefusedAloud(t *testing.T) {
	t.Parallel()
	for where, got := range copiesOf(t, json.Unmarshal([]byte(`"text"`), new(int))) {
		if _, alarm := as[*json.UnmarshalTypeError](got); !strings.Contains(alarm, "have the method return a declared error") {
			t.Errorf("%s: the alarm is %q", where, alarm)
		}
	}
}
