package control

import "time"

// SicknessKind says what is wrong with a process. The manager takes processes with the
// same kind and module to have the same fault.
type SicknessKind string

// The kinds of sickness.
const (
	// Stuck is a module whose calls do not end.
	Stuck SicknessKind = "stuck"
	// OverMemory is a process whose live heap is beyond what its machine gives it.
	OverMemory SicknessKind = "memory"
	// LeftByCopy is a goroutine that a copy of a request has started, and that tries to do real work.
	LeftByCopy SicknessKind = "copy"
)

// NoModule stands where a module's index is expected, if no module can be named.
const NoModule = -1

// Sickness is a process's request to be replaced, since only a restart can cure it. The
// process goes on serving until the manager gives it a turn, which may be never, and it
// may withdraw the request until then.
type Sickness struct {
	Kind SicknessKind
	// Module is the module at fault, or NoModule.
	Module int
	// Cause is for the operator, such as "412 calls have run past their deadline". It should
	// not change while the sickness lasts, since each change is sent to the manager.
	Cause string
}

// Replacement tells a node to stop one process gracefully, and start another in its slot.
type Replacement struct {
	Process Incarnation
	// Drain is how long the process has to finish what it has accepted, before it is killed.
	Drain time.Duration
}
