package travel_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"

	"github.com/placewell/placewell/internal/agent/travel"
	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
)

var (
	declaredTargets = []error{
		errMissing, errNamesake, errNoCustomer, errNoDiscount, errPlain, errOwnText, errsByCode[1], errsByCode[2], errsByCode[3],
		io.EOF, fs.ErrNotExist, context.DeadlineExceeded, outcome.ErrUnknown,
	}
	undeclaredTargets = []error{errForgotten, errForgottenStatus, errUnrelated, level(1), level(2), code(1), code(2), syscall.ENOENT, batch{}}
	declaredTypes     = []any{new(code), new(*status), new(kinded), new(batch), new(*url.Error), new(syscall.Errno)}
	otherTypes        = []any{new(*plain), new(level), new(coder), new(askedFor), new(*guarded), new(net.Error), new(interface{ Timeout() bool })}
)

// randomTree returns the same tree for a seed in every process. Cross is applied to some of its branches.
func randomTree(r *rand.Rand, depth int, cross func(error) error) error {
	if depth == 0 {
		leaves := append([]error{errors.New("missing"), fmt.Errorf("lookup: %w", errMissing), &plain{2}, new(guarded), batch{}}, declaredTargets...)
		leaves = append(leaves, errForgotten, errForgottenStatus, level(1), code(1), syscall.ENOENT)
		return leaves[r.IntN(len(leaves))]
	}
	inner := randomTree(r, r.IntN(depth), cross)
	switch r.IntN(10) {
	case 0:
		return errors.Join(inner, randomTree(r, depth-1, cross))
	case 1:
		return batch{inner, randomTree(r, depth-1, cross)}
	case 2:
		return &status{Code: 403 + r.IntN(2), Cause: inner}
	case 3:
		return kinded{randomTree(r, 0, cross)}
	case 4:
		return hiding{inner}
	case 5:
		return slow{inner}
	case 6:
		return &url.Error{Op: "Get", Err: inner}
	case 7:
		return fmt.Errorf("passed up: %w", cross(inner))
	}
	return fmt.Errorf("wrapped: %w", inner)
}

func treeOf(seed uint64, cross func(error) error) error {
	return randomTree(rand.New(rand.NewPCG(seed, 0)), 5, cross)
}

func staying(err error) error  { return err }
func crossing(err error) error { return travel.Copy(err, nil) }

// compare holds got to the rule: a declared target has plain Go's answer, and any other has that or an alarm.
func compare(t *testing.T, name string, original, got error) {
	t.Helper()
	check := func(target any, isDeclared bool, question func(error) bool) {
		t.Helper()
		want, wantPanic := ask(func() bool { return question(original) })
		answer, alarm := ask(func() bool { return question(got) })
		if wantPanic == "" && (alarm == "" && answer != want || alarm != "" && (isDeclared || !strings.HasPrefix(alarm, "placewell: "))) {
			t.Errorf("%s, %q: for %T %[3]v, plain Go says %v, and the copy %v %s", name, original, target, want, answer, alarm)
		}
	}
	for i, target := range append(declaredTargets, undeclaredTargets...) {
		check(target, i < len(declaredTargets), func(err error) bool { return errors.Is(err, target) })
	}
	for i, example := range append(declaredTypes, otherTypes...) {
		check(example, i < len(declaredTypes), func(err error) bool { return errors.As(err, reflect.New(reflect.TypeOf(example).Elem()).Interface()) })
	}
	want, _ := errors.AsType[*status](original)
	if found, _ := errors.AsType[*status](got); want != nil && (found == want || found.Code != want.Code) {
		t.Errorf("%s: errors.As gave %p %[2]v, want a copy of %p %[3]v", name, found, want)
	}
	slower, _ := errors.AsType[net.Error](original)
	if found, _ := errors.AsType[*url.Error](got); reflect.TypeOf(slower) == reflect.TypeOf(found) && slower.Timeout() != found.Timeout() {
		t.Errorf("%s: the copy of %v has another Timeout", name, slower)
	}
}

const seeds = 500

func TestACopyAnswersAsItsOriginalOrRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	for seed := range uint64(seeds) {
		original := treeOf(seed, staying)
		for where, got := range copiesOf(t, treeOf(seed, crossing)) {
			compare(t, fmt.Sprint("seed ", seed, ", ", where), original, got)
			if got.Error() != original.Error() {
				t.Errorf("seed %d, %s: the text is %q, want %q", seed, where, got, original)
			}
		}
	}
}

// The other process ranges over errsByCode in its own order, and its errOwnText has another text.
func TestErrorsMeanTheSameInAnotherProcess(t *testing.T) {
	t.Parallel()
	const variable = "TRAVEL_TEST_OUTPUT"
	if path := os.Getenv(variable); path != "" {
		out := field.AppendBytes(nil, travel.Append(nil, "", errsWithOwnTexts[0]))
		for seed := range uint64(seeds) {
			out = field.AppendBytes(out, travel.Append(nil, "", treeOf(seed, crossing)))
		}
		must.Pass(t, os.WriteFile(path, out, 0o600))
		return
	}
	path := filepath.Join(t.TempDir(), "errors")
	sender := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	sender.Env = append(os.Environ(), variable+"="+path)
	if output, err := sender.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	in := field.Read(must.Have(os.ReadFile(path))(t))
	unsteady := must.Have(travel.Decode(in.Bytes(), nil))(t)
	if _, alarm := is(unsteady, errsWithOwnTexts[0]); !strings.Contains(alarm, "own line") || errors.Is(unsteady, errsByCode[1]) {
		t.Errorf("for a loop's sentinel whose text differs between processes, the alarm is %q", alarm)
	}
	for seed := range uint64(seeds) {
		compare(t, fmt.Sprint("seed ", seed), treeOf(seed, staying), must.Have(travel.Decode(in.Bytes(), nil))(t))
	}
}
