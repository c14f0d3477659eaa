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

// afterARebuild returns the table of another binary, which has been deployed after the rollback of a build that stored value.
func afterARebuild[T any](t *testing.T, value T, trust state.Option) (context.Context, *state.Table[T]) {
	declare := func() *state.Table[T] { return statetest.NewTable[T]("t", trust) }
	store, first, later, fix := statetest.NewStore(t), declare(), declare(), declare()
	store.Deploy(first)
	asBuild(true, func() { must.Pass(t, later.Put(store.Deploy(later).Context(), "k", value)) })
	store.Deploy(first)
	store.Settle()
	return store.Deploy(fix).Context(), fix
}

func TestAFixThatFollowsARollbackKeepsWhatTheLaterBuildAdded(t *testing.T) {
	t.Run("the type had changed", func(t *testing.T) { updateAfterARebuild(t, badge{5}) })
	t.Run("only its methods had", func(t *testing.T) { updateAfterARebuild(t, permits(5)) })
}

func updateAfterARebuild[T comparable](t *testing.T, value T) {
	type member struct {
		Visits  int
		Trusted T
	}
	ctx, members := afterARebuild(t, member{Trusted: value}, state.TrustMethods[T]())
	must.Pass(t, change(ctx, members, func(m *member) { m.Visits++ }))
	asBuild(true, func() {
		stored, _, wrong := members.Get(ctx, "k")
		if must.Pass(t, wrong); stored.Trusted != value {
			wrong = fmt.Errorf("the value is %v", stored.Trusted)
		}
		knownbug.Expect(t, "rebuilt-fix-drops-trusted", wrong)
	})
}

// A keyedCard seems to have another field in the later build, where its zero is longer.
type keyedCard struct{ sealedCard }

func (c keyedCard) MarshalBinary() ([]byte, error) {
	data, err := c.sealedCard.MarshalBinary()
	if knowsZip && c == (keyedCard{}) {
		data = append(data, 0)
	}
	return data, err
}

func TestAFixThatFollowsARollbackMovesATrustedValueToANewKey(t *testing.T) {
	defer func() { cardKeys = []byte{1} }()
	cardKeys = []byte{1}
	card := keyedCard{sealedCard{"4111"}}
	ctx, cards := afterARebuild(t, card, state.TrustMethods[keyedCard]())
	cardKeys = []byte{2, 1}
	must.Pass(t, cards.Put(ctx, "k", card))
	cardKeys = []byte{2}
	expect(ctx, t, cards, card)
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
