package kv

import "strings"

// PinnedPrefix begins the name of each pinned space. There the first two bytes of a name
// are its slot, so that rows which must change together can share one. It is part of the stored format.
const PinnedPrefix = "@"

// pinSize is the length of the slot at the front of a pinned name.
const pinSize = 2

// Pin returns the key of a pinned space that lies in the given slot.
func Pin(space string, slot int, rest string) Key {
	return Key{Space: space, Name: string([]byte{byte(slot >> 8), byte(slot)}) + rest}
}

// Unpinned returns the name of a pinned key without its slot.
func (k Key) Unpinned() string { return k.Name[min(len(k.Name), pinSize):] }

// Pinned reports whether k's space is pinned.
func (k Key) Pinned() bool { return strings.HasPrefix(k.Space, PinnedPrefix) }

// Slot returns the slot that holds k.
func (k Key) Slot() int {
	if k.Pinned() && len(k.Name) >= pinSize {
		return int(k.Name[0])<<8 | int(k.Name[1])
	}
	return Slot(k.Name)
}

// Key returns the key of one of p's entries.
func (p *Page) Key(e Entry) Key { return Key{Space: p.Next.From.Space, Name: e.Name} }
