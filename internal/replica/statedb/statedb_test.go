package statedb

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/replica/frame"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func options(fs vfs.FS) Options {
	return Options{FS: fs, Dir: "/", MemtableBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)}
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
	t.Run("records", func(t *testing.T) {
		testInstall(t, func(source, db *DB) {
			staged, err := db.Stage(bytes.NewReader(dump(t, source)))
			must.Pass(t, err)
			must.Pass(t, staged.Install(staged.Checkpoint))
		})
	})
	t.Run("files", func(t *testing.T) {
		testInstall(t, func(source, db *DB) {
			l := Listing{FileSet: must.Have(source.Export(t.Context()))(t)}
			must.Pass(t, db.Begin(l))
			must.Pass(t, fetch(source, db, l))
			if at := must.Have(db.Received(l))(t); at.Index != 9 {
				t.Errorf("the copy is at %+v", at)
			}
			must.Pass(t, db.InstallIncoming(l))
		})
	})
}

func fetch(source, db *DB, l Listing) (err error) {
	for name := range l.Sizes {
		err = errors.Join(err, db.ReceiveFile(l, name, func(w io.Writer, offset int64) error { return source.SendFile(w, l.FileSet, name, offset) }))
	}
	return err
}

func TestAPartThatAPowerCutDamagedIsFetchedAgain(t *testing.T) {
	source, db := open(t, vfs.NewMem()), open(t, vfs.NewMem())
	fill(t, source, "new", 2000, 9)
	l := Listing{FileSet: must.Have(source.Export(t.Context()))(t)}
	must.Pass(t, db.Begin(l))
	for name := range l.Sizes {
		_ = db.ReceiveFile(l, name, func(w io.Writer, _ int64) error {
			must.Get(w.Write(make([]byte, l.Sizes[name]/2)))
			return io.ErrUnexpectedEOF
		})
	}
	if err := fetch(source, db, l); !errors.Is(err, ErrDamaged) {
		t.Fatalf("a table that begins with zeros gave %v", err)
	}
	must.Pass(t, fetch(source, db, l))
	must.Pass(t, db.InstallIncoming(l))
	if !bytes.Equal(dump(t, db), dump(t, source)) {
		t.Error("the installed state is not the copy")
	}
}

func TestAnInstallationWaitsForReaders(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		source, db := open(t, vfs.NewMem()), open(t, vfs.NewMem())
		fill(t, source, "new", 10, 9)
		fill(t, db, "old", 10, 3)
		before := dump(t, db)
		l := Listing{FileSet: must.Have(source.Export(t.Context()))(t)}
		must.Pass(t, errors.Join(db.Begin(l), fetch(source, db, l)))
		view, installed := must.Have(db.View())(t), make(chan error, 1)
		go func() { installed <- db.InstallIncoming(l) }()
		synctest.Wait()
		if len(installed) > 0 || !bytes.Equal(dump(t, db), before) {
			t.Error("the state was replaced under a reader")
		}
		must.Pass(t, errors.Join(view.Close(), <-installed))
	})
}

func TestAListingNamesOnlyItsOwnFiles(t *testing.T) {
	db := open(t, vfs.NewMem())
	for _, set := range []FileSet{{ID: ".."}, {ID: ""}, {"id", map[string]int64{"../../state/x": 1}}, {"id", map[string]int64{"a/b": 1}}} {
		if db.Begin(Listing{FileSet: set}) == nil {
			t.Errorf("%v passed", set)
		}
	}
}

func testInstall(t *testing.T, install func(source, db *DB)) {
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
	must.Pass(t, db.Flush(t.Context()))
	flushed := dump(t, db)
	fill(t, db, "unflushed", 100, 4)
	before := dump(t, db)
	record := func(on bool) { mu.Lock(); installing = on; mu.Unlock() }

	record(true)
	install(source, db)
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
	must.Pass(t, db.Flush(t.Context()))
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
