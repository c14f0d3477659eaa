package table

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// An import is made by a process of the serving version, through the code of Put. So schemas, indexes, erasures,
// expiry, limits and the store's floor apply to it as they do to any write.

// ImportService is offered to admins by each process.
const ImportService = "import"

const (
	// OpImport checks or loads some lines. Its own error concerns no one line. Unless that is a refusal, writes may still be on their way.
	OpImport = rpc.Op[ImportBatch, ImportResult](2)
	// OpImportUnheld is what v0.9.0 asked in its place, for writes that nobody could stop.
	OpImportUnheld = rpc.Op[ImportBatch, ImportResult](1)
)

// importers is how many lines are under way at once, so that requests are not crowded out.
const importers = 128

// An ImportBatch is some lines of what `placewell export` writes. No two have the same key.
type ImportBatch struct {
	Table string
	Lines [][]byte
	// Holder is that of the writes, as in kv.Write, or 0 if the lines are only to be checked.
	Holder uint64
	// Replace allows a line to differ from the record that is there.
	Replace bool
	// Ignore has the paths of undeclared fields to leave out.
	Ignore []string
}

func (b *ImportBatch) writes() bool { return b.Holder != 0 }

// An ImportResult has one ImportedLine for each line.
type ImportResult struct{ Lines []ImportedLine }

// An ImportedLine says what became of a line, or would.
type ImportedLine struct {
	_ struct{} `cbor:",toarray"`
	// Key is nil if the line has none that can be read.
	Key    []byte
	Effect ImportEffect
	// Problem is set if the line is bad.
	Problem string
}

// An ImportEffect is what a good line does to the table.
type ImportEffect uint8

// The effects.
const (
	Unchanged ImportEffect = iota
	Added
	Replaced
)

// Import serves OpImport. The context must be one in which tables can be used, and whose author has the batch's holder.
// It begins no line once one has failed.
func Import(ctx context.Context, batch ImportBatch) (ImportResult, error) {
	s, _ := ctx.Value(SessionKey{}).(*Session)
	i := slices.IndexFunc(s.config.Tables, func(t Any) bool { return t.declaration().schema.Name == batch.Table })
	if i < 0 || !kv.IsTable(batch.Table) {
		return ImportResult{}, fmt.Errorf("the serving version declares no table %.130q", batch.Table)
	}
	d, result := s.config.Tables[i].declaration(), ImportResult{make([]ImportedLine, len(batch.Lines))}
	all, going := errgroup.WithContext(context.WithoutCancel(ctx))
	all.SetLimit(importers)
	for i, text := range batch.Lines {
		all.Go(func() error {
			if going.Err() != nil {
				return nil
			}
			err := d.importLine(ctx, &batch, text, &result.Lines[i])
			if p, ok := errors.AsType[*panicked](err); ok {
				err = fmt.Errorf("the program panicked: %v", p.value)
			}
			if err != nil && !errors.Is(err, outcome.ErrRefused) && !errors.Is(err, outcome.ErrUnknown) || errors.Is(err, ErrUnknownSchema) {
				result.Lines[i].Problem, err = err.Error(), nil
			}
			return err
		})
	}
	return result, all.Wait()
}

// importLine is a Put, whose edit also checks the line against the record that it finds.
func (d *Declaration) importLine(ctx context.Context, batch *ImportBatch, text []byte, result *ImportedLine) (err error) {
	defer func() {
		if value := recover(); value != nil { // It is in a conversion or a method of the program's.
			p, _ := value.(*panicked)
			err = cmp.Or(p, &panicked{value: value})
		}
	}()
	l, err := d.parseLine(text, batch.Ignore)
	if result.Key = l.key; err != nil {
		return err
	}
	key := string(l.key)
	s, err := enter(ctx, d, key, batch.writes())
	defer s.end()
	if err != nil {
		return err
	}
	session := s.Session
	put := func(old []byte) ([]byte, error) {
		next, err := d.putLine(old, session.use(d), l)
		switch {
		case err != nil:
			return nil, err
		case old == nil:
			result.Effect = Added
		case d.holdsLine(old, next, session.use(d), l):
			result.Effect = Unchanged
		case batch.Replace:
			result.Effect = Replaced
		default:
			return nil, errors.New("the table has another value under its key; to replace such values, pass --replace")
		}
		return next, session.checkRoom(d, len(next) > len(old))
	}
	if batch.writes() {
		return s.apply(ctx, d, key, putting, put)
	}
	record, err := s.config.Store.Get(ctx, d.key(key))
	if err == nil {
		record.Value, err = put(valueOf(record))
	}
	if err == nil {
		_, err = d.entries(key, record.Value, s.use(d))
	}
	return err
}

// putLine returns the record that follows old once it has been given the line's value.
func (d *Declaration) putLine(old []byte, use schema.Use, l line) ([]byte, error) {
	next, err := d.replace(old, use, true, func(s stored) (data []byte, place int, err error) {
		if l.reader.wantsHeld && s.value != nil && s.place == l.place {
			f := d.forms[s.place]
			has, err := outlineOf(f.root, s.data, s.erasedBy(use, f.Number))
			l.reader.held = heldFields(has.carriers)
			if err = cmp.Or(err, l.read(f)); err != nil {
				return nil, 0, err
			}
		}
		return l.data, l.place, nil
	})
	if err != nil {
		return nil, err
	}
	if lost := d.lostOf(l, next, use); lost != nil {
		return nil, fmt.Errorf("%s has bytes that this version's methods of %s do not write back, and the record would lack them; "+
			"import the line while the build that wrote it serves, or give the type a method Understands", lost.described(), lost.typ)
	}
	return next, nil
}

// holdsLine reports whether the record old has the value of next, which the line has made of it. Methods may write one value in several ways.
func (d *Declaration) holdsLine(old, next []byte, use schema.Use, l line) bool {
	if bytes.Equal(old, next) {
		return true
	}
	var values [2][]byte
	for i, record := range [][]byte{old, next} {
		s, err := d.open(record, use, false)
		if err == nil {
			values[i], err = d.forms[0].encode(d.read(s))
		}
		if err != nil {
			return false
		}
	}
	_, differs := d.forms[0].difference(values[0], values[1])
	return !differs && d.lostOf(l, old, use) == nil
}

// lostOf returns a value of the line that marshals itself, if a record lacks its bytes and this build may not have read all of them.
// A conversion marshals such a value afresh, and a write may keep the stored one in its place.
func (d *Declaration) lostOf(l line, record []byte, use schema.Use) *node {
	if !d.forms[l.place].marshals {
		return nil
	}
	given, _ := outlineOf(d.forms[l.place].root, l.data, nil) // It has been decoded.
	held := map[spelling]int{}
	if s, err := d.open(record, use, true); err == nil {
		has, _ := outlineOf(d.forms[s.place].root, s.data, nil)
		for _, n := range has.marshalled {
			held[spelling{n.typ, string(n.data)}]++
		}
	}
	rd := reader{own: use.Own}
	for _, n := range given.marshalled {
		key := spelling{n.typ, string(n.data)}
		if held[key]--; held[key] < 0 && n.data != nil && !slices.Contains(d.trusted, n.typ) && !rd.readAgain(n.part, n.data).understood {
			return n
		}
	}
	return nil
}
