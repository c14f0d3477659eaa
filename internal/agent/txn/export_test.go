package txn

// IsAwaited reports whether a step on the outer context has begun to wait for the body of s.
func (s *Scope) IsAwaited() bool { return s.body.awaited.Load() }

// CalmCalls is calmCalls.
const CalmCalls = calmCalls
