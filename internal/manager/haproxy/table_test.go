package haproxy

import (
	"fmt"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/route"
)

// fleetOf returns a plan with one keyed route on every machine, and their slots, which have long been healthy.
func fleetOf(machines int) (*admin.Gateways, map[string]slot) {
	plan := &admin.Gateways{Routes: []string{"/a"}, Keys: []admin.RouteKey{{Param: "key", Module: "stock"}}, Owners: map[string]map[string]float32{"stock": {}}}
	slots := map[string]slot{}
	for i := 1; i <= machines; i++ {
		name := fmt.Sprint("m", i)
		plan.List = append(plan.List, admin.Gateway{Machine: name, Weights: []float32{1}})
		plan.Owners["stock"][name], slots[name] = 1, slot{number: i, inUse: true, up: true, age: time.Hour}
	}
	return plan, slots
}

// partsOf returns the parts of the route's tickets and of the module's buckets that a slot has.
func partsOf(t table, number int) (tickets, buckets float64) {
	for _, first := range t.tickets[0] {
		if first == number {
			tickets += 1 / float64(len(t.tickets[0]))
		}
	}
	for bucket := range uint32(route.KeyBuckets) {
		if t.entries[ownersList(0)+bucket] == uint32(number) {
			buckets += 1.0 / route.KeyBuckets
		}
	}
	return tickets, buckets
}

func TestAGatewayThatHasJustStartedGetsItsShareGradually(t *testing.T) {
	plan, slots := fleetOf(4)
	for age, share := range map[time.Duration]float64{0: firstShare, slowStart / 2: 0.5, slowStart: 1} {
		slots["m1"] = slot{number: 1, inUse: true, up: true, age: age}
		tickets, buckets := partsOf(table{}.next(plan, slots), 1)
		if near := func(got, want float64) bool { return got > want-0.01 && got < want+0.01 }; !near(tickets, share/(3+share)) || !near(buckets, share/4) {
			t.Errorf("after %v it has %.3f of the tickets and %.3f of the buckets", age, tickets, buckets)
		}
	}
}

func TestOneOfSixHundredMachinesChangesFewEntries(t *testing.T) {
	plan, slots := fleetOf(600)
	before := table{}.next(plan, slots)
	plan, _ = fleetOf(599)
	delete(slots, "m600")
	after := before.next(plan, slots)
	if changed := len(after.changes(before.entries)); changed == 0 || changed > len(before.entries)/10 {
		t.Errorf("%d of %d entries changed", changed, len(before.entries))
	}
	if tickets, buckets := partsOf(after, 600); tickets+buckets > 0 {
		t.Errorf("the machine that left keeps %v of the tickets and %v of the buckets", tickets, buckets)
	}
}
