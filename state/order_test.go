package state_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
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
	type dollars struct{ Cash, Debt int }
	type cents struct{ Cash, Debt, Note int }
	up, down := func(d dollars) cents { return cents{d.Cash * 100, d.Debt * 100, 0} }, func(c cents) dollars { return dollars{c.Cash / 100, c.Debt / 100} }
	c := ignoringPrevious(t, up, down)
	for range 2 { // The second time, the same new form must not meet the first time's detour.
		must.Pass(t, replace(c.after, c.next, cents{1050, 250, 7}))
		for _, step := range []struct {
			write dollars
			want  cents
		}{
			{dollars{0, 2}, cents{0, 250, 7}}, {dollars{10, 2}, cents{1000, 250, 7}}, {dollars{10, 3}, cents{1000, 300, 7}},
			{dollars{10, 2}, cents{1000, 200, 7}}, {dollars{0, 2}, cents{0, 200, 7}},
		} {
			must.Pass(t, replace(c.before, c.old, step.write))
			expectRecord(c.after, t, c.next, step.want)
		}
	}

	m := ignoringPrevious(t, eachEntry(up), eachEntry(down))
	must.Pass(t, m.next.Put(m.after, "k", map[int]cents{1: {150, 0, 7}, 2: {250, 0, 8}, 3: {350, 0, 9}}))
	must.Pass(t, replace(m.before, m.old, map[int]dollars{2: {5, 0}, 3: {3, 0}}))
	must.Pass(t, replace(m.before, m.old, map[int]dollars{1: {1, 1}, 2: {2, 0}, 3: {3, 0}}))
	m.Settle()
	expectRecord(m.after, t, m.next, map[int]cents{1: {100, 100, 0}, 2: {200, 0, 8}, 3: {350, 0, 9}})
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
