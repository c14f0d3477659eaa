package table

import (
	"fmt"
	"reflect"

	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/store/kv"
)

// A Put that finds a record must keep what its own type cannot see of that. So a transaction defers only the write of a new record,
// on the condition that there is none. If there is one after all, some process of the version makes the Put again from that write.

// newAfter is how many Puts of a table must find no record before the next are deferred, once one has found some.
// A wrong guess costs its transaction about four more writes, so it must be much rarer than one in a hundred.
const newAfter = 256

func (d *Declaration) noteOverwrite() { d.undeferred.Store(newAfter) }

// expectsNew counts a Put, and reports whether it may be deferred.
func (d *Declaration) expectsNew() bool {
	if d.undeferred.Load() <= 0 {
		return true
	}
	d.undeferred.Add(-1)
	return false
}

func (s *Session) tableOf(key kv.Key) *Declaration {
	for d := range s.declared {
		if d.schema.Name == key.Space {
			return d
		}
	}
	return nil
}

// ExpectsNew implements txn.Tables.
func (s *Session) ExpectsNew(key kv.Key) bool {
	d := s.tableOf(key)
	return d == nil || d.expectsNew()
}

// Put implements txn.Tables.
func (s *Session) Put(op *txn.Op, fresh kv.Write) error {
	d := s.tableOf(fresh.Key)
	if d == nil {
		return fmt.Errorf("the program has no table %q", fresh.Key.Space)
	}
	replace := func(old []byte) ([]byte, error) {
		if old == nil {
			return fresh.Value, nil
		}
		d.noteOverwrite()
		given, err := d.open(fresh.Value, s.use(d), false)
		if err != nil {
			return nil, err
		}
		return d.edit(old, s.use(d), true, func(stored any) error {
			reflect.ValueOf(stored).Elem().Set(reflect.ValueOf(d.read(given)).Elem())
			return nil
		})
	}
	return d.describe(fresh.Key.Name, lockAndEdit(op, op.Found, true, func(old []byte) ([]byte, error) { return guard(replace, old) }))
}
