package spool

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/base/diskspace"
	"github.com/placewell/placewell/internal/base/must"
)

const diskSize, piece = 10 << 20, 8 << 10

// smallDisk holds the files of its spools, and what others have stored.
type smallDisk struct {
	files  []*File
	others uint64
}

func (d *smallDisk) measure(string) (Disk, error) {
	free := diskSize - d.others
	for _, f := range d.files {
		free -= uint64(must.Get(f.file.Stat()).Size())
	}
	return Disk{Size: diskSize, Free: free}, nil
}

func (d *smallDisk) newSpool(t *testing.T) *Spool {
	t.Cleanup(func() {
		for len(d.files) > 0 {
			d.close(0)
		}
	})
	return &Spool{Dir: t.TempDir(), MaxFiles: 100, Measure: d.measure}
}

func (d *smallDisk) close(i int) {
	d.files[i].Close()
	d.files = slices.Delete(d.files, i, i+1)
}

// fill writes to a new file until that is refused, and returns its size.
func (d *smallDisk) fill(s *Spool, caller string) int64 {
	f := must.Get(s.Create(caller))
	d.files = append(d.files, f)
	for {
		if f.Append(make([]byte, piece)) != nil {
			return f.size
		}
	}
}

func TestEachGreedyCallerTakesAThirdOfWhatItFinds(t *testing.T) {
	d := new(smallDisk)
	s := d.newSpool(t)
	spare := must.Get(d.measure("")).spare()
	must.Pass(t, s.Check("a", spare/3))
	if err := s.Check("a", spare/3+1); !errors.Is(err, ErrTooLarge) {
		t.Errorf("a body that can never fit gave %v", err)
	}
	for i, want := range []int64{spare / 3, spare / 9, spare / 27} {
		if got := d.fill(s, fmt.Sprint(i)); got < want-2*piece || got > want+2*piece {
			t.Errorf("caller %d got %d bytes, want %d", i, got, want)
		}
	}
	if err := s.Check("0", piece); !errors.Is(err, ErrNoRoom) {
		t.Errorf("a second upload of the largest holder gave %v", err)
	}
}

// Several nodes may share a disk with a replica, and do not know of each other.
func TestNoUploadsTakeAReplicasReserve(t *testing.T) {
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 0))
		d := &smallDisk{others: random.Uint64N(diskSize * 7 / 10)}
		spools := []*Spool{d.newSpool(t), d.newSpool(t), d.newSpool(t)}
		for range 100 {
			if len(d.files) > 0 && random.IntN(3) == 0 {
				d.close(random.IntN(len(d.files)))
			}
			d.fill(spools[random.IntN(len(spools))], fmt.Sprint(random.IntN(20)))
			if free := must.Get(d.measure("")).Free; free < 2*diskspace.Reserve(diskSize) {
				t.Fatalf("with seed %d, only %d bytes are free", seed, free)
			}
		}
		for len(d.files) > 0 {
			d.close(0)
		}
		for _, s := range spools {
			if s.total != (holding{}) || len(s.callers) > 0 {
				t.Errorf("with seed %d, an empty spool counts %v and %v", seed, s.total, s.callers)
			}
		}
	}
}

func TestAFileHasItsBodyAndNoName(t *testing.T) {
	s := &Spool{Dir: t.TempDir(), MaxFiles: 2, Measure: Measure}
	f := must.Have(s.Create("a"))(t)
	defer f.Close()
	must.Pass(t, errors.Join(f.Append([]byte("one ")), f.Append([]byte("two"))))
	if body, names := must.Get(io.ReadAll(f.Reader())), must.Get(os.ReadDir(s.Dir)); string(body) != "one two" || len(names) > 0 {
		t.Errorf("it has %q, and its directory has %v", body, names)
	}
}
