package simulate

import (
	"math"

	"github.com/placewell/placewell/internal/control"
)

// censor makes the second's profile what overloaded machines would report: a
// saturated shape sheds what it cannot do, those requests fail, and the later a
// call comes in a request, the less often it is seen. It returns the failures.
func (f *fabric) censor() (failed float64) {
	shed := make([]float64, len(f.members))
	for s, members := range f.members {
		for _, m := range members {
			shed[s] += max(0, 1-m.Cores/m.busy) / float64(len(members))
		}
	}
	for i := range f.profile.Routes {
		traffic, done := &f.profile.Routes[i], 1.0
		for s, visits := range f.visits[traffic.Route] {
			done *= 1 - min(visits, 1)*shed[s]
		}
		lost := uint64((1 - done) * float64(traffic.Requests))
		traffic.Outcomes = map[string]uint64{"done": traffic.Requests - lost, "failed": lost}
		failed += float64(lost)

		var edges []*control.Edge
		for j := range f.profile.Edges {
			if f.profile.Edges[j].Route == traffic.Route {
				edges = append(edges, &f.profile.Edges[j])
			}
		}
		for j, edge := range edges {
			seen := math.Pow(done, float64(j+1)/float64(len(edges)))
			for _, count := range []*uint64{&edge.Calls, &edge.Remote, &edge.Overlapped, &edge.Bytes} {
				*count = uint64(seen * float64(*count))
			}
		}
	}
	return failed
}
