package main

import (
	"context"

	"github.com/placewell/placewell/e2e/audit/wire"
	"github.com/placewell/placewell/state"
)

type (
	wide   struct{ Name, Phone string }
	narrow struct{ Name string }
)

func toNarrow(w wide) narrow { return narrow{w.Name} }

func toWide(n narrow) wide { return wide{Name: n.Name} }

type operation func(context.Context, work) (wire.Answer, error)

var (
	registers = state.NewTable[string]("registers")
	contacts  = declareContacts()
)

// declareContacts gives the chain of schemas: wide, narrow with and without its
// conversion, and wide again. Only the last uses Phone, since the second drops it.
func declareContacts() operation {
	name := func(n *narrow) *string { return &n.Name }
	wideName := func(w *wide) *string { return &w.Name }
	switch build {
	case "drop":
		return lists(name, nil, state.Number(1), state.From(toNarrow, toWide))
	case "bare":
		return lists(name, nil, state.Number(1))
	case "readd":
		return lists(wideName, func(w *wide) *string { return &w.Phone }, state.Number(1))
	}
	return lists(wideName, nil)
}

func lists[T any](name, phone func(*T) *string, options ...state.Option) operation {
	table := state.NewTable[T]("contacts", options...)
	return func(ctx context.Context, w work) (_ wire.Answer, err error) {
		field := name
		if w.Order.Phone {
			field = phone
		}
		var record T
		switch {
		case field == nil:
			return wire.Answer{Skipped: true}, nil
		case w.Order.Op == wire.List:
			record, _, err = table.Get(ctx, w.Order.Key)
		default:
			record, err = table.Update(ctx, w.Order.Key, func(record *T, _ bool) error {
				*field(record) += w.Attempt + ","
				return nil
			})
		}
		return wire.Answer{Value: *field(&record)}, err
	}
}

func operate(ctx context.Context, w work) (answer wire.Answer, err error) {
	switch w.Order.Op {
	case wire.Put:
		err = registers.Put(ctx, w.Order.Key, w.Attempt)
	case wire.Delete:
		err = registers.Delete(ctx, w.Order.Key)
	case wire.Get:
		answer.Value, _, err = registers.Get(ctx, w.Order.Key)
	default:
		return contacts(ctx, w)
	}
	return answer, err
}
