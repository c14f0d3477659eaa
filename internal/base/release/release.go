// Package release names the releases of Placewell that can meet in one cluster.
//
// A cluster is upgraded one member at a time from Previous to Current. Members say
// which they run when they connect, and a stored format is raised only once every
// member that may read it runs Current.
package release

import "fmt"

// Number orders the releases.
type Number int

// The releases that this one knows.
const (
	// Retired stands for v0.5.0 and all before it, which give no number. They are refused.
	Retired Number = iota
	Previous
	Current
)

func (n Number) String() string { return fmt.Sprintf("v0.%d.0", n+5) }

// ErrRetired is the reason for refusing a member or a build of Retired.
var ErrRetired = fmt.Errorf("release %s (24081e0) or older, which %s does not work with", Retired, Current)

// RefuseMember returns the error for a member that runs Retired.
func RefuseMember(name string) error {
	return fmt.Errorf("%s runs Placewell %w; upgrade every member to %s (9901795) first, or stop them all and start them on %s",
		name, ErrRetired, Previous, Current)
}
