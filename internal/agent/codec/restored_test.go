package codec_test

import (
	"fmt"
	"math/big"
	"strings"
	"testing"
)

type coin struct{ code string }

var coins = map[string]*coin{"USD": {"USD"}}

func parseSum(text []byte, cents *big.Int) (*coin, error) {
	code, digits, _ := strings.Cut(string(text), " ")
	return coins[code], cents.UnmarshalText([]byte(digits))
}

// A notedSum's methods restore its coin, and lose its note.
type notedSum struct {
	cents big.Int
	coin  *coin
	note  string
}

func (s notedSum) MarshalText() ([]byte, error) {
	return fmt.Append(nil, s.coin.code, " ", &s.cents), nil
}

func (s *notedSum) UnmarshalText(text []byte) (err error) {
	s.coin, err = parseSum(text, &s.cents)
	return err
}

type embeddingSum struct {
	big.Int
	coin *coin
}

func (s embeddingSum) MarshalText() ([]byte, error) {
	return fmt.Append(nil, s.coin.code, " ", &s.Int), nil
}

func (s *embeddingSum) UnmarshalText(text []byte) (err error) {
	s.coin, err = parseSum(text, &s.Int)
	return err
}

func TestAValueKeepsThePointersThatItsMethodsRestore(t *testing.T) {
	paidOff, dollar := big.NewInt(500), coins["USD"]
	for _, sent := range []notedSum{{*paidOff.Sub(paidOff, paidOff), dollar, ""}, {*big.NewInt(7), dollar, "rent"}} {
		for _, got := range bothWays(t, sent) {
			if got.coin != dollar || got.cents.Cmp(&sent.cents) != 0 || got.note != sent.note {
				t.Errorf("sent %#v, got %#v", sent, got)
			}
		}
	}
	for _, got := range bothWays(t, embeddingSum{*big.NewInt(7), dollar}) {
		if got.coin != dollar || got.Int64() != 7 {
			t.Errorf("got %#v", got)
		}
	}
}

func TestAStructThatEmbedsAPointerWithMethodsTravels(t *testing.T) {
	type sum struct {
		*big.Int
		coin *coin
	}
	for _, got := range bothWays(t, sum{big.NewInt(7), coins["USD"]}) {
		if got.Int64() != 7 || got.coin.code != "USD" {
			t.Errorf("got %#v", got)
		}
	}
}
