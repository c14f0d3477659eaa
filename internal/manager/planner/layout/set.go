package layout

import (
	"iter"
	"math/bits"
)

// MaxModules is the most modules that a program may have.
const MaxModules = 64 * len(Set{})

// Set is a set of module indexes. It is a value, and can be a map's key.
type Set [8]uint64

// SetOf returns the set of the given modules.
func SetOf(modules ...int) (s Set) {
	for _, m := range modules {
		s.Add(m)
	}
	return s
}

// Has reports whether m is in s.
func (s *Set) Has(m int) bool { return s[m>>6]&(1<<(m&63)) != 0 }

// Add puts m in s.
func (s *Set) Add(m int) { s[m>>6] |= 1 << (m & 63) }

// Remove takes m out of s.
func (s *Set) Remove(m int) { s[m>>6] &^= 1 << (m & 63) }

// Or returns the union of s and t.
func (s Set) Or(t Set) Set {
	for i := range s {
		s[i] |= t[i]
	}
	return s
}

// And returns the intersection of s and t.
func (s Set) And(t Set) Set {
	for i := range s {
		s[i] &= t[i]
	}
	return s
}

// Minus returns s without the members of t.
func (s Set) Minus(t Set) Set {
	for i := range s {
		s[i] &^= t[i]
	}
	return s
}

// Empty reports whether s has no members.
func (s Set) Empty() bool { return s[0]|s[1]|s[2]|s[3]|s[4]|s[5]|s[6]|s[7] == 0 }

// Len returns the number of members.
func (s Set) Len() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

// All yields the members in rising order.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(i<<6 + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

// List returns the members in rising order.
func (s Set) List() []int {
	list := make([]int, 0, s.Len())
	for m := range s.All() {
		list = append(list, m)
	}
	return list
}
