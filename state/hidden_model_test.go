package state_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

type (
	// Call is what both builds know of a stop.
	Call struct {
		ID, N int
		At    site
	}
	oldStop struct {
		state.Rest
		Call
	}
	newStop struct {
		state.Rest
		Call
		Note string
	}
	tour[Stop any] struct {
		Views      int
		Home, Work site
		Spare      *site
		Sites      []site
		Visits     map[site]int
		First      Stop
		Last       *Stop
		Stops      []Stop
		Days       map[int][]Stop
		ByID       map[int]Stop
	}
)

func (c *Call) call() *Call { return c }

// A stop is a pointer to either build's type.
type stop[Stop any] interface {
	*Stop
	call() *Call
}

// A tourEdit is one thing that a program may do. If it is harmless, it must not be refused unless sites look alike.
type tourEdit[Stop any] struct {
	name     string
	harmless bool
	apply    func(t *tour[Stop], i int)
}

// tourEdits returns the same edits for both builds. The model applies those of the new build, where rebuilding keeps what the old could not see.
func tourEdits[Stop any, P stop[Stop]](rebuilt func(Stop) Stop) []tourEdit[Stop] {
	type T = tour[Stop]
	fresh := func() (s Stop) {
		*P(&s).call() = Call{ID: 1000, At: site{city: "Fresh"}}
		return s
	}
	raised := func(s Stop) Stop {
		P(&s).call().N++
		return s
	}
	return []tourEdit[Stop]{
		{"nothing", true, func(*T, int) {}},
		{"count", true, func(t *T, _ int) { t.Views++ }},
		{"edit in place", true, func(t *T, i int) {
			t.Stops[i], t.ByID[i], t.First = raised(t.Stops[i]), raised(t.ByID[i]), raised(t.First)
		}},
		{"edit an inner list", true, func(t *T, i int) { t.Days[0][i] = raised(t.Days[0][i]) }},
		{"reverse", true, func(t *T, _ int) { slices.Reverse(t.Stops) }},
		{"append", true, func(t *T, _ int) { t.Stops, t.Sites = append(t.Stops, fresh()), append(t.Sites, site{city: "Far"}) }},
		{"remove a stop", true, func(t *T, i int) { t.Stops = slices.Delete(t.Stops, i, i+1) }},
		{"remove from an inner list", true, func(t *T, i int) { t.Days[0] = slices.Delete(t.Days[0], i, i+1) }},
		{"remove a site", true, func(t *T, i int) { t.Sites = slices.Delete(t.Sites, i, i+1) }},
		{"remove an entry", true, func(t *T, i int) { delete(t.ByID, i) }},
		{"clear", true, func(t *T, _ int) { t.Spare, t.Last, t.Sites, t.Visits = nil, nil, nil, nil }},
		{"move to another list", true, func(t *T, i int) {
			t.Days[1] = []Stop{t.Stops[i]}
			t.Stops = slices.Delete(t.Stops, i, i+1)
		}},
		{"swap entries", true, func(t *T, i int) { t.ByID[0], t.ByID[i] = t.ByID[i], t.ByID[0] }},
		{"swap with a pointer", true, func(t *T, _ int) { t.First, *t.Last = *t.Last, t.First }},
		{"count visits", true, func(t *T, _ int) {
			for s := range t.Visits {
				t.Visits[s]++
			}
		}},
		{"rebuild a stop", false, func(t *T, i int) { t.Stops[i] = rebuilt(raised(t.Stops[i])) }},
		{"rebuild it unchanged", false, func(t *T, i int) { t.Days[0][i] = rebuilt(t.Days[0][i]) }},
		{"rebuild an entry", false, func(t *T, i int) { t.ByID[i] = rebuilt(t.ByID[i]) }},
		{"rebuild a pointer", false, func(t *T, _ int) { t.Last = new(rebuilt(*t.Last)) }},
		{"rebuild a field", false, func(t *T, _ int) { t.First = rebuilt(raised(t.First)) }},
		{"rebuild under another key", false, func(t *T, i int) { t.ByID[9] = rebuilt(t.ByID[i]); delete(t.ByID, i) }},
		{"rebuild in another list", false, func(t *T, i int) {
			t.Days[1] = []Stop{rebuilt(t.Stops[i])}
			t.Stops = slices.Delete(t.Stops, i, i+1)
		}},
		{"rebuild one and remove another", false, func(t *T, _ int) { t.Stops = []Stop{rebuilt(raised(t.Stops[0])), t.Stops[2]} }},
		{"change a site", false, func(t *T, _ int) { t.Home.city = "Elsewhere" }},
		{"change a site in a list", false, func(t *T, i int) { t.Sites[i].city = "Elsewhere" }},
		{"change a site in a pointer", false, func(t *T, _ int) { t.Spare.city = "Elsewhere" }},
		{"change a stop's site", false, func(t *T, i int) { P(&t.Stops[i]).call().At.city = "Elsewhere" }},
	}
}

// randomTour has three of everything. With twins, the old build sees many of its sites as the same.
func randomTour(r *rand.Rand, twins bool) tour[newStop] {
	id := 0
	someSite := func() site {
		id++
		s := site{city: fmt.Sprint("City ", id)}
		if twins {
			s.city = fmt.Sprint("City ", r.IntN(4))
		}
		if r.IntN(3) > 0 {
			s.zip = fmt.Sprint(1000 + id)
		}
		return s
	}
	someStop := func() newStop {
		return newStop{Call: Call{At: someSite(), ID: id}, Note: []string{"", "fragile", fmt.Sprint("note ", id)}[r.IntN(3)]}
	}
	three := func() []newStop { return []newStop{someStop(), someStop(), someStop()} }
	return tour[newStop]{
		Home: someSite(), Work: someSite(), Spare: new(someSite()), Sites: []site{someSite(), someSite(), someSite()},
		Visits: map[site]int{someSite(): 1, someSite(): 2}, First: someStop(), Last: new(someStop()), Stops: three(),
		Days: map[int][]newStop{0: three()}, ByID: maps.Collect(slices.All(three())),
	}
}

// writeSomehow edits the key "k" by Update or by Get and Put, in a transaction or outside one.
func writeSomehow[T any](ctx context.Context, way int, table *state.Table[T], edit func(*T)) error {
	write := func(ctx context.Context) error {
		if way%2 == 0 {
			return change(ctx, table, edit)
		}
		value, _, err := table.Get(ctx, "k")
		if err != nil {
			return err
		}
		edit(&value)
		return table.Put(ctx, "k", value)
	}
	if way < 2 {
		return write(ctx)
	}
	return state.Atomically(ctx, write)
}

func TestAWriteKeepsWhatItsVersionCannotSeeOrIsRefused(t *testing.T) {
	oldEdits := tourEdits(func(s oldStop) oldStop { return oldStop{Call: s.Call} })
	newEdits := tourEdits(func(s newStop) newStop { return s })
	withEachEncoding(t, func(t *testing.T) {
		refusals := 0
		for seed := range 4 * len(oldEdits) {
			r, twins := rand.New(rand.NewPCG(uint64(seed), uint64(len(t.Name())))), seed/len(oldEdits)%2 == 1
			before, after := statetest.NewTable[tour[oldStop]]("tours"), statetest.NewTable[tour[newStop]]("tours")
			store := statetest.NewStore(t)
			old, next := store.Deploy(before).Context(), store.Deploy(after).Context()
			model := randomTour(r, twins)
			asBuild(true, func() { must.Pass(t, after.Put(next, "k", model)) })
			switch r.IntN(3) {
			case 0: // It is a rollback.
				old = store.Deploy(before).Context()
			case 1: // It is a later build that lacks both fields.
				before = statetest.NewTable[tour[oldStop]]("tours")
				old = store.Deploy(before).Context()
			}

			edit, i := oldEdits[seed%len(oldEdits)], r.IntN(3)
			switch err := writeSomehow(old, r.IntN(4), before, func(t *tour[oldStop]) { edit.apply(t, i) }); {
			case err == nil:
				newEdits[seed%len(oldEdits)].apply(&model, i)
			case edit.harmless && !twins, !strings.Contains(err.Error(), "nothing was written"):
				t.Errorf("seed %d, %s: %v", seed, edit.name, err)
			default:
				refusals++
			}
			asBuild(true, func() {
				if got, _, err := after.Get(next, "k"); err != nil || !reflect.DeepEqual(got, model) {
					t.Errorf("seed %d, %s: the record is\n%+v, %v, and should be\n%+v", seed, edit.name, got, err, model)
				}
			})
		}
		if refusals == 0 {
			t.Error("no write was refused")
		}
	})
}

func TestTheNewestBuildCanChangeWhateverEarlierOnesWrote(t *testing.T) {
	edits := tourEdits(func(s newStop) newStop { return newStop{Call: s.Call} })
	withEachEncoding(t, func(t *testing.T) {
		for seed, edit := range edits {
			r := rand.New(rand.NewPCG(uint64(seed), 0))
			before, after := statetest.NewTable[tour[newStop]]("tours"), statetest.NewTable[tour[newStop]]("tours")
			store := statetest.NewStore(t)
			old := store.Deploy(before).Context()
			model := randomTour(r, false)
			must.Pass(t, before.Put(old, "k", model))
			next := store.Deploy(after).Context()
			asBuild(true, func() {
				model, _, _ = after.Get(next, "k")
				must.Pass(t, writeSomehow(next, seed%4, after, func(t *tour[newStop]) { edit.apply(t, 1); t.Work.zip = "1100" }))
				edit.apply(&model, 1)
				model.Work.zip = "1100"
				expect(next, t, after, model)
			})
		}
	})
}
