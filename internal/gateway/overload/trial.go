package overload

import (
	"math"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// A trial judges by intervals of at least trialInterval. It begins only after the delay has been level for levelTime,
	// since a queue that is still draining would be excused at more than its length.
	trialInterval, levelTime = 500 * time.Millisecond, 1500 * time.Millisecond
	// A trial that fails is followed by a pause, which doubles from one of these to the other.
	firstPause, longestPause = 2 * time.Second, 16 * time.Second
	// A demand of up to usualDemand times the usual rate cannot explain an overload.
	usualDemand = 1.25
	// A higher one is doubted too, once in longestTrust.
	longestTrust = time.Minute
)

// trial ends shedding whose cause has passed.
//
// An overload may leave behind it a delay that load does not cause. A line that takes that for a queue goes on
// refusing what the cluster can carry, and only an experiment tells the two apart. So the line excuses the delay
// that it meets, and admits more. If the delay grows, it was a queue, and the excuse is withdrawn.
//
// That lengthens a real queue for a moment, and takes from other gateways. So it is done seldom, unless the demand
// does not explain the shedding: it is about usual, or it is less than the line has served meanwhile.
type trial struct {
	excused time.Duration // 0 between trials
	rate    float64       // the requests a second for which the trial makes room at once

	// These hold the requests that have ended in this interval, since the delay
	// was last at another level, and since the line began to shed.
	interval, level, episode tally

	carried             float64 // the highest mean rate of the episode
	pause               time.Duration
	notBefore, failedAt clock.Time
}

// observe takes the requests of a period that has ended.
func (p *trial) observe(now clock.Time, period tally, w *window, line lineState) {
	if !line.shedding && p.excused == 0 {
		*p = trial{}
		return
	}
	if p.interval.merge(period); now.Sub(p.interval.start) < trialInterval || p.interval.count < noiseCount {
		return
	}
	last := p.interval
	p.interval = tally{}
	p.episode.merge(last)
	if p.level.count > 0 && !last.near(p.level.delay()) {
		p.level = tally{}
	}
	p.level.merge(last)
	if now.Sub(p.episode.start) >= levelTime {
		p.carried = max(p.carried, float64(p.episode.count)/now.Sub(p.episode.start).Seconds())
	}
	if w.demand.rate >= max(usualDemand*w.rate, p.carried) && now.Sub(max(p.episode.start, p.failedAt)) < longestTrust {
		// The demand explains the shedding. Once it has fallen, a slow route needs time to hear the result.
		p.notBefore = max(p.notBefore, now.Add(2*w.work+trialInterval/2))
	}
	switch {
	case p.excused == 0:
		if line.anyWaiting && now >= p.notBefore && p.excusable(now, w.usual) {
			p.excused, p.rate = p.level.delay(), min(w.demand.rate, max(w.rate, p.carried))
		}
	case line.shedding && last.delay() > p.excused+shortQueue/2+last.noise():
		p.pause = min(max(2*p.pause, firstPause), longestPause)
		p.excused, p.failedAt, p.notBefore = 0, now, now.Add(p.pause)
	case last.delay() < p.excused/2-last.noise():
		p.excused = 0 // the delay has gone
	}
}

// excusable reports whether the delay has been level, at a height that makes a line shed and that clients can bear.
func (p *trial) excusable(now clock.Time, usual time.Duration) bool {
	delay := p.level.delay()
	return now.Sub(p.level.start) >= levelTime && delay > usual+shortQueue-demandShareTime && delay < unbearable(longQueue)
}

// merge adds the count and the delays of a later tally.
func (t *tally) merge(later tally) {
	if t.count == 0 {
		t.start = later.start
	}
	t.count += later.count
	t.queued += later.queued
	t.squares += later.squares
}

func (t *tally) delay() time.Duration { return t.queued / time.Duration(t.count) }

// noise is how far chance may have put the mean delay from the true one.
func (t *tally) noise() time.Duration {
	count, mean := float64(t.count), float64(t.delay())
	return time.Duration(3 * math.Sqrt(max(t.squares/count-mean*mean, 0)/count))
}

func (t *tally) near(mean time.Duration) bool { return (t.delay() - mean).Abs() <= mean/10+t.noise() }
