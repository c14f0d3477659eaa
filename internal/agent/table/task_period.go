package table

import "github.com/placewell/placewell/internal/cluster/schema"

// Period returns the period of a kind's schedule in a version, once the managers have told it. It is the zero value if there are no managers.
func (s *Session) Period(kind string, version uint64) (_ schema.Period, known bool) {
	p := s.policy.Load()
	if p == nil {
		return schema.Period{}, true
	}
	return p.Periods[kind], p.Serving == version
}
