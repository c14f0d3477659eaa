package travel_test

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/url"
	"os"
	"reflect"
	"strings"
	"syscall"
	"testing"

	"github.com/placewell/placewell/internal/agent/codec"
	"github.com/placewell/placewell/internal/agent/travel"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
)

func TestAnAlarmSaysWhatToWrite(t *testing.T) {
	t.Parallel()
	isForgotten := func(err error) (bool, string) { return is(err, errForgotten) }
	for name, c := range map[string]struct {
		err  error
		ask  func(error) (bool, string)
		want string
	}{
		"sentinel":           {errors.Join(io.EOF, fmt.Errorf("in: %w", errForgotten)), isForgotten, `"forgotten", which is not declared; write ` + "`var _ = placewell.Sentinel("},
		"in a field":         {kinded{errForgotten}, isForgotten, "placewell.Sentinel("},
		"Is method":          {hiding{errForgotten}, isForgotten, "placewell.ErrorType[travel_test.hiding]()"},
		"value":              {level(1), func(err error) (bool, string) { return is(err, level(1)) }, "placewell.ErrorType[travel_test.level]()"},
		"type":               {&plain{}, as[*plain], "`var _ = placewell.ErrorType[*travel_test.plain]()`"},
		"interface":          {slow{&plain{}}, as[coder], "placewell.ErrorType[*travel_test.plain]()"},
		"As method":          {hiding{&plain{}}, as[coder], "placewell.ErrorType[travel_test.coder]()"},
		"invalid type":       {new(guarded), as[*guarded], "placewell.ErrorType[*travel_test.guarded]()"},
		"unexported method":  {struct{ *plain }{&plain{}}, as[interface{ secret() }], "placewell.ErrorType[struct { *travel_test.plain }]()"},
		"converted sentinel": {errForgottenLocked, func(err error) (bool, string) { return is(err, errForgottenLocked) }, "placewell.Sentinel("},
		"large value":        {&status{notes: map[string]string{"": strings.Repeat("x", 5<<20)}}, as[*status], "4 MiB"},
	} {
		for where, got := range copiesOf(t, c.err) {
			if _, alarm := c.ask(got); !strings.Contains(alarm, c.want) {
				t.Errorf("%s, %s: the alarm is %q, want %q in it", name, where, alarm, c.want)
			}
		}
	}
}

// Libraries ask about their own errors, which no program declares.
func TestAQuestionThatNothingCouldMatchRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	_, missing := os.Open("no such file")
	original := errors.Join(
		errors.New("fresh"), errForgotten, errMissing, missing, level(1), slow{new(guarded)},
		&status{Code: 404}, kinded{errForgotten}, struct{ error }{errUnrelated}, &net.OpError{Err: os.ErrDeadlineExceeded})
	for where, got := range copiesOf(t, original) {
		for name, question := range map[string]func() (bool, string){
			"another text":           func() (bool, string) { return is(got, errUnrelated) },
			"another value":          func() (bool, string) { return is(got, level(2)) },
			"a declared one's text":  func() (bool, string) { return is(got, errors.New("missing")) },
			"another number":         func() (bool, string) { return is(got, syscall.EPIPE) },
			"an uncomparable target": func() (bool, string) { return is(got, batch{}) },
			"another type":           func() (bool, string) { return as[*plain](got) },
			"another signature":      func() (bool, string) { return as[interface{ Unwrap() string }](got) },
			"another interface":      func() (bool, string) { return as[coder](got) },
		} {
			if answer, alarm := question(); answer || alarm != "" {
				t.Errorf("%s, %s: got %v %s", where, name, answer, alarm)
			}
		}
	}
}

func TestAFreshErrorDoesNotMatchASentinelWithItsText(t *testing.T) {
	t.Parallel()
	for where, got := range copiesOf(t, errors.Join(errors.New("one"), fmt.Errorf("lookup: %w", errMissing), errNoCustomer)) {
		if errors.Is(got, errsByCode[1]) || errors.Is(got, errNoDiscount) || errors.Is(got, errNamesake) || !errors.Is(got, errNoCustomer) {
			t.Errorf("%s: it does not match just what the original did", where)
		}
	}
}

// The race detector fails this test if the copy reads the map, and it hangs if the copy takes the mutex.
func TestAnUndeclaredErrorIsNeitherReadNorLocked(t *testing.T) {
	t.Parallel()
	busy := &guarded{counts: map[int]int{}}
	busy.Lock()
	written := make(chan struct{})
	go func() {
		defer close(written)
		for i := range 10_000 {
			busy.counts[i]++
		}
	}()
	for where, got := range copiesOf(t, &status{Code: 7, Cause: busy}) {
		if found, ok := errors.AsType[*status](got); !ok || found.Code != 7 || found.Cause.Error() != "guarded" {
			t.Errorf("%s: got %v", where, found)
		}
	}
	<-written
}

func TestADeclaredValueIsACopyWithTrueErrorsInItsFields(t *testing.T) {
	t.Parallel()
	original := &status{Code: 1, notes: map[string]string{"k": "v"}, Cause: batch{errMissing, &status{Code: 2}, code(3), nil}}
	for where, got := range copiesOf(t, fmt.Errorf("in: %w", original)) {
		found, _ := errors.AsType[*status](got)
		if !reflect.DeepEqual(found, original) || found.Cause.(batch)[0] != errMissing { //nolint:errorlint // its methods may do this
			t.Errorf("%s: got %#v", where, found)
		}
		found.notes["k"] = "changed"
		if again, _ := errors.AsType[*status](got); again.notes["k"] != "v" || original.notes["k"] != "v" {
			t.Errorf("%s: the copy is shared", where)
		}
	}
	if found, _ := errors.AsType[*plain](travel.Copy(errPlain, nil)); found != errPlain {
		t.Errorf("a sentinel arrived as %p, want %p", found, errPlain)
	}
}

func TestARefusalThatIsPassedUpIsOnlyRetryable(t *testing.T) {
	t.Parallel()
	for _, refusal := range []error{outcome.Refused("full"), outcome.ErrRefused, errBusy, refusing{"no"}, hiding{outcome.ErrRefused}} {
		for where, got := range copiesOf(t, &status{Cause: refusal}) {
			found, _ := errors.AsType[*status](got)
			for _, err := range []error{got, found} {
				if errors.Is(err, outcome.ErrRefused) || !outcome.Retryable(err) {
					t.Errorf("%s: %T around %v should be retryable and not refused", where, err, refusal)
				}
			}
		}
	}
	if outcome.Retryable(travel.Copy(errors.Join(outcome.ErrRefused, outcome.ErrUnknown), nil)) {
		t.Error("an unknown outcome is retryable")
	}
}

func TestSentinelsAreFoundBeyondTheLimits(t *testing.T) {
	t.Parallel()
	deep, wide := errors.Join(errMissing, errForgotten, code(1)), batch{}
	for i := range 5000 {
		deep, wide = &fs.PathError{Err: slow{deep}}, append(wide, level(i))
	}
	for _, original := range []error{deep, errors.Join(append(wide, errMissing, errForgotten, code(1))...)} {
		for where, got := range copiesOf(t, original) {
			_, isAlarm := is(got, errForgotten)
			_, asAlarm := as[code](got)
			if !errors.Is(got, errMissing) || errors.Is(got, errNamesake) || !strings.Contains(isAlarm, "4096") || !strings.Contains(asAlarm, "4096") {
				t.Errorf("%s: a declared sentinel changed, or the alarms are %q and %q", where, isAlarm, asAlarm)
			}
		}
	}
}

func TestAChainOfDeclaredErrorsCrossesOnce(t *testing.T) {
	t.Parallel()
	err := errMissing
	for range 1000 {
		err = batch{err}
	}
	if size := len(travel.Append(nil, "", err)); size > 100<<10 {
		t.Errorf("it takes %d bytes", size)
	}
}

func TestALongTextIsCutButStillRecognised(t *testing.T) {
	t.Parallel()
	long := errors.New(strings.Repeat("x", 1<<20))
	got := travel.Copy(long, nil)
	if _, alarm := is(got, long); len(got.Error()) != 16<<10 || alarm == "" {
		t.Errorf("the text has %d bytes, and the alarm is %q", len(got.Error()), alarm)
	}
}

func TestACycleOrANilPointerDoesNoHarm(t *testing.T) {
	t.Parallel()
	ring := &status{Code: 1}
	ring.Cause = errors.Join(ring, errMissing)
	self := &status{Code: 2}
	self.Cause = self
	for where, got := range copiesOf(t, errors.Join(self, ring, (*fs.PathError)(nil))) {
		found, ok := errors.AsType[*fs.PathError](got)
		if _, alarm := as[*status](got); !strings.Contains(alarm, "cycle") || !errors.Is(got, errMissing) || !ok || found != nil {
			t.Errorf("%s: the alarm is %q, and the nil pointer %v, %v", where, alarm, found, ok)
		}
	}
	if err := travel.Safe((*fs.PathError)(nil)); err.Error() == "" || errors.Is(err, io.EOF) {
		t.Errorf("got %v", err)
	}
}

func TestATimeoutNeedsNoDeclarationAndNoErrorsAs(t *testing.T) {
	t.Parallel()
	for _, original := range []error{slow{}, os.ErrDeadlineExceeded, &url.Error{Err: slow{}}, &url.Error{Err: io.EOF}, io.EOF} {
		copies := copiesOf(t, original)
		copies["located"] = must.Have(travel.Decode(travel.Append(nil, "on n1: ", original), nil))(t)
		for where, got := range copies {
			_, wasNet := original.(net.Error) //nolint:errorlint // programs do this
			_, isNet := got.(net.Error)       //nolint:errorlint // programs do this
			if want := os.IsTimeout(original); os.IsTimeout(got) != want || isNet != (want && wasNet) {
				t.Errorf("%v, %s: os.IsTimeout says %v, and the assertion %v", original, where, os.IsTimeout(got), isNet)
			}
		}
	}
}

func TestATruncatedErrorIsRefused(t *testing.T) {
	t.Parallel()
	data := travel.Append(nil, "", &status{Cause: errMissing})
	for n := range data {
		if _, err := travel.Decode(data[:n], nil); err == nil {
			t.Fatalf("%d bytes of %d were accepted", n, len(data))
		}
	}
}

func TestErrorsInsideValuesTravel(t *testing.T) {
	t.Parallel()
	original, c := []error{nil, &status{Code: 7, Cause: errMissing}, errForgotten}, must.Have(codec.For[[]error]())(t)
	var remote []error
	must.Pass(t, c.Decode(must.Have(c.Append(nil, &original))(t), &remote))
	for where, got := range map[string][]error{"local": must.Have(c.Copy(original))(t), "remote": remote} {
		found, _ := errors.AsType[*status](got[1])
		if _, alarm := is(got[2], errForgotten); got[0] != nil || !errors.Is(got[1], errMissing) || found.Code != 7 || alarm == "" {
			t.Errorf("%s: got %v, and the alarm %q", where, got, alarm)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for seed := range uint64(10) {
		f.Add(travel.Append(nil, "", treeOf(seed, crossing)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		got, err := travel.Decode(data, nil)
		if err == nil && travel.Copy(got, nil).Error() != got.Error() {
			t.Errorf("%q changes when it is passed on", got)
		}
	})
}
