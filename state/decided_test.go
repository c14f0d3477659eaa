package state_test

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

type noted[T any] struct {
	Name string
	Note T
}

func withoutNotes[T any](list []noted[T], _ *[]nameOnly) []nameOnly {
	return eachElement(func(n noted[T]) nameOnly { return nameOnly{n.Name} })(list)
}

// withNotes returns a conversion that gives each element what note makes of the one that it had.
func withNotes[T any](note func(was T) T) func([]nameOnly, *[]noted[T]) []noted[T] {
	return func(list []nameOnly, previous *[]noted[T]) []noted[T] {
		notes := map[string]T{}
		for _, n := range orZero(previous) {
			notes[n.Name] = n.Note
		}
		return eachElement(func(n nameOnly) noted[T] { return noted[T]{n.Name, note(notes[n.Name])} })(list)
	}
}

func expectDefault[T comparable](t *testing.T, byDefault T) {
	t.Helper()
	fill := withNotes(func(was T) T { return cmp.Or(was, byDefault) })
	blank, names, want := []noted[T]{{Name: "a"}}, []nameOnly{{"a"}, {"b"}}, []noted[T]{{"a", byDefault}, {"b", byDefault}}
	up, down := rollout(t, fill, withoutNotes[T]), rollout(t, withoutNotes[T], fill)
	must.Pass(t, up.next.Put(up.after, "k", blank))
	must.Pass(t, replace(up.before, up.old, names))
	expectRecord(up.after, t, up.next, want)
	must.Pass(t, down.old.Put(down.before, "k", blank))
	must.Pass(t, replace(down.after, down.next, names))
	expectRecord(down.before, t, down.old, want)
}

func TestADefaultForABlankFieldOfAListRefusesNothing(t *testing.T) {
	expectDefault(t, "each")
	expectDefault(t, 1)
	expectDefault(t, new(1))
	expectDefault(t, time.Date(2030, 1, 2, 0, 0, 0, 0, time.UTC))
}

func TestABlankThatAConversionWouldOverwriteRefusesTheWrite(t *testing.T) {
	c := rollout(t, withNotes(func(bool) bool { return true }), withoutNotes[bool])
	must.Pass(t, c.next.Put(c.after, "k", []noted[bool]{{"a", true}}))
	expectRefusal(t, c.next.Put(c.after, "k", []noted[bool]{{"a", false}}), "[].Note")
}

func TestAnElementThatAConversionAddsRefusesNothing(t *testing.T) {
	c := ignoringPrevious(t, func(list []nameOnly) []withPhone {
		return append(eachElement(blankPhone)(list), withPhone{"help", "911"})
	},
		eachElement(withoutPhone))
	must.Pass(t, c.next.Put(c.after, "k", []withPhone{{"a", ""}}))
}

// afterOldWrite returns the note that an up makes of the stored one, once the old version has changed the name.
func afterOldWrite[T any](t *testing.T, stored T, note func(was T) T) T {
	c := rollout(t, func(n nameOnly, previous *noted[T]) noted[T] { return noted[T]{n.Name, note(orZero(previous).Note)} },
		func(n noted[T], _ *nameOnly) nameOnly { return nameOnly{n.Name} })
	must.Pass(t, c.next.Put(c.after, "k", noted[T]{"a", stored}))
	must.Pass(t, replace(c.before, c.old, nameOnly{"b"}))
	got, _, err := c.next.Get(c.after, "k")
	must.Pass(t, err)
	return got.Note
}

func TestAListThatIsComputedFromPreviousIsLeftToTheConversion(t *testing.T) {
	for rule, want := range map[string][]int{"add": {2, 1, 9}, "sort": {1, 2}, "trim": {2}, "expire": nil} {
		if got := afterOldWrite(t, []int{2, 1}, tagRules[rule]); !slices.Equal(got, want) {
			t.Errorf("%s: got %v, want %v", rule, got, want)
		}
	}
}

func TestToChooseEntriesFromPreviousIsNotToDecideTheirFields(t *testing.T) {
	type entry struct {
		Name, Forgotten string
		Gone            bool
	}
	up := func(list []nameOnly, previous *[]entry) []entry {
		return slices.DeleteFunc(eachElement(func(n nameOnly) entry { return entry{Name: n.Name} })(list), func(e entry) bool {
			return slices.ContainsFunc(orZero(previous), func(was entry) bool { return was.Name == e.Name && was.Gone })
		})
	}
	strip := func(e entry) nameOnly { return nameOnly{e.Name} }
	list := rollout(t, up, func(list []entry, _ *[]nameOnly) []nameOnly { return eachElement(strip)(list) })
	expectRefusal(t, list.next.Put(list.after, "k", []entry{{"a", "lost", false}}), "[].Forgotten")

	entries := rollout(t, func(names map[int]nameOnly, previous *map[int]entry) map[int]entry {
		all := eachEntry(func(n nameOnly) entry { return entry{Name: n.Name} })(names)
		maps.DeleteFunc(all, func(key int, _ entry) bool { return orZero(previous)[key].Gone })
		return all
	}, func(all map[int]entry, _ *map[int]nameOnly) map[int]nameOnly { return eachEntry(strip)(all) })
	must.Pass(t, entries.next.Put(entries.after, "k", map[int]entry{1: {"a", "kept", false}, 2: {"b", "", true}}))
	must.Pass(t, replace(entries.before, entries.old, map[int]nameOnly{1: {"c"}, 2: {"b"}}))
	expectRecord(entries.after, t, entries.next, map[int]entry{1: {"c", "kept", false}})
}

func TestAConversionMayResetAllButOneValue(t *testing.T) {
	var wrong error
	if afterOldWrite(t, "approved", func(was string) string { return map[string]string{"banned": "banned"}[was] }) != "" {
		wrong = errors.New("the value that up reset was put back")
	}
	knownbug.Expect(t, "merge-overrules-list-computed-from-previous", wrong)
}
