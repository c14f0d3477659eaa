package rpc

import "time"

// recountEvery bounds the time that a full connection spends in counting its calls.
const recountEvery = 100 * time.Millisecond

// overdue counts the calls of a session that were cancelled or passed their deadline, and whose handlers
// still run. They take no place under MaxCalls. Otherwise one handler that hangs would in time have every
// call on the connection refused. A service whose handlers may hang must bound those itself, as the agent does.
type overdue struct {
	count     int // at most; they are counted only when the connection is full
	countedAt time.Duration
}

// full reports whether the session may start no more calls. The caller holds mu.
func (s *session) full(limit int) bool {
	o := &s.overdue
	if o.count = min(o.count, s.calls.size); s.calls.size-o.count < limit {
		return false
	}
	now := time.Since(epoch)
	if s.anonymous || o.countedAt != 0 && (now-o.countedAt).Abs() < recountEvery {
		return true
	}
	o.count, o.countedAt = 0, now
	for k := range s.calls.all() {
		if k.Err() != nil {
			o.count++
		}
	}
	return s.calls.size-o.count >= limit
}
