package wal

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/replica/frame"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func newDisk(t *testing.T) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	must.Pass(t, disk.MkdirAll("/log", 0o700))
	must.Pass(t, SyncDir(disk, "/"))
	return disk
}

func entries(first, count, term uint64, size int) (all []*pb.Entry) {
	for i := range count {
		all = append(all, &pb.Entry{Index: new(first + i), Term: new(term), Data: []byte(strings.Repeat(string(rune('a'+term%26)), size))})
	}
	return all
}

// holds reports whether got is want, less any entries through trimmed.
func holds(got, want Record, trimmed uint64) bool {
	after := func(r Record) []*pb.Entry {
		return slices.DeleteFunc(slices.Clone(r.Entries), func(e *pb.Entry) bool { return e.GetIndex() <= trimmed })
	}
	return got.Hard == want.Hard && slices.EqualFunc(after(got), after(want), func(a, b *pb.Entry) bool {
		return consensus.PositionOf(a) == consensus.PositionOf(b) && string(a.Data) == string(b.Data)
	})
}

// The power fails at a random file operation, and any part of what was not
// synced survives. The log must hold every finished append, and all or none of
// the one under way.
func TestPowerCuts(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		disk := newDisk(t)
		var done, attempted Record
		var trimmed, term uint64
		for range 10 {
			left := random.IntN(150)
			log, got, err := Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
				if left--; left < 0 {
					return errorfs.ErrInjected
				}
				return nil
			})), "/log", 8<<10, trimmed)
			if err != nil && left >= 0 {
				t.Fatalf("seed %d: %v", seed, err)
			}
			if err == nil && holds(got, attempted, trimmed) {
				done = attempted
			} else if err == nil && !holds(got, done, trimmed) {
				t.Fatalf("seed %d: the log has %+v and %d entries, want %+v", seed, got.Hard, len(got.Entries), done.Hard)
			}
			for err == nil {
				term++
				last := trimmed
				if n := len(done.Entries); n > 0 {
					last = done.Entries[n-1].GetIndex()
				}
				first := max(trimmed, last-min(last, random.Uint64N(2))) + 1
				r := Record{Hard: consensus.Hard{Term: term}, Entries: entries(first, 1+random.Uint64N(3), term, random.IntN(3000))}
				attempted = Record{Hard: r.Hard, Entries: consensus.Splice(slices.Clone(done.Entries), r.Entries)}
				if err = log.Append(r); err == nil {
					if done = attempted; log.Long(trimmed) {
						trimmed = first - 1
						err = log.Trim(trimmed)
					} else if random.IntN(4) == 0 {
						err = log.Prepare(t.Context())
					}
				}
			}
			disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random})
		}
	}
}

func TestOnlyAQuietLogIsTrimmedEarly(t *testing.T) {
	for gap, quiet := range map[time.Duration]bool{3 * time.Second: true, 100 * time.Millisecond: false} {
		bubble.Test(t, func(t *testing.T) {
			disk := newDisk(t)
			log, _, err := Open(disk, "/log", 16<<20, 0)
			must.Pass(t, err)
			const count = 300
			var trimmed uint64
			for i := range uint64(count) {
				time.Sleep(gap)
				must.Pass(t, log.Append(Record{Entries: entries(i+1, 1, 1, 100)}))
				if log.Long(trimmed) {
					trimmed = i
					must.Pass(t, log.Trim(trimmed))
				}
			}
			if !quiet && log.number != 1 {
				t.Errorf("a busy log went through %d files", log.number)
			}
			_, got, err := Open(disk, "/log", 16<<20, trimmed)
			must.Pass(t, err)
			if !holds(got, Record{Entries: entries(1, count, 1, 100)}, trimmed) || quiet && len(got.Entries) > 12 {
				t.Errorf("with an entry every %v, the log holds %d, trimmed through %d", gap, len(got.Entries), trimmed)
			}
		})
	}
}

func TestResetAndDamage(t *testing.T) {
	disk := newDisk(t)
	log, _, err := Open(disk, "/log", 100, 0)
	must.Pass(t, err)
	must.Pass(t, log.Append(Record{Entries: entries(1, 5, 1, 100)}))
	must.Pass(t, log.Append(Record{Reset: true}))
	_, got, err := Open(disk, "/log", 100, 0)
	if must.Pass(t, err); len(got.Entries) != 0 {
		t.Errorf("%d entries outlived a reset", len(got.Entries))
	}
	for offset, want := range map[int64]string{0: "newer Placewell", 100: "damaged at byte"} {
		damaged := disk.CrashClone(vfs.CrashCloneCfg{})
		file, err := damaged.OpenReadWrite(log.path(1), category)
		must.Pass(t, err)
		_, err = file.WriteAt([]byte("?"), offset)
		must.Pass(t, err)
		if _, _, err := Open(damaged, "/log", 100, 0); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("damage at %d gave %v", offset, err)
		}
	}
}

// Entries are replaced at random, within a segment and across segments.
func TestReadGivesTheLatestOfEachEntry(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(1, 0)), newDisk(t)
	log, _, err := Open(disk, "/log", 1<<10, 0)
	must.Pass(t, err)
	want := entries(1, 1, 1, 100)
	must.Pass(t, log.Append(Record{Entries: want}))
	for term := uint64(2); term < 200; term++ {
		more := entries(max(uint64(len(want))+1-min(uint64(len(want)), random.Uint64N(4)), 1), 1+random.Uint64N(5), term, 100)
		must.Pass(t, log.Append(Record{Entries: more}))
		want = consensus.Splice(want, more)
	}
	const trimmed = 50
	must.Pass(t, log.Trim(trimmed))
	if got, err := log.Read(1); got != nil || err != nil {
		t.Errorf("an entry that was trimmed gave %v, %v", got, err)
	}
	for i := trimmed; i < len(want); i++ {
		got := must.Have(log.Read(uint64(i + 1)))(t)
		if len(got) == 0 || !holds(Record{Entries: got}, Record{Entries: want[i:min(i+len(got), len(want))]}, 0) {
			t.Fatalf("from entry %d on, the log has %v", i+1, got)
		}
	}

	applied := uint64(len(want) - 5)
	_, got, err := Open(disk, "/log", 1<<10, applied)
	if must.Pass(t, err); !holds(got, Record{Entries: want}, applied) || len(got.Entries) > 60 {
		t.Errorf("a start loaded %d entries of %d", len(got.Entries), len(want))
	}
}

func FuzzSegment(f *testing.F) {
	payload := Record{Hard: consensus.Hard{Term: 2}, Entries: entries(3, 2, 2, 5)}.append(nil)
	f.Add(payload)
	f.Add(frame.Append(appendHeader(nil, 1, 0), 1, func(b []byte) []byte { return append(b, payload...) }))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, length, _, _ := parseSegment(data, 1); length > int64(len(data)) {
			t.Fatalf("%d of %d bytes are valid", length, len(data))
		}
		if r, err := parseRecord(data); err == nil {
			if again, err := parseRecord(r.append(nil)); err != nil || !holds(again, r, 0) {
				t.Fatalf("%+v came back as %+v, %v", r, again, err)
			}
		}
	})
}
