package travel

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/placewell/placewell/internal/codec"
	"github.com/placewell/placewell/internal/outcome"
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

// describe returns all that a caller can learn of err.
func describe(err error) string {
	text := err.Error()
	for _, target := range []error{
		errMissing, errNamesake, errMade, io.EOF, io.ErrUnexpectedEOF, context.DeadlineExceeded, context.Canceled,
		level(3), level(4), fs.ErrNotExist, fs.ErrExist, syscall.ENOENT, os.ErrDeadlineExceeded, outcome.ErrUnknown,
	} {
		text += fmt.Sprint(" ", errors.Is(err, target))
	}
	if c, ok := errors.AsType[*coded](err); ok {
		text += fmt.Sprint(" coded ", c.code, c.Tags, c.cause)
	}
	if l, ok := errors.AsType[level](err); ok {
		text += fmt.Sprint(" level ", int(l))
	}
	if p, ok := errors.AsType[*fs.PathError](err); ok {
		text += " path " + p.Error()
	}
	if n, ok := errors.AsType[net.Error](err); ok {
		text += fmt.Sprintf(" net %T", n)
	}
	return text
}

const senderEnv = "TRAVEL_TEST_SENDER"

func TestMain(m *testing.M) {
	if os.Getenv(senderEnv) == "" {
		os.Exit(m.Run())
	}
	var encoded [][]byte
	for _, err := range samples() {
		encoded = append(encoded, Append(nil, err))
	}
	if err := json.NewEncoder(os.Stdout).Encode(encoded); err != nil {
		panic(err)
	}
}

func TestErrorsMeanTheSameInAnotherProcess(t *testing.T) {
	sender := exec.Command(os.Args[0])
	sender.Env = append(os.Environ(), senderEnv+"=1")
	output, err := sender.Output()
	if err != nil {
		t.Fatal(err)
	}
	var encoded [][]byte
	if err := json.Unmarshal(output, &encoded); err != nil {
		t.Fatal(err)
	}
	for i, original := range samples() {
		remote, err := Decode(encoded[i])
		if err != nil {
			t.Fatal(err)
		}
		want := describe(original)
		for where, got := range map[string]error{"remote": remote, "local": Copy(original), "passed up": Copy(fmt.Errorf("%w", remote))} {
			if describe(got) != want {
				t.Errorf("sample %d, %s:\n got %s\nwant %s", i, where, describe(got), want)
			}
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
	for _, err := range samples() {
		f.Add(Append(nil, err))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := Decode(data)
		if err != nil {
			return
		}
		_, _ = errors.AsType[*coded](decoded)
		_, _ = errors.AsType[net.Error](decoded)
		if errors.Is(decoded, outcome.ErrRefused) {
			t.Error("a returned error looks refused")
		}
	})
}
