package state_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

type cartLine struct {
	Name       string
	Qty, Price int
}

func sortedLines(items map[string]int, previous *[]cartLine) (lines []cartLine) {
	for name, qty := range items {
		line := cartLine{name, qty, 0}
		for _, former := range orZero(previous) {
			if former.Name == name {
				line.Price = former.Price
			}
		}
		lines = append(lines, line)
	}
	slices.SortFunc(lines, func(a, b cartLine) int { return strings.Compare(a.Name, b.Name) })
	return lines
}

func cartItems(lines []cartLine, _ *map[string]int) map[string]int {
	items := map[string]int{}
	for _, line := range lines {
		items[line.Name] = line.Qty
	}
	return items
}

func TestAConversionThatOrdersAListSwapsNoFields(t *testing.T) {
	for _, isUp := range []bool{true, false} {
		store, lines, items := statetest.NewStore(t), statetest.NewTable[[]cartLine]("t"), statetest.NewTable[map[string]int]("t")
		var ofLines, ofItems context.Context
		if isUp {
			lines = statetest.NewTable[[]cartLine]("t", state.From(sortedLines, cartItems))
			ofItems, ofLines = store.Deploy(items).Context(), store.Deploy(lines).Context()
		} else {
			items = statetest.NewTable[map[string]int]("t", state.From(cartItems, sortedLines))
			ofLines, ofItems = store.Deploy(lines).Context(), store.Deploy(items).Context()
		}
		must.Pass(t, lines.Put(ofLines, "k", []cartLine{{"piano", 1, 9000}, {"bolt", 1, 5}}))
		must.Pass(t, replace(ofItems, items, map[string]int{"piano": 1, "bolt": 2}))
		expectRecord(ofLines, t, lines, []cartLine{{"bolt", 2, 5}, {"piano", 1, 9000}})
	}
}

func TestANewWriteAfterAnOldOneReachesAFieldThatDownDerives(t *testing.T) {
	type flagged struct {
		Visits  int
		Blocked bool
	}
	type reasoned struct {
		Visits int
		Reason string
	}
	c := ignoringPrevious(t, func(f flagged) reasoned { return reasoned{Visits: f.Visits} },
		func(r reasoned) flagged { return flagged{r.Visits, r.Reason != ""} })
	must.Pass(t, c.next.Put(c.after, "k", reasoned{0, "fraud"}))
	must.Pass(t, replace(c.before, c.old, flagged{1, true}))
	must.Pass(t, replace(c.after, c.next, reasoned{1, ""}))
	expectRecord(c.before, t, c.old, flagged{1, false})
}

func TestOldWritesThatEndWhereTheyBeganReviveNothing(t *testing.T) {
	type dollars struct{ Dollars int }
	type cents struct{ Cents int }
	c := ignoringPrevious(t, func(d dollars) cents { return cents{d.Dollars * 100} }, func(c cents) dollars { return dollars{c.Cents / 100} })
	must.Pass(t, c.next.Put(c.after, "k", cents{1050}))
	must.Pass(t, replace(c.before, c.old, dollars{0}))
	must.Pass(t, replace(c.before, c.old, dollars{10}))
	got, _, err := c.next.Get(c.after, "k")
	must.Pass(t, err)
	var wrong error
	if got.Cents != 1000 {
		wrong = errors.New("the cents from before both writes came back")
	}
	knownbug.Expect(t, "old-writes-back-revive-replaced-value", wrong)
}

func TestAConversionThatOrdersAndAltersAListSwapsNoFields(t *testing.T) {
	up := func(items map[string]int, previous *[]cartLine) []cartLine {
		for i, line := range orZero(previous) {
			(*previous)[i].Name = strings.ToLower(line.Name)
		}
		return sortedLines(items, previous)
	}
	down := func(lines []cartLine, _ *map[string]int) map[string]int {
		items := map[string]int{}
		for _, line := range lines {
			items[strings.ToLower(line.Name)] = line.Qty
		}
		return items
	}
	store, items := statetest.NewStore(t), statetest.NewTable[map[string]int]("t")
	lines := statetest.NewTable[[]cartLine]("t", state.From(up, down))
	ofItems, ofLines := store.Deploy(items).Context(), store.Deploy(lines).Context()
	must.Pass(t, lines.Put(ofLines, "k", []cartLine{{"Piano", 1, 9000}, {"Bolt", 1, 5}}))
	must.Pass(t, replace(ofItems, items, map[string]int{"piano": 1, "bolt": 2}))
	expectRecord(ofLines, t, lines, []cartLine{{"bolt", 2, 5}, {"piano", 1, 9000}})
}
