package overload

import (
	"strconv"
	"testing"
	"time"
)

func TestASaturatedOwnerLimitsOnlyItsKeys(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]scenario{
		"one gateway":  {capacity: 4000, gateways: 1, hot: []float64{0.06}},
		"warm keys":    {capacity: 4000, gateways: 4, hot: []float64{0.02, 0.01, 0.01}},
		"600 gateways": {capacity: 15000, gateways: 600, hot: []float64{0.2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const load, overload = 0.5, 1.5
			var owner float64
			for _, share := range s.hot {
				owner += share * load / overload
			}
			s.hops, s.load, s.speed, s.owner = 2, always(load), always(1), during(5, 35, owner, 1)
			record := s.run(0, 45)
			all, steady, late := sum(record), sum(record[20:35]), sum(record[37:])
			rate := float64(steady.ownerDone) / 15 / (owner * s.capacity)
			queue, worst := float64(steady.atOwner)/(owner*s.capacity), float64(all.atOwner)/(owner*s.capacity)
			t.Logf("the owner's rate is %.2f, and its queue %.1f s, at worst %.1f s; %d refused, %d of them bystanders, %d late",
				rate, queue, worst, all.refused, all.bystanders, late.refused)
			if rate < 0.9 || queue > 2 || worst > 3 || all.bystanders > all.refused/100 || late.refused > 0 {
				t.Fail()
			}
		})
	}
}

func TestKeysOnASlowDiskAreNotLimited(t *testing.T) {
	t.Parallel()
	s := scenario{capacity: 2000, gateways: 2, hops: 2, hot: []float64{0.1}, load: always(0.5), speed: always(1), owner: always(1)}
	s.disk = func(at time.Duration) float64 { return max(during(5, 8, 1500, 0)(at), during(5, 99, 500, 0)(at)) }
	if all := sum(s.run(0, 40)); all.refused > 0 {
		t.Errorf("%d were refused", all.refused)
	}
}

func TestAHotKeyIsFoundInABody(t *testing.T) {
	t.Parallel()
	for _, gateways := range []int{1, 4} {
		const owner = 0.02
		s := scenario{
			capacity: 4000, gateways: gateways, hops: 2, hot: []float64{0.06}, inBody: true,
			load: always(0.5), speed: always(1), owner: during(5, 35, owner, 1),
		}
		record := s.run(0, 45)
		all, steady, late := sum(record), sum(record[20:35]), sum(record[37:])
		rate := float64(steady.ownerDone) / 15 / (owner * s.capacity)
		queue, worst := float64(steady.atOwner)/(owner*s.capacity), float64(all.atOwner)/(owner*s.capacity)
		if rate < 0.9 || queue > 2 || worst > 5 || all.bystanders > 0 || late.refused > 0 {
			t.Errorf("with %d gateways the owner's rate is %.2f, and its queue %.1f s, at worst %.1f s; %d bystanders were refused, and %d late",
				gateways, rate, queue, worst, all.bystanders, late.refused)
		}
	}
}

func TestRequestsThatAlwaysWaitLongAreNotLimitedForTheirBodies(t *testing.T) {
	t.Parallel()
	for _, uneven := range []bool{false, true} {
		s := scenario{
			capacity: 2000, gateways: 2, hops: 2, hot: []float64{0.1}, inBody: true, disk: during(5, 99, 2000, 0), jitter: uneven,
			load: always(0.5), speed: always(1), owner: always(1),
		}
		if all := sum(s.run(0, 60)); all.refused > 0 {
			t.Errorf("with uneven set to %t, %d were refused", uneven, all.refused)
		}
	}
}

func TestSuspectsAreBoundedAndForgotten(t *testing.T) {
	var h hotspots
	now, hot := origin, URL{Path: "/price", Query: "key=7"}
	for i := range 20 * maxSuspects {
		now = now.Add(time.Millisecond)
		h.observe(now, visit{url: URL{Path: "/price"}, began: now}, timeout, new(window))
		// Each ID is seen once, and each batch twice.
		query := "id=" + strconv.Itoa(i)
		if i > 10*maxSuspects {
			query += "&batch=" + strconv.Itoa(i/2)
		}
		h.observe(now, visit{URL{Path: "/price", Query: query + "&key=7"}, now.Add(-2 * time.Second), 2 * time.Second, false}, timeout, new(window))
		if len(h.suspects) > maxSuspects {
			t.Fatalf("there are %d suspects", len(h.suspects))
		}
		if i == 10*maxSuspects && (h.find(now, hot) == nil || h.find(now, URL{Path: "/price", Query: "key=8"}) != nil) {
			t.Fatal("the hot key alone should have a line")
		}
	}
	if h.find(now.Add(time.Minute), hot) != nil || h.suspects != nil {
		t.Error("suspects outlive their queue")
	}
}
