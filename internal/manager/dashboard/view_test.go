package dashboard

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/admin"
	"github.com/placewell/placewell/internal/manager/planner"
	"github.com/placewell/placewell/internal/manager/traffic"
	"github.com/placewell/placewell/internal/store/kv"
)

// troubledView is a cluster in the middle of a rollout, with something wrong in
// every part. Text gives what users would have written.
func troubledView(modules, machines int, text func(string) string) View {
	random, now := rand.New(rand.NewPCG(1, 2)), time.Date(2027, 1, 5, 3, 0, 0, 0, time.UTC)
	ago := func(seconds int) time.Time { return now.Add(-time.Duration(seconds) * time.Second) }
	v := View{Now: now, History: map[string][]traffic.Point{}}
	v.Serving, v.Stores, v.Pending = 41, &kv.Map{}, text("12 machines are changing: starting module7")
	v.Managers = []admin.Replica{
		{Address: "10.0.0.1:7400", State: "leader"}, {Address: "10.0.0.2:7400", State: "follower"},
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
	v.Shapes = make([]admin.Shape, 8)
	for i := range modules {
		for _, shape := range random.Perm(len(v.Shapes))[:1+random.IntN(3)] {
			s := &v.Shapes[shape]
			s.Modules, s.Replicas, s.Ready, s.Memory = append(s.Modules, name(i)), machines/8, machines/8-shape/7, 1500<<20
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
			Recent: admin.Recent{PerSecond: 41_000, P50MS: 8, P99MS: 32, RemoteCalls: 2.4, Outcomes: outcomes},
		}
		for age := 595; age >= 0; age -= 5 {
			p := traffic.Point{End: ago(age), Requests: 200_000 + random.Uint64N(9000), P50MS: 8, P99MS: 25 + 9*random.Float64()}
			if i == 0 && age < 20 {
				p.NotDone, p.P99MS, outcomes["refused"] = 40, 90, 160
			}
			v.History[r.Pattern] = append(v.History[r.Pattern], p)
		}
		v.Routes = append(v.Routes, r)
	}
	for i := range machines {
		m := admin.Machine{
			Name: text(fmt.Sprint("web-", i)), Zone: text(fmt.Sprint("zone-", i%3)),
			Gateway: text(fmt.Sprintf("http://10.1.%d.%d:8080", i/250, i%250)), State: admin.MachineUp, CPU: 0.3 + 0.55*random.Float64(),
		}
		m.Processes = []admin.Process{{Version: 41, Modules: v.Shapes[i%8].Modules}, {Version: 42}}
		switch i % 199 {
		case 3:
			m.State, m.CPU, m.Processes = admin.MachineSilent, 0, nil
		case 50:
			m.Processes[1].Crashes, m.Processes[1].Problem = 2, text("the process ended with exit status 2")
		}
		v.Machines = append(v.Machines, m)
	}
	return v
}

func plain(text string) string { return text }

func (v View) look() (View, error) { return v, nil }

func TestOnlyThePageAndItsAssetsAreServed(t *testing.T) {
	for reference, kind := range map[string]string{
		"": "text/html", "?module=none&group=99": "text/html", "style.css": "text/css",
		"refresh.js": "text/javascript", "icon.svg": "image/svg+xml",
		"page.html": "", "../dashboard.go": "", "/style.css": "", "%zz": "", "missing.css": "",
	} {
		document, err := Render(reference, View{}.look)
		if got, _, _ := strings.Cut(document.Type, ";"); err != nil || got != kind || (kind == "") != (len(document.Body) == 0) {
			t.Errorf("%q gave %d bytes of %q, %v; want %q", reference, len(document.Body), document.Type, err, kind)
		}
	}
}

func TestALargeFleetListsItsTroubleFirst(t *testing.T) {
	v := troubledView(45, 600, plain)
	var listed []string
	for _, m := range newFleet(v.Machines, focus{Machine: "web-7"}).Listed {
		listed = append(listed, m.State+"/"+fmt.Sprint(m.Trouble() != ""))
	}
	if got, want := strings.Join(listed, " "), "up/false silent/false silent/false silent/false up/true up/true up/true"; got != want {
		t.Errorf("listed %s, want %s", got, want)
	}
	for i := range v.Machines {
		v.Machines[i].State = admin.MachineExpired
	}
	if f := newFleet(v.Machines, focus{}); len(f.Listed)+f.Unlisted != 600 || len(f.Listed) != listedMachines {
		t.Errorf("with all expired, %d are listed and %d are not", len(f.Listed), f.Unlisted)
	}
}

func TestARolloutsPhasesFillItsTime(t *testing.T) {
	var got []string
	for _, bar := range newTimeline(troubledView(5, 8, plain)) {
		for _, p := range bar.Phases {
			got = append(got, fmt.Sprintf("%d %s %.0fs %.0f+%.0f", bar.Version, p.Name, p.Seconds, p.X, p.Width))
		}
	}
	want := "42 starting 30s 0+50, 41 queued 5s 0+8, 41 starting 45s 8+75, 41 draining 10s 83+17, 40 starting 20s 0+33"
	if strings.Join(got, ", ") != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func BenchmarkRender(b *testing.B) {
	for _, size := range [][2]int{{45, 600}, {200, 1000}} {
		b.Run(fmt.Sprintf("modules=%d/machines=%d", size[0], size[1]), func(b *testing.B) {
			v := troubledView(size[0], size[1], plain)
			for b.Loop() {
				document, err := Render("", v.look)
				if err != nil {
					b.Fatal(err)
				}
				b.ReportMetric(float64(len(document.Body)), "page-bytes")
			}
		})
	}
}

func FuzzRender(f *testing.F) {
	view := troubledView(5, 3, plain)
	for _, seed := range []string{"", "?route=%zz&module=m1", "../dashboard.go", "page.html"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, reference string) {
		if document, err := Render(reference, view.look); err != nil || (document.Type == "") != (len(document.Body) == 0) {
			t.Errorf("%q gave %d bytes of %q, %v", reference, len(document.Body), document.Type, err)
		}
	})
}

func TestOnlyTheLatestOfCloseCutsIsLabelled(t *testing.T) {
	v := View{Now: time.Date(2027, 1, 5, 3, 0, 0, 0, time.UTC)}
	for _, ago := range []time.Duration{50, 12, 10} {
		cut := v.Now.Add(-ago * time.Second)
		v.Rollouts = append(v.Rollouts, admin.Rollout{Started: cut, Cut: cut, Ended: cut})
	}
	if bands := newRouteTable(v).Rollouts; bands[0].Crowded || !bands[1].Crowded || bands[2].Crowded {
		t.Errorf("got %+v", bands)
	}
}
