package state_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

type ticket struct {
	Queue [2]byte
	Place uint
	Tags  []string
}

func newTickets(options ...state.Option) (*state.Table[ticket], *state.Index[[2]byte, ticket]) {
	tickets := statetest.NewTable[ticket]("tickets", options...)
	return tickets, state.NewIndex[[2]byte](tickets, "Queue", state.Descending("Place"))
}

func wantPhrase(t *testing.T, err error, phrase string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), phrase) {
		t.Errorf("the error is %v, and should say %q", err, phrase)
	}
}

func TestAMistakeInAnIndexIsNamed(t *testing.T) {
	t.Parallel()
	for phrase, declare := range map[string]func(*state.Table[ticket]){
		`no field that is stored as "Place.X"`: func(x *state.Table[ticket]) { state.NewIndex[uint](x, "Place.X") },
		"is a uint, and not a string":          func(x *state.Table[ticket]) { state.NewIndex[string](x, "Place") },
		"Tags is a []string":                   func(x *state.Table[ticket]) { state.NewIndex[uint](x, "Place", state.Ascending("Tags")) },
		"above the table's number":             func(x *state.Table[ticket]) { state.NewIndex[uint](x, "Place", state.SameSince(1)) },
		"twice, with different indexes":        func(x *state.Table[ticket]) { state.NewIndex[uint](x, "Place") },
	} {
		tickets := statetest.NewTable[ticket]("tickets")
		declare(tickets)
		wantPhrase(t, statetest.NewStore(t).Check(tickets, statetest.NewTable[ticket]("tickets")), phrase)
	}
}

func TestAMisuseOfAnIndexIsNamed(t *testing.T) {
	t.Parallel()
	tickets, queues := newTickets()
	ctx := statetest.NewStore(t).Deploy(tickets).Context()
	list := func(ctx context.Context, cursor string, limit int) error {
		_, _, err := queues.List(ctx, [2]byte{}, cursor, limit)
		return err
	}
	wantPhrase(t, list(ctx, "", 0), "at least 1")
	wantPhrase(t, list(ctx, "kYQ", 1), state.ErrBadCursor.Error())
	wantPhrase(t, state.Atomically(ctx, func(ctx context.Context) error { return list(ctx, "", 1) }), "use state.Outside")
	wantPhrase(t, tickets.Put(ctx, strings.Repeat("k", 1000), ticket{}), "the limit is 1007")
	_, err := queues.CursorAt(ctx, [2]byte{}, 1)
	wantPhrase(t, err, "of the type int")
	_, _, err = state.NewIndex[uint](tickets, "Place").List(ctx, 0, "", 1)
	wantPhrase(t, err, "at package level")
}

func TestALongGroupIsListedFromAnyPlace(t *testing.T) {
	t.Parallel()
	tickets, queues := newTickets()
	ctx := statetest.NewStore(t).Deploy(tickets).Context()
	for place := range uint(400) {
		must.Pass(t, tickets.Insert(ctx, fmt.Sprint(place), ticket{Place: place}))
	}
	page, next, err := queues.List(ctx, [2]byte{}, must.Have(queues.CursorAt(ctx, [2]byte{}, uint(299)))(t), 300)
	if err != nil || len(page) != 300 || next != "" {
		t.Fatalf("the page has %d tickets, and gave %q, %v", len(page), next, err)
	}
	for i, entry := range page {
		if entry.Key != fmt.Sprint(299-i) {
			t.Fatalf("entry %d is %v", i, entry)
		}
	}
}

func TestAReadWaitsForAnOpenTransactionAndSeesItWhole(t *testing.T) {
	for result, want := range map[error]string{nil: "[{moved {[0 0] 3 []}} {new {[0 0] 2 []}}]", errors.New("undone"): "[{gone {[0 0] 0 []}} {moved {[0 0] 0 []}}]"} {
		bubble.Test(t, func(t *testing.T) {
			tickets, queues := newTickets()
			ctx := statetest.NewStore(t).Deploy(tickets).Context()
			must.Pass(t, errors.Join(tickets.Put(ctx, "gone", ticket{}), tickets.Put(ctx, "moved", ticket{})))
			var reader sync.WaitGroup
			_ = state.Atomically(ctx, func(ctx context.Context) error {
				must.Pass(t, errors.Join(tickets.Delete(ctx, "gone"), tickets.Put(ctx, "new", ticket{Place: 2}), tickets.Put(ctx, "moved", ticket{Place: 3}), state.Flush(ctx)))
				reader.Go(func() {
					if got, err := listAll(state.Outside(ctx), queues, [2]byte{}, 10); err != nil || fmt.Sprint(got) != want {
						t.Errorf("the index lists %v, %v; want %s", got, err, want)
					}
				})
				synctest.Wait()
				return result
			})
			reader.Wait()
		})
	}
}

func TestAConversionFillsAnIndexAgainUnlessTheProgramVouchesForIt(t *testing.T) {
	t.Parallel()
	old, _ := newTickets()
	state.NewIndex[[2]byte](old, "Queue")
	flip := func(v ticket) ticket { return ticket{v.Queue, ^v.Place, v.Tags} }
	converted, queues := newTickets(state.Number(1), state.From(flip, flip))
	unordered := state.NewIndex[[2]byte](converted, "Queue", state.SameSince(0))
	store := statetest.NewStore(t)
	ctx := store.Deploy(old).Context()
	must.Pass(t, errors.Join(old.Put(ctx, "a", ticket{Place: 1}), old.Put(ctx, "b", ticket{Place: 2})))

	ctx = store.DeployBreaking(converted).Context()
	if _, err := listAll(ctx, queues, [2]byte{}, 1); !errors.Is(err, state.ErrIndexIncomplete) {
		t.Errorf("before it is filled, the index gives %v", err)
	}
	if got := must.Have(listAll(ctx, unordered, [2]byte{}, 1))(t); len(got) != 2 {
		t.Errorf("the unchanged index lists %v", got)
	}
	store.Settle()
	if got := must.Have(listAll(ctx, queues, [2]byte{}, 1))(t); len(got) != 2 || got[0].Key != "a" {
		t.Errorf("the filled index lists %v", got)
	}
}
