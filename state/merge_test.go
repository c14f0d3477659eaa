package state_test

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

func TestARenamedListThatWouldLoseAFieldRefusesTheWrite(t *testing.T) {
	type old struct{ People []nameOnly }
	type next struct{ Contacts []withPhone }
	c := ignoringPrevious(t, func(o old) next { return next{eachElement(blankPhone)(o.People)} },
		func(n next) old { return old{eachElement(withoutPhone)(n.Contacts)} })
	expectRefusal(t, c.next.Put(c.after, "k", next{[]withPhone{{"a", "1"}}}), "Contacts[].Phone")

	back := ignoringPrevious(t, func(n next) old { return old{eachElement(withoutPhone)(n.Contacts)} },
		func(o old) next { return next{eachElement(blankPhone)(o.People)} })
	must.Pass(t, back.old.Put(back.before, "k", next{[]withPhone{{"a", "1"}}}))
	expectRefusal(t, replace(back.after, back.next, old{[]nameOnly{{"b"}}}), "Contacts[].Phone")
}

func TestAWholeNewListBesideARenameRefusesNothing(t *testing.T) {
	type tagged struct {
		Title string
		Tags  map[int][]nameOnly
	}
	c := ignoringPrevious(t, func(c nameOnly) tagged { return tagged{Title: c.Name} }, func(c tagged) nameOnly { return nameOnly{c.Title} })
	tags := map[int][]nameOnly{1: {{"x"}}}
	must.Pass(t, c.next.Put(c.after, "k", tagged{"a", tags}))
	must.Pass(t, replace(c.before, c.old, nameOnly{"b"}))
	expectRecord(c.after, t, c.next, tagged{"b", tags})
}

func TestAConversionThatNumbersAListSwapsNoFields(t *testing.T) {
	type line struct{ No, Item, Qty, Total int }
	c := ignoringPrevious(t, func(lines []line) map[int]int {
		items := map[int]int{}
		for _, l := range lines {
			items[l.Item] = l.Qty
		}
		return items
	}, func(items map[int]int) (lines []line) {
		for i, item := range slices.Sorted(maps.Keys(items)) {
			lines = append(lines, line{i + 1, item, items[item], item * items[item]})
		}
		return lines
	})
	must.Pass(t, c.old.Put(c.before, "k", []line{{1, 9000, 1, 9000}, {2, 5, 1, 5}}))
	must.Pass(t, replace(c.after, c.next, map[int]int{9000: 1, 5: 2}))
	expectRecord(c.before, t, c.old, []line{{1, 5, 2, 10}, {2, 9000, 1, 9000}})
}

func rollout[Old, New any](t *testing.T, up func(Old, *New) New, down func(New, *Old) Old) change[Old, New] {
	c := change[Old, New]{Store: statetest.NewStore(t), old: statetest.NewTable[Old]("t"), next: statetest.NewTable[New]("t", state.From(up, down))}
	c.before, c.after = c.Deploy(c.old).Context(), c.Deploy(c.next).Context()
	return c
}

func TestAListThatIsFilledFromPreviousKeepsItsDetail(t *testing.T) {
	type coarse struct{ Item, Kilos int }
	type fine struct{ Item, Grams, Note int }
	up := func(list []coarse, previous *[]fine) []fine {
		notes := map[int]int{}
		for _, f := range orZero(previous) {
			notes[f.Item] = f.Note
		}
		return eachElement(func(c coarse) fine { return fine{c.Item, c.Kilos * 1000, notes[c.Item]} })(list)
	}
	down := eachElement(func(f fine) coarse { return coarse{f.Item, f.Grams / 1000} })
	type old struct {
		Visits int
		Lines  []coarse
	}
	type next struct {
		Visits int
		Lines  []fine
	}
	c := rollout(t, func(o old, previous *next) next { return next{o.Visits, up(o.Lines, new(orZero(previous).Lines))} },
		func(n next, _ *old) old { return old{n.Visits, down(n.Lines)} })
	lines := []fine{{1, 2750, 0}, {2, 1000, 7}}
	must.Pass(t, c.next.Put(c.after, "k", next{0, lines}))
	must.Pass(t, replace(c.before, c.old, old{1, []coarse{{1, 2}, {2, 1}}}))
	expectRecord(c.after, t, c.next, next{1, lines})

	must.Pass(t, replace(c.before, c.old, old{1, []coarse{{1, 2}, {2, 1}, {3, 1}}}))
	got, _, err := c.next.Get(c.after, "k")
	must.Pass(t, err)
	var wrong error
	if got.Lines[0] != lines[0] {
		wrong = errors.New("an append by the old version rounded another element")
	}
	knownbug.Expect(t, "list-filled-from-previous-loses-untouched-detail", wrong)
}

func TestAConversionMayCountItsRuns(t *testing.T) {
	type counted struct {
		Name, Forgotten string
		Revision        int
	}
	count := func(n nameOnly, previous *counted) counted { return counted{n.Name, "", orZero(previous).Revision + 1} }
	strip := func(c counted, _ *nameOnly) nameOnly { return nameOnly{c.Name} }
	for revision := range 2 {
		up, down := rollout(t, count, strip), rollout(t, strip, count)
		must.Pass(t, up.next.Put(up.after, "k", counted{"a", "kept", revision}))
		must.Pass(t, replace(up.before, up.old, nameOnly{"b"}))
		expectRecord(up.after, t, up.next, counted{"b", "kept", revision + 1})
		must.Pass(t, down.old.Put(down.before, "k", counted{"a", "kept", revision}))
		must.Pass(t, replace(down.after, down.next, nameOnly{"b"}))
		expectRecord(down.before, t, down.old, counted{"b", "kept", revision + 1})
	}
}

func TestAnAmountAndItsUnitAreKeptTogether(t *testing.T) {
	type plain struct{ Dollars, Kilos, Metres int }
	type scaled struct{ Price, PerDollar, Weight, InKilos, Length, InMetres int }
	c := ignoringPrevious(t, func(p plain) scaled { return scaled{p.Dollars, 1, p.Kilos, 1, p.Metres, 1} },
		func(s scaled) plain { return plain{s.Price / s.PerDollar, s.Weight * s.InKilos, s.Length * s.InMetres} })
	must.Pass(t, c.next.Put(c.after, "k", scaled{40000, 150, 2, 1000, 3, 1000}))
	must.Pass(t, replace(c.before, c.old, plain{266, 5, 6}))
	expectRecord(c.after, t, c.next, scaled{40000, 150, 5, 1, 6, 1})
}

func TestAWriteReachesAFieldThatTheSecondDownDerives(t *testing.T) {
	type flagged struct {
		Visits  int
		Blocked bool
	}
	type reasoned struct {
		Visits int
		Reason string
	}
	up, down := func(f flagged, _ *reasoned) reasoned { return reasoned{Visits: f.Visits} }, func(r reasoned, _ *flagged) flagged { return flagged{r.Visits, r.Reason != ""} }
	same := func(r reasoned, _ *reasoned) reasoned { return r }
	c, third := rollout(t, up, down), statetest.NewTable[reasoned]("t", state.Number(1), state.From(same, same), state.From(up, down))
	must.Pass(t, c.next.Put(c.after, "k", reasoned{0, "fraud"}))
	must.Pass(t, replace(c.before, c.old, flagged{1, true}))
	must.Pass(t, replace(c.Deploy(third).Context(), third, reasoned{1, ""}))
	expectRecord(c.Deploy(c.old).Context(), t, c.old, flagged{1, false})
}

func TestAListThatAWriteChangesIsNotMixedWithTheStoredOne(t *testing.T) {
	type line struct{ No, Item int }
	type item struct{ Item int }
	c := ignoringPrevious(t, eachElement(func(l line) item { return item{l.Item} }), func(items []item) (lines []line) {
		for i, each := range items {
			lines = append(lines, line{i + 1, each.Item})
		}
		return lines
	})
	must.Pass(t, c.old.Put(c.before, "k", []line{{1, 7}, {3, 8}}))
	expectRefusal(t, replace(c.after, c.next, []item{{7}, {8}, {9}}), "[].No")
	expectRecord(c.before, t, c.old, []line{{1, 7}, {3, 8}})
}

func TestAPartThatAConversionTakesFromPreviousIsLeftToIt(t *testing.T) {
	type marked struct {
		Name   string
		Review bool
	}
	c := rollout(t, func(n nameOnly, previous *marked) marked { return marked{n.Name, previous != nil} },
		func(m marked, _ *nameOnly) nameOnly { return nameOnly{m.Name} })
	must.Pass(t, c.next.Put(c.after, "k", marked{"a", false}))
	must.Pass(t, replace(c.before, c.old, nameOnly{"b"}))
	expectRecord(c.after, t, c.next, marked{"b", true})
}
