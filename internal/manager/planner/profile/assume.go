package profile

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/placewell/placewell/internal/base/floats"
	"github.com/placewell/placewell/internal/cluster/control"
)

// fileFormat is the version of File's meaning.
const fileFormat = 1

const (
	// An assumed mix stands until assumedRequests have come, so that health checks do not displace it.
	assumedRequests = 3000
	// assumedHistory is the requests that an assumed mix counts as, so that no fleet's traffic is a flood beside it.
	assumedHistory = 1e9
	// mostFigure bounds every number in a File, so that none of the model's products can overflow.
	mostFigure = 1e18
)

// File is traffic that an operator has saved from one cluster, for a deploy on any other.
// It holds names, proportions and costs, and nothing about machines.
type File struct {
	Format  int `json:"placewell_traffic"`
	Traffic Saved
}

// Export returns the traffic as a File.
func (p *Profile) Export() (*File, error) {
	if !p.Informed() {
		return nil, errors.New("too little traffic has been seen to plan from; send a few thousand requests first")
	}
	return &File{Format: fileFormat, Traffic: p.Save()}, nil
}

// Fit says how much of a File's traffic a program has names for.
type Fit struct {
	// Requests and Calls are the parts of each that can be used.
	Requests, Calls float64
	// UnseenRoutes counts the program's routes of which the File has seen no request.
	UnseenRoutes int
}

// Fit checks the File, and compares it with a program. It fails if none of its traffic applies.
func (f *File) Fit(program *control.Program) (fit Fit, err error) {
	if err := f.check(); err != nil {
		return fit, err
	}
	s, known := &f.Traffic, map[float32]bool{control.Handler: true}
	for i, name := range s.Methods {
		known[float32(i)] = slices.ContainsFunc(program.Methods, func(m control.Method) bool { return m.Name == name })
	}
	var calls, unknownCalls float64
	shares := normalised(s.Regimes[0].Shares)
	fit.UnseenRoutes = len(program.Routes)
	for r, route := range s.Routes {
		if route.Requests < 1 || !slices.ContainsFunc(program.Routes, func(own control.Route) bool { return own.Pattern == route.Pattern }) {
			continue
		}
		fit.Requests, fit.UnseenRoutes = fit.Requests+shares[r], max(fit.UnseenRoutes-1, 0)
		for _, edge := range route.Edges {
			each := shares[r] * float64(edge[2]) / route.Requests
			if calls += each; !known[edge[0]] || !known[edge[1]] {
				unknownCalls += each
			}
		}
	}
	if fit.Requests == 0 {
		return fit, fmt.Errorf("it is of another program: this one has none of its routes, such as %q", s.Routes[slices.Index(shares, slices.Max(shares))].Pattern)
	}
	fit.Calls = 1 - unknownCalls/max(calls, 1e-9)
	return fit, nil
}

func (f *File) check() error {
	s := &f.Traffic
	switch {
	case f.Format == 0:
		return errors.New("it was not written by `placewell traffic`")
	case f.Format != fileFormat:
		return fmt.Errorf("it has format %d, and this release reads format %d", f.Format, fileFormat)
	case len(s.Regimes) == 0 || len(s.Regimes) > maxRegimes:
		return fmt.Errorf("it must have 1 to %d mixes of routes", maxRegimes)
	case s.Call < leastCall || s.Call > mostCall || s.Idle > mostIdle:
		return errors.New("its cost of a call, or of an idle machine, is out of range")
	}
	figures := slices.Concat(s.MethodCPU, s.MethodOperations, []float64{s.Call, s.Evidence, s.Idle})
	for _, mix := range s.Regimes {
		if figures = append(append(figures, mix.Shares...), mix.Absent); len(mix.Shares) != len(s.Routes) || floats.Sum(mix.Shares) == 0 {
			return errors.New("one of its mixes does not match its routes")
		}
	}
	for _, extra := range s.Extra {
		figures = append(figures, math.Abs(extra))
	}
	for _, route := range s.Routes {
		figures = append(figures, route.Requests, route.Done, route.CPU, route.Operations, route.Keyed)
		for _, edge := range route.Edges {
			if figures = append(figures, float64(edge[2]), float64(edge[3]), float64(edge[4])); edge[3] > edge[2] {
				return fmt.Errorf("the route %q has more overlapped calls than calls", route.Pattern)
			}
		}
	}
	if at := slices.IndexFunc(figures, func(x float64) bool { return !(x >= 0 && x <= mostFigure) }); at >= 0 {
		return fmt.Errorf("it holds the figure %v, which no traffic has", figures[at])
	}
	return nil
}

// Assume returns a Profile that takes a File, which must fit the program, for the traffic to come.
func Assume(program *control.Program, f *File) *Profile {
	saved := f.Traffic
	saved.Requests, saved.Assumed = assumedHistory, assumedRequests
	p := New(program)
	p.Load(saved)
	return p
}

// stillAssumed takes in a period's requests, and reports whether they are too few to say anything of the mix.
func (h *mixHistory) stillAssumed(requests float64) bool {
	h.assumed = max(0, h.assumed-requests)
	return h.assumed > 0
}

// Assumed reports whether the mix is still that of a File.
func (p *Profile) Assumed() bool { return p.mixes.assumed > 0 }
