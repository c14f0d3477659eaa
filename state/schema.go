package state

import (
	"reflect"

	"github.com/placewell/placewell/internal/agent/table"
)

// An Option describes a table's schema.
type Option func(*table.Options)

// Number tells apart schemas whose types have the same structure. Raise it when
// only the meaning changes, say from dollars to cents. The default is 0.
func Number(n uint64) Option {
	return func(o *table.Options) { o.Number = n }
}

// From declares the table's previous schema, Old, and how to convert from it.
// Its own options describe Old. For several schemas, list the newest From first.
//
//	var Prices = state.NewTable[Price]("prices", state.From(priceUp, priceDown))
//
// Each function gets the value to convert and, if the record has ever been
// stored in the other form, the value that it last had there. Take from previous
// only the fields that the other form lacks: that is what keeps them while two
// versions update one record, and for a later one that adds them again. Neither
// function may change its arguments, or do anything but compute its result.
//
// With down, a rollout fails no request and can be rolled back. If down is nil
// the change is breaking, and the operator must allow it.
func From[Old, New any](up func(old Old, previous *New) New, down func(value New, previous *Old) Old, options ...Option) Option {
	conversion := table.Conversion{
		Old: reflect.TypeFor[Old](), New: reflect.TypeFor[New](),
		Up: untyped(up), Down: untyped(down),
		Options: gather(options),
	}
	return func(o *table.Options) { o.From = append(o.From, conversion) }
}

func untyped[A, B any](convert func(A, *B) B) func(from, previous any) any {
	if convert == nil {
		return nil
	}
	return func(from, previous any) any {
		last, _ := previous.(*B)
		result := convert(*from.(*A), last)
		return &result
	}
}

func gather(options []Option) table.Options {
	var gathered table.Options
	for _, option := range options {
		option(&gathered)
	}
	return gathered
}
