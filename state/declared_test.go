package state_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

// cardKeys stands for a secret. A card is sealed with the first key, and opens with any.
var cardKeys []byte

type sealedCard struct{ number string }

func (c sealedCard) MarshalBinary() ([]byte, error) {
	return append([]byte{cardKeys[0]}, c.number...), nil
}

func (c *sealedCard) UnmarshalBinary(data []byte) error {
	if !slices.Contains(cardKeys, data[0]) {
		return errors.New("no key opens it")
	}
	c.number = string(data[1:])
	return nil
}

type understoodCard struct{ sealedCard }

func (understoodCard) Understands([]byte) bool { return true }

func TestAWriteOfATypeThatTheProgramVouchesForStoresTheBytesThatItWasGiven(t *testing.T) {
	card := sealedCard{"4111"}
	t.Run("trusted", func(t *testing.T) { rotateCardKey(t, card, state.TrustMethods[sealedCard]()) })
	t.Run("understood", func(t *testing.T) { rotateCardKey(t, understoodCard{card}) })
	t.Run("understood, as a map's key", func(t *testing.T) { rotateCardKey(t, map[understoodCard]int{{card}: 1}) })
}

// rotateCardKey stores a value again under a new key, and then reads it without the old one.
func rotateCardKey[T any](t *testing.T, value T, options ...state.Option) {
	cards, later := statetest.NewTable[T]("cards", options...), statetest.NewTable[T]("cards", options...)
	other := statetest.NewTable[int]("other")
	for name, version := range map[string]func(*statetest.Store) context.Context{
		"newest": func(s *statetest.Store) context.Context { return s.Deploy(cards).Context() },
		"draining": func(s *statetest.Store) context.Context {
			defer s.Deploy(later, other)
			return s.Deploy(cards).Context()
		},
		"rollback": func(s *statetest.Store) context.Context {
			s.Deploy(cards)
			s.Deploy(later, other)
			return s.Deploy(cards).Context()
		},
	} {
		t.Run(name, func(t *testing.T) {
			cardKeys = []byte{1}
			ctx := version(statetest.NewStore(t))
			must.Pass(t, cards.Put(ctx, "k", value))
			cardKeys = []byte{2, 1}
			must.Pass(t, cards.Put(ctx, "k", value))
			cardKeys = []byte{2}
			expect(ctx, t, cards, value)
		})
	}
}
