package state_test

import (
	"reflect"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

func expectRefusal(t *testing.T, err error, advice string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), advice) {
		t.Errorf("got %v, want a refusal that says %q", err, advice)
	}
}

func TestASecondChangeMustConvertFromTheFirst(t *testing.T) {
	fork := statetest.NewTable[withEmail]("contacts", state.From(
		func(c nameOnly, previous *withEmail) withEmail { return withEmail{c.Name, orZero(previous).Email} },
		func(c withEmail, _ *nameOnly) nameOnly { return nameOnly{c.Name} }))
	first := statetest.NewTable[nameOnly]("contacts")
	store := statetest.NewStore(t)
	store.Deploy(first)
	store.Deploy(restored)
	expectRefusal(t, store.Check(fork), "lose the fields")

	store.Deploy() // The table's last declaration outlives it.
	store.Settle()
	expectRefusal(t, store.Check(fork), "lose the fields")

	store.Deploy(first)
	must.Pass(t, store.Check(fork))
}

func TestAOneWayReturnNeedsANumber(t *testing.T) {
	store := statetest.NewStore(t)
	store.Deploy(original)
	store.DeployBreaking(statetest.NewTable[nameOnly]("contacts", state.From(dropPhone, nil)))
	store.Settle()
	expectRefusal(t, store.Check(statetest.NewTable[withPhone]("contacts", state.From(addPhone, nil))), "state.Number")
	store.DeployBreaking(statetest.NewTable[withPhone]("contacts", state.Number(1), state.From(addPhone, nil)))
}

func TestEndingARollbackWindowNeedsConsent(t *testing.T) {
	oneWay := statetest.NewTable[nameOnly]("contacts", state.From(dropPhone, nil))
	store := statetest.NewStore(t)
	store.Deploy(original)
	store.Deploy(removed)
	store.Drain()
	expectRefusal(t, store.Check(oneWay), "--allow-breaking")
	store.Settle()
	must.Pass(t, store.Check(oneWay))
}

func TestAFieldThatIsRemovedInTheWindowOfItsAdditionIsSwept(t *testing.T) {
	store := statetest.NewStore(t)
	store.Deploy(statetest.NewTable[nameOnly]("contacts"))
	must.Pass(t, restored.Put(store.Deploy(restored).Context(), "k", withPhone{"a", "555"}))
	store.Deploy(removed)
	store.Settle()
	store.Deploy(statetest.NewTable[nameOnly]("contacts"))
	expectContact(t, store.Deploy(restored), withPhone{"a", ""})
}

// afterRollback stores a value, changes it under a conversion that ignores previous, and reads it as the first version.
func afterRollback[Old, New any](t *testing.T, stored Old, up func(Old) New, down func(New) Old, change func(*New), want Old) {
	t.Helper()
	first := statetest.NewTable[Old]("t")
	second := statetest.NewTable[New]("t", state.From(
		func(old Old, _ *New) New { return up(old) }, func(value New, _ *Old) Old { return down(value) }))
	store := statetest.NewStore(t)
	must.Pass(t, first.Put(store.Deploy(first).Context(), "k", stored))
	must.Have(second.Update(store.Deploy(second).Context(), "k", func(value *New, _ bool) error { change(value); return nil }))(t)
	if got, _, err := first.Get(store.Deploy(first).Context(), "k"); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v, want %+v", got, err, want)
	}
}

func TestADownThatIgnoresPreviousErasesNothing(t *testing.T) {
	up, down := func(c withPhone) nameOnly { return nameOnly{c.Name} }, func(c nameOnly) withPhone { return withPhone{Name: c.Name} }
	afterRollback(t, withPhone{"a", "555"}, up, down, func(c *nameOnly) { c.Name = "b" }, withPhone{"b", "555"})
	afterRollback(t, withPhone{"a", "555"}, up, down, func(c *nameOnly) { c.Name = "" }, withPhone{"", "555"})
	afterRollback(t, withPhone{"a", "555"}, up, func(c nameOnly) withPhone { return withPhone{c.Name, "none"} },
		func(c *nameOnly) { c.Name = "b" }, withPhone{"b", "555"})

	afterRollback(t, &withPhone{"a", "555"}, func(c *withPhone) *nameOnly { return new(up(*c)) }, func(c *nameOnly) *withPhone { return new(down(*c)) },
		func(c **nameOnly) { (*c).Name = "b" }, &withPhone{"b", "555"})
	afterRollback(t, map[int]withPhone{1: {"a", "1"}, 2: {"b", "2"}}, eachEntry(up), eachEntry(down),
		func(m *map[int]nameOnly) { (*m)[1], (*m)[3] = nameOnly{"x"}, nameOnly{"c"} },
		map[int]withPhone{1: {"x", "1"}, 2: {"b", "2"}, 3: {"c", ""}})
	afterRollback(t, map[int][]withPhone{1: {{"a", "1"}, {"b", "2"}}, 2: {{"c", ""}}}, eachEntry(eachElement(up)), eachEntry(eachElement(down)),
		func(m *map[int][]nameOnly) { (*m)[2] = append((*m)[2], nameOnly{"d"}) },
		map[int][]withPhone{1: {{"a", "1"}, {"b", "2"}}, 2: {{"c", ""}, {"d", ""}}})
}

func TestAFieldThatDownDecidesIsNotPutBack(t *testing.T) {
	type scaled struct {
		Digits, Scale int
		Positive      bool
		Note          string
	}
	type plain struct{ Amount int }
	up := func(s scaled) plain { return plain{s.Digits * max(s.Scale, 1)} }
	down := func(p plain) scaled { return scaled{Digits: p.Amount, Positive: p.Amount > 0} }
	for _, amount := range []int{-1, 5001} {
		afterRollback(t, scaled{5, 1000, true, "kept"}, up, down, func(p *plain) { p.Amount = amount }, scaled{amount, 0, amount > 0, "kept"})
	}
}

func eachElement[A, B any](convert func(A) B) func([]A) []B {
	return func(from []A) (to []B) {
		for _, element := range from {
			to = append(to, convert(element))
		}
		return to
	}
}

func eachEntry[A, B any](convert func(A) B) func(map[int]A) map[int]B {
	return func(from map[int]A) map[int]B {
		to := map[int]B{}
		for key, entry := range from {
			to[key] = convert(entry)
		}
		return to
	}
}
