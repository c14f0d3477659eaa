// Tariffs reads a copied table on every machine. Only the shape "tariffs" has an index. "uncopied" has no copy, "tenths" stores prices in another
// schema, "narrow" also lacks the field Note, and "brief" also lets records expire.
package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/state"
)

// A lane takes about 200 bytes in the store.
type lane struct {
	Origin, Destination, Carrier, Currency string
	Price, Fuel, Days                      int
	Changed                                int64
	Note                                   string
}

type narrowLane struct {
	Origin, Destination, Carrier, Currency string
	Price, Fuel, Days                      int
	Changed                                int64
}

const maxAge = 3 * time.Second

var shape string

func main() {
	scale := func(by, over int) func(lane) lane {
		return func(l lane) lane { l.Price = l.Price * by / over; return l }
	}
	switch shape {
	case "uncopied":
		serve(state.NewTable[lane]("lanes"))
	case "narrow":
		serve(state.NewTable[narrowLane]("lanes", state.Copied(maxAge), state.Number(1)))
	case "brief":
		serve(state.NewTable[narrowLane]("lanes", state.Copied(maxAge), state.Number(1), state.KeepFor(time.Second)))
	case "tenths":
		serve(state.NewTable[lane]("lanes", state.Copied(maxAge), state.Number(1), state.From(scale(10, 1), nil)))
	default:
		serve(state.NewTable[lane]("lanes", state.Copied(maxAge)))
	}
}

type desk[T any] struct {
	lanes    *state.Table[T]
	byOrigin *state.Index[string, T]
}

func serve[T any](lanes *state.Table[T]) {
	d := &desk[T]{lanes: lanes}
	if shape == "tariffs" {
		d.byOrigin = state.NewIndex[string](lanes, "Origin")
	}
	open := func(context.Context, struct{ Dir string }) (*desk[T], error) { return d, nil }
	placewell.Main(placewell.DefineWith("worker", open, placewell.TellCauses(),
		placewell.Route("POST /do/{what}/{key}", (*desk[T]).serve, placewell.Timeout(5*time.Minute))))
}

func (d *desk[T]) serve(w http.ResponseWriter, r *http.Request) {
	number := func(name string) int {
		n, _ := strconv.Atoi(r.FormValue(name))
		return n
	}
	var answer any
	var err error
	switch ctx, key := r.Context(), r.PathValue("key"); r.PathValue("what") {
	case "get":
		answer, _, err = d.lanes.Get(ctx, key)
	case "recent":
		// So many reads are refused unless the copy answers them.
		for i := 0; i < 30_000 && err == nil; i++ {
			answer, _, err = d.lanes.Recent(ctx, key)
		}
	case "quote":
		for i, rows := 0, number("rows"); i < 7 && err == nil; i++ {
			share := rand.Float64()
			answer, _, err = d.lanes.Recent(ctx, keyOf(int(share*share*share*float64(rows))))
		}
	case "price":
		err = d.setPrice(ctx, key, number("to"))
	case "list":
		var page []state.Entry[T]
		page, _, err = d.byOrigin.List(ctx, key, "", 100)
		answer = len(page)
	case "time":
		answer, err = d.timeReads(ctx, number("rows"), number("of"))
	case "churn":
		answer, err = d.churn(ctx, number("rows"), number("rate"), time.Duration(number("seconds"))*time.Second)
	case "watch":
		answer, err = d.watch(ctx, time.Duration(number("seconds"))*time.Second)
	}
	if err != nil {
		placewell.Fail(w, r, err)
		return
	}
	fmt.Fprintf(w, "%+v", answer)
}

func (d *desk[T]) setPrice(ctx context.Context, key string, price int) error {
	_, err := d.lanes.Update(ctx, key, func(value *T, _ bool) error {
		if l, ok := any(value).(*lane); ok {
			l.Price, l.Changed = price, time.Now().UnixMicro()
		}
		return nil
	})
	return err
}

func keyOf(n int) string { return "lane-" + strconv.Itoa(n) }

// timeReads returns the mean time of a read, over some keys that are drawn from all.
func (d *desk[T]) timeReads(ctx context.Context, rows, of int) (time.Duration, error) {
	var keys strings.Builder // One string gives the collector nothing to do.
	ends := make([]int, of+1)
	for i := range of {
		keys.WriteString(keyOf(rand.IntN(rows)))
		ends[i+1] = keys.Len()
	}
	const reads = 1 << 20
	began := time.Now()
	for i := range reads {
		key := keys.String()[ends[i%of]:ends[i%of+1]]
		if _, found, err := d.lanes.Recent(ctx, key); err != nil || !found {
			return 0, fmt.Errorf("%s is missing: %w", key, err)
		}
	}
	return time.Since(began) / reads, nil
}

// watched is how many keys, from the first on, are changed every two seconds and watched.
const watched = 100

// churn changes rows at a rate, and returns how many it changed.
func (d *desk[T]) churn(ctx context.Context, rows, rate int, length time.Duration) (changed int, _ error) {
	var writers errgroup.Group
	writers.SetLimit(2000)
	for began, probes := time.Now(), 0; time.Since(began) < length; time.Sleep(2 * time.Millisecond) {
		for ; changed < int(time.Since(began).Seconds()*float64(rate)) && time.Since(began) < length; changed++ {
			writers.Go(func() error { return d.setPrice(ctx, keyOf(watched+rand.IntN(rows-watched)), 1000+rand.IntN(9000)) })
		}
		for ; probes < int(time.Since(began).Seconds()*watched/2); probes++ {
			key := keyOf(probes % watched)
			writers.Go(func() error { return d.setPrice(ctx, key, 1) })
		}
	}
	return changed, writers.Wait()
}

// watch returns, for each change of a watched key, the microseconds from before its write until this machine read it.
func (d *desk[T]) watch(ctx context.Context, length time.Duration) (string, error) {
	var seen [watched]int64
	var lags []string
	for began := time.Now(); time.Since(began) < length; time.Sleep(20 * time.Millisecond) {
		for i := range seen {
			value, _, err := d.lanes.Recent(ctx, keyOf(i))
			if err != nil {
				return "", err
			}
			if l := any(value).(lane); l.Changed != seen[i] && l.Changed > began.UnixMicro() {
				seen[i], lags = l.Changed, append(lags, fmt.Sprint(l.Changed, ":", time.Now().UnixMicro()-l.Changed))
			}
		}
	}
	return strings.Join(lags, " "), nil
}
