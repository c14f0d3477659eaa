package replica

import (
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// A Getter reads single keys, as pebble.Reader does.
type Getter interface {
	Get(key []byte) (value []byte, closer io.Closer, err error)
}

// State reads keys of the applied state. After Close, a read gets an error.
func (g *Group) State() Getter { return g.db }

// Pin returns the applied state, for iterators. Release must be called once they are closed. Until
// then the replica can neither install a copy of the state, nor close.
func (g *Group) Pin() (state pebble.Reader, release func(), err error) {
	if release, err = g.db.Pin(); err != nil {
		return nil, nil, err
	}
	return g.db.DB, release, nil
}
