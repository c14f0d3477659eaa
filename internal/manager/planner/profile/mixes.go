package profile

import (
	"cmp"
	"math"
	"slices"

	"github.com/placewell/placewell/internal/base/floats"
	"github.com/placewell/placewell/internal/manager/planner/layout"
)

const (
	// window is the periods over which the settled mix is taken. A burst that
	// touches fewer than half of them leaves no trace in it.
	window = 15
	// sameMix is the part of the requests in which two mixes may differ and still
	// be one regime.
	sameMix = 0.1
	// A regime is planned for until it has been absent for rememberSeconds: with
	// pastWeight if it came once, and in full if it keeps coming back.
	rememberSeconds = 600
	pastWeight      = 0.15
	maxRegimes      = 4
	// A period with flood times the requests of all before it starts the history anew.
	flood = 4
	// After patientSeconds any traffic is planned for, however thin.
	patientSeconds = 40
)

// mixHistory follows the proportions of routes. Only periods with requests count.
type mixHistory struct {
	periods [][]float64 // requests a second by route, oldest first
	rates   []float64   // smoothed over the last few periods
	// regimes[0] is the one in force.
	regimes []regime
	// burst is the last short mix under which requests failed.
	burst    regime
	requests float64
	seconds  float64
	// assumed is the requests that must still come before a saved mix is doubted.
	assumed float64
}

// regime is a mix that lasted.
type regime struct {
	Shares []float64
	Visits int
	// Absent is the seconds of traffic since it was in force.
	Absent float64
}

func (h *mixHistory) add(rates []float64, seconds float64) {
	if h.rates == nil {
		h.rates = slices.Clone(rates)
	}
	blend(h.rates, rates, 0.5)
	total := floats.Sum(rates)
	if total == 0 || h.stillAssumed(total*seconds) {
		return
	}
	// Health checks and a first few requests say nothing of the traffic that follows.
	if total*seconds > flood*h.requests {
		*h = mixHistory{rates: slices.Clone(rates), seconds: min(h.seconds, seconds)}
	}
	h.requests += total * seconds
	h.seconds += seconds
	h.periods = append(h.periods[max(0, len(h.periods)+1-window):], rates)
	h.enter(h.settled(), seconds)
}

// settled returns the mix of the more typical half of the window's periods.
func (h *mixHistory) settled() []float64 {
	shares := make([][]float64, len(h.periods))
	for i, rates := range h.periods {
		shares[i] = normalised(rates)
	}
	median, column := make([]float64, len(shares[0])), make([]float64, len(shares))
	for r := range median {
		for i := range shares {
			column[i] = shares[i][r]
		}
		slices.Sort(column)
		median[r] = column[len(column)/2]
	}
	slices.SortStableFunc(shares, func(a, b []float64) int { return cmp.Compare(Distance(a, median), Distance(b, median)) })
	mean := make([]float64, len(median))
	for i, typical := range shares[:len(shares)/2+1] {
		blend(mean, typical, 1/float64(i+1))
	}
	return mean
}

// enter notes that the settled mix is now shares.
func (h *mixHistory) enter(shares []float64, seconds float64) {
	for i := range h.regimes {
		h.regimes[i].Absent += seconds
	}
	at := slices.IndexFunc(h.regimes, func(r regime) bool { return Distance(r.Shares, shares) < sameMix })
	now := regime{Shares: shares}
	if at >= 0 {
		now = h.regimes[at]
		h.regimes = slices.Delete(h.regimes, at, at+1)
		blend(now.Shares, shares, 0.25)
	}
	if now.Absent = 0; at != 0 {
		now.Visits++
	}
	h.regimes = slices.DeleteFunc(h.regimes, func(r regime) bool { return r.Absent > rememberSeconds })
	h.regimes = slices.Insert(h.regimes[:min(len(h.regimes), maxRegimes-1)], 0, now)
	if len(h.regimes) == 1 {
		h.regimes[0].Visits = 1
	}
}

func (h *mixHistory) planned(routes int) []layout.Mix {
	if len(h.regimes) == 0 {
		return []layout.Mix{{Weight: 1, Shares: normalised(slices.Repeat([]float64{1}, routes))}}
	}
	var mixes []layout.Mix
	for i, r := range h.regimes {
		mix := layout.Mix{Weight: pastWeight, Shares: slices.Clone(r.Shares)}
		if i == 0 || r.Visits > 1 || h.regimes[0].Visits > 1 {
			mix.Weight = 1
		}
		mixes = append(mixes, mix)
	}
	return mixes
}

// Informed reports whether enough requests have been seen to plan from.
func (p *Profile) Informed() bool {
	h := &p.mixes
	return len(h.periods) > 1 &&
		(h.requests >= 3000 || h.seconds >= 5 && h.requests >= 300 || h.seconds >= 12 && h.requests >= 100 || h.seconds >= patientSeconds)
}

// Latest returns the mix of the last few seconds that had requests.
func (p *Profile) Latest() []float64 {
	if floats.Sum(p.mixes.rates) < 1e-6 || p.mixes.assumed > 0 {
		return p.mixes.planned(len(p.routes))[0].Shares
	}
	return normalised(p.mixes.rates)
}

// InBurst reports whether the latest mix is unlike every one that has lasted.
func (p *Profile) InBurst() bool {
	latest := p.Latest()
	return len(p.mixes.regimes) > 0 && !slices.ContainsFunc(p.mixes.regimes, func(r regime) bool {
		return Distance(r.Shares, latest) < 1.5*sameMix
	})
}

// Distance returns the part of the requests in which two mixes differ.
func Distance(a, b []float64) (d float64) {
	for r := range a {
		d += math.Abs(a[r]-b[r]) / 2
	}
	return d
}

// blend moves into a part of the way to target.
func blend(into, target []float64, part float64) {
	for i := range into {
		into[i] += part * (target[i] - into[i])
	}
}

func normalised(values []float64) []float64 {
	shares := make([]float64, len(values))
	if total := floats.Sum(values); total > 0 {
		blend(shares, values, 1/total)
	}
	return shares
}
