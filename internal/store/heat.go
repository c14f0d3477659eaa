package store

import (
	"context"
	"errors"
	"sync"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// A slotCount exists only while an operator asks which slots are hot, so operations pay nothing at other times.
type slotCount struct {
	mu         sync.Mutex
	operations int
	slots      map[int]manage.HotSlot
}

func (c *slotCount) add(key kv.Key) {
	if c == nil {
		return
	}
	slot := key.Slot()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.operations++
	c.slots[slot] = manage.HotSlot{Slot: slot, Operations: c.slots[slot].Operations + 1, Space: []byte(key.Space), Name: []byte(key.Name)}
}

// heat serves kv.OpHeat.
func (s *server) heat(ctx context.Context, _ struct{}) (manage.Heat, error) {
	count := &slotCount{slots: map[int]manage.HotSlot{}}
	if !s.counting.CompareAndSwap(nil, count) {
		return manage.Heat{}, errors.New("it is counting for another command")
	}
	sleep.For(ctx, manage.HeatPeriod)
	s.counting.Store(nil)
	count.mu.Lock()
	defer count.mu.Unlock()
	return manage.Heat{Operations: count.operations, Hottest: manage.Hottest(count.slots)}, ctx.Err()
}
