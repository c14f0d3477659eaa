package state_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

// behindALaterBuild runs test in a draining version, a rollback, a second rollback and a deploy that repeats one, over a value that a later build has stored.
func behindALaterBuild[T any](t *testing.T, value T, trust state.Option, test func(t *testing.T, old context.Context, table *state.Table[T])) {
	for rollbacks, name := range []string{"draining", "rollback", "rollback once the later build is forgotten", "deploy of the rollback's build"} {
		t.Run(name, func(t *testing.T) {
			store, table, later := statetest.NewStore(t), statetest.NewTable[T]("t", trust), statetest.NewTable[T]("t", trust)
			old := store.Deploy(table).Context()
			asBuild(true, func() { must.Pass(t, later.Put(store.Deploy(later).Context(), "k", value)) })
			for i := range rollbacks {
				if i == 1 {
					store.Deploy(statetest.NewTable[int]("other"))
				}
				old = store.Deploy(table).Context()
				store.Settle()
			}
			test(t, old, table)
		})
	}
}

func TestAnUnchangedTrustedValueKeepsWhatALaterBuildAdded(t *testing.T) {
	withEachEncoding(t, func(t *testing.T) {
		behindALaterBuild(t, customer{Home: lisbon}, state.TrustMethods[site](), func(t *testing.T, old context.Context, customers *state.Table[customer]) {
			must.Pass(t, change(old, customers, func(c *customer) { c.Visits++ }))
			expectError(t, customers.Put(old, "k", customer{2, site{city: "Lisbon"}}), "the field Home", "Understands")
			expectError(t, change(old, customers, func(*customer) {}), "the field Home", "Understands")
			expectOfNewBuild(old, t, customers, customer{1, lisbon})
		})
	})
}

func TestATrustedValueThatIsRepeatedLosesNothing(t *testing.T) {
	siteEncoding = jsonEncoding
	behindALaterBuild(t, []site{lisbon}, state.TrustMethods[site](), func(t *testing.T, old context.Context, sites *state.Table[[]site]) {
		expectError(t, change(old, sites, func(s *[]site) { *s = append(*s, (*s)[0]) }), "nothing was written")
		expectOfNewBuild(old, t, sites, []site{lisbon})
	})
}

// A badge has a flag in the later build, which takes no room beside a number. Only its zero is longer there.
type badge struct{ permits }

func (b badge) MarshalCBOR() ([]byte, error) {
	if knowsZip && b.permits == 0 {
		return []byte{0x18, 0}, nil
	}
	return b.permits.MarshalCBOR()
}

func TestATrustedTypeThatALaterBuildHasChangedIsNotStoredAnew(t *testing.T) {
	behindALaterBuild(t, badge{5}, state.TrustMethods[badge](), func(t *testing.T, old context.Context, badges *state.Table[badge]) {
		err := badges.Put(old, "k", badge{1})
		if expectError(t, err, "nothing was written"); errors.Is(err, placewell.ErrRefused) != strings.HasSuffix(t.Name(), "draining") {
			t.Errorf("only a draining version's retry can succeed, but got %v", err)
		}
		expectOfNewBuild(old, t, badges, badge{5})
	})
}

func TestAFixThatFollowsARollbackKeepsWhatTheLaterBuildAdded(t *testing.T) {
	type member struct {
		Visits int
		Badge  badge
	}
	declare := func() *state.Table[member] { return statetest.NewTable[member]("t", state.TrustMethods[badge]()) }
	store, first, later, fix := statetest.NewStore(t), declare(), declare(), declare()
	store.Deploy(first)
	asBuild(true, func() { must.Pass(t, later.Put(store.Deploy(later).Context(), "k", member{Badge: badge{5}})) })
	store.Deploy(first)
	store.Settle()
	ctx := store.Deploy(fix).Context()
	must.Pass(t, change(ctx, fix, func(m *member) { m.Visits++ }))
	expectOfNewBuild(ctx, t, fix, member{1, badge{5}})
}

// The same write moves a value that encrypts itself to a new key.
func TestAPutOfATrustedValueDropsWhatNothingShows(t *testing.T) {
	behindALaterBuild(t, permits(5), state.TrustMethods[permits](), func(t *testing.T, old context.Context, table *state.Table[permits]) {
		must.Pass(t, table.Put(old, "k", 1))
		asBuild(true, func() {
			stored, _, wrong := table.Get(old, "k")
			if must.Pass(t, wrong); stored != 5 {
				wrong = fmt.Errorf("the permits are %v", stored)
			}
			knownbug.Expect(t, "trusted-put-drops-unseen-additions", wrong)
		})
	})
}

func TestAnUpdateThatChangesNothingMovesATrustedValueToANewKey(t *testing.T) {
	cardKeys = []byte{1}
	behindALaterBuild(t, sealedCard{"4111"}, state.TrustMethods[sealedCard](), func(t *testing.T, old context.Context, cards *state.Table[sealedCard]) {
		defer func() { cardKeys = []byte{1} }()
		cardKeys = []byte{2, 1}
		must.Pass(t, change(old, cards, func(*sealedCard) {}))
		cardKeys = []byte{2}
		expect(old, t, cards, sealedCard{"4111"})
	})
}

func TestAPutKeepsTheOrderOfATrustedValuesBytes(t *testing.T) {
	ranked := ranking{[]byte("the order of these")}
	behindALaterBuild(t, ranked, state.TrustMethods[ranking](), func(t *testing.T, old context.Context, table *state.Table[ranking]) {
		read, _, err := table.Get(old, "k")
		must.Pass(t, errors.Join(err, table.Put(old, "k", read)))
		expectOfNewBuild(old, t, table, ranked)
	})
}
