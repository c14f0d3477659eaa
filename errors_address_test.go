package placewell_test

import (
	"context"
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/placewelltest"
)

type kindError struct{ Name string }

func (k *kindError) Error() string { return k.Name }

type problemError struct{ Kind *kindError }

func (p *problemError) Error() string        { return "order 7: " + p.Kind.Name }
func (p *problemError) Is(target error) bool { return target == error(p.Kind) }

var _ = placewell.ErrorType[*problemError]()

func TestAnIsMethodThatComparesAnUndeclaredPointerDoesNotTurnFalse(t *testing.T) {
	paid, refunded := &kindError{"already paid"}, &kindError{"already refunded"}
	config := placewelltest.Config{Modules: []placewell.Module{module(inner, func(context.Context, int) (int, error) { return 0, &problemError{paid} })}}
	for _, layout := range []placewelltest.Layout{placewelltest.Together, placewelltest.Apart} {
		_, err := inner.Call(placewelltest.Start(&spy{TB: t}, layout, config).Context(), 0)
		if errors.Is(err, refunded) {
			t.Errorf("%s: it matches another kind", layout)
		}
		func() {
			defer func() { _ = recover() }()
			t.Errorf("%s: errors.Is answered %v", layout, errors.Is(err, paid))
		}()
	}
}

func TestACallThatItsDeadlineEndsIsATimeout(t *testing.T) {
	everywhere(t, func(t *testing.T, p *program) {
		for _, limit := range []time.Duration{0, 10 * time.Millisecond} {
			ctx, cancel := context.WithTimeout(p.Context(), limit)
			_, err := inner.Call(ctx, 0)
			cancel()
			if _, is := err.(net.Error); !is || !os.IsTimeout(err) { //nolint:errorlint // as programs ask
				t.Errorf("%v is no timeout", err)
			}
		}
	}, module(inner, func(ctx context.Context, _ int) (int, error) {
		<-ctx.Done()
		return 0, ctx.Err()
	}))
}
