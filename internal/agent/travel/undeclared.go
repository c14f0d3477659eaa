package travel

import (
	"errors"
	"fmt"
	"reflect"
)

// alarm stops errors.Is or errors.As from giving an answer that may be wrong. A program
// can recover from the panic, so the problem is also told to the witness, which logs it.
func (n node) alarm(problem string) {
	err := errors.New("placewell: " + problem)
	if n.tree.witness != nil {
		n.tree.witness.SawUndeclared(err)
	}
	panic(err)
}

// These say what was asked, and what to write.

func missingSentinel(target error) string {
	problem := fmt.Sprintf("errors.Is was asked whether an error from a call is %s, which is not declared; %s", quote(target), sentinelAdvice)
	if t := reflect.TypeOf(target); t.Kind() != reflect.Pointer && !has[arrived](target) && declared().types[t] == nil {
		problem += ", or for every value of its type, " + typeAdvice(spell(t))
	}
	return problem
}

func unsteadyText(target error) string {
	return fmt.Sprintf("errors.Is was asked about %s, which a loop declares, and another process has other texts for that loop's sentinels; declare each on its own line", quote(target))
}

func unaskedIs(l *link, target error) string {
	return fmt.Sprintf("errors.Is was asked about %s, which is not declared, and an error from a call had an Is method that could have matched it; %s, or to have that method asked, %s",
		quote(target), sentinelAdvice, linkAdvice(l))
}

func missingType(l *link, want reflect.Type) string {
	return fmt.Sprintf("errors.As was asked for a %v, and an error from a call held one that did not cross; %s", want, linkAdvice(l))
}

func unaskedAs(l *link, want reflect.Type) string {
	return fmt.Sprintf("errors.As was asked for a %v, which is not declared, and an error from a call had an As method that could have given one; %s, or to have that method asked for any type, %s",
		want, typeAdvice(spell(want)), linkAdvice(l))
}

func beyondLimit(function string, target any) string {
	return fmt.Sprintf("%s was asked about %v, but an error from a call held over %d errors, and only declared sentinels are found among the rest; return fewer", function, target, maxLinks)
}

func quote(err error) string {
	const most = 200
	return fmt.Sprintf("the %T %.*q", err, most, textOf(err))
}

const (
	sentinelAdvice   = "write `var _ = placewell.Sentinel(ErrName)` at package level, with the name of that error's variable"
	otherErrorAdvice = "have the method return a declared error in its place"
)

// linkAdvice says how to make the link's value cross.
func linkAdvice(l *link) string {
	switch {
	case l.Lost != "":
		return fmt.Sprintf("%s, since its value could not be copied: %s", otherErrorAdvice, l.Lost)
	case l.Rest:
		return fmt.Sprintf("%s, since %v", otherErrorAdvice, errTooLarge)
	case l.Shape == nil:
		return otherErrorAdvice + ", since its value could not be rebuilt from what crossed"
	}
	return typeAdvice(l.Shape.Name)
}

func typeAdvice(name string) string {
	return fmt.Sprintf("write `var _ = placewell.ErrorType[%s]()` at package level, or if that name is hidden, `var _ = placewell.ErrorTypeOf(example)`", name)
}
