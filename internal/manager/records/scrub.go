package records

import "github.com/placewell/placewell/internal/replica"

// Resealed is set together with the writes that encrypt what an earlier release may have stored in the clear.
const Resealed = Key[bool]("resealed")

// WantsScrub implements replica.Scrubber.
func (Machine) WantsScrub(state replica.Getter) bool {
	resealed, _ := Resealed.Get(state) // It is asked again.
	return resealed
}
