package travel

import (
	"errors"
	"iter"
	"reflect"
	"slices"

	"github.com/placewell/placewell/internal/agent/codec"
	"github.com/placewell/placewell/internal/base/outcome"
)

// Is and As answer for one link, as package errors expects. Each gives the answer that the original
// would have given, or panics. A built-in sentinel always has an answer, so the runtime's own questions do.

// Is reports whether the original was target, or said that it matched it.
func (n node) Is(target error) bool {
	l, d := n.link(), declared()
	switch id := d.idOf(target); {
	case id == 0:
		return n.isUndeclared(d, target)
	case id == d.ids[outcome.ErrRefused]:
		return false // The method that returned it ran.
	case id == d.ids[outcome.ErrRefusedWithin] && slices.Contains(l.Matches, d.ids[outcome.ErrRefused]):
		return true
	case slices.Contains(l.Matches, id):
		return true
	case slices.ContainsFunc(l.Matches, func(theirs sentinelID) bool { return d.sentinels[theirs] == nil && theirs.sharesLoopWith(id) }):
		n.alarm(unsteadyText(target))
	}
	return false
}

func (n node) isUndeclared(d *declarations, target error) bool {
	l, b := n.link(), builder{declarations: d}
	if other, ok := target.(arrived); ok {
		if value := b.build(other.self()); value != nil {
			return n.Is(value)
		}
	}
	if sentinel := d.sentinels[l.Sentinel]; sentinel != nil {
		return errors.Is(sentinel, target)
	}
	var value error
	if l.Methods.Is || l.Type == idOf(reflect.TypeOf(target)) {
		value = b.build(n)
	}
	switch {
	case value == nil:
	case isComparable(value) && value == target: //nolint:errorlint // this is the comparison that errors.Is makes
		return true
	case l.Methods.Is && value.(matcher).Is(target):
		return true
	}
	flat := value != nil && d.types[reflect.TypeOf(value)].flat
	switch {
	case !flat && l.mayHaveBeen(target):
		n.alarm(missingSentinel(target))
	case l.Rest:
		n.alarm(beyondLimit("errors.Is", target))
	case l.Methods.Is && value == nil:
		n.alarm(unaskedIs(l, target))
	case l.Methods.Is && !flat && matchesByAddress(value, target):
		n.alarm(missingSentinel(target))
	}
	for field := range b.fields {
		if l.Methods.Is && field.link().mayHaveBeen(target) { // The method may have compared the field with target.
			n.alarm(missingSentinel(target))
		}
	}
	return false
}

// matchesByAddress reports whether a copy's Is method would accept target if the two shared those pointers that lead to
// equal values, as the original may have. It changes the copy.
func matchesByAddress(copied, target error) (matches bool) {
	own, ourPointers := pointersIn(copied)
	_, theirPointers := pointersIn(target)
	for _, ours := range ourPointers {
		for _, theirs := range theirPointers {
			if reflect.DeepEqual(ours.Interface(), theirs.Interface()) && !ours.Equal(theirs) {
				ours.Set(theirs)
				matches = true
			}
		}
	}
	return matches && own.Interface().(matcher).Is(target)
}

// pointersIn lists an error's pointer and those in its fields. What lies behind them may be a package's variable.
func pointersIn(err error) (reflect.Value, iter.Seq2[string, reflect.Value]) {
	v, depth := reflect.New(reflect.TypeOf(err)).Elem(), 1
	if v.Set(reflect.ValueOf(err)); v.Kind() == reflect.Pointer {
		depth++
	}
	return v, codec.Pointers(v, depth)
}

// mayHaveBeen reports whether the original had the type and text of a target that is not declared.
func (l *link) mayHaveBeen(target error) bool {
	if l.Sentinel != 0 || l.Rest || !isComparable(target) {
		return false
	}
	if other, ok := target.(arrived); ok {
		return l.Type == other.self().link().Type && l.Digest == other.self().link().Digest
	}
	return l.Type == idOf(reflect.TypeOf(target)) && l.Digest == digestOf(textOf(target))
}

// As gives target a new copy of the original if that was of its type, or of what the original's As method gave.
func (n node) As(target any) bool {
	l, d, into := n.link(), declared(), reflect.ValueOf(target).Elem()
	want := into.Type()
	_, isDeclared := d.types[want]
	switch {
	case l.Rest:
	case l.mayHaveHad(d, want):
		return n.give(d, into)
	case !l.Methods.As:
		return false
	case isDeclared:
		i := slices.IndexFunc(l.Conversions, func(c conversion) bool { return c.To == idOf(want) })
		return i >= 0 && n.at(l.Conversions[i].Link).give(d, into)
	}
	b := builder{declarations: d}
	value := b.build(n)
	switch {
	case value != nil && value.(converter).As(target):
		return true
	case isRuntimes(want), !mayConvert(l, want):
		return false
	case l.Rest:
		n.alarm(beyondLimit("errors.As", want))
	case value == nil:
		n.alarm(unaskedAs(l, want))
	}
	for field := range b.fields {
		if d.typeOf(field.link()) == nil && field.link().mayHaveHad(d, want) { // The method may have tested the field's type.
			n.alarm(missingType(field.link(), want))
		}
	}
	return false
}

// mayHaveHad reports whether the original may have been assignable to want.
func (l *link) mayHaveHad(d *declarations, want reflect.Type) bool {
	switch t := d.typeOf(l); {
	case t != nil:
		return t.AssignableTo(want)
	case l.Shape == nil:
		return true // It was left out, or only its sender declares its type.
	case want.Kind() == reflect.Interface:
		return l.Shape.mayImplement(want)
	}
	return l.Type == idOf(want)
}

// give sets into to the original's sentinel or copy, or to a stand-in if that has the methods that are asked for.
func (n node) give(d *declarations, into reflect.Value) bool {
	b := builder{declarations: d}
	value := b.build(n)
	if value == nil {
		value = n.standIn()
	}
	if !reflect.TypeOf(value).AssignableTo(into.Type()) {
		n.alarm(missingType(n.link(), into.Type()))
	}
	into.Set(reflect.ValueOf(value))
	return true
}
