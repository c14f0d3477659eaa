package node

import (
	"sync"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/lease"
)

// A standing passes on the node's rights, as far as its orders are recent enough for them.
//
// A lease comes back before orders do, and orders that waited in a socket through a pause may be old. The
// first orders of a session are fresh, and the managers give a machine's work away only a whole lease after
// they last heard it. So after a lapse, orders count if their session began under half a lease before its end.
// Most work need not wait for them, which keeps an outage of the managers short.
type standing struct {
	// publish gives the rights to the processes and the gateway, and doubt is Supervisor.Doubt.
	publish func(lease.Rights)
	doubt   func(bool)

	mu     sync.Mutex
	rights lease.Rights
	// began is when the present session began, and end ends it. Ordered is when the session of the last orders began.
	began, ordered clock.Time
	end            func()
	// needed is the least that ordered must be for the doubt to end. It is 0 if there is none.
	needed clock.Time
	// foreign is set during a doubt if the lease is from another log than the orders. A version's
	// number may name another build there, so nothing may use the rights.
	foreign bool
}

// beginSession says that a leader has taken the node's status.
func (s *standing) beginSession(now clock.Time, end func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.began, s.end = now, end
}

// takeRights takes what the lease's holder now has.
func (s *standing) takeRights(now clock.Time, rights lease.Rights) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.rights
	s.rights = rights
	if before.Until != 0 && now >= before.Until && now < rights.Until {
		needed := now.Add(-rights.Until.Sub(now) / 2)
		if s.began < needed {
			s.end()
		}
		if rights.Log != before.Log {
			s.foreign, needed = true, max(needed, s.began)
		}
		s.needed = max(s.needed, needed)
		s.doubt(true)
	}
	if !s.settle() && !s.foreign {
		s.publish(rights)
	}
}

// noteOrders says that orders of the present session have been applied.
func (s *standing) noteOrders() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ordered = s.began
	s.settle()
}

// inDoubt reports whether the lease has come back after a lapse, and fresh orders have not.
func (s *standing) inDoubt() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.needed != 0
}

// settle ends the doubt if it can, and reports whether it has, and so has published the rights.
func (s *standing) settle() bool {
	if s.needed == 0 || s.ordered < s.needed {
		return false
	}
	s.needed, s.foreign = 0, false
	s.doubt(false)
	s.publish(s.rights)
	return true
}
