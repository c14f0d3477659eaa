package embedded

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/replica/statedb"
	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
)

// Group returns the engine's replica, whose files and commands a continuous backup takes.
func (e *Engine) Group() *replica.Group { return e.group }

// A Logged is a command as the log has it. Its bytes refer to that.
type Logged struct {
	base, stamp, fresh, rows []byte
	drop                     keyRange
}

// ParseCommand reverses command.encode.
func ParseCommand(encoded []byte) (Logged, error) {
	in := field.Read(encoded)
	format := in.Uint()
	if format == 0 || format > kv.RowFormat {
		return Logged{}, fmt.Errorf("it has format %d, and this program knows only up to %d", format, kv.RowFormat)
	}
	c := Logged{base: in.Bytes(), stamp: in.Bytes(), drop: keyRange{string(in.Bytes()), string(in.Bytes())}}
	if format >= newRowsFormat {
		c.fresh = in.Bytes()
	}
	c.rows = in.Rest()
	return c, in.End()
}

// Rows yields the rows that the command writes. A nil value deletes its key.
func (c Logged) Rows(yield func(key, value []byte) bool) {
	for in := field.Read(c.rows); in.More(); {
		if !yield(in.Bytes(), in.Bytes()) {
			return
		}
	}
}

// An Offline is a copy of a shard's files that no group uses, as a restore prepares it. It
// is an engine.Txn that can commit any number of times. Nothing in it is durable.
type Offline struct {
	db    *statedb.DB
	stamp []byte
	clock uint64
	// sound ends when a flush or a compaction fails. Pebble would try that again without end, while commits wait.
	sound context.Context
}

// OpenOffline opens a copy in dir. Fill may put files in the directory that it is given, or leave the copy empty.
func OpenOffline(dir string, fill func(files string) error) (*Offline, error) {
	return openOffline(vfs.Default, dir, fill)
}

func openOffline(disk vfs.FS, dir string, fill func(files string) error) (o *Offline, err error) {
	if err := os.MkdirAll(statedb.FilesIn(dir), 0o700); err != nil {
		return nil, err
	}
	if err := fill(statedb.FilesIn(dir)); err != nil {
		return nil, err
	}
	sound, fail := context.WithCancelCause(context.Background())
	o = &Offline{clock: rand.Uint64(), sound: sound}
	disk = vfs.OnDiskFull(disk, func() { fail(fmt.Errorf("%s: %w", dir, syscall.ENOSPC)) })
	o.db, _, err = statedb.Open(statedb.Options{
		FS: disk, Dir: dir, CacheBytes: generationBytes, MemtableBytes: generationBytes, Logger: slog.New(slog.DiscardHandler), Failed: fail, Damaged: fail,
	})
	if err != nil {
		return nil, err
	}
	if o.stamp, err = readRow(o.db.DB, []byte(stampKey)); err != nil {
		return nil, errors.Join(err, o.Close())
	}
	return o, nil
}

// Replay applies the commands as a replica would, so it passes over those that the copy has already. It stops
// before one that would be applied and for which beyond is true, and reports whether it met one.
func (o *Offline) Replay(commands [][]byte, beyond func(Logged) bool) (met bool, _ error) {
	effects := newGeneration()
	for _, encoded := range commands {
		c, err := ParseCommand(encoded)
		if err != nil {
			return false, fmt.Errorf("a command: %w", err)
		}
		if !bytes.Equal(c.base, o.stamp) {
			continue
		}
		if met = beyond(c); met {
			break
		}
		if err := effects.add(c.rows, c.fresh, c.drop); err != nil {
			return false, err
		}
		o.stamp = bytes.Clone(c.stamp)
	}
	return met, o.store(effects)
}

func (o *Offline) store(effects *generation) error {
	if err := context.Cause(o.sound); err != nil {
		return err
	}
	stored := make(chan error, 1)
	go func() { stored <- o.write(effects) }()
	select {
	case err := <-stored:
		return err
	case <-o.sound.Done():
		return context.Cause(o.sound)
	}
}

func (o *Offline) write(effects *generation) error {
	batch := o.db.NewBatchWithSize(effects.batchSize())
	defer batch.Close()
	if err := effects.write(batch, func() {}); err != nil {
		return err
	}
	return statedb.Commit(batch, replica.Unattached())
}

// Get implements engine.Reader.
func (o *Offline) Get(keys []string) ([][]byte, error) {
	rows, err := o.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return nil, err
	}
	values := make([][]byte, len(keys))
	for i := 0; i < len(keys) && err == nil; i++ {
		err = lookup{key: []byte(keys[i]), value: &values[i]}.in(rows)
	}
	return values, errors.Join(err, rows.Close())
}

// Range implements engine.Reader.
func (o *Offline) Range(from, to string, limit, size int) (found []engine.Row, _ error) {
	rows, err := o.db.NewIter(&pebble.IterOptions{UpperBound: []byte(to)})
	if err != nil {
		return nil, err
	}
	for more := rows.SeekGE([]byte(from)); more && len(found) < limit && size > 0; more = rows.Next() {
		found = append(found, engine.Row{Key: string(rows.Key()), Value: bytes.Clone(rows.Value())})
		size -= len(rows.Value())
	}
	return found, rows.Close()
}

// Clock implements engine.Txn. The copy's time stands still.
func (o *Offline) Clock() engine.Reading { return engine.Reading{Clock: o.clock} }

// Full implements engine.Txn.
func (*Offline) Full() bool { return false }

// Abort implements engine.Txn.
func (*Offline) Abort() {}

// Commit implements engine.Txn. It calls done before it returns.
func (o *Offline) Commit(changes engine.Changes, done func(error)) {
	next := command{base: o.stamp, stamp: o.stamp, Changes: changes}
	_, err := o.Replay([][]byte{next.encode()}, func(Logged) bool { return false })
	done(err)
}

// Send writes the copy as replica.Operator.FormFrom reads it. It must have had a commit.
func (o *Offline) Send(w io.Writer) error {
	view, err := o.db.View()
	if err != nil {
		return err
	}
	return errors.Join(view.Copy(w), view.Close())
}

// Close leaves the files for the caller to delete.
func (o *Offline) Close() (err error) {
	if o.sound.Err() == nil { // Otherwise a commit may be waiting for room, and closing would wait for that.
		err = o.db.Close()
	}
	return err
}
