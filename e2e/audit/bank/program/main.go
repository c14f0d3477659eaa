// Command program runs the transactions of package bank. It logs each operation to a file before it runs it.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/e2e/audit/bank"
	"github.com/placewell/placewell/state"
)

var (
	lists    = state.NewTable[[]int]("lists")
	accounts = state.NewTable[int64]("accounts")
	stock    = state.NewCounter("stock")

	errDeclined = errors.New("declined")
)

type step struct {
	Op         bank.Op
	ID, Number int
}

var methods = []placewell.Contract[step, bank.Result]{
	placewell.Method[step, bank.Result]("teller.Run"),
	placewell.Method[step, bank.Result]("east.Run"),
	placewell.Method[step, bank.Result]("west.Run"),
}

type settings struct{ Log string }

type module struct{ log *os.File }

func open(_ context.Context, s settings) (*module, error) {
	log, err := os.OpenFile(s.Log, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	return &module{log}, err
}

func (m *module) Close() error { return m.log.Close() }

func (m *module) run(ctx context.Context, s step) (r bank.Result, err error) {
	if _, err := fmt.Fprintf(m.log, "%d/%d\n", s.ID, s.Number); err != nil {
		return r, err
	}
	switch key := s.Op.Key; s.Op.Kind {
	case bank.Read:
		r.List, _, err = lists.Get(ctx, key)
	case bank.Append:
		_, err = lists.Update(ctx, key, func(list *[]int, _ bool) error {
			r.List = slices.Clone(*list)
			*list = append(*list, s.ID)
			return nil
		})
	case bank.Rewrite:
		r.List, _, err = lists.Get(ctx, key)
		if err == nil {
			err = lists.Put(ctx, key, append(slices.Clone(r.List), s.ID))
		}
	case bank.Insert:
		err = lists.Insert(ctx, key, []int{s.ID})
	case bank.Balance:
		r.Balance, _, err = accounts.Get(ctx, key)
	case bank.Add:
		r.Balance, err = accounts.Update(ctx, key, func(balance *int64, _ bool) error {
			*balance += s.Op.Amount
			return nil
		})
		if err == nil && r.Balance == 0 {
			err = accounts.Delete(ctx, key)
		}
	case bank.Take:
		err = stock.Take(ctx, key, s.Op.Amount)
		if errors.Is(err, state.ErrNotEnough) {
			return bank.Result{Short: true}, nil
		}
	case bank.Hold:
		err = stock.TakeOrAbort(ctx, key, s.Op.Amount)
	case bank.Give:
		err = stock.Give(ctx, key, s.Op.Amount)
	case bank.Bounds:
		r.Least, r.Most, err = stock.Bounds(ctx, key)
	}
	return r, err
}

func runAll(ctx context.Context, order bank.Order, answer *bank.Answer) error {
	for i, op := range order.Ops {
		result, err := methods[op.Module].Call(ctx, step{op, order.ID, i})
		if err != nil {
			return err
		}
		answer.Results = append(answer.Results, result)
		if result.Short {
			return errDeclined
		}
	}
	time.Sleep(order.Linger)
	if order.Decline {
		return errDeclined
	}
	return nil
}

func (*module) serve(w http.ResponseWriter, r *http.Request) {
	var order bank.Order
	var answer bank.Answer
	err := json.NewDecoder(r.Body).Decode(&order)
	switch {
	case err != nil:
	case order.Way == bank.Atomically:
		err = state.Atomically(r.Context(), func(ctx context.Context) error { return runAll(ctx, order, &answer) })
	default:
		err = runAll(r.Context(), order, &answer)
	}
	switch {
	case err == nil:
		answer.Verdict = bank.Committed
	case errors.Is(err, errDeclined):
		answer.Verdict = bank.Declined
		w.WriteHeader(http.StatusForbidden)
	case order.Way == bank.Atomically && !errors.Is(err, placewell.ErrUnknown):
		answer = bank.Answer{Verdict: bank.Aborted}
	default:
		placewell.Fail(w, r, err)
		return
	}
	_ = json.NewEncoder(w).Encode(answer) // The client takes a broken answer for an unknown one.
}

func (*module) scan(w http.ResponseWriter, r *http.Request) {
	all := map[string][]int{}
	for cursor, more := "", true; more; more = cursor != "" {
		page, next, err := lists.Scan(r.Context(), cursor, 500)
		if err != nil {
			placewell.Fail(w, r, err)
			return
		}
		for _, entry := range page {
			all[entry.Key] = entry.Value
		}
		cursor = next
	}
	_ = json.NewEncoder(w).Encode(all) // The client asks again.
}

func main() {
	placewell.Main(
		placewell.DefineWith("teller", open, placewell.Bind(methods[0], (*module).run), placewell.TellCauses(),
			placewell.Route("POST /atomic", (*module).serve, placewell.Atomic()),
			placewell.Route("POST /ordinary", (*module).serve),
			placewell.Route("POST /scan", (*module).scan)),
		placewell.DefineWith("east", open, placewell.Isolated(), placewell.Bind(methods[1], (*module).run)),
		placewell.DefineWith("west", open, placewell.Isolated(),
			placewell.BindKeyed(methods[2], (*module).run, func(s step) string { return s.Op.Key })))
}
