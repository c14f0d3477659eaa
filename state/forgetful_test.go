package state_test

import (
	"context"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

// A change is a rollout whose conversions ignore previous.
type change[Old, New any] struct {
	*statetest.Store
	old           *state.Table[Old]
	next          *state.Table[New]
	before, after context.Context
}

func ignoringPrevious[Old, New any](t *testing.T, up func(Old) New, down func(New) Old) change[Old, New] {
	c := change[Old, New]{Store: statetest.NewStore(t), old: statetest.NewTable[Old]("t")}
	c.next = statetest.NewTable[New]("t", state.From(
		func(old Old, _ *New) New { return up(old) }, func(value New, _ *Old) Old { return down(value) }))
	c.before, c.after = c.Deploy(c.old).Context(), c.Deploy(c.next).Context()
	return c
}

func replace[T any](ctx context.Context, table *state.Table[T], with T) error {
	_, err := table.Update(ctx, "k", func(value *T, _ bool) error { *value = with; return nil })
	return err
}

func expectRecord[T any](ctx context.Context, t *testing.T, table *state.Table[T], want T) {
	t.Helper()
	if got, _, err := table.Get(ctx, "k"); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v, want %+v", got, err, want)
	}
}

func withoutPhone(c withPhone) nameOnly { return nameOnly{c.Name} }
func blankPhone(c nameOnly) withPhone   { return withPhone{Name: c.Name} }

func TestAnUpThatIgnoresPreviousErasesNothing(t *testing.T) {
	c := ignoringPrevious(t, func(c nameOnly) withPhone { return withPhone{c.Name, "none"} }, withoutPhone)
	for _, phone := range []string{"555", ""} {
		must.Pass(t, c.next.Put(c.after, "k", withPhone{"a", phone}))
		must.Pass(t, replace(c.before, c.old, nameOnly{"b"}))
		expectRecord(c.after, t, c.next, withPhone{"b", phone})
	}
	must.Pass(t, replace(c.after, c.next, withPhone{"b", "555"}))
	must.Pass(t, replace(c.before, c.old, nameOnly{}))
	c.Settle()
	expectRecord(c.after, t, c.next, withPhone{"", "555"})
}

func TestAFieldThatUpDerivesFollowsAnOldWrite(t *testing.T) {
	type old struct{ Name, Country string }
	type next struct{ Name, Currency string }
	currencies := map[string]string{"US": "USD", "JP": "JPY"}
	first := statetest.NewTable[old]("t")
	second := statetest.NewTable[next]("t", state.From(
		func(o old, _ *next) next { return next{o.Name, currencies[o.Country]} },
		func(n next, previous *old) old { return old{n.Name, orZero(previous).Country} }))
	store := statetest.NewStore(t)
	before, after := store.Deploy(first).Context(), store.Deploy(second).Context()
	for _, country := range []string{"JP", ""} {
		must.Pass(t, first.Put(before, "k", old{"a", "US"}))
		must.Pass(t, replace(after, second, next{"b", "USD"}))
		must.Pass(t, replace(before, first, old{"b", country}))
		expectRecord(after, t, second, next{"b", currencies[country]})
	}
}

func TestAnUpThatIgnoresPreviousErasesNothingBesideARename(t *testing.T) {
	type renamed struct{ Title, Phone string }
	c := ignoringPrevious(t, func(c nameOnly) renamed { return renamed{Title: c.Name} }, func(r renamed) nameOnly { return nameOnly{r.Title} })
	must.Pass(t, c.next.Put(c.after, "k", renamed{"a", "555"}))
	must.Pass(t, replace(c.before, c.old, nameOnly{"b"}))
	expectRecord(c.after, t, c.next, renamed{"b", "555"})
	must.Pass(t, replace(c.before, c.old, nameOnly{"c"}))
	c.Settle()
	expectRecord(c.after, t, c.next, renamed{"c", "555"})
}

func TestAnUpKeepsWhatAnOldWriteDidNotRound(t *testing.T) {
	type fine struct{ Millis int }
	type coarse struct{ Cents int }
	up, down := func(c coarse) fine { return fine{c.Cents * 10} }, func(f fine) coarse { return coarse{f.Millis / 10} }
	c := ignoringPrevious(t, eachEntry(eachElement(up)), eachEntry(eachElement(down)))
	must.Pass(t, c.next.Put(c.after, "k", map[int][]fine{1: {{11}, {22}}, 2: {{33}}}))
	must.Pass(t, replace(c.before, c.old, map[int][]coarse{1: {{1}, {2}}, 2: {{5}}, 3: {{6}}}))
	expectRecord(c.after, t, c.next, map[int][]fine{1: {{11}, {22}}, 2: {{50}}, 3: {{60}}})
}

func TestAnUpGivesNoElementWhatAnotherHad(t *testing.T) {
	type coarse struct{ Item, Kilos int }
	type fine struct{ Item, Grams int }
	c := ignoringPrevious(t,
		eachElement(func(c coarse) fine { return fine{c.Item, c.Kilos * 1000} }),
		eachElement(func(f fine) coarse { return coarse{f.Item, f.Grams / 1000} }))
	stored := []fine{{1, 1500}, {2, 1600}, {2, 1700}}
	must.Pass(t, c.next.Put(c.after, "k", stored))
	must.Pass(t, replace(c.before, c.old, []coarse{{9, 1}, {2, 1}, {2, 1}}))
	expectRecord(c.after, t, c.next, []fine{{9, 1000}, {2, 1000}, {2, 1000}})
	must.Pass(t, c.next.Put(c.after, "k", stored))
	must.Pass(t, replace(c.before, c.old, []coarse{{1, 1}, {2, 1}}))
	expectRecord(c.after, t, c.next, []fine{{1, 1000}, {2, 1000}})
}

func TestAnUpThatIgnoresPreviousErasesNothingInAnEditedElement(t *testing.T) {
	type renamed struct{ Title, Phone string }
	c := ignoringPrevious(t,
		eachElement(func(c nameOnly) renamed { return renamed{Title: c.Name} }),
		eachElement(func(r renamed) nameOnly { return nameOnly{r.Title} }))
	must.Pass(t, c.next.Put(c.after, "k", []renamed{{"a", ""}}))
	expectRefusal(t, c.next.Put(c.after, "k", []renamed{{"a", "555"}}), "[].Phone")
	must.Pass(t, replace(c.before, c.old, []nameOnly{{"b"}}))
	expectRecord(c.after, t, c.next, []renamed{{"b", ""}})
}

func TestAMapKeyThatUpRespellsIsNotPutBack(t *testing.T) {
	type roles struct{ Roles map[string]string }
	type members struct{ Members map[string]string }
	c := ignoringPrevious(t, func(r roles) members {
		m := members{map[string]string{}}
		for _, name := range slices.Sorted(maps.Keys(r.Roles)) {
			m.Members[strings.ToLower(name)] = r.Roles[name]
		}
		return m
	}, func(m members) roles { return roles{m.Members} })
	must.Pass(t, c.old.Put(c.before, "k", roles{map[string]string{"Ann": "admin"}}))
	must.Pass(t, replace(c.after, c.next, members{map[string]string{"ann": "viewer"}}))
	expectRecord(c.before, t, c.old, roles{map[string]string{"ann": "viewer"}})
}

func TestAFieldOfAListThatIsWidenedOrRenamedRefusesNothing(t *testing.T) {
	type coarse struct{ Tonnes, Kilos int }
	type fine struct {
		Tonnes float64
		Grams  int
	}
	c := ignoringPrevious(t,
		eachElement(func(c coarse) fine { return fine{float64(c.Tonnes), c.Kilos * 1000} }),
		eachElement(func(f fine) coarse { return coarse{int(f.Tonnes), f.Grams / 1000} }))
	must.Pass(t, c.next.Put(c.after, "k", []fine{{0.5, 500}}))
}

func TestAnElementThatDownHidesByANewFieldRefusesTheWrite(t *testing.T) {
	c := ignoringPrevious(t, eachElement(blankPhone), func(list []withPhone) []nameOnly {
		return eachElement(withoutPhone)(slices.DeleteFunc(list, func(c withPhone) bool { return c.Phone != "" }))
	})
	expectRefusal(t, c.next.Put(c.after, "k", []withPhone{{"a", ""}, {"b", "2"}}), "[].Phone")
}

func TestAPointerToZeroInAListCountsAsSet(t *testing.T) {
	type priced struct {
		Name  string
		Price *int
	}
	c := ignoringPrevious(t, eachElement(func(c nameOnly) priced { return priced{Name: c.Name} }), eachElement(func(p priced) nameOnly { return nameOnly{p.Name} }))
	expectRefusal(t, c.next.Put(c.after, "k", []priced{{"a", new(0)}}), "[].Price")
}

func TestAnUpThatDropsAFieldOfAListRefusesTheWrite(t *testing.T) {
	c := ignoringPrevious(t, eachElement(blankPhone), eachElement(withoutPhone))
	must.Pass(t, c.next.Put(c.after, "k", []withPhone{{"a", ""}}))
	expectRefusal(t, c.next.Put(c.after, "k", []withPhone{{"a", "1"}}), "[].Phone")
	expectRefusal(t, replace(c.after, c.next, []withPhone{{"a", ""}, {"b", "2"}}), "[].Phone")
	expectRecord(c.after, t, c.next, []withPhone{{"a", ""}})
	c.Settle()
	must.Pass(t, c.next.Put(c.after, "k", []withPhone{{"a", "1"}}))
}

func TestAnUpMayIgnoreAWholeNewList(t *testing.T) {
	type tagged struct {
		Name string
		Tags []nameOnly
	}
	c := ignoringPrevious(t, func(c nameOnly) tagged { return tagged{c.Name, []nameOnly{{"new"}}} }, func(c tagged) nameOnly { return nameOnly{c.Name} })
	must.Pass(t, c.next.Put(c.after, "k", tagged{"a", []nameOnly{{"x"}, {"y"}}}))
	must.Pass(t, replace(c.before, c.old, nameOnly{"b"}))
	expectRecord(c.after, t, c.next, tagged{"b", []nameOnly{{"x"}, {"y"}}})
}

func TestADownThatDropsAFieldOfAListRefusesToChangeIt(t *testing.T) {
	list := []withPhone{{"a", "1"}, {"b", "2"}, {"c", "3"}, {"c", "4"}}
	for _, names := range []string{"cbca", "ccxab", "cca", "xycc", "ccxa", "axcc", "abc"} {
		c := ignoringPrevious(t, eachElement(withoutPhone), eachElement(blankPhone))
		must.Pass(t, c.old.Put(c.before, "k", list))
		changed := eachElement(func(name string) nameOnly { return nameOnly{name} })(strings.Split(names, ""))
		expectRefusal(t, replace(c.after, c.next, changed), "[].Phone")
		expectRecord(c.before, t, c.old, list)
	}
}

func TestADownThatSortsOrFiltersGivesNoElementAnothersField(t *testing.T) {
	type line struct{ Name, Size, Note string }
	type short struct{ Name, Size string }
	up, down := eachElement(func(l line) short { return short{l.Name, l.Size} }), eachElement(func(s short) line { return line{s.Name, s.Size, ""} })
	list := []line{{"b", "S", "2"}, {"a", "S", "1"}}
	sorting := ignoringPrevious(t, func(l []line) []short {
		return slices.SortedFunc(slices.Values(up(l)), func(a, b short) int { return strings.Compare(a.Name, b.Name) })
	}, down)
	for _, c := range []change[[]line, []short]{sorting, ignoringPrevious(t, func(l []line) []short { return up(l[1:]) }, down)} {
		must.Pass(t, c.old.Put(c.before, "k", list))
		_, err := c.next.Update(c.after, "k", func(l *[]short, _ bool) error { (*l)[0].Size = "L"; return nil })
		expectRefusal(t, err, "[].Note")
		expectRecord(c.before, t, c.old, list)
	}
}

func TestAConversionMayEditItsArguments(t *testing.T) {
	type old struct {
		Counts map[string]int
		Note   string
	}
	type next struct{ Counts map[string]int }
	first := statetest.NewTable[old]("t")
	second := statetest.NewTable[next]("t", state.From(func(o old, _ *next) next { return next{o.Counts} }, func(n next, previous *old) old {
		previous.Counts["a"] = n.Counts["a"]
		clear(n.Counts)
		return old{Counts: previous.Counts}
	}))
	store := statetest.NewStore(t)
	before, after := store.Deploy(first).Context(), store.Deploy(second).Context()
	must.Pass(t, first.Put(before, "k", old{map[string]int{"a": 1}, "kept"}))
	if got := must.Have(second.Update(after, "k", func(n *next, _ bool) error { n.Counts["a"]++; return nil }))(t); got.Counts["a"] != 2 {
		t.Errorf("Update returned %v", got)
	}
	expectRecord(before, t, first, old{map[string]int{"a": 2}, "kept"})
}

func TestDeletingADownBeforeTheSweepSaysWhatMayBeLost(t *testing.T) {
	c := ignoringPrevious(t, blankPhone, withoutPhone)
	oneWay := statetest.NewTable[withPhone]("t", state.From(addPhone, nil))
	expectRefusal(t, c.Check(oneWay), "does not take from previous")
	c.Settle()
	must.Pass(t, c.Check(oneWay))
}

func TestAFieldWhoseDefaultIsNaNSurvivesAnOldWrite(t *testing.T) {
	type scored struct {
		Name  string
		Score float64
	}
	c := ignoringPrevious(t, func(c nameOnly) scored { return scored{c.Name, math.NaN()} }, func(s scored) nameOnly { return nameOnly{s.Name} })
	must.Pass(t, c.next.Put(c.after, "k", scored{"a", 5}))
	must.Pass(t, replace(c.before, c.old, nameOnly{"b"}))
	expectRecord(c.after, t, c.next, scored{"b", 5})
}
