package synth

import (
	"fmt"
	"strconv"
)

// Item is 32 bytes of payload.
type Item struct {
	Number int64
	Ratio  float64
	Text   string
}

// ItemBytes is the size that a workload counts for each Item.
const ItemBytes = 32

const digits = "0123456789abcdef"

// item takes its text from a constant, so that a payload is one allocation.
func item(key int64, i int) Item {
	n := key + int64(i)
	return Item{Number: n, Ratio: float64(n) / 2, Text: (digits + digits)[n&15:][:16]}
}

func fill(items int, key int64) []Item {
	if items == 0 {
		return nil
	}
	payload := make([]Item, items)
	for i := range payload {
		payload[i] = item(key, i)
	}
	return payload
}

func verify(payload []Item, items int, key int64) error {
	if len(payload) != items {
		return fmt.Errorf("corrupt payload for key %d: %d items, not %d", key, len(payload), items)
	}
	if items > 0 && payload[items-1] != item(key, items-1) {
		return fmt.Errorf("corrupt payload for key %d: it ends with %v", key, payload[items-1])
	}
	return nil
}

// hash is the state of 64-bit FNV-1a, so a digest needs no text to be built.
type hash uint64

const (
	basis hash = 0xcbf29ce484222325
	prime hash = 0x100000001b3
)

func (h hash) text(s string) hash {
	for i := range len(s) {
		h = (h ^ hash(s[i])) * prime
	}
	return h
}

func (h hash) number(n int64) hash {
	var buffer [20]byte
	for _, b := range strconv.AppendInt(buffer[:0], n, 10) {
		h = (h ^ hash(b)) * prime
	}
	return h
}

func (h hash) hex(n uint64) hash {
	for shift := 60; shift >= 0; shift -= 4 {
		h = (h ^ hash(digits[n>>shift&15])) * prime
	}
	return h
}
