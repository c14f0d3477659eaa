package leads

import (
	"math"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

// unfitLoad is the load that an unfit leader is taken to have. It is over twice that of any other server.
const unfitLoad = 100

// A forecast is the hosts' load as it will be after the moves that one step has chosen so far.
type forecast struct {
	now    clock.Time
	groups [][]*server // by shard; nil once the shard has moved
	// leastCores is the least that a lead is taken to need.
	leastCores float64
	// usualSideLoad is the median leader's.
	usualSideLoad float64
	// leastSideCores is the least side load that a lead is taken to bring along.
	leastSideCores float64
	// extra is, for each host, the cores that its readings do not show: what is set aside for
	// leads that use less than leastCores, and what the chosen moves bring or take.
	extra map[*host]float64
	// own is, for each host, the cores that its servers use.
	own map[*host]float64
	// leads counts each host's.
	leads map[*host]int
}

// newForecast is given the leastSideCores of the step before.
func newForecast(now clock.Time, groups [][]*server, lastSideCores float64) *forecast {
	f := &forecast{now: now, groups: groups, extra: map[*host]float64{}, own: map[*host]float64{}, leads: map[*host]int{}}
	cores, servers := 0, 0
	for _, group := range groups {
		for _, s := range group {
			f.own[s.host] += s.usage.Own
			cores += s.usage.Cores
			servers += min(s.usage.Cores, 1)
		}
	}
	averageCores := float64(cores) / float64(max(servers, 1))
	f.leastCores = leastCost * averageCores
	f.leastSideCores = min(f.usualExcess(lastSideCores), mostExcess*averageCores)
	var sideLoads []float64
	for _, group := range groups {
		if leader := leaderOf(group); leader != nil {
			f.leads[leader.host]++
			f.extra[leader.host] += max(f.leastCores-leader.usage.Own, 0)
			if len(leader.readings) > 0 {
				sideLoads = append(sideLoads, f.sideLoad(leader))
			}
		}
	}
	f.usualSideLoad = lowerMedian(sideLoads)
	return f
}

// usualExcess returns the cores of side load, for each lead, by which the median leader's host exceeds
// its followers' hosts. Only a leader gets the clients' many packets, so a follower's load does not
// foretell this. With one host that leads, it cannot be told from a fault of that host, and is 0.
// While too few leaders have been watched for long enough, it stays at last.
func (f *forecast) usualExcess(last float64) float64 {
	byHost, fallback := map[*host][]float64{}, 0.0
	for _, group := range f.groups {
		leader := leaderOf(group)
		if leader == nil || !leader.watchedFor(f.now, shortWindow) {
			fallback = last
			continue
		}
		excess := 0.0
		for _, s := range group {
			if s.watchedFor(f.now, shortWindow) {
				excess = max(excess, f.sideCores(leader)-f.sideCores(s))
			}
		}
		byHost[leader.host] = append(byHost[leader.host], excess)
	}
	if len(byHost) < 2 {
		return fallback
	}
	var perLead []float64
	for _, excesses := range byHost {
		perLead = append(perLead, slices.Max(excesses)/float64(len(excesses)))
	}
	return lowerMedian(perLead)
}

// lowerMedian returns 0 if there are no values.
func lowerMedian(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// cost returns the cores that a follower would use in addition, if it led.
func (f *forecast) cost(leader, follower *server) float64 {
	return max(max(leader.usage.Own, f.leastCores)-follower.usage.Own, 0)
}

// sideCores returns the side load of a server's host, which is its load beyond its servers' own CPU.
// The kernel and the network work for a server too, and a busier host is stalled more.
func (f *forecast) sideCores(s *server) float64 {
	return max(s.median(f.now)*float64(s.usage.Cores)-f.own[s.host], 0)
}

// sideLoad is sideCores as a multiple of the servers' own CPU.
func (f *forecast) sideLoad(s *server) float64 {
	if f.own[s.host] == 0 {
		return 0
	}
	return min(f.sideCores(s)/f.own[s.host], mostSideLoad)
}

// sideCost returns the cores of side load that a lead takes along. That is as much as most leaders
// have, since what one has beyond that is its host's fault. The follower's bounds it where leaders are few.
func (f *forecast) sideCost(leader, follower *server) float64 {
	inProportion := min(f.usualSideLoad, f.sideLoad(follower)) * (leader.usage.Own - follower.usage.Own)
	return max(inProportion, f.leastSideCores)
}

// bestMove returns the move that lowers a shard's load the most, if any does by the margin.
func (f *forecast) bestMove() (best Move, found bool) {
	bestGain := margin
	for shard, group := range f.groups {
		from := leaderOf(group)
		if from == nil || !from.watchedFor(f.now, from.patience()) {
			continue
		}
		for _, to := range group {
			if to == from || to.unfit || !to.usage.CanLead || !to.watchedFor(f.now, from.patience()) {
				continue
			}
			before, after := f.compare(from, to)
			flees := from.suddenlyStarved(f.now) && to.usage.Stalled < stalledShare/2 && !math.IsInf(to.host.remembered(f.now), 1)
			if flees {
				_, before = from.extremes(f.now)
				_, after = to.extremes(f.now)
			}
			after += (f.extra[to.host] + f.cost(from, to) + f.sideCost(from, to)) / float64(to.usage.Cores)
			before += f.extra[from.host] / float64(from.usage.Cores)
			if !flees {
				after = max(after, to.host.remembered(f.now))
			}
			returns := flees || to.host.memory > 0 && f.now.Sub(to.host.lost) < longestMemory
			gain := before - after
			if from.unfit {
				gain = unfitLoad - min(after, unfitLoad/2)
			} else if before < easyLoad && f.leads[from.host] == 1 {
				continue
			}
			if gain > bestGain && (!returns || gain > returnShare*before) {
				best, found, bestGain = Move{shard, from.address, to.address, before, after}, true, gain
			}
		}
	}
	return best, found
}

// patience returns how long a leader and its followers are watched before the lead moves. One reading will do if it is unfit.
func (s *server) patience() time.Duration {
	if s.unfit {
		return time.Nanosecond
	}
	return shortWindow
}

// compare returns the measured loads of a leader and a follower. Until their medians
// are known, the leader has its best recent reading and the follower its worst.
func (f *forecast) compare(leader, follower *server) (leaders, followers float64) {
	if leader.watchedFor(f.now, longWindow) && follower.watchedFor(f.now, longWindow) {
		return leader.median(f.now), follower.median(f.now)
	}
	leaders, _ = leader.extremes(f.now)
	_, followers = follower.extremes(f.now)
	return leaders, followers
}

func (f *forecast) apply(shard int, from, to *server) {
	cost := f.cost(from, to) + f.sideCost(from, to)
	f.extra[from.host] -= cost
	f.extra[to.host] += cost
	f.leads[from.host]--
	f.leads[to.host]++
	f.groups[shard] = nil
}
