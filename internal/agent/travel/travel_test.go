package travel

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"reflect"
	"syscall"
	"testing"

	"github.com/placewell/placewell/internal/agent/codec"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
)

var (
	errMissing  = errors.New("not found")
	errNamesake = errors.New("not found")
	errMade     = fmt.Errorf("made at %s time", "run")
)

type coded struct {
	code  int
	Tags  []string
	wake  chan int // cannot travel
	cause error
}

func (c *coded) Error() string        { return fmt.Sprint("code ", c.code) }
func (c *coded) Unwrap() error        { return c.cause }
func (c *coded) Is(target error) bool { return c.code == 404 && target == errMissing }

type level int

func (l level) Error() string { return "level" }

type many []error

func (m many) Error() string   { return "many" }
func (m many) Unwrap() []error { return m }

type loop struct{ next error }

func (l *loop) Error() string { return "loop" }

func samples() []error {
	nested := io.EOF
	for i := range 100 {
		nested = &coded{code: i, cause: nested}
	}
	circle := new(loop)
	circle.next = circle
	return []error{
		errMissing, errNamesake, errMade, errors.New("not found"), io.EOF, context.DeadlineExceeded, context.Canceled,
		fmt.Errorf("wrapped: %w", errMissing), errors.Join(errMade, level(3)), many{level(4), errNamesake},
		&coded{code: 404, Tags: []string{"a"}, wake: make(chan int)}, &coded{code: 500, cause: io.EOF},
		&fs.PathError{Op: "open", Path: "/x", Err: syscall.ENOENT}, &net.OpError{Op: "read", Err: os.ErrDeadlineExceeded},
		outcome.Unknown("lost"), nested, circle,
	}
}

const senderEnv = "TRAVEL_TEST_SENDER"

// A report is an error from another process, with all that could be seen of it there.
type report struct {
	Encoded []byte
	Targets []int64
	Seen    string
}

func TestMain(m *testing.M) {
	if os.Getenv(senderEnv) == "" {
		os.Exit(m.Run())
	}
	reports := map[string]report{}
	for name, err := range allErrors() {
		r := report{Encoded: Append(nil, err), Seen: observe(err, targetsOf(err))}
		for _, t := range targetsOf(err) {
			r.Targets = append(r.Targets, placeOfType(t))
		}
		reports[name] = r
	}
	if err := gob.NewEncoder(os.Stdout).Encode(reports); err != nil {
		panic(err)
	}
}

func TestErrorsMeanTheSameInAnotherProcess(t *testing.T) {
	sender := exec.Command(os.Args[0])
	sender.Env = append(os.Environ(), senderEnv+"=1")
	var reports map[string]report
	must.Pass(t, gob.NewDecoder(bytes.NewReader(must.Have(sender.Output())(t))).Decode(&reports))
	if len(reports) <= len(samples()) {
		t.Fatalf("the sender gave %d errors", len(reports))
	}
	for name, r := range reports {
		var targets []reflect.Type
		for _, at := range r.Targets {
			targets = append(targets, typeAt(at))
		}
		if got := observe(must.Have(Decode(r.Encoded))(t), targets); got != r.Seen {
			t.Errorf("%s:\n%s\nwant\n%s", name, got, r.Seen)
		}
	}
}

type claimsRefusal struct{}

func (claimsRefusal) Error() string        { return "claims" }
func (claimsRefusal) Is(target error) bool { return target == outcome.ErrRefused }

func TestNothingThatRanLooksRefused(t *testing.T) {
	for _, refusal := range []error{outcome.ErrRefused, outcome.Refused("busy"), claimsRefusal{}, &coded{cause: claimsRefusal{}}} {
		for _, got := range []error{Copy(refusal), Copy(fmt.Errorf("again: %w", Copy(refusal)))} {
			if errors.Is(got, outcome.ErrRefused) || !outcome.Retryable(got) {
				t.Errorf("%v: refused %v, retryable %v", got, errors.Is(got, outcome.ErrRefused), outcome.Retryable(got))
			}
		}
	}
	for _, refusal := range []error{outcome.ErrRefused, outcome.Refused("busy"), classified{inner: claimsRefusal{}}} {
		if found, ok := errors.AsType[*coded](Copy(&coded{cause: refusal})); !ok || errors.Is(found, outcome.ErrRefused) || !outcome.Retryable(found) {
			t.Errorf("%v: errors.As gave %v, %v, which should be retryable and not refused", refusal, found, ok)
		}
	}
	if outcome.Retryable(Copy(errors.Join(outcome.ErrRefused, outcome.ErrUnknown))) {
		t.Error("an error with an unknown part is retryable")
	}
}

func TestAnErrorIsACopy(t *testing.T) {
	original := &coded{Tags: []string{"a"}}
	copied := Copy(original)
	original.Tags[0] = "changed"
	if got, _ := errors.AsType[*coded](copied); got.Tags[0] != "a" {
		t.Errorf("got %v", got.Tags)
	}
}

func TestANilPointerTravels(t *testing.T) {
	if got, ok := errors.AsType[*coded](Copy((*coded)(nil))); !ok || got != nil {
		t.Errorf("got %v, %v", got, ok)
	}
}

func TestErrorsInsideValuesTravel(t *testing.T) {
	c, err := codec.For[[]error]()
	if err != nil {
		t.Fatal(err)
	}
	if got, err := c.Copy([]error{nil, errMissing}); err != nil || got[0] != nil || !errors.Is(got[1], errMissing) {
		t.Errorf("got %v, %v", got, err)
	}
}

func FuzzDecode(f *testing.F) {
	for _, err := range allErrors() {
		f.Add(Append(nil, err))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := Decode(data)
		if err != nil {
			return
		}
		_, _ = errors.AsType[*coded](decoded)
		_, _ = errors.AsType[net.Error](decoded)
		_, _ = errors.AsType[classified](decoded)
		_, _ = errors.AsType[*detailed](decoded)
		if errors.Is(decoded, outcome.ErrRefused) {
			t.Error("a returned error looks refused")
		}
	})
}

type twice struct{ first, last error }

func (e *twice) Error() string { return "twice" }
func (e *twice) Unwrap() error { return e.last }

func TestACauseInTwoFieldsIsCopiedOnce(t *testing.T) {
	chain := io.EOF
	for range 100 {
		chain = &twice{chain, chain}
	}
	if found, ok := errors.AsType[*twice](Copy(chain)); !ok || !same(found.first, found.last) || !errors.Is(found, io.EOF) {
		t.Errorf("got %v, %v", found, ok)
	}
}
