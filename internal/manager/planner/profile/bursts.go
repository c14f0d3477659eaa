package profile

import "slices"

const (
	// A burst is planned for once it has failed requests painfulBursts times. Until
	// then it moves nothing, since it may never come again.
	painfulBursts = 3
	// Two bursts are apart if no request has failed for burstGap seconds between them.
	burstGap = 3
)

// noteBurst takes in a period with the latest mix. It hurt if requests failed under a mix that has not lasted.
func (h *mixHistory) noteBurst(hurt bool, latest []float64, seconds float64) {
	b := &h.burst
	if !hurt {
		if b.Absent += seconds; b.Visits >= painfulBursts && b.Absent >= burstGap {
			h.regimes = slices.Insert(h.regimes[:min(len(h.regimes), maxRegimes-1)], 1, *b)
			*b = regime{}
		}
		return
	}
	// The latest mix lags behind a burst's, so it lies somewhere on the way there from the usual one.
	usual := h.regimes[0].Shares
	reached, furthest := Distance(latest, usual), Distance(b.Shares, usual)
	switch {
	case b.Visits == 0 || b.Absent > rememberSeconds || Distance(b.Shares, latest) >= max(reached, furthest):
		*b = regime{Shares: latest, Visits: 1}
	case b.Absent >= burstGap:
		b.Visits++
	}
	if b.Absent = 0; reached > furthest {
		b.Shares = latest
	}
}
