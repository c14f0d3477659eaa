// Package dashboardtest makes up clusters for the dashboard to draw in tests.
package dashboardtest

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/dashboard"
	"github.com/placewell/placewell/internal/manager/planner"
	"github.com/placewell/placewell/internal/manager/traffic"
	"github.com/placewell/placewell/internal/store/kv"
)

// Plain leaves users' text as it is.
func Plain(text string) string { return text }

// Troubled is a cluster in the middle of a rollout, with something wrong in
// every part. Text gives what users would have written.
func Troubled(modules, machines int, text func(string) string) dashboard.View {
	random, now := rand.New(rand.NewPCG(1, 2)), time.Date(2027, 1, 5, 3, 0, 0, 0, time.UTC)
	ago := func(seconds int) time.Time { return now.Add(-time.Duration(seconds) * time.Second) }
	v := dashboard.View{
		Now: now, History: map[string][]traffic.Point{},
		Readiness: map[uint64]dashboard.Readiness{42: {Ready: machines / 2, Planned: machines}},
	}
	v.Serving, v.Stores, v.Pending = 41, &kv.Map{}, text("12 machines are changing: starting module7")
	v.Managers = []admin.Replica{
		{Address: "10.0.0.1:7400", State: "leader", Release: "v0.7.0"}, {Address: "10.0.0.2:7400", State: "follower", Release: "v0.6.0"},
		{Address: "10.0.0.3:7400", State: "catching up"},
	}
	v.Shards = [][]admin.Replica{{
		{Address: "10.0.0.4:7410", State: "leader"}, {Address: "10.0.0.5:7410", State: "follower"},
		{Address: text("10.0.0.6:7410"), State: "unreachable", Waiting: text("connection refused")},
	}}
	v.Rollouts = []admin.Rollout{
		{
			Version: 40, Binary: "5d41402abc4b", State: admin.Dropped,
			Reason: text("a check of module3 failed"), Requested: ago(900), Started: ago(900), Ended: ago(880),
		},
		{
			Version: 41, Binary: "7d793037a076", State: admin.Done, Requested: ago(400),
			Started: ago(395), Cut: ago(350), Ended: ago(340), MaxHoldMS: 3.2,
		},
		{
			Version: 42, Binary: "9e107d9d372b", State: admin.Starting,
			Reason: text("module9 has too few replicas"), Requested: ago(30), Started: ago(30),
		},
	}
	name := func(i int) string { return text(fmt.Sprint("module", i)) }
	for i := range min(machines, 40) {
		v.Notices = append(v.Notices, notice.Notice{
			Subject: notice.Subject{Kind: "job_failing", Machine: text(fmt.Sprint("web-", i)), Module: name(2), Job: text("sweep")},
			Text:    text("the database is away"), Since: ago(600),
		})
	}
	for i := range 2 {
		v.Notices = append(v.Notices, notice.Notice{
			Subject: notice.Subject{Kind: "process_replaced", Machine: text(fmt.Sprint("web-", i)), Module: name(4)},
			Text:    text("its calls had stopped returning"), Since: ago(90), Times: 2,
		})
	}
	v.Shapes = make([]admin.Shape, 8)
	for i := range modules {
		for _, shape := range random.Perm(len(v.Shapes))[:1+random.IntN(3)] {
			s := &v.Shapes[shape]
			s.Modules, s.Replicas, s.Ready, s.Memory = append(s.Modules, name(i)), (machines+7)/8, (machines+7)/8-shape/7, 1500<<20
		}
		for _, caller := range random.Perm(i/2 + 1)[:min(1+random.IntN(3), i/3)] {
			calls := 100_000 * random.Float64()
			v.Edges = append(v.Edges, planner.EdgeSummary{
				From: name(caller), To: name(i), PerSecond: calls, RemotePerSecond: calls * max(0, 4*random.Float64()-3),
			})
		}
	}
	for i := range 6 {
		outcomes := map[string]uint64{"done": 800_000}
		r := admin.Route{
			Pattern: text(fmt.Sprint("POST /route", i, "/{id}")), Outcomes: outcomes,
			Recent:   admin.Recent{PerSecond: 41_000, P50MS: 8, P99MS: 32, RemoteCalls: 2.4, Outcomes: outcomes},
			Statuses: map[string]uint64{"2xx": 790_000, "4xx": 10_000},
		}
		r.Recent.Statuses = r.Statuses
		r.Time = &admin.RouteTime{Samples: 120, Latest: now, MeanMS: 10, Parts: []admin.TimePart{
			{Kind: admin.InModule, Module: name(i), MS: 6}, {Kind: admin.InNetwork, MS: 2.5}, {Kind: admin.InStore, MS: 1.5},
		}}
		for age := 595; age >= 0; age -= 5 {
			p := traffic.Point{End: ago(age), Requests: 200_000 + random.Uint64N(9000), P50MS: 8, P99MS: 25 + 9*random.Float64()}
			if i == 0 && age < 20 {
				p.NotDone, p.P99MS, outcomes["refused"], r.Recent.Failed = 40, 90, 160, 160
			}
			v.History[r.Pattern] = append(v.History[r.Pattern], p)
		}
		v.Routes = append(v.Routes, r)
	}
	for i := range machines {
		m := admin.Machine{
			Name: text(fmt.Sprint("web-", i)), Zone: text(fmt.Sprint("zone-", i%3)),
			Gateway: text(fmt.Sprintf("http://10.1.%d.%d:8080", i/250, i%250)), Release: "v0.7.0",
			State: admin.MachineUp, CPU: 0.3 + 0.55*random.Float64(),
		}
		m.Processes = []admin.Process{{Version: 41, Modules: v.Shapes[i%8].Modules}, {Version: 42}}
		// A small fleet, too, runs every module.
		for shape := 1; i == 0 && machines < 2*len(v.Shapes) && shape < len(v.Shapes); shape++ {
			m.Processes = append(m.Processes, admin.Process{Version: 41, Modules: v.Shapes[shape].Modules})
		}
		switch i % 199 {
		case 3:
			m.State, m.CPU, m.Processes = admin.MachineSilent, 0, nil
		case 50:
			m.Processes[1].Crashes, m.Processes[1].Problem = 2, text("the process ended with exit status 2")
			m.Processes[1].LastCrash = ago(10 + i)
		}
		v.Machines = append(v.Machines, m)
	}
	return v
}
