package control

import "time"

// SettleTimeout is how long modules stay open for the work that has outlasted their requests.
const SettleTimeout = 30 * time.Second

// CloseTimeout is how long a stopping process has to end its background work and close
// its modules. It is counted from when the calls that it had accepted are over, and the work that they left.
const CloseTimeout = 90 * time.Second

// LateCloseTimeout is the further time for a Close that had not begun by then, since its module's work had not returned.
const LateCloseTimeout = 30 * time.Second

// StopTimeout is how long a process may take to exit once its requests are over.
const StopTimeout = SettleTimeout + CloseTimeout + LateCloseTimeout

// LongestTimeout returns the longest that any of the program's requests may last, or an attempt at one of its tasks.
func (p *Program) LongestTimeout() (longest time.Duration) {
	for _, route := range p.Routes {
		longest = max(longest, route.Timeout)
	}
	for _, method := range p.Methods {
		longest = max(longest, method.Timeout)
	}
	return longest
}
