package table

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/placewell/placewell/internal/cluster/schema"
)

var errHandoverLoses = errors.New("its argument holds data that this version does not read, and that the other kind of task has no place for")

// A storedArgument is that of a task which is handed over to another kind.
type storedArgument struct {
	kind   *Declaration
	record []byte
}

// HandOver is Send for the stored argument of a task of the kind from. It keeps what T does not read of that, or fails.
func HandOver[T any](ctx context.Context, from, to *Declaration, record []byte, how Sending) error {
	argument, err := Argument[T](ctx, from, record)
	if err != nil {
		return err
	}
	how.from = &storedArgument{from, record}
	return Send(ctx, to, argument, how)
}

// handOver returns the record of d for an argument, given the one that has only what this version reads.
func (d *Declaration) handOver(s *Session, a *storedArgument, afresh []byte) ([]byte, error) {
	theirs, ours := s.use(a.kind), s.use(d)
	if f, place, ok := a.kind.numbered(a.record, theirs); ok && place == 0 && ours.Form == 0 && a.kind.forms[0].ID == d.forms[0].ID {
		// The two kinds have their own histories, and a deploy checks and erases only the fields that a kind is known to hold.
		isUnknown := func(field schema.Field) bool {
			return !slices.ContainsFunc(ours.Lacked, func(f schema.Field) bool { return f.Path == field.Path && f.Type == field.Type })
		}
		if !slices.ContainsFunc(theirs.Lacked, isUnknown) {
			record, err := a.kind.withoutErasedFields(a.record, theirs)
			if err != nil {
				return nil, err
			}
			f, _, _ = a.kind.numbered(record, theirs)
			return form{number: f.number, erased: ours.Erased(), data: f.data}.record()
		}
	}
	return afresh, a.kind.checkHidesNothing(a.record, theirs)
}

// checkHidesNothing fails unless a write of a record's value stores the same whether or not the record is there.
func (d *Declaration) checkHidesNothing(record []byte, use schema.Use) error {
	s, err := d.open(record, use, false)
	if err != nil {
		return err
	}
	data, err := d.forms[0].encode(d.read(s))
	if err != nil {
		return err
	}
	use.Form = min(use.Form, s.place) // No record goes back to an older schema.
	over, errOver := d.write(data, 0, s, use, true)
	alone, errAlone := d.write(data, 0, stored{}, use, true)
	if errOver != nil || errAlone != nil || !bytes.Equal(over, alone) {
		return errHandoverLoses
	}
	return nil
}
