package main

import (
	"context"
	"fmt"
	"net/http"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/state"
)

// Reserve takes items from the stock, and returns how many are left. A contract
// refers to no code, so it could live in a package of its own.
var Reserve = placewell.Method[Hold, int]("inventory.Reserve")

// Hold asks for some of one item.
type Hold struct {
	Item  string
	Count int
}

// SoldOut is Reserve's error when too few are left. It is declared, so that callers find it with errors.As.
type SoldOut struct{ Left int }

var _ = placewell.ErrorType[SoldOut]()

func (e SoldOut) Error() string { return fmt.Sprintf("only %d left", e.Left) }

// sales lives in the store, so it outlasts any replica.
var sales = state.NewTable[sale]("sales")

type sale struct{ Count int }

// Calls for one item go to one replica, which combines their writes. It keeps nothing but
// its settings, so it can stay open for a quick rollback. It has no effect outside its table,
// so a new version can be tried on copies of its requests.
var inventory = placewell.DefineWith("inventory", openStock, placewell.Resumable(), placewell.Contained(),
	placewell.Route("GET /prices/{item}", (*stock).Price),
	placewell.BindKeyed(Reserve, (*stock).Reserve, func(h Hold) string { return h.Item }))

// stockSettings is the [inventory] table of placewell.toml.
type stockSettings struct {
	PerItem int `toml:"per_item"`
	Cents   int `toml:"cents"`
}

func (s *stockSettings) Defaults() { s.PerItem, s.Cents = 10, 450 }

type stock struct{ perItem, cents int }

func openStock(_ context.Context, settings stockSettings) (*stock, error) {
	return &stock{settings.PerItem, settings.Cents}, nil
}

func (s *stock) Price(w http.ResponseWriter, _ *http.Request) {
	fmt.Fprintf(w, "{\"cents\": %d}\n", s.cents)
}

func (s *stock) Reserve(ctx context.Context, hold Hold) (int, error) {
	sold, err := sales.Update(ctx, hold.Item, func(sold *sale, _ bool) error {
		if left := s.perItem - sold.Count; hold.Count > left {
			return SoldOut{left}
		}
		sold.Count += hold.Count
		return nil
	})
	return s.perItem - sold.Count, err
}
