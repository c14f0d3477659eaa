package haproxy

import (
	"maps"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/route"
)

// The rules of deploy/haproxy.cfg read one table of HAProxy's, which is divided into lists of listLength entries.
//
// Each route has a list of tickets, of which a request draws one. A gateway has tickets in proportion to its
// weight. A ticket is the decimal number RRFFFFSSSS. F is the slot of the first choice, and S of the second, which
// gets the request if more than R times as many requests wait at the first.
//
// The first list says, for each number of healthy gateways that is too few to be believed, until which Unix time that holds.
//
// Each keyed module has a list with the slot of each bucket's owner. An entry that is missing reads as 0, which is no slot.
const (
	planTable  = "plan"
	listLength = 100_000
	// A route's list ends with its number of tickets, and before that has where its owners' list begins.
	sizeEntry, ownersEntry = listLength - 1, listLength - 2
	// tokenEntry holds a random number, which shows that the table has not been lost or filled by another.
	tokenEntry = sizeEntry
	// crowdedEntry holds the number of clients' connections from which HAProxy keeps none open.
	crowdedEntry = ownersEntry

	// noRoute stands for the requests that match no rule.
	noRoute    = -1
	mostRoutes = 10_000

	ticketsEach, leastTickets, mostTickets = 8, 256, 1 << 16
	// A longer search for another zone would give a small one too many second choices.
	nextFew = 4
	// A gateway is backed up if backedUp times as many requests wait there as at another of the same weight.
	backedUp, mostBackedUp = 2, 41
)

func routeList(route int) uint32  { return uint32(route+2) * listLength }
func ownersList(index int) uint32 { return routeList(mostRoutes + index) }

// A table is the entries that HAProxy should have. It remembers what they were made from, so that a small change of the plan changes few.
type table struct {
	entries map[uint32]uint32
	tickets map[int][]int // by route: the first choices
	owners  map[string]bucketOwners
}

type bucketOwners struct {
	weights  map[string]float32
	byBucket []string
}

// next returns the table for a plan, given each machine's slot.
func (t table) next(gateways *admin.Gateways, slotOf map[string]slot) table {
	next := table{entries: make(map[uint32]uint32, len(t.entries)), tickets: map[int][]int{}, owners: map[string]bucketOwners{}}
	var most float64
	for _, s := range slotOf {
		most = max(most, s.share())
	}
	for healthy := range fewestBelieved(gateways.List, slotOf) {
		next.entries[uint32(healthy)] = uint32(time.Now().Add(longAbsence).Unix()) // Only this program can tell when the doubt should end, and it may stop.
	}
	zones := map[int]string{}
	for _, g := range gateways.List {
		zones[slotOf[g.Machine].number] = g.Zone
	}
	modules := slices.Sorted(maps.Keys(gateways.Owners))
	for i, module := range modules {
		owners := t.owners[module]
		if weights := gateways.Owners[module]; owners.byBucket == nil || !maps.Equal(weights, owners.weights) {
			owners = bucketOwners{weights, route.BucketOwners(module, weights)}
		}
		next.owners[module] = owners
		for bucket, machine := range owners.byBucket {
			// An owner that has just started is sent only some of its buckets. When all have, none has reason to wait.
			if s, ok := slotOf[machine]; ok && float64(bucket) < s.share()/most*route.KeyBuckets {
				next.entries[ownersList(i)+uint32(bucket)] = uint32(s.number)
			}
		}
	}
	for r := noRoute; r < min(len(gateways.Routes), mostRoutes); r++ {
		weights := weightsOf(gateways.List, r, slotOf)
		next.tickets[r] = deal(t.tickets[r], weights)
		next.list(r, weights, zones)
		if r == noRoute {
			continue
		}
		if i := slices.Index(modules, keyOf(gateways, r).Module); i >= 0 {
			next.entries[routeList(r)+ownersEntry] = ownersList(i)
		}
	}
	return next
}

// weightsOf returns a route's weights by slot. If the plan gives it to no gateway, all share it.
func weightsOf(gateways []admin.Gateway, route int, slotOf map[string]slot) map[int]float64 {
	planned, all := map[int]float64{}, map[int]float64{}
	for _, g := range gateways {
		s, ok := slotOf[g.Machine]
		if !ok {
			continue
		}
		all[s.number] = s.share()
		if route != noRoute && g.Weights[route] > 0 {
			planned[s.number] = s.share() * float64(g.Weights[route])
		}
	}
	if len(planned) == 0 {
		return all
	}
	return planned
}

// deal returns tickets in proportion to the weights. As many as can stay with the slot that had them.
func deal(old []int, weights map[int]float64) []int {
	if len(weights) == 0 {
		return nil
	}
	numbers := slices.Sorted(maps.Keys(weights))
	tickets := make([]int, min(max(leastTickets, 1<<bits.Len(uint(ticketsEach*len(weights)))), mostTickets))
	var total, sum float64
	for _, number := range numbers {
		total += weights[number]
	}
	owed, dealt := map[int]int{}, 0
	for _, number := range numbers {
		sum += weights[number]
		owed[number] = int(math.Round(sum/total*float64(len(tickets)))) - dealt
		dealt += owed[number]
	}
	for i, number := range old[:min(len(old), len(tickets))] {
		if owed[number] > 0 {
			tickets[i] = number
			owed[number]--
		}
	}
	var rest []int
	for number, count := range owed {
		rest = append(rest, slices.Repeat([]int{number}, count)...)
	}
	rand.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	for i := range tickets {
		if tickets[i] == 0 {
			tickets[i], rest = rest[0], rest[1:]
		}
	}
	return tickets
}

// list makes a route's entries. A ticket's second choice is the first of the next few that is in another zone, or else the next
// other slot in the list. If there is none it is the first again, and HAProxy takes any gateway while that one is down.
func (t table) list(route int, weights map[int]float64, zones map[int]string) {
	tickets := t.tickets[route]
	for i, first := range tickets {
		second := first
		for j := 1; second == first && j <= nextFew; j++ {
			if other := tickets[(i+j)%len(tickets)]; zones[other] != zones[first] {
				second = other
			}
		}
		for j := 1; second == first && j < len(tickets); j++ {
			second = tickets[(i+j)%len(tickets)]
		}
		ratio := min(math.Round(backedUp*max(weights[first]/weights[second], 1)), mostBackedUp)
		t.entries[routeList(route)+uint32(i)] = (uint32(ratio)*(mostSlots+1)+uint32(first))*(mostSlots+1) + uint32(second)
	}
	t.entries[routeList(route)+sizeEntry] = uint32(len(tickets))
}

// changes returns the keys whose entries differ from those that HAProxy has. The routes' come first, and each list's size after its tickets.
func (t table) changes(has map[uint32]uint32) (keys []uint32) {
	for key, value := range t.entries {
		if has[key] != value {
			keys = append(keys, key)
		}
	}
	for key, value := range has {
		if _, kept := t.entries[key]; !kept && value != 0 && key != tokenEntry {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}
