package statedb

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/replica/frame"
)

func options(fs vfs.FS) Options {
	return Options{FS: fs, Dir: "/state", Staging: "/staging", MemtableBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)}
}

func open(tb testing.TB, fs vfs.FS) *DB {
	db, _, err := Open(options(fs))
	must.Pass(tb, err)
	tb.Cleanup(func() { must.Pass(tb, db.Close()) })
	return db
}

// fill commits count keys with the given prefix, as the state at index.
func fill(tb testing.TB, db *DB, prefix string, count int, index uint64) {
	batch := db.NewBatch()
	for i := range count {
		must.Pass(tb, batch.Set(fmt.Append([]byte(prefix), i), bytes.Repeat([]byte{byte(i)}, i%200), nil))
	}
	must.Pass(tb, Commit(batch, consensus.Genesis(7, index, []string{"a"})))
}

func dump(tb testing.TB, db *DB) []byte {
	view, err := db.View()
	must.Pass(tb, err)
	defer view.Close()
	var out bytes.Buffer
	must.Pass(tb, view.Copy(&out))
	return out.Bytes()
}

// The power fails before each write of an installation in turn.
func TestInstallIsAtomic(t *testing.T) {
	source := open(t, vfs.NewMem())
	fill(t, source, "new", 2000, 9)
	after := dump(t, source)

	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	var mu sync.Mutex
	var installing bool
	var crashes []*vfs.MemFS
	db := open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if installing && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
		}
		return nil
	})))
	fill(t, db, "\x00old", 100, 3)
	must.Pass(t, db.Flush())
	flushed := dump(t, db)
	fill(t, db, "unflushed", 100, 4)
	before := dump(t, db)
	record := func(on bool) { mu.Lock(); installing = on; mu.Unlock() }

	record(true)
	staged, err := db.Stage(bytes.NewReader(after))
	must.Pass(t, err)
	must.Pass(t, staged.Install(staged.Checkpoint))
	record(false)
	if !bytes.Equal(dump(t, open(t, disk.CrashClone(vfs.CrashCloneCfg{}))), after) || !bytes.Equal(dump(t, db), after) {
		t.Fatal("the installed state is not the copy, or is not durable")
	}
	for i, crashed := range crashes {
		got := dump(t, open(t, crashed))
		if !bytes.Equal(got, flushed) && !bytes.Equal(got, before) && !bytes.Equal(got, after) {
			t.Errorf("a crash at write %d of %d left a mixture", i, len(crashes))
		}
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	disk := vfs.NewCrashableMem()
	db := open(t, disk)
	batch := db.NewBatch()
	must.Pass(t, batch.Set(checkpointKey, []byte{format + 1}, nil))
	must.Pass(t, db.Apply(batch, pebble.NoSync))
	must.Pass(t, db.Flush())
	if _, _, err := Open(options(disk.CrashClone(vfs.CrashCloneCfg{}))); err == nil || !strings.Contains(err.Error(), "newer Placewell") {
		t.Fatalf("got %v", err)
	}
}

func TestEveryDamagedByteIsNoticed(t *testing.T) {
	db := open(t, vfs.NewMem())
	fill(t, db, "k", 10, 1)
	whole, ignore := dump(t, db), func(_, _ []byte) error { return nil }
	for i := range whole {
		flipped := bytes.Clone(whole)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{flipped, whole[:i]} {
			if _, err := ReadCopy(bytes.NewReader(damaged), ignore); err == nil {
				t.Fatalf("damage at byte %d passed", i)
			}
		}
	}
}

// FuzzReadCopy gives the parser raw bytes, and bytes behind valid checksums.
func FuzzReadCopy(f *testing.F) {
	f.Add(encodeCheckpoint(consensus.Genesis(7, 1, []string{"a"})), []byte("\x01a\x01x\x01b\x00"))
	f.Fuzz(func(t *testing.T, checkpoint, chunk []byte) {
		framed := []byte(magic)
		for number, payload := range [][]byte{checkpoint, chunk, nil} {
			framed = frame.Append(framed, uint64(number), func(b []byte) []byte { return append(b, payload...) })
		}
		for _, data := range [][]byte{framed, append([]byte(magic), chunk...)} {
			var previous string
			_, _ = ReadCopy(bytes.NewReader(data), func(key, _ []byte) error {
				if string(key) <= previous || key[0] == Reserved {
					t.Fatalf("key %q passed after %q", key, previous)
				}
				previous = string(key)
				return nil
			})
		}
	})
}
