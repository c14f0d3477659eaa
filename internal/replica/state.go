package replica

import (
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// A Getter reads single keys, as pebble.Reader does.
type Getter interface {
	Get(key []byte) (value []byte, closer io.Closer, err error)
}

// State reads keys of the applied state. It must not be used after Close.
func (g *Group) State() Getter { return g.db }

// Pin returns the applied state, for iterators. Release must be called once they are closed, and before
// Close. Until then the replica cannot install a copy of the state.
func (g *Group) Pin() (state pebble.Reader, release func(), err error) {
	if release, err = g.db.Pin(); err != nil {
		return nil, nil, err
	}
	return g.db.DB, release, nil
}
