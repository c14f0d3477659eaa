package overload

import (
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// A census begins afresh after censusLasts, so that old requests do not hide a new hot key.
	censusLasts = 8 * time.Second
	// A trait is blamed once leastPrompt requests without it have been prompt, and chance is out by leastDeviations.
	leastPrompt, leastDeviations = 5, 5
	// It must be in a part in blamedShare of the requests. A rarer one is singled out by its long queue.
	blamedShare = 8
	// At most a part in favouredShare of the turns go to requests for the census's sake.
	favouredShare = 4
	// A queue under leastBlamed limits no line.
	leastBlamed = 5 * time.Millisecond
)

// census finds a key that is so much of its route that the route's own line limits it.
//
// That line keeps the key's queue too short for any one request to stand out. But while requests wait there,
// those with the key nearly all meet the line's queue, and the others do not.
type census struct {
	from clock.Time
	all  tally
	// frequent is the mean number of frequent traits in a request, and favoured counts the requests that were let ahead.
	frequent, favoured float64
	// Each place is kept by the trait that most often comes to it.
	places [256]struct {
		trait uint64
		lead  int
		// with counts the trait's requests since all was before.
		with, before tally
	}
}

type tally struct{ ended, prompt float64 }

func (t tally) less(u tally) tally { return tally{t.ended - u.ended, t.prompt - u.prompt} }

func (t tally) promptShare() float64 { return t.prompt / t.ended }

// count takes a request that has been through a line with that window, and returns those of its traits that are to blame for the queue.
func (c *census) count(now clock.Time, v visit, w *window) (blamed []uint64) {
	if now.Sub(c.from) > censusLasts {
		*c = census{from: now}
	}
	one, before := tally{ended: 1}, c.all
	if v.queued-w.usual < (w.queued-w.usual)/4 {
		one.prompt = 1
	}
	c.all = tally{c.all.ended + 1, c.all.prompt + one.prompt}
	c.frequent += (c.frequentIn(v.url) - c.frequent) / min(c.all.ended, meanSamples)
	for trait := range traits(v.url) {
		p := &c.places[trait%uint64(len(c.places))]
		if p.trait != trait {
			if p.lead--; p.lead >= 0 {
				continue
			}
			p.trait, p.lead, p.with, p.before = trait, 0, tally{}, before
		}
		p.lead++
		p.with = tally{p.with.ended + 1, p.with.prompt + one.prompt}
		if w.queued-w.usual > leastBlamed && standsOut(p.with, c.all.less(p.before)) {
			blamed = append(blamed, trait)
		}
	}
	return blamed
}

func (c *census) frequentIn(u URL) (n float64) {
	for trait := range traits(u) {
		if p := &c.places[trait%uint64(len(c.places))]; p.trait == trait && p.with.ended > noiseCount && blamedShare*p.with.ended >= c.all.ended {
			n++
		}
	}
	return n
}

// favours reports whether a request should go ahead, because it lacks a trait that most have. In a crowd too few of those would otherwise get through to be counted.
func (c *census) favours(u URL) bool {
	if c == nil || favouredShare*c.favoured >= c.all.ended || c.frequentIn(u) > c.frequent-0.5 {
		return false
	}
	c.favoured++
	return true
}

// standsOut compares two shares by their pooled variance.
func standsOut(with, all tally) bool {
	without := all.less(with)
	if without.prompt < leastPrompt || blamedShare*with.ended < all.ended {
		return false
	}
	gap, pooled := without.promptShare()-with.promptShare(), all.promptShare()
	return gap > with.promptShare() && gap*gap > leastDeviations*leastDeviations*pooled*(1-pooled)*(1/with.ended+1/without.ended)
}
