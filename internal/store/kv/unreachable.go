package kv

import (
	"slices"
	"time"
)

// unreachableAfter is how long a shard may be silent before it counts as out of reach.
const unreachableAfter = 500 * time.Millisecond

// Unreachable reports whether the client has been looking for some shard for a while, with no reply from it.
func (c *Client) Unreachable() bool {
	return slices.ContainsFunc(c.routes.Load().present, func(l *link) bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		s := l.searching
		if s == nil || s.ctx.Err() != nil || l.replies.Load() != s.heard {
			return false
		}
		deadline, _ := s.ctx.Deadline()
		return RetryTimeout-time.Until(deadline) > unreachableAfter
	})
}
