package state

import (
	"reflect"

	"github.com/placewell/placewell/internal/agent/table"
)

// TrustMethods lets a write drop the stored bytes of a T that T's marshalling methods do not write back. Without it,
// such a value keeps its stored bytes, and a write that changes it is refused. Give it to a table if the methods
// drop bytes on purpose, as when T has lost a field, has a shorter encoding than before, or stores the time of each write.
//
//	var Customers = state.NewTable[Customer]("customers", state.TrustMethods[Address]())
//
// From then on, only T's methods can keep what a later version adds to a value that this one changes.
func TrustMethods[T any]() Option {
	return func(o *table.Options) { o.Trusted = append(o.Trusted, reflect.TypeFor[T]()) }
}
