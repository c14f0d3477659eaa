package state_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

type customer struct {
	Visits int
	Home   site
}

var lisbon = site{"Lisbon", "1100"}

// afterTheNewBuild stores a value as the second of two builds that declare one type, and returns both contexts.
func afterTheNewBuild[T any](t *testing.T, value T) (_ *statetest.Store, _ *state.Table[T], old, next context.Context) {
	t.Helper()
	table, store := statetest.NewTable[T]("t"), statetest.NewStore(t)
	old, next = store.Deploy(table).Context(), store.Deploy(table).Context()
	asBuild(true, func() { must.Pass(t, table.Put(next, "k", value)) })
	return store, table, old, next
}

func expectOfNewBuild[T any](ctx context.Context, t *testing.T, table *state.Table[T], want T) {
	t.Helper()
	asBuild(true, func() { expect(ctx, t, table, want) })
}

func TestAnOldVersionKeepsAMarshalledValueWholeOrIsRefused(t *testing.T) {
	withEachEncoding(t, func(t *testing.T) {
		_, customers, old, next := afterTheNewBuild(t, customer{Home: lisbon})
		must.Pass(t, change(old, customers, func(c *customer) { c.Visits++ }))
		must.Pass(t, customers.Put(old, "k", customer{2, site{city: "Lisbon"}}))
		err := customers.Put(old, "k", customer{3, site{city: "Porto"}})
		if expectError(t, err, "the field Home", "state_test.site"); !errors.Is(err, placewell.ErrRefused) {
			t.Errorf("the new version could take a retry, but got %v", err)
		}
		expectOfNewBuild(next, t, customers, customer{2, lisbon})
	})
}

// Both versions run the same methods, which need not write the same bytes each time.
func TestADrainingVersionChangesAValueWhoseMethodsAreTheSame(t *testing.T) {
	withEachEncoding(t, func(t *testing.T) {
		_, customers, old, next := afterTheNewBuild(t, customer{Home: lisbon})
		for _, city := range []string{"Porto", "Faro", "Braga", "Beja"} {
			asBuild(true, func() { must.Pass(t, change(old, customers, func(c *customer) { c.Home.city = city })) })
		}
		expectOfNewBuild(next, t, customers, customer{Home: site{"Beja", "1100"}})
	})
}

// A permits has bits, and a grade has names. The old build reads those that it lacks as something no shorter.
type (
	permits uint8
	grade   string
)

func (p permits) MarshalCBOR() ([]byte, error) { return cbor.Marshal(uint8(p)) }

func (p *permits) UnmarshalCBOR(data []byte) error {
	err := cbor.Unmarshal(data, (*uint8)(p))
	if !knowsZip {
		*p &= 3
	}
	return err
}

func (g grade) MarshalBinary() ([]byte, error) { return []byte(g), nil }

func (g *grade) UnmarshalBinary(name []byte) error {
	switch *g = grade(name); {
	case knowsZip:
	case *g == "gold":
		*g = "unknown"
	case *g == "pro":
		*g = "provisional"
	case *g == "tier21":
		*g = "tier12"
	case *g == "platinum":
		return errors.New("no such grade")
	}
	return nil
}

func TestBitsAndNamesThatAnOldVersionLacksAreKept(t *testing.T) {
	type pass struct {
		Uses    int
		Permits permits
		Grade   grade
	}
	store, passes, old, next := afterTheNewBuild(t, pass{0, 5, "gold"})
	must.Pass(t, change(old, passes, func(p *pass) { p.Uses++ }))
	expectError(t, change(old, passes, func(p *pass) { p.Permits |= 2 }), "the field Permits")
	expectError(t, change(old, passes, func(p *pass) { p.Grade += "!" }), "the field Grade")

	later := statetest.NewTable[pass]("t")
	reverted := store.Deploy(later).Context()
	must.Pass(t, change(reverted, later, func(p *pass) { p.Uses++ }))
	expectError(t, change(reverted, later, func(p *pass) { p.Permits |= 2 }), "the field Permits")
	err := change(store.Deploy(passes).Context(), passes, func(p *pass) { p.Grade += "!" })
	if expectError(t, err, "the field Grade"); errors.Is(err, placewell.ErrRefused) {
		t.Errorf("no retry can succeed after a rollback, but got %v", err)
	}
	expectOfNewBuild(next, t, passes, pass{2, 5, "gold"})
}

func TestARevertKeepsANameThatItReadsAsAnother(t *testing.T) {
	for _, name := range []grade{"gold", "pro", "tier21", "platinum"} {
		store, grades, _, next := afterTheNewBuild(t, name)
		reverted := statetest.NewTable[grade]("t")
		expectError(t, reverted.Put(store.Deploy(reverted).Context(), "k", "plain"), "nothing was written")
		expectOfNewBuild(next, t, grades, name)
	}
}

func TestPaddingHidesNoLoss(t *testing.T) {
	siteEncoding = padded
	defer func() { siteEncoding = jsonEncoding }()
	store, customers, old, next := afterTheNewBuild(t, customer{Home: lisbon})
	later := statetest.NewTable[customer]("t")
	check := func(ctx context.Context, table *state.Table[customer]) {
		must.Pass(t, change(ctx, table, func(c *customer) { c.Visits++ }))
		expectError(t, change(ctx, table, func(c *customer) { c.Home.city = "Porto" }), "the field Home", "Understands")
	}
	check(old, customers)
	check(store.Deploy(later).Context(), later)
	expectOfNewBuild(next, t, customers, customer{2, lisbon})
}

// A labels is stored with package gob, which writes a map in any order.
type labels struct{ set map[string]bool }

func (l labels) MarshalBinary() ([]byte, error)     { return gobMarshal(l.set) }
func (l *labels) UnmarshalBinary(data []byte) error { return gobUnmarshal(data, &l.set) }

// A knownLabels says that it reads all that any build stores.
type knownLabels struct{ labels }

func (knownLabels) Understands([]byte) bool { return true }

func TestAValueThatHoldsAMapIsNeverRefusedAtRandom(t *testing.T) {
	store, first := statetest.NewStore(t), statetest.NewTable[labels]("t")
	add := func(ctx context.Context, table *state.Table[labels], i int) error {
		return change(ctx, table, func(l *labels) { l.set[fmt.Sprint(i)] = true })
	}
	must.Pass(t, first.Put(store.Deploy(first).Context(), "k", labels{map[string]bool{}}))
	ctx := store.Deploy(first).Context() // as for a change of settings
	for i := range 50 {
		must.Pass(t, add(ctx, first, i%2))
	}

	second := statetest.NewTable[labels]("t")
	refusal := store.Check(second)
	if expectError(t, refusal, "state_test.labels", "Understands"); strings.Contains(refusal.Error(), "TrustMethods") {
		t.Errorf("the refusal advises an option that drops bytes: %v", refusal)
	}
	later := store.DeployBreaking(second).Context()
	for i := range 50 {
		expectError(t, add(ctx, first, 2+i), "nothing was written")
		expectError(t, add(later, second, 2+i), "nothing was written")
		must.Pass(t, change(later, second, func(*labels) {}))
	}

	_, known, old, _ := afterTheNewBuild(t, knownLabels{labels{map[string]bool{}}})
	for i := range 50 {
		must.Pass(t, change(old, known, func(l *knownLabels) { l.set[fmt.Sprint(i)] = true }))
	}
}

// A ranking is a set in the old build, which writes it in any order. The new build has given the order a meaning.
type ranking struct{ letters []byte }

func (r ranking) MarshalBinary() ([]byte, error) {
	data := slices.Clone(r.letters)
	if !knowsZip {
		rand.Shuffle(len(data), reflect.Swapper(data))
	}
	return data, nil
}

func (r *ranking) UnmarshalBinary(data []byte) error {
	if r.letters = slices.Clone(data); !knowsZip {
		slices.Sort(r.letters)
	}
	return nil
}

// With two letters, the old build writes the stored order back every other time.
func TestAnOrderThatOnlyALaterBuildKeeps(t *testing.T) {
	for _, letters := range []string{"ba", "the order of these"} {
		ranked := ranking{[]byte(letters)}
		_, table, old, next := afterTheNewBuild(t, ranked)
		for range 50 {
			expectError(t, change(old, table, func(r *ranking) { r.letters = append(r.letters, 'z') }), "nothing was written")
		}
		expectOfNewBuild(next, t, table, ranked)
	}
}

// A write stores the value that it is given, and a value that was read is no different from one that was built.
func TestACopyUnderAnotherKeyHasWhatItsVersionRead(t *testing.T) {
	siteEncoding = jsonEncoding
	_, sites, old, next := afterTheNewBuild(t, lisbon)
	read, _, err := sites.Get(old, "k")
	must.Pass(t, errors.Join(err, sites.Put(old, "copy", read)))
	expectOfNewBuild(next, t, sites, lisbon)
	asBuild(true, func() {
		copied, _, wrong := sites.Get(next, "copy")
		if must.Pass(t, wrong); copied != lisbon {
			wrong = fmt.Errorf("the copy is %v", copied)
		}
		knownbug.Expect(t, "copy-lacks-hidden-bytes", wrong)
	})
}

// The same write results from renaming the element, and from moving its site to a new one. Both must keep the zip code.
func TestAnEqualValueInANewElementIsTakenForTheOneThatWasRead(t *testing.T) {
	siteEncoding = jsonEncoding
	type stop struct {
		Name string
		Site site
	}
	_, stops, old, next := afterTheNewBuild(t, []stop{{"home", lisbon}})
	must.Pass(t, change(old, stops, func(s *[]stop) { (*s)[0].Name = "flat" }))
	expectOfNewBuild(next, t, stops, []stop{{"flat", lisbon}})
	must.Pass(t, change(old, stops, func(s *[]stop) { *s = []stop{{"work", site{city: "Lisbon"}}} }))
	asBuild(true, func() {
		stored, _, wrong := stops.Get(next, "k")
		if must.Pass(t, wrong); stored[0].Site.zip != "" {
			wrong = fmt.Errorf("the new element is %v", stored[0])
		}
		knownbug.Expect(t, "new-element-inherits-hidden-bytes", wrong)
	})
}

// A deletion and a write are also how a program says that it means to replace a value, whatever that hides.
func TestARecordThatIsDeletedAndPutAgainHasWhatItsVersionRead(t *testing.T) {
	siteEncoding = jsonEncoding
	_, sites, old, next := afterTheNewBuild(t, lisbon)
	read, _, err := sites.Get(old, "k")
	must.Pass(t, errors.Join(err, sites.Delete(old, "k"), sites.Put(old, "k", read)))
	asBuild(true, func() {
		stored, _, wrong := sites.Get(next, "k")
		if must.Pass(t, wrong); stored != lisbon {
			wrong = fmt.Errorf("the record is %v", stored)
		}
		knownbug.Expect(t, "copy-lacks-hidden-bytes", wrong)
	})
}

func TestAPutDoesNotReplaceAValueThatItsVersionCannotRead(t *testing.T) {
	_, grades, old, next := afterTheNewBuild(t, []grade{"platinum"})
	expectError(t, grades.Put(old, "k", []grade{"plain"}), "nothing was written")
	expectOfNewBuild(next, t, grades, []grade{"platinum"})
	must.Pass(t, grades.Delete(old, "k"))
}

func TestOnlyTrustedMethodsDropBytes(t *testing.T) {
	siteEncoding = jsonEncoding
	type member struct {
		Visits  int
		Home    site
		Permits permits
	}
	store, _, _, _ := afterTheNewBuild(t, member{0, lisbon, 5})
	move := func(m *member) { m.Home.city = "Porto" }
	plain, trusted := statetest.NewTable[member]("t"), statetest.NewTable[member]("t", state.TrustMethods[site]())
	err := change(store.Deploy(plain).Context(), plain, move)
	if expectError(t, err, "state.TrustMethods"); errors.Is(err, placewell.ErrRefused) {
		t.Errorf("no retry can succeed, but got %v", err)
	}
	draining, newest := store.Deploy(trusted).Context(), store.Deploy(trusted).Context()
	must.Pass(t, change(draining, trusted, func(m *member) { m.Visits++ }))
	expectOfNewBuild(newest, t, trusted, member{1, lisbon, 5})
	must.Pass(t, change(draining, trusted, move))
	expectError(t, change(newest, trusted, func(m *member) { m.Permits++ }), "the field Permits")
	expectOfNewBuild(newest, t, trusted, member{1, site{city: "Porto"}, 5})

	expectError(t, store.Check(statetest.NewTable[member]("t", state.TrustMethods[*site]())), "*state_test.site", "no such type")
}

func TestAChangedValueIsNotTakenForOneThatWasRemoved(t *testing.T) {
	siteEncoding = jsonEncoding
	type commuter struct {
		Home site
		Work *site
	}
	_, commuters, old, _ := afterTheNewBuild(t, commuter{site{"Porto", "4000"}, &lisbon})
	expectError(t, change(old, commuters, func(c *commuter) { c.Home.city, c.Work = "Lisbon", nil }), "the field Home")
}

func TestSweepsKeepWhatTheirMethodsDoNotRead(t *testing.T) {
	siteEncoding = jsonEncoding
	type noted struct {
		Note   string
		Visits int
		Home   site
	}
	type renamed struct {
		Calls int
		Sites []site
	}
	store, _, _, _ := afterTheNewBuild(t, noted{"gone", 1, lisbon})
	customers := statetest.NewTable[customer]("t")
	store.Deploy(customers)
	store.Settle()
	store.Erase("t", "Note")
	ctx := store.Deploy(customers).Context()
	store.Settle()
	expectOfNewBuild(ctx, t, customers, customer{1, lisbon})

	converted := statetest.NewTable[renamed]("t", state.Number(1), state.From(
		func(c customer) renamed { return renamed{c.Visits, []site{c.Home}} },
		func(r renamed) customer { return customer{r.Calls, r.Sites[0]} }))
	must.Pass(t, change(store.Deploy(converted).Context(), converted, func(r *renamed) { r.Calls++ }))
	store.Settle()
	store.Deploy(converted)
	store.Settle()
	swept := statetest.NewTable[renamed]("t", state.Number(1))
	expectOfNewBuild(store.Deploy(swept).Context(), t, swept, renamed{2, []site{lisbon}})
}

func TestOnlyAOneWayConversionDropsWhatItsMethodsDoNotRead(t *testing.T) {
	siteEncoding = jsonEncoding
	up, down := func(s site) string { return s.city }, func(city string) site { return site{city: city} }
	store, _, _, _ := afterTheNewBuild(t, lisbon)
	twoWay := statetest.NewTable[string]("t", state.Number(1), state.From(up, down))
	store.Deploy(twoWay)
	store.Settle()
	expectError(t, change(store.Deploy(twoWay).Context(), twoWay, func(*string) {}), "the value holds bytes")

	oneWay := statetest.NewTable[string]("t", state.Number(1), state.From(up, nil))
	ctx := store.DeployBreaking(oneWay).Context()
	store.Settle()
	expect(ctx, t, oneWay, "Lisbon")
}

func TestAStructThatIsBuiltAnewTakesNoHiddenFieldsPlace(t *testing.T) {
	type limitedLine struct {
		Item, Note string
		Limit      *int
	}
	before, after := statetest.NewTable[basket[oldLine]]("t"), statetest.NewTable[basket[limitedLine]]("t")
	store := statetest.NewStore(t)
	old, next := store.Deploy(before).Context(), store.Deploy(after).Context()
	lines := []limitedLine{{Item: "a", Note: "1"}, {Item: "b", Limit: new(0)}, {Item: "c"}}
	must.Pass(t, after.Put(next, "k", basket[limitedLine]{lines}))
	rebuild := func(i int) error {
		return change(old, before, func(b *basket[oldLine]) { b.Lines[i] = oldLine{Item: "d"} })
	}
	expectError(t, rebuild(0), "the field Lines.Note", "state.Rest")
	expectError(t, rebuild(1), "the field Lines.Limit")
	must.Pass(t, rebuild(2)) // Its hidden fields read just like none.

	// A program says that it means to replace one by removing it first.
	must.Pass(t, state.Atomically(old, func(ctx context.Context) error {
		return errors.Join(
			change(ctx, before, func(b *basket[oldLine]) { b.Lines = slices.Delete(b.Lines, 0, 1) }),
			change(ctx, before, func(b *basket[oldLine]) { b.Lines = append(b.Lines, oldLine{Item: "e"}) }))
	}))
	expect(next, t, after, basket[limitedLine]{[]limitedLine{lines[1], {Item: "d"}, {Item: "e"}}})
}

func TestAChildOfARecursiveStructIsRemovedButNotRebuilt(t *testing.T) {
	type carrying struct {
		state.Rest
		Name string
		Kids []carrying
	}
	type tagged struct {
		Name, Tag string
		Kids      []tagged
	}
	trees, tags := statetest.NewTable[carrying]("t"), statetest.NewTable[tagged]("t")
	store := statetest.NewStore(t)
	old, next := store.Deploy(trees).Context(), store.Deploy(tags).Context()
	must.Pass(t, tags.Put(next, "k", tagged{Kids: []tagged{{"a", "1", nil}, {"b", "2", nil}}}))
	must.Pass(t, change(old, trees, func(c *carrying) { c.Kids = []carrying{{Name: "parent", Kids: c.Kids}} }))
	expectError(t, change(old, trees, func(c *carrying) { c.Kids[0].Kids[0] = carrying{Name: "a"} }), "the field Tag")
	must.Pass(t, change(old, trees, func(c *carrying) { c.Kids[0].Kids = c.Kids[0].Kids[1:] }))
	expect(next, t, tags, tagged{Kids: []tagged{{"parent", "", []tagged{{"b", "2", nil}}}}})
}
