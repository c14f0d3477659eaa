package judge

import "math"

// This file holds two sequential tests. Each is a mixture of likelihood ratios, which is a martingale if the version is
// within its limit. By Ville's inequality its reciprocal then bounds the chance of the evidence, however often the judge
// looks. The units are intervals of time and not requests, since one stall of a host befalls many requests together.

// mostOfOneSlot bounds the ratio of one slot, so that proof takes five of them, however many requests they have.
const mostOfOneSlot = 8

// oddsRatios are the alternatives of a shareTest: how many times the limit's odds a bad version has.
var oddsRatios = [...]float64{1.5, 3, 8, 30, 300}

// shareTest asks whether a share of requests is above a limit, which may differ from slot to slot. It holds the logarithms of its ratios.
type shareTest [len(oddsRatios)]float64

// add takes a slot's requests, of which s.sum count against the version. Most bounds the logarithm of its ratio.
func (t *shareTest) add(s sample, limit, most float64) {
	if limit >= 1 {
		return
	}
	for i, odds := range oddsRatios {
		t[i] += min(s.sum*math.Log(odds)-s.n*math.Log1p(limit*(odds-1)), most)
	}
}

func (t *shareTest) chance() float64 { return chanceOf(t[:]) }

// majorities are the alternatives of a signTest: the share of periods in which a bad version is above the limit.
var majorities = [...]float64{0.7, 0.85, 0.98}

// signTest asks whether a figure is above its limit in most periods. It assumes nothing about the figure's distribution.
type signTest [len(majorities)]float64

func (t *signTest) add(above bool) {
	for i, share := range majorities {
		if !above {
			share = 1 - share
		}
		t[i] += math.Log(2 * share)
	}
}

func (t *signTest) chance() float64 { return chanceOf(t[:]) }

func chanceOf(logRatios []float64) float64 {
	var sum float64
	for _, each := range logRatios {
		sum += math.Exp(each)
	}
	return min(float64(len(logRatios))/sum, 1)
}
