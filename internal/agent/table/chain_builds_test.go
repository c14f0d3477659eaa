package table_test

import (
	"context"
	"reflect"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/agent/table"
)

// A fieldSet is a schema, written as the letters of its integer fields. There are
// few of them, so that a chain of changes often comes back to one.
type fieldSet string

var fieldSets = []fieldSet{"N", "NP", "NE", "NPE"}

var setters = map[fieldSet]func(context.Context, *table.Declaration, string, rune, int) (reflect.Value, error){
	"N": setField[struct{ N int }], "NP": setField[struct{ N, P int }],
	"NE": setField[struct{ N, E int }], "NPE": setField[struct{ N, P, E int }],
}

var getters = map[fieldSet]func(context.Context, *table.Declaration, string) error{
	"N": getAs[struct{ N int }], "NP": getAs[struct{ N, P int }], "NE": getAs[struct{ N, E int }], "NPE": getAs[struct{ N, P, E int }],
}

func getAs[T any](ctx context.Context, d *table.Declaration, key string) error {
	_, _, err := table.Get[T](ctx, d, key)
	return err
}

// setField updates one field of a record, and returns the value that it had.
func setField[T any](ctx context.Context, d *table.Declaration, key string, field rune, to int) (reflect.Value, error) {
	var before T
	_, err := table.Update(ctx, d, key, func(value *T, _ bool) error {
		before = *value
		reflect.ValueOf(value).Elem().FieldByName(string(field)).SetInt(int64(to))
		return nil
	})
	return reflect.ValueOf(before), err
}

func (s fieldSet) has(field rune) bool { return strings.ContainsRune(string(s), field) }

func (s fieldSet) typ() reflect.Type {
	var fields []reflect.StructField
	for _, name := range s {
		fields = append(fields, reflect.StructField{Name: string(name), Type: reflect.TypeFor[int]()})
	}
	return reflect.StructOf(fields)
}

// convertTo follows the rule for conversions: it takes from previous just the
// fields that the other form lacks.
func (s fieldSet) convertTo(from, previous any) any {
	to := reflect.New(s.typ())
	if previous != nil {
		to.Elem().Set(reflect.ValueOf(previous).Elem())
	}
	for f, value := range reflect.ValueOf(from).Elem().Fields() {
		if field := to.Elem().FieldByName(f.Name); field.IsValid() {
			field.Set(value)
		}
	}
	return to.Interface()
}

// forgetting converts as the manual's priceDown does: it ignores previous.
func (s fieldSet) forgetting(from, _ any) any { return s.convertTo(from, nil) }

// A step is one conversion of a build, to the schema before it in the chain.
type step struct {
	from fieldSet
	// oneWay leaves out the way down. With forgetsUp or forgetsDown, that function ignores previous.
	oneWay, forgetsUp, forgetsDown bool
	// hadDown marks a one-way step that was two-way in an earlier build.
	hadDown bool
}

// A build is a schema and its conversions, newest first.
type build struct {
	own   fieldSet
	steps []step
}

func (b build) declare() *table.Declaration {
	options, newer := table.Options{Private: true}, b.own
	for _, s := range b.steps {
		c := table.Conversion{Old: s.from.typ(), New: newer.typ(), Up: newer.convertTo, Down: s.from.convertTo}
		if s.forgetsUp {
			c.Up = newer.forgetting
		}
		if s.forgetsDown {
			c.Down = s.from.forgetting
		}
		if s.oneWay {
			c.Down = nil
		}
		options.From, newer = append(options.From, c), s.from
	}
	return table.Declare("t", b.own.typ(), options)
}

// bypasses reports whether b converts from older by way of a schema that lacks a field which both
// have. That field was removed and added again, so it is another one, which the model cannot tell apart.
func (b build) bypasses(older fieldSet) bool {
	i := slices.IndexFunc(b.steps, func(s step) bool { return s.from == older })
	return slices.ContainsFunc(b.steps[:max(i, 0)], func(s step) bool {
		return strings.ContainsFunc(string(b.own), func(field rune) bool { return older.has(field) && !s.from.has(field) })
	})
}
