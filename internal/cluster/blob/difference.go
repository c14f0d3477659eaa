package blob

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"math/bits"
)

// A change to a program moves most of its code and data, and so alters the addresses in them by a few constants. Exact
// matches are therefore short. A difference instead has long runs that only resemble the base, as bsdiff's has.
//
// It is a series of steps. Each has three uvarints: the size of its fresh bytes, the size of its run, and where in the
// base the run begins. The fresh bytes follow, and then what must be added to each 64-bit word of the run, which is mostly 0.

const (
	word = 8
	// A run is found by an exact match of anchorSize bytes, of which the base has one at each multiple of that.
	anchorSize = 2 * word
	// It goes on while at most half of each stride differs.
	stride = 4 * word
	// After so many bytes with no match the search leaps, by a distance that still meets every alignment.
	leapAfter, leap = 1 << 10, anchorSize + 1
)

var le = binary.LittleEndian

// anchors finds places in a base by their bytes.
type anchors struct {
	base   []byte
	places []uint32
}

func newAnchors(base []byte) anchors {
	a := anchors{base, make([]uint32, 1<<bits.Len(uint(len(base)/anchorSize)))}
	for at := 0; at+anchorSize <= len(base); at += anchorSize {
		*a.slot(base[at:]) = uint32(at)
	}
	return a
}

func (a anchors) slot(b []byte) *uint32 {
	const odd = 0x9e3779b97f4a7c15
	hash := (bits.RotateLeft64(le.Uint64(b)*odd, 32) ^ le.Uint64(b[word:])) * odd
	return &a.places[hash>>32&uint64(len(a.places)-1)]
}

func (a anchors) matches(b []byte, at int) bool {
	return at+stride <= len(a.base) && [anchorSize]byte(b) == [anchorSize]byte(a.base[at:])
}

// next returns how many bytes of b precede its first run, and where that lies in the base.
// It prefers to go on from where the last run ended.
func (a anchors) next(b []byte, ended int) (fresh, from int) {
	for ; fresh+stride <= len(b); fresh++ {
		if a.matches(b[fresh:], ended+fresh) {
			return fresh, ended + fresh
		}
		if from = int(*a.slot(b[fresh:])); a.matches(b[fresh:], from) {
			return fresh, from
		}
		if fresh >= leapAfter {
			fresh += leap - 1
		}
	}
	return len(b), 0
}

// resemblance returns for how many bytes b resembles base.
func resemblance(b, base []byte) (n int) {
	for ; n+stride <= min(len(b), len(base)); n += stride {
		const low = 0x7f7f7f7f7f7f7f7f
		differing := 0
		for i := n; i < n+stride; i += word {
			x := le.Uint64(b[i:]) ^ le.Uint64(base[i:])
			differing += bits.OnesCount64((x&low + low | x) &^ low)
		}
		if differing > stride/2 {
			break
		}
	}
	return n
}

// writeDifference writes what turns base into b, and overwrites b.
func writeDifference(w io.Writer, base, b []byte) error {
	a, out := newAnchors(base), bufio.NewWriterSize(w, piece)
	for ended := 0; len(b) > 0; {
		fresh, from := a.next(b, ended)
		run := resemblance(b[fresh:], base[from:])
		for i := 0; i < run; i += word {
			le.PutUint64(b[fresh+i:], le.Uint64(b[fresh+i:])-le.Uint64(base[from+i:]))
		}
		head := out.AvailableBuffer()
		for _, n := range [...]int{fresh, run, from} {
			head = binary.AppendUvarint(head, uint64(n))
		}
		_, _ = out.Write(head) // The next write has the same error.
		if _, err := out.Write(b[:fresh+run]); err != nil {
			return err
		}
		b, ended = b[fresh+run:], from+run
	}
	return out.Flush()
}

var errBadDifference = errors.New("the difference is malformed")

// A patcher reads what a difference makes of a base.
type patcher struct {
	difference *bufio.Reader
	base       io.ReaderAt
	// These are what is left of the present step.
	fresh, run, from int64
	// ready is the part of room that has yet to be read.
	ready     []byte
	room, old [piece / 2]byte
}

func newPatcher(difference io.Reader, base io.ReaderAt) *patcher {
	return &patcher{difference: bufio.NewReader(difference), base: base}
}

func (p *patcher) Read(b []byte) (n int, err error) {
	// Steps are often short, and the caller writes what it gets to a file.
	for n < len(b) && err == nil {
		if len(p.ready) == 0 {
			err = p.advance()
		}
		copied := copy(b[n:], p.ready)
		n, p.ready = n+copied, p.ready[copied:]
	}
	return n, err
}

// advance makes more bytes ready. Damage only yields other bytes, or fewer, which their hash reveals.
func (p *patcher) advance() error {
	if p.fresh+p.run == 0 {
		for _, field := range [...]*int64{&p.fresh, &p.run, &p.from} {
			n, err := binary.ReadUvarint(p.difference)
			if err != nil {
				return err
			}
			*field = int64(min(n, MaxSize))
		}
		if p.fresh+p.run == 0 || p.run%word != 0 {
			return errBadDifference
		}
	}
	left, inRun := &p.fresh, p.fresh == 0
	if inRun {
		left = &p.run
	}
	b := p.room[:min(*left, int64(len(p.room)))]
	if _, err := io.ReadFull(p.difference, b); err != nil {
		return err
	}
	if inRun {
		if n, err := p.base.ReadAt(p.old[:len(b)], p.from); n < len(b) {
			return err
		}
		for i := 0; i < len(b); i += word {
			le.PutUint64(b[i:], le.Uint64(b[i:])+le.Uint64(p.old[i:]))
		}
		p.from += int64(len(b))
	}
	*left, p.ready = *left-int64(len(b)), b
	return nil
}
