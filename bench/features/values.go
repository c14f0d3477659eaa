package main

import (
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

// sizes are about the bytes of a payload.
var sizes = []int{0, 300, 30_000, 1_000_000, 10 << 20}

var noise = randomBytes(64 << 10)

func randomBytes(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b) // never fails
	return b
}

func digest(r io.Reader, readSize int) []byte {
	sum := crc32.NewIEEE()
	_, _ = io.CopyBuffer(sum, r, make([]byte, readSize)) // a part has another sum
	return sum.Sum(nil)
}

// word has 3 to 45 bytes, and differs for each i.
func word(i int) string { return fmt.Sprintf("%0*d", 3+i*7%43, i) }

type line struct {
	Item  string
	Count int32
	Price float64
}

// order has about 300 bytes, of everything.
type order struct {
	ID     string
	Placed time.Time
	Paid   bool
	Gift   *line
	Lines  []line
	Tags   map[string]string
}

func lineOf(i int) *line { return &line{word(i), int32(i), float64(i) / 4} }

func orderOf(i int) order {
	return order{
		word(i), time.Unix(int64(i), 0).UTC(), i%2 == 0, lineOf(i),
		[]line{*lineOf(i + 1), *lineOf(i + 2), *lineOf(i + 3)}, map[string]string{"to": word(i + 4), "from": word(i + 5), "by": word(i + 6)},
	}
}

// sliceOf and mapOf return makers of values from parts of about that many bytes.
func sliceOf[E any](bytes int, part func(int) E) func(size int) []E {
	return func(size int) []E {
		s := make([]E, size/bytes)
		for i := range s {
			s[i] = part(i)
		}
		return s
	}
}

func mapOf[E any](bytes int, part func(int) E) func(size int) map[string]E {
	return func(size int) map[string]E {
		m := map[string]E{}
		for i := range size / bytes {
			m[word(i)] = part(i)
		}
		return m
	}
}

// The copies below are what a programmer would write.

func copyLine(l *line) *line { return new(*l) }

func copySlice[E any](part func(E) E) func([]E) []E {
	return func(s []E) []E {
		c := make([]E, len(s))
		for i, e := range s {
			c[i] = part(e)
		}
		return c
	}
}

func copyLines(m map[string]*line) map[string]*line {
	c := make(map[string]*line, len(m))
	for key, l := range m {
		c[key] = copyLine(l)
	}
	return c
}

func copyOrder(o order) order {
	o.Gift, o.Lines, o.Tags = copyLine(o.Gift), slices.Clone(o.Lines), maps.Clone(o.Tags)
	return o
}
