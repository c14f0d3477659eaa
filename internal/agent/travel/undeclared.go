package travel

import (
	"errors"
	"fmt"
	"go/token"
	"log/slog"
	"reflect"
	"strings"
)

// alarm stops errors.Is or errors.As from giving an answer that may be wrong. A program
// can recover from the panic, so the problem is also logged and told to the witness.
func (n node) alarm(problem string) {
	err := errors.New("placewell: " + problem)
	slog.Error("an error's declaration is missing", "problem", problem)
	if n.tree.witness != nil {
		n.tree.witness.SawUndeclared(err)
	}
	panic(err)
}

// These say what was asked, and what to write.

func missingSentinel(target error) string {
	problem := fmt.Sprintf("errors.Is was asked whether an error from a call is %s, which is not declared; %s", quote(target), sentinelAdvice)
	if t := reflect.TypeOf(target); t.Kind() != reflect.Pointer && !has[arrived](target) && declared().types[t] == nil {
		problem += ", or for every value of its type, " + typeAdvice(t)
	}
	return problem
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
		want, typeAdvice(want), linkAdvice(l))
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
	t := l.Type.resolve()
	switch {
	case l.Lost != "":
		return fmt.Sprintf("%s, since its value could not be copied: %s", otherErrorAdvice, l.Lost)
	case l.Rest:
		return fmt.Sprintf("%s, since %v", otherErrorAdvice, errTooLarge)
	case t == nil || t == reflect.TypeFor[onlyError]():
		return otherErrorAdvice + ", since its type has no name"
	case declared().types[t] != nil:
		return fmt.Sprintf("%s, since the methods that marshal a %v refuse their own output", otherErrorAdvice, t)
	}
	return typeAdvice(t)
}

func typeAdvice(t reflect.Type) string {
	if _, err := formOf(t); err != nil {
		return fmt.Sprintf("%s, since %v cannot be declared: %v", otherErrorAdvice, t, err)
	}
	name, path := named(t).Name(), named(t).PkgPath()
	if name == "" || token.IsExported(name) && !strings.Contains(path+"/", "/internal/") {
		return fmt.Sprintf("write `var _ = placewell.ErrorType[%s]()` at package level", spell(t))
	}
	return fmt.Sprintf("write `var _ = placewell.ErrorType[%s]()` at package level, or where that name is hidden, `var _ = placewell.ErrorTypeOf(example)` with any error of that type", spell(t))
}

// spell returns t as a program writes it. No program can import package main.
func spell(t reflect.Type) string {
	if named(t).PkgPath() == "main" {
		return strings.Replace(t.String(), "main.", "", 1)
	}
	return t.String()
}
