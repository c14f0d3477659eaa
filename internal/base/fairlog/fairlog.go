// Package fairlog keeps records in bounded memory, so that a flood of one kind pushes out
// only its own. Use it where the rare record is the one that will be looked for; a ring is
// simpler if the latest are enough.
//
// A record's kind is a path in a tree: its labels, and then the words of its text. Room is
// made by following the heaviest branch from the root, and dropping the oldest records there.
// So a flood whose text varies, as by naming a customer, still counts as one branch.
package fairlog

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/base/field"
)

const (
	// A kind has at most maxWords words. A branch divides by at most maxFanOut of them, and
	// all others share one twig.
	maxWords  = 24
	maxFanOut = 32
	maxWord   = 40
	// chunkBytes is about how much is dropped at a time.
	chunkBytes = 16 << 10
	// branchBytes is the memory of a branch without its records.
	branchBytes = 160
)

// Log is not safe for concurrent use. Its records lie in chunks without pointers, which cost
// the garbage collector nothing to scan.
type Log struct {
	CapacityBytes int
	root          branch
}

type branch struct {
	word string
	// bytes is the memory of the branch and all that grows from it.
	bytes  int
	twigs  []*branch
	chunks [][]byte // of its own records, oldest first
}

// Add copies a record into the log. The labels must come from a bounded set, but the text
// may be anything. Words with a digit in them do not count towards its kind.
func (l *Log) Add(record []byte, text string, labels ...string) {
	path := append(make([]*branch, 0, maxWords+8), &l.root)
	descend := func(word string, fanOut int) {
		twig, isNew := path[len(path)-1].twig(word, fanOut)
		if path = append(path, twig); isNew {
			grow(path, branchBytes)
		}
	}
	for _, label := range labels {
		descend(label, l.CapacityBytes)
	}
	for word := range Words(text) {
		descend(word, maxFanOut)
	}
	grow(path, path[len(path)-1].append(record))
	for l.root.bytes > max(l.CapacityBytes, 0) {
		l.root.drop()
	}
}

// Words yields the words by which a text is told from others.
func Words(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for left := maxWords; left > 0 && text != ""; {
			var word string
			if word, text, _ = strings.Cut(text, " "); word == "" || hasDigit(word) {
				continue
			}
			if left--; !yield(word[:min(len(word), maxWord)]) {
				return
			}
		}
	}
}

func hasDigit(word string) bool {
	return strings.ContainsFunc(word, func(r rune) bool { return '0' <= r && r <= '9' })
}

func grow(path []*branch, bytes int) {
	if bytes != 0 {
		for _, b := range path {
			b.bytes += bytes
		}
	}
}

func (b *branch) twig(word string, fanOut int) (_ *branch, isNew bool) {
	for _, twig := range b.twigs {
		if twig.word == word {
			return twig, false
		}
	}
	if len(b.twigs) >= fanOut && word != "" {
		return b.twig("", fanOut)
	}
	twig := &branch{word: strings.Clone(word)}
	b.twigs = append(b.twigs, twig)
	return twig, true
}

// append returns the memory that it took.
func (b *branch) append(record []byte) (bytes int) {
	const lengthBytes = 4
	size, last := len(record)+lengthBytes, len(b.chunks)-1
	if last < 0 || len(b.chunks[last])+size > cap(b.chunks[last]) {
		if bytes = size; last >= 0 {
			bytes = max(size, min(2*cap(b.chunks[last]), chunkBytes))
		}
		b.chunks, last = append(b.chunks, make([]byte, 0, bytes)), last+1
	}
	b.chunks[last] = field.AppendBytes(b.chunks[last], record)
	return bytes
}

// drop frees the oldest chunk of the heaviest kind, and any twigs that it leaves bare.
func (b *branch) drop() (freed int) {
	defer func() { b.bytes -= freed }()
	heaviest, own := -1, b.bytes-branchBytes
	for i, twig := range b.twigs {
		if own -= twig.bytes; heaviest < 0 || twig.bytes > b.twigs[heaviest].bytes {
			heaviest = i
		}
	}
	if len(b.chunks) > 0 && (heaviest < 0 || own >= b.twigs[heaviest].bytes) {
		freed, b.chunks[0] = cap(b.chunks[0]), nil
		b.chunks = b.chunks[1:]
		return freed
	}
	twig := b.twigs[heaviest]
	if freed = twig.drop(); len(twig.chunks)+len(twig.twigs) == 0 {
		b.twigs = slices.Delete(b.twigs, heaviest, heaviest+1)
		freed += branchBytes
	}
	return freed
}

// A Kind is the records that one kind had at some moment. It shares no mutable memory with
// its log, so it can be searched without holding up writers.
type Kind struct{ chunks [][]byte }

// Kinds returns every kind that has records, those with the fewest bytes first.
func (l *Log) Kinds() []Kind {
	kinds := l.root.collect(nil)
	slices.SortStableFunc(kinds, func(a, b Kind) int { return cmp.Compare(len(a.chunks), len(b.chunks)) })
	return kinds
}

func (b *branch) collect(kinds []Kind) []Kind {
	if len(b.chunks) > 0 {
		kinds = append(kinds, Kind{slices.Clone(b.chunks)})
	}
	for _, twig := range b.twigs {
		kinds = twig.collect(kinds)
	}
	return kinds
}

// Clear drops every record.
func (l *Log) Clear() { l.root = branch{} }

// Records yields the kind's records, oldest first. They must not be changed.
func (k Kind) Records(yield func([]byte) bool) {
	for _, chunk := range k.chunks {
		for in := field.Read(chunk); in.More(); {
			if !yield(in.Bytes()) {
				return
			}
		}
	}
}
