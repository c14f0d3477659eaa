// Orders keeps a table, which has an index by customer unless the shape ends in "unindexed".
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/state"
)

type order struct{ Customer, Placed, Edits int }

var (
	shape      string
	orders     *state.Table[order]
	byCustomer *state.Index[int, order]
)

func main() {
	switch shape {
	case "copied":
		orders = state.NewTable[order]("copied")
	case "lapsing":
		orders = state.NewTable[order]("orders", state.KeepFor(time.Second))
	default:
		orders = state.NewTable[order]("orders")
	}
	options := []placewell.Option{placewell.TellCauses(), placewell.Route("POST /do/{what}/{key}", (*desk).serve, placewell.Timeout(30*time.Second))}
	if strings.HasPrefix(shape, "warm") {
		options = append(options, placewell.Resumable())
	}
	if !strings.HasSuffix(shape, "unindexed") {
		byCustomer = state.NewIndex[int](orders, "Customer", state.Descending("Placed"))
	}
	open := func(context.Context, struct{ Dir string }) (*desk, error) { return new(desk), nil }
	placewell.Main(placewell.DefineWith("worker", open, options...))
}

type desk struct{}

func (*desk) serve(w http.ResponseWriter, r *http.Request) {
	number := func(name string) int {
		n, _ := strconv.Atoi(r.FormValue(name))
		return n
	}
	var answer any
	var err error
	switch ctx, key := r.Context(), r.PathValue("key"); r.PathValue("what") {
	case "place":
		err = place(ctx, key, number("customer"), number("at"))
	case "transact":
		err = state.Atomically(ctx, func(ctx context.Context) error { return place(ctx, key, number("customer"), number("at")) })
	case "delete":
		err = orders.Delete(ctx, key)
	case "seed":
		err = seed(ctx, number("from"), number("count"))
	case "list":
		answer, err = list(ctx, number("customer"), 3)
	case "audit":
		answer, err = audit(ctx)
	case "time":
		answer, err = measure(ctx, key, number("count"))
	}
	if err != nil {
		placewell.Fail(w, r, err)
		return
	}
	fmt.Fprint(w, answer)
}

// place does nothing if it comes late, so a client may repeat it.
func place(ctx context.Context, key string, customer, at int) error {
	_, err := orders.Update(ctx, key, func(o *order, _ bool) error {
		if o.Placed < at {
			o.Customer, o.Placed = customer, at
		}
		return nil
	})
	return err
}

const seededPerCustomer = 100

func seed(ctx context.Context, from, count int) error {
	var writers errgroup.Group
	writers.SetLimit(128)
	for n := from; n < from+count; n++ {
		writers.Go(func() error {
			return orders.Put(ctx, fmt.Sprint("seeded", n), order{Customer: n / seededPerCustomer, Placed: n})
		})
	}
	return writers.Wait()
}

func list(ctx context.Context, customer, limit int) (keys []string, _ error) {
	for cursor := ""; byCustomer != nil; {
		page, next, err := byCustomer.List(ctx, customer, cursor, limit)
		for _, entry := range page {
			keys = append(keys, entry.Key)
		}
		if err != nil || next == "" {
			return keys, err
		}
		cursor = next
	}
	return nil, errors.New("this build has no index")
}

// audit compares the index with the table, and returns the number of records.
func audit(ctx context.Context) (int, error) {
	all, next, err := orders.Scan(ctx, "", 1e6)
	for err == nil && next != "" {
		var page []state.Entry[order]
		page, next, err = orders.Scan(ctx, next, 1e6)
		all = append(all, page...)
	}
	if err != nil {
		return 0, err
	}
	slices.SortFunc(all, func(a, b state.Entry[order]) int { return cmp.Compare(b.Value.Placed, a.Value.Placed) })
	groups := map[int][]string{}
	for _, entry := range all {
		groups[entry.Value.Customer] = append(groups[entry.Value.Customer], entry.Key)
	}
	for customer, want := range groups {
		got, err := list(ctx, customer, 40)
		if err != nil || !slices.Equal(got, want) {
			return -1, err
		}
	}
	return len(all), nil
}

// measure times one kind of operation, one at a time, on a table with count seeded records.
func measure(ctx context.Context, what string, count int) (_ string, err error) {
	times := make([]time.Duration, 500)
	for i := 0; i < len(times) && err == nil; i++ {
		began, n := time.Now(), rand.IntN(count)
		switch what {
		case "get":
			_, _, err = orders.Get(ctx, fmt.Sprint("seeded", n))
		case "page":
			_, _, err = byCustomer.List(ctx, n/seededPerCustomer, "", 20)
		case "insert":
			err = orders.Insert(ctx, fmt.Sprint(rand.Int()), order{Customer: n / seededPerCustomer})
		case "update":
			_, err = orders.Update(ctx, fmt.Sprint("seeded", n), func(o *order, _ bool) error {
				o.Edits++
				return nil
			})
		}
		times[i] = time.Since(began).Round(10 * time.Microsecond)
	}
	slices.Sort(times)
	return fmt.Sprint("p50 ", times[250], ", p99 ", times[495]), err
}
