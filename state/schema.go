package state

import (
	"reflect"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
)

// An Option describes a table.
type Option func(*table.Options)

// Number names a table's schema. The default is 0. Raise it for any change but adding or removing
// a field, say from dollars to cents, and keep it when the conversion is deleted.
func Number(n uint64) Option {
	return func(o *table.Options) { o.Number = n }
}

// KeepFor has each record deleted once it has not changed for the given time. That happens in the
// background, and until then the record reads as usual. To add or shorten the expiry of a table that
// has been deployed, the operator must name it in `placewell deploy --expire`.
//
//	var Bookings = state.NewTable[Booking]("bookings", state.KeepFor(12*7*24*time.Hour))
func KeepFor(d time.Duration) Option {
	return func(o *table.Options) { o.KeepFor = &d }
}

// Rest carries the stored fields that a struct does not declare, so that another version can add
// or remove some. Embed it in each struct that a record holds in a slice, array, map or pointer:
//
//	type Line struct {
//		state.Rest
//		Item string
//	}
//
// Copy it along with the struct's other fields, and leave its contents alone. Other structs need none.
// A struct that has one may not itself be embedded.
type Rest = table.Rest

// From declares the table's previous schema, Old, and how to convert from it. The table needs a higher
// Number than Old, which From's own options describe. For several schemas, list the newest From first.
//
//	var Prices = state.NewTable[Cents]("prices", state.Number(1), state.From(toCents, toDollars))
//
// With down, a rollout fails no old request and can be rolled back, because records stay in the old
// schema until the first deploy after the rollback window. A write is refused unless the value
// comes back the same from the other schema. If down is nil the change is breaking, and the
// operator must allow it. Neither function may do anything but compute its result.
func From[Old, New any](up func(Old) New, down func(New) Old, options ...Option) Option {
	conversion := table.Conversion{
		Old: reflect.TypeFor[Old](), New: reflect.TypeFor[New](),
		Up: untyped(up), Down: untyped(down),
		Options: gather(options),
	}
	return func(o *table.Options) { o.From = append(o.From, conversion) }
}

// Merge reads a table whose type changed under Placewell v0.6.0 or older, and whose records may still have a form of each
// type. Give it the function up that From had then, and keep both types and their numbers. Previous is the value that
// the record last had in the new form, or nil. Its own options describe Old. For several changes, list the newest first.
//
//	var Prices = state.NewTable[Price]("prices", state.Merge(priceUp))
//
// Once the table has been swept, each record has one form, and the Merge can be deleted.
func Merge[Old, New any](up func(old Old, previous *New) New, options ...Option) Option {
	merge := table.Merge{Old: reflect.TypeFor[Old](), New: reflect.TypeFor[New](), Options: gather(options)}
	if up != nil {
		merge.Up = func(old, previous any) any {
			last, _ := previous.(*New) // It is nil if the record has no such form.
			return new(up(*old.(*Old), last))
		}
	}
	return func(o *table.Options) { o.Merges = append(o.Merges, merge) }
}

func untyped[A, B any](convert func(A) B) func(from any) any {
	if convert == nil {
		return nil
	}
	return func(from any) any { return new(convert(*from.(*A))) }
}

func gather(options []Option) table.Options {
	var gathered table.Options
	for _, option := range options {
		option(&gathered)
	}
	return gathered
}
