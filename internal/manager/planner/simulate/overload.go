package simulate

// censor works out what overloaded machines would report: a saturated shape sheds
// what it cannot do, and those requests fail. It returns the failures.
func (f *fabric) censor() (failed float64) {
	shed := make([]float64, len(f.members))
	for s, members := range f.members {
		for _, m := range members {
			shed[s] += max(0, 1-m.Cores/m.busy) / float64(len(members))
		}
	}
	for route, visits := range f.visits {
		f.done[route] = 1
		for s := range visits {
			f.done[route] *= 1 - min(visits[s], 1)*shed[s]
		}
	}
	for _, routes := range f.routes {
		for i := range routes {
			if traffic := &routes[i]; f.done[traffic.Route] < 1 {
				lost := f.whole((1 - f.done[traffic.Route]) * float64(traffic.Requests))
				traffic.Outcomes = map[string]uint64{"done": traffic.Requests - lost, "failed": lost}
				failed += float64(lost)
			}
		}
	}
	return failed
}
