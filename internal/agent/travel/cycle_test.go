package travel

import (
	"cmp"
	"errors"
	"slices"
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

func TestCopyingAnErrorDoesNotWaitForItsOwnHold(t *testing.T) {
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
		if waited := time.Since(began); !ok || len(got.Holders) != 11 || got.Holders[0].name != "ann" || waited > 11*lockPatience {
			t.Errorf("after %v it arrived as %#v", waited, got)
		}
	})
}

func TestAnErrorWithManyBusyMutexesArrivesRightOrNotAtAll(t *testing.T) {
	for count, arrives := range map[int]int{5: 5, 100: 0} {
		synctest.Test(t, func(t *testing.T) {
			sent := new(declinedError)
			var writers sync.WaitGroup
			for i := range count {
				busy := &cardholder{name: "torn", cards: map[int]*cardholder{}}
				busy.mu.Lock()
				writers.Go(func() {
					time.Sleep(time.Duration(i+1) * lockPatience / 2)
					busy.name = "whole"
					busy.mu.Unlock()
				})
				sent.Holders = append(sent.Holders, busy)
			}
			got, _ := errors.AsType[*declinedError](Copy(sent))
			writers.Wait()
			if got = cmp.Or(got, new(declinedError)); len(got.Holders) != arrives || slices.ContainsFunc(got.Holders, func(c *cardholder) bool { return c.name != "whole" }) {
				t.Errorf("of %d, %d arrived, or one was torn", count, len(got.Holders))
			}
		})
	}
}
