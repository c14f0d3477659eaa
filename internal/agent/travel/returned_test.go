package travel

import (
	"context"
	"errors"
	"net"
	"net/url"
	"os"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
)

func TestATimeoutOfTheStandardLibraryNeedsNoErrorsAs(t *testing.T) {
	all := allErrors()
	all["context"] = &url.Error{Op: "Get", Err: context.DeadlineExceeded}
	for name, original := range all {
		remote := must.Have(Decode(Append(nil, original)))(t)
		_, wasNet := original.(net.Error) //nolint:errorlint // users do this
		for where, got := range map[string]error{"local": Copy(original), "remote": remote, "passed up": Copy(remote)} {
			found, isNet := got.(net.Error) //nolint:errorlint // users do this
			if slow := os.IsTimeout(original); os.IsTimeout(got) != slow || isNet != (wasNet && slow) || isNet && !found.Timeout() {
				t.Errorf("%s, %s: os.IsTimeout says %v, and the assertion %v", name, where, os.IsTimeout(got), isNet)
			}
		}
	}
}

type overdue struct {
	code  int
	cause error
}

func (e *overdue) Error() string { return "overdue" }
func (e *overdue) Timeout() bool { return true }
func (e *overdue) Unwrap() error { return e.cause }

func TestATimeoutKeepsItsSentinelsAndOutcomes(t *testing.T) {
	sentinel := &overdue{code: 1}
	for _, original := range []error{sentinel, &url.Error{Err: sentinel}} {
		if got := Copy(original); !errors.Is(got, sentinel) || errors.Is(got, &overdue{code: 2}) {
			t.Errorf("%v does not match just its sentinel", got)
		}
	}
	if got := Copy(&url.Error{Err: &overdue{cause: outcome.ErrRefused}}); errors.Is(got, outcome.ErrRefused) || !outcome.Retryable(got) {
		t.Errorf("%v should be retryable and not refused", got)
	}
}
