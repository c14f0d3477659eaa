package rpc

import (
	"bytes"
	"slices"
	"testing"
)

func TestBlockedSendersAreWokenOnlyWhenTheirMessageIsQueued(t *testing.T) {
	line := blockedSenders{limit: bulkLimit}
	var all []*blocked
	for id, frames := range []int{framesPerTurn + 1, 2, 1} {
		size := frames * maxPayload
		b := &blocked{outgoing: outgoing{header: header{id: uint32(id)}, rest: make([]byte, size), size: size}, done: make(chan struct{})}
		line.waiting.PushBack(b)
		all = append(all, b)
	}
	var order []uint32
	for batch := uint64(1); line.waiting.Len() > 0; batch++ {
		frames := frameReader{from: bytes.NewReader(line.fill(nil, batch))}
		for h, _, err := frames.next(); err == nil; h, _, err = frames.next() {
			order = append(order, h.id)
			if h.flags&flagMore == 0 && all[h.id].batch != batch {
				t.Errorf("sender %d was told batch %d, not %d", h.id, all[h.id].batch, batch)
			}
		}
		woken := 0
		for _, b := range all {
			select {
			case <-b.done:
				woken++
			default:
			}
		}
		if woken != len(all)-line.waiting.Len() {
			t.Errorf("after batch %d, %d are woken and %d wait", batch, woken, line.waiting.Len())
		}
	}
	if want := append(make([]uint32, framesPerTurn), 1, 1, 2, 0); !slices.Equal(order, want) {
		t.Errorf("the frames were of messages %v, want %v", order, want)
	}
}
