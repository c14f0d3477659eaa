package travel

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

type cardholder struct {
	mu    sync.Mutex
	name  string
	cards map[int]*cardholder
}

func (c *cardholder) MarshalText() ([]byte, error) { return []byte(c.name), nil }

func (c *cardholder) UnmarshalText(text []byte) error {
	c.name = string(text)
	return nil
}

type declinedError struct{ Holders []*cardholder }

func (*declinedError) Error() string { return "declined" }

func TestCopyingAnErrorWaitsOnceForAllItsMutexes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cyclic := &cardholder{name: "ann", cards: map[int]*cardholder{}}
		cyclic.cards[1] = cyclic
		sent := &declinedError{[]*cardholder{cyclic}}
		for range 10 {
			held := &cardholder{cards: map[int]*cardholder{}}
			held.mu.Lock()
			sent.Holders = append(sent.Holders, held)
		}
		began := time.Now()
		got, ok := errors.AsType[*declinedError](Copy(sent))
		if waited := time.Since(began); !ok || len(got.Holders) != 11 || got.Holders[0].name != "ann" || waited > 2*lockPatience {
			t.Errorf("after %v it arrived as %#v", waited, got)
		}
	})
}
