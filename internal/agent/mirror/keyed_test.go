package mirror_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/state"
)

// commanding returns a build that takes steps such as "send:KEY:CUSTOMER" and "cancel:KEY".
func commanding(steps string, atomically bool) *build {
	take := func(ctx context.Context) (err error) {
		for step := range strings.FieldsSeq(steps) {
			if parts := strings.Split(step, ":"); parts[0] == "cancel" {
				err = errors.Join(err, confirm.Cancel(ctx, parts[1]))
			} else {
				err = errors.Join(err, confirm.Send(ctx, order{Customer: parts[2]}, placewell.Key(parts[1]), placewell.After(time.Hour)))
			}
		}
		return err
	}
	return serving(func(_ *desk, ctx context.Context) (any, error) {
		if atomically {
			return nil, state.Atomically(ctx, take)
		}
		return nil, take(ctx)
	})
}

// A round fails the test if a copy sends or cancels in the real store.
func TestACopyIsComparedInWhatItSendsAndCancelsByKey(t *testing.T) {
	const old = "cancel:a send:a:ada send:a:bob"
	for steps, fields := range map[string]string{
		old:                              "",
		"send:a:ada send:a:bob":          "cancel:office.Confirm",
		"cancel:b send:a:ada send:a:bob": "cancel:office.Confirm",
		"send:a:ada cancel:a send:a:bob": "cancel:office.Confirm",
		"cancel:a send:a:bob send:a:ada": "send:office.Confirm.Customer",
		"cancel:a send:b:ada send:b:bob": "send:office.Confirm send:office.Confirm.Cents send:office.Confirm.Customer send:office.Confirm.Made",
	} {
		for _, atomically := range []bool{false, true} {
			t.Run(steps, func(t *testing.T) {
				inEachLayout(t, commanding(old, atomically), commanding(steps, atomically), func(s *shop) {
					s.wantDiffering(s.request("/other", http.StatusOK), strings.Fields(fields)...)
				})
			})
		}
	}
}
