// Package release names the releases of Placewell that can meet in one cluster.
//
// A cluster is upgraded one member at a time from Previous to Current. Members say
// which they run when they connect, and a stored format is raised only once every
// member that may read it runs Current.
package release

import "fmt"

// Number orders the releases.
type Number int

// The releases that this one knows. Members of any before Previous are refused, and so are builds of any before OldestBuild.
const (
	// Unnumbered stands for v0.5.0 and all before it, which give no number.
	Unnumbered Number = 0
	// OldestBuild is v0.8.0.
	OldestBuild Number = 3
	// Previous is v0.9.0.
	Previous Number = 4
	// Current is v0.10.0.
	Current Number = 5
)

func (n Number) String() string { return fmt.Sprintf("v0.%d.0", n+5) }

// ErrRetired is the reason for refusing a member or a build for its release.
var ErrRetired = fmt.Errorf("which %s does not work with", Current)

// Refusal names a release before Previous, and wraps ErrRetired.
func (n Number) Refusal() error {
	if n == Unnumbered {
		return fmt.Errorf("release %s or older, %w", n, ErrRetired)
	}
	return fmt.Errorf("release %s, %w", n, ErrRetired)
}

// MemberError refuses a server or a command that runs a release before Previous.
type MemberError struct {
	Name string
	Runs Number
}

func (e MemberError) Error() string {
	return fmt.Sprintf("%s runs Placewell %v; upgrade every member to %s (420e2a13) first, or stop them all and start them on %s",
		e.Name, e.Runs.Refusal(), Previous, Current)
}

func (MemberError) Unwrap() error { return ErrRetired }
