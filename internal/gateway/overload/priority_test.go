package overload

import (
	"testing"
	"time"
)

func (s second) quickP99() time.Duration { return second{latencies: s.quick}.percentile(99) }

// The crowd brings the load from 0.6 of the capacity to four times that. The first route stands for bookings.
func TestACrowdDoesNotHarmCriticalRequests(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]scenario{
		"on a sheddable route":        {priorities: [routes]Priority{otherRoute: Sheddable}},
		"on an ordinary route":        {priorities: [routes]Priority{quickRoute: Critical}},
		"from one customer":           {greedy: true},
		"from one critical customer":  {greedy: true, priorities: [routes]Priority{quickRoute: Critical}},
		"of clients that give up":     {priorities: [routes]Priority{otherRoute: Sheddable}, patience: time.Second},
		"of one customer that leaves": {greedy: true, patience: time.Second},
		"that retries at once":        {greedy: true, retries: 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, s.gateways = range []int{1, 12} {
				s.capacity, s.hops, s.other, s.customers = 2000, 2, 0.5, 100
				s.load, s.speed, s.crowd = always(0.6), always(1), during(5, 35, 3.4, 0)
				record := s.run(0, 55)
				all, steady, late := sum(record), sum(record[10:35]), sum(record[50:])
				rate := float64(steady.done) / 25 / s.capacity
				t.Logf("%d gateways: rate %.2f, p99 %v at the onset and then %v", s.gateways, rate, sum(record[5:10]).quickP99(), steady.quickP99())
				if all.quickRefused > len(all.quick)/1000 || steady.quickP99() > 3*shortQueue/2 || rate < 0.9 || late.refused > 0 {
					t.Errorf("%d of them were refused, and %d requests after the crowd", all.quickRefused, late.refused)
				}
			}
		})
	}
}

// All routes rise together, as when a zone is lost.
func TestRoutesAreShedInOrderOfPriority(t *testing.T) {
	t.Parallel()
	for _, priorities := range [][routes]Priority{{quickRoute: Critical}, {otherRoute: Sheddable}, {quickRoute: Critical, otherRoute: Sheddable}} {
		for name, s := range map[string]scenario{
			"more load": {load: during(5, 99, 1.2, 0.8), speed: always(1)},
			"much more": {load: during(5, 99, 2, 0.7), speed: always(1)},
			"less CPU":  {load: always(0.8), speed: during(5, 99, 0.5, 1)},
		} {
			s.capacity, s.gateways, s.hops, s.other, s.priorities = 2000, 4, 2, 0.6, priorities
			record := s.run(0, 60)
			all, late := sum(record), sum(record[30:55])
			rate := float64(late.done) / 25 / s.capacity / s.speed(time.Minute)
			if all.quickRefused > 0 || all.refused == 0 || late.quickP99() > 2*shortQueue || rate < 0.9 {
				t.Errorf("%v, %s: %d of the higher priority were refused, of %d; its p99 is %v, and the rate %.2f",
					priorities, name, all.quickRefused, all.refused, late.quickP99(), rate)
			}
		}
	}
}

func TestAPriorityOrASingleCustomerCostsNothingWithoutOverload(t *testing.T) {
	t.Parallel()
	s := scenario{
		capacity: 2000, gateways: 4, hops: 2, other: 0.5, customers: 20, greedy: true,
		priorities: [routes]Priority{quickRoute: Critical, otherRoute: Sheddable}, load: always(0.25), crowd: always(0.5), speed: always(1),
	}
	stalled := s
	stalled.speed = during(5, 7, 0, 1)
	if refused := sum(stalled.run(0, 20)).refused; refused > 0 {
		t.Errorf("after a stall, %d were refused", refused)
	}
	for name, disk := range map[string]func(time.Duration) float64{"a quick disk": nil, "a slow disk": during(5, 15, 400, 0)} {
		s.disk = disk
		if all := sum(s.run(0, 20)); all.refused > 0 || disk == nil && (all.waited > all.done/1000 || all.percentile(100) > shortQueue/2) {
			t.Errorf("with %s, %d waited and %d were refused", name, all.waited, all.refused)
		}
	}
}
