package haproxy

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
)

// After a stall, clients keep the connections that they opened during it.
func TestClientsCannotUseUpTheProxysOpenFiles(t *testing.T) {
	t.Parallel()
	r := start(t)
	r.follow(&admin.Gateways{List: []admin.Gateway{machine(t, "m", 0, nil)}})
	r.servedBy("/")
	for i := range openFiles {
		another := r
		another.client = &http.Client{Transport: r.client.Transport.(*http.Transport).Clone(), Timeout: time.Minute}
		t.Cleanup(another.client.CloseIdleConnections)
		if got := another.servedBy("/"); got != "m" {
			t.Fatalf("client %d got %q", i, got)
		}
	}
	if _, got := r.send(http.MethodPost, "http://x/"); got != "m" { //nolint:bodyclose // send has
		t.Errorf("a request that takes the second pass got %q", got)
	}
}

func TestChecksThatNearlyAllGetNoAnswerAreNotBelieved(t *testing.T) {
	t.Parallel()
	const gateways = 8
	var failing atomic.Int32
	var answering atomic.Bool
	r, plan := start(t), &admin.Gateways{Routes: []string{"/a"}}
	for i := range gateways {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/.placewell/health" && i < int(failing.Load()) {
				if !answering.Load() {
					panic(http.ErrAbortHandler)
				}
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			fmt.Fprint(w, i)
		}))
		t.Cleanup(server.Close)
		plan.List = append(plan.List, admin.Gateway{Machine: fmt.Sprint(i), URL: server.URL, Incarnation: 1, Weights: []float32{1}})
	}
	for _, c := range []struct {
		down, used int
		answering  bool
	}{{gateways, gateways, false}, {gateways - 1, gateways, false}, {gateways - 2, 2, false}, {gateways - 1, 1, true}} {
		down, used := c.down, c.used
		answering.Store(c.answering)
		must.Eventually(t, fmt.Sprintf("%d gateways are used while %d fail their checks", used, down), func() bool {
			failing.Store(0)
			r.follow(plan)
			for _, g := range plan.List { // as if they had been healthy for long
				r.warm[g.Machine] = g.Incarnation
			}
			failing.Store(int32(down))
			must.Eventually(t, "the checks fail", func() bool { return len(must.Have(r.Update(t.Context(), plan))(t).Down) == down })
			// The doubt lasts only for longAbsence, which a busy host may need for 200 requests in turn.
			answers := map[string]bool{}
			r.burst(slices.Repeat([]string{"/a"}, 200), func(_ int, _ *http.Response, text string) { answers[text] = true })
			return len(answers) == used
		})
	}
}

func TestChecksAreBelievedOnceTheCommandHasStopped(t *testing.T) {
	t.Parallel()
	r, plan := start(t), &admin.Gateways{Routes: []string{"/a"}, List: []admin.Gateway{machine(t, "last", 1, nil)}}
	var leaving []*httptest.Server
	for i := range 4 {
		server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		t.Cleanup(server.Close)
		leaving, plan.List = append(leaving, server), append(plan.List, admin.Gateway{Machine: fmt.Sprint(i), URL: server.URL, Weights: []float32{1}})
	}
	r.follow(plan)
	for i := range plan.List { // as if they had been healthy for long
		plan.List[i].Incarnation, r.warm[plan.List[i].Machine] = 1, 1
	}
	r.follow(plan)
	for _, server := range leaving {
		server.Close()
	}
	must.Eventually(t, "the last gateway serves every request", func() bool {
		for range 50 {
			if r.servedBy("/a") != "last" {
				return false
			}
		}
		return true
	})
}

func TestOnlyARestartOrALongAbsenceBringsASlowStart(t *testing.T) {
	for name, c := range map[string]struct {
		now         slot
		incarnation uint64
		share       float64
	}{
		"marked down":      {slot{age: time.Second}, 1, 1},
		"back from a mark": {slot{up: true}, 1, 1},
		"away for long":    {slot{age: longAbsence}, 1, firstShare},
		"restarted":        {slot{up: true, age: slowStart / 2}, 2, 0.5},
	} {
		was := warmth{}.next([]admin.Gateway{{Machine: "m", Incarnation: 1}}, map[string]slot{"m": {up: true, age: slowStart}})
		slotOf := map[string]slot{"m": c.now}
		if was.next([]admin.Gateway{{Machine: "m", Incarnation: c.incarnation}}, slotOf); slotOf["m"].share() != c.share {
			t.Errorf("%s, it gets %v of its share", name, slotOf["m"].share())
		}
	}
}

// A zone that falls silent is not marked down for seconds, and until then only the second choice can take its requests.
func TestATicketsChoicesAreInTwoZones(t *testing.T) {
	plan, slotOf := &admin.Gateways{}, map[string]slot{}
	for number := 1; number <= 300; number++ {
		plan.List = append(plan.List, admin.Gateway{Machine: fmt.Sprint(number), Zone: fmt.Sprint(number % 3)})
		slotOf[fmt.Sprint(number)] = slot{number: number, warm: true}
	}
	made, together := table{}.next(plan, slotOf), 0
	for i := range made.tickets[noRoute] {
		if ticket := made.entries[routeList(noRoute)+uint32(i)]; ticket/(mostSlots+1)%(mostSlots+1)%3 == ticket%(mostSlots+1)%3 {
			together++
		}
	}
	if all := len(made.tickets[noRoute]); together > all/20 {
		t.Errorf("%d of %d tickets have both in one zone", together, all)
	}
}
