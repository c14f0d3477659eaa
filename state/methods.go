package state

import (
	"reflect"

	"github.com/placewell/placewell/internal/agent/table"
)

// An Understander is a type that marshals itself, and that may write other bytes than it has read: a later format, or a new
// nonce. Those look just like a loss, so without this method a write that changes such a value is refused. A type that writes
// one value in several ways, as gob does, needs it as soon as another build may have stored such a value.
//
// Understands is called on the value that was read from the stored bytes, which are those that UnmarshalBinary or
// UnmarshalCBOR was given. It reports whether this build knows all that they hold, say by the number of their format.
//
//	func (Address) Understands(stored []byte) bool { return stored[0] <= addressFormat }
type Understander = table.Understander

// TrustMethods lets a write drop the stored bytes of a T that T's marshalling methods do not write back. Without it,
// such a value keeps its stored bytes, and a write that changes it is refused. Give it to a table if the methods
// drop bytes on purpose, as when T has lost a field, or if they keep all that they do not know, as protobuf's do.
//
//	var Customers = state.NewTable[Customer]("customers", state.TrustMethods[Address]())
//
// From then on, only T's methods can keep what a later version adds to a value that this one changes. An unchanged value is
// stored anew too, except in a version that drains, comes from a rollback, or follows one with its binary. There an Update of another
// field keeps its bytes, and a Put is refused if T has changed or the bytes have another length. Prefer [Understander] for a type that may grow.
func TrustMethods[T any]() Option {
	return func(o *table.Options) { o.Trusted = append(o.Trusted, reflect.TypeFor[T]()) }
}
