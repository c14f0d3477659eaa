package state_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

// The generated changes are between a poor and a rich form. Their conversions follow the manual of v0.5.0, so each
// read must give what that release gave: the conversion's own result for the last write and the stored form.
type (
	poorLine struct{ Item, Amount int }
	richLine struct {
		Item, Amount, Note int // The amount is in tenths.
		Draft              bool
	}
	poor struct {
		Writes       int
		Line         poorLine
		Lines, Boxes []poorLine
		ByItem       map[int]poorLine
	}
	rich struct {
		Writes         int
		Line           richLine
		Lines, Parcels []richLine
		ByItem         map[int]richLine
		Tags           []int
	}
)

// lineRules alter a line that has taken its note, its flag and its detail from was, which is blank for a new line.
var lineRules = map[string]func(line *richLine, was richLine){
	"take":    func(*richLine, richLine) {},
	"default": func(l *richLine, _ richLine) { l.Note = cmp.Or(l.Note, 9) },
	"count":   func(l *richLine, _ richLine) { l.Note++ },
	"limit":   func(l *richLine, _ richLine) { l.Note = min(l.Note, 1) },
	"expire": func(l *richLine, _ richLine) {
		if l.Note < 3 {
			l.Note = 0
		}
	},
	"clear a draft": func(l *richLine, _ richLine) {
		if l.Draft {
			l.Note = 0
		}
	},
	"flag": func(l *richLine, was richLine) { l.Draft = was.Item != 0 },
	"clear on change": func(l *richLine, was richLine) {
		if l.Amount != was.Amount {
			l.Note = 0
		}
	},
}

// listRules alter a list whose lines have been converted. The poor form has no drafts under "hide".
var listRules = map[string]func(lines, was []richLine) []richLine{
	"take": func(lines, _ []richLine) []richLine { return lines },
	"sort": func(lines, _ []richLine) []richLine {
		return slices.SortedStableFunc(slices.Values(lines), func(a, b richLine) int { return a.Note - b.Note })
	},
	"drop": func(lines, _ []richLine) []richLine { return slices.DeleteFunc(lines, isDraft) },
	"hide": func(lines, was []richLine) []richLine {
		for _, line := range was {
			if line.Draft && lineOf(lines, line.Item).Item == 0 {
				lines = append(lines, line)
			}
		}
		return lines
	},
}

var tagRules = map[string]func(was []int) []int{
	"take":   func(was []int) []int { return was },
	"append": func(was []int) []int { return append(was, 9) },
	"add":    func(was []int) []int { return slices.Compact(append(was, 9)) },
	"sort":   func(was []int) []int { return slices.Sorted(slices.Values(was)) },
	"trim":   func(was []int) []int { return was[:min(len(was), 1)] },
	"expire": func(was []int) []int { return slices.DeleteFunc(was, func(tag int) bool { return tag < 3 }) },
}

func isDraft(line richLine) bool { return line.Draft }

func lineOf(lines []richLine, item int) richLine {
	if i := slices.IndexFunc(lines, func(line richLine) bool { return line.Item == item }); i >= 0 {
		return lines[i]
	}
	return richLine{}
}

func byItem[L any](lines []L, item func(L) int) map[int]L {
	entries := map[int]L{}
	for _, line := range lines {
		entries[item(line)] = line
	}
	return entries
}

func inOrder[L any](entries map[int]L) []L {
	return eachElement(func(item int) L { return entries[item] })(slices.Sorted(maps.Keys(entries)))
}

func poorItem(line poorLine) int { return line.Item }
func richItem(line richLine) int { return line.Item }

// A recipe names the rules of one pair of conversions.
type recipe struct{ line, list, tags string }

func (r recipe) enrichLine(from poorLine, was richLine) richLine {
	line := richLine{from.Item, from.Amount * 10, was.Note, was.Draft}
	if was.Amount/10 == from.Amount {
		line.Amount = was.Amount
	}
	lineRules[r.line](&line, was)
	return line
}

func (r recipe) enrich(from poor, previous *rich) rich {
	was := orZero(previous)
	list := func(from []poorLine, was []richLine) []richLine {
		lines := eachElement(func(line poorLine) richLine { return r.enrichLine(line, lineOf(was, line.Item)) })(from)
		return append([]richLine(nil), listRules[r.list](lines, was)...)
	}
	return rich{
		from.Writes, r.enrichLine(from.Line, was.Line), list(from.Lines, was.Lines), list(from.Boxes, was.Parcels),
		byItem(list(inOrder(from.ByItem), inOrder(was.ByItem)), richItem), append([]int(nil), tagRules[r.tags](slices.Clone(was.Tags))...),
	}
}

func stripLine(line richLine) poorLine { return poorLine{line.Item, line.Amount / 10} }

func (r recipe) strip(from rich, _ *poor) poor {
	list := func(lines []richLine) []poorLine {
		if r.list == "hide" {
			lines = slices.DeleteFunc(slices.Clone(lines), isDraft)
		}
		return eachElement(stripLine)(lines)
	}
	return poor{from.Writes, stripLine(from.Line), list(from.Lines), list(from.Parcels), byItem(list(inOrder(from.ByItem)), poorItem)}
}

// edited returns a record with each of its parts either as it was or made up anew.
func edited(random *rand.Rand, was rich) rich {
	line := func(item int) richLine {
		return richLine{item, 5 * random.IntN(5), random.IntN(4), random.IntN(3) == 0}
	}
	list := func(was []richLine) []richLine {
		return either(random, was, eachElement(func(i int) richLine {
			return either(random, cmp.Or(lineOf(was, i+1), line(i+1)), line(i+1))
		})(random.Perm(4)[:random.IntN(4)]))
	}
	return rich{
		was.Writes + 1, either(random, was.Line, line(1)), list(was.Lines), list(was.Parcels),
		byItem(list(inOrder(was.ByItem)), richItem), either(random, was.Tags, append([]int(nil), random.Perm(4)[:random.IntN(4)]...)),
	}
}

func either[T any](random *rand.Rand, a, b T) T { return []T{a, b}[random.IntN(2)] }

// orKept returns want, the conversion's result after a write. The way to the poor form ignores previous, so a part of
// that form may instead keep its stored value, if the conversion gave the same for it before the write.
func orKept[T any](want, before, was, got T) T {
	if _, isPoor := any(want).(poor); isPoor {
		for i := range reflect.TypeFor[T]().NumField() {
			part := func(of T) any { return reflect.ValueOf(of).Field(i).Interface() }
			if reflect.DeepEqual(part(want), part(before)) && reflect.DeepEqual(part(got), part(was)) {
				reflect.ValueOf(&want).Elem().Field(i).Set(reflect.ValueOf(part(was)))
			}
		}
	}
	return want
}

// expectPlainConversion lets both versions write in a random order. Next stays in the record while the old version writes.
func expectPlainConversion[Old, New any](
	t *testing.T, random *rand.Rand, up func(Old, *New) New, down func(New, *Old) Old, editOld func(Old) Old, editNew func(New) New,
) {
	t.Helper()
	c := rollout(t, up, down)
	var (
		old     *Old
		next    *New
		base    Old // what next was stored with
		read    New
		history string
	)
	for range 8 {
		var err error
		wasOld, wasRead, byOld := orZero(old), read, random.IntN(2) == 0
		if byOld {
			old = new(editOld(wasOld))
			err, history = replace(c.before, c.old, *old), fmt.Sprintf("%s\nthe old version wrote %v", history, *old)
		} else {
			next = new(editNew(wasRead))
			err, history = replace(c.after, c.next, *next), fmt.Sprintf("%s\nthe new version wrote %v", history, *next)
		}
		gotOld, _, oldErr := c.old.Get(c.before, "k")
		got, _, newErr := c.next.Get(c.after, "k")
		if byOld {
			read = orKept(up(*old, next), up(base, next), orZero(next), got)
		} else {
			read, old = *next, new(orKept(down(*next, old), down(wasRead, old), wasOld, gotOld))
			base = *old
		}
		if err := cmp.Or(err, oldErr, newErr); err != nil || !reflect.DeepEqual(gotOld, *old) || !reflect.DeepEqual(got, read) {
			t.Fatalf("%s\ngot  %v and %v, %v\nwant %v and %v", history, gotOld, got, err, *old, read)
		}
	}
	c.Settle()
	expectRecord(c.after, t, c.next, read)
}

func TestConversionsThatUsePreviousAreNeitherOverruledNorRefused(t *testing.T) {
	lines, lists, tags := slices.Sorted(maps.Keys(lineRules)), slices.Sorted(maps.Keys(listRules)), slices.Sorted(maps.Keys(tagRules))
	for seed := range 5 * len(lines) * len(lists) {
		r := recipe{lines[seed%len(lines)], lists[seed/len(lines)%len(lists)], tags[seed%len(tags)]}
		t.Run(fmt.Sprint(r, seed), func(t *testing.T) {
			t.Parallel()
			random, plain := rand.New(rand.NewPCG(uint64(seed), 0)), recipe{"take", "take", "take"}
			editRich := func(was rich) rich { return edited(random, was) }
			editPoor := func(was poor) poor { return plain.strip(editRich(plain.enrich(was, nil)), nil) }
			expectPlainConversion(t, random, r.enrich, r.strip, editPoor, editRich)
			expectPlainConversion(t, random, r.strip, r.enrich, editRich, editPoor)
		})
	}
}
