package txn_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/placewell/placewell/placewelltest"
	"github.com/placewell/placewell/state"
)

type parcel struct{ Van int }

var (
	parcels = state.NewTable[parcel]("parcels")
	byVan   = state.NewIndex[int](parcels, "Van")
)

func TestIndexEntriesThatACallWritesShareTheFateOfItsTransaction(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		load := func(count, van int, result error) error {
			return state.Atomically(p.Context(), func(ctx context.Context) error {
				return errors.Join(result, call(ctx, far, func(ctx context.Context) (err error) {
					for n := 0; n < count && err == nil; n++ {
						err = parcels.Put(ctx, fmt.Sprint(n), parcel{van})
					}
					return err
				}))
			})
		}
		wantError(t, load(50, 1, nil), nil)
		wantError(t, load(10, 2, nil), nil)
		wantError(t, load(20, 3, errOwn), errOwn)
		wantError(t, load(34, 3, nil), state.ErrTooLarge)
		for van, want := range []int{0, 40, 10, 0} {
			if page, _, err := byVan.List(p.Context(), van, "", 100); err != nil || len(page) != want {
				t.Errorf("van %d has %v, %v; want %d parcels", van, page, err, want)
			}
		}
	})
}
