package overload

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/knownbug"
)

// hotRecord has requests for one record, which is named in their bodies and can take 50 a second, beside ten a second for others.
func hotRecord(perSecond float64) scenario {
	const capacity, others = 4000, 10
	return scenario{
		capacity: capacity, gateways: 1, hops: 2, hot: []float64{perSecond / (perSecond + others)}, inBody: true,
		load: always((perSecond + others) / capacity), speed: always(1), owner: always(50.0 / capacity),
	}
}

func TestAHotKeyThatIsMostOfItsRouteShutsOutNoOther(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		steady := sum(hotRecord(70).run(seed, 30)[10:25])
		if steady.bystanders > 15 {
			t.Errorf("with seed %d, %d of about 150 requests for other keys were refused", seed, steady.bystanders)
		}
	}
}

// So few of the others get through by chance that the key would seldom be found.
func TestACrowdForAFewKeysShutsOutNoOther(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*scenario){
		"in the path":         func(s *scenario) { s.inBody = false },
		"two keys":            func(s *scenario) { s.hot = []float64{s.hot[0] / 2, s.hot[0] / 2} },
		"from many customers": func(s *scenario) { s.customers = 100 },
		"over a slow network": func(s *scenario) { s.network = 20 * time.Millisecond },
	} {
		s := hotRecord(300)
		change(&s)
		for seed := range uint64(4) {
			if steady := sum(s.run(seed, 30)[10:25]); steady.bystanders > 15 {
				t.Errorf("%s, seed %d: %d of about 150 requests for other keys were refused", name, seed, steady.bystanders)
			}
		}
	}
}

// Each gateway counts by itself, and sees too few of the others end.
func TestACrowdForOneKeyAtSeveralGatewaysShutsOutNoOther(t *testing.T) {
	t.Parallel()
	s := hotRecord(300)
	s.gateways = 4
	var wrong error
	for seed := range uint64(4) {
		if steady := sum(s.run(seed, 30)[10:25]); steady.bystanders > 15 {
			wrong = fmt.Errorf("with seed %d, %d of about 150 requests for other keys were refused", seed, steady.bystanders)
		}
	}
	knownbug.Expect(t, "hot-key-is-found-late-by-several-gateways", wrong)
}

// The crowd takes the record's queue to the longest wait for a lock at once, so that it is never seen to grow.
func TestAHotKeyIsLimitedThoughItsWaitsAreCutOff(t *testing.T) {
	t.Parallel()
	s := hotRecord(300)
	s.lockWait, s.priorities[quickRoute] = 5*time.Second, Critical
	for seed := range uint64(16) {
		steady := sum(s.run(seed, 35)[15:25])
		inTime, _ := slices.BinarySearch(steady.latencies, s.lockWait)
		if aborted := len(steady.latencies) - inTime; aborted > steady.refused {
			t.Errorf("with seed %d, %d requests waited until they were aborted, and %d were refused", seed, aborted, steady.refused)
		}
	}
}

// abortLongWaits ends the requests that have waited for lockWait at the owner.
func (m *model) abortLongWaits() {
	for p := &m.keyed; m.lockWait > 0 && len(p.queue) > 0 && m.now.Sub(p.queue[0].entered) >= m.lockWait; {
		j := p.queue[0]
		p.queue, j.queued = p.queue[1:], j.queued+m.lockWait
		j.ticket.Aborted = true
		m.finish(j)
	}
}
