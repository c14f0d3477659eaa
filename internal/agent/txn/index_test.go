package txn_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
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

func parcelsIn(ctx context.Context, t *testing.T, van int) (keys []string) {
	page, _, err := byVan.List(ctx, van, "", 100)
	must.Pass(t, err)
	for _, e := range page {
		keys = append(keys, e.Key)
	}
	return keys
}

// A parcelModel has the van of each parcel, or 0 if there is no such parcel.
type parcelModel [2]int

// draw returns random moves of parcels in calls up to the given depth, and applies them to the model.
func (m *parcelModel) draw(random *rand.Rand, depth int) step {
	var steps []step
	for range random.IntN(5) {
		n, van := random.IntN(len(m)), 1+random.IntN(2)
		switch key, choice := fmt.Sprint(n), random.IntN(9); {
		case choice < 3 && depth > 0:
			steps = append(steps, in([]placewell.Contract[int64, struct{}]{near, far}[choice%2], m.draw(random, depth-1)))
		case choice < 4:
			steps = append(steps, state.Flush)
		case choice < 5:
			steps, m[n] = append(steps, func(ctx context.Context) error { return parcels.Delete(ctx, key) }), 0
		case choice < 7:
			steps, m[n] = append(steps, func(ctx context.Context) error { return parcels.Put(ctx, key, parcel{van}) }), van
		default:
			steps, m[n] = append(steps, func(ctx context.Context) error {
				_, err := parcels.Update(ctx, key, func(p *parcel, _ bool) error { p.Van = van; return nil })
				return err
			}), van
		}
	}
	return inTurn(steps...)
}

func TestNoEntryIsLostByGoingWithTheCommit(t *testing.T) {
	inCalmLayouts(t, func(t *testing.T, p *placewelltest.Program) {
		random, model := rand.New(rand.NewPCG(3, 4)), parcelModel{}
		for i := range 300 {
			wantTold(t, post(t, p.URL+pathOf(handlerOf(model.draw(random, 2))), []string{"", fmt.Sprint(i)}[i%2]), "done 200")
			for n, van := range model {
				if listed := parcelsIn(p.Context(), t, van); van != 0 && !slices.Contains(listed, fmt.Sprint(n)) {
					t.Fatalf("after program %d, van %d has %v, and lacks parcel %d", i, van, listed, n)
				}
			}
		}
	})
}
