package state

import "github.com/placewell/placewell/internal/agent/table"

// TrustMethods says that this build's marshalling methods read all that is wanted of the stored values, so that
// whatever they do not write back may be dropped. Give it to a table after you have removed a field from a type
// that marshals itself, or have given that type a shorter encoding. Without it, such a value keeps its stored
// bytes, and a write that changes it is refused.
//
// It has no effect while the build drains, or serves by a rollback, since a later build may have written the values.
func TrustMethods() Option {
	return func(o *table.Options) { o.TrustMethods = true }
}
