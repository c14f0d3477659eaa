package planner_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/planner/profile"
	"github.com/placewell/placewell/internal/manager/planner/simulate"
)

// saveTraffic runs c at a tenth of its load and then at half, and returns its traffic as a file would keep it.
func saveTraffic(t testing.TB, c *simulate.Cluster) (file *profile.File) {
	c.Rate /= 10
	serve(t, c, 30*time.Second).Rate *= 5
	c.Run(30 * time.Second)
	must.Pass(t, json.Unmarshal(must.Get(json.Marshal(must.Have(c.Planner.Traffic())(t))), &file))
	return file
}

// firstTraffic is what a new cluster went through.
type firstTraffic struct {
	// lost is the seconds' worth of requests that failed, and peak the most that any machine used of its cores.
	lost, peak float64
	// settled is the last second in which a move started a module.
	settled int
	first   simulate.Second
}

// meetTraffic sends c a trickle of one route, as health checks are, and then its load.
func meetTraffic(t testing.TB, c *simulate.Cluster, seconds int) (met firstTraffic) {
	rate, mix := c.Rate, c.Mix
	c.Rate, c.Mix = 2, append(make([]float64, len(mix)-1), 1)
	serve(t, c, 30*time.Second)
	c.Rate, c.Mix = rate, mix
	for second := range seconds {
		starts := c.Planner.Summary().Starts.Move
		if c.Run(time.Second); second == 0 {
			met.first = c.Last
		}
		if met.lost, met.peak = met.lost+c.Last.Failed, max(met.peak, c.Last.Peak); c.Planner.Summary().Starts.Move > starts {
			met.settled = second + 1
		}
	}
	return met
}

// BenchmarkFirstTraffic sends a new cluster a part of its peak at once, with and without traffic saved on 20 machines.
func BenchmarkFirstTraffic(b *testing.B) {
	file := saveTraffic(b, measuredCosts(simulate.New(larkspur(b), 20, *firstSeed)))
	cases := []struct {
		load  float64
		saved bool
	}{{0.15, false}, {0.2, false}, {0.3, false}, {0.4, false}, {0.5, false}, {1, true}}
	const header = "load | saved traffic | first remote calls | seconds of requests lost | busiest machine" +
		" | last start | starts | at 180 s: remote calls | busiest machine"
	table(header, len(cases), func(i int) string {
		c := measuredCosts(simulate.New(larkspur(b), *rampMachines, *firstSeed))
		if c.Rate *= cases[i].load; cases[i].saved {
			must.Pass(b, c.Planner.Assume(file))
		}
		met := meetTraffic(b, c, 180)
		return fmt.Sprintf("%.0f%% | %v | %.2f | %.3f | %.0f%% | %d s | %d | %.2f | %.0f%%", 100*cases[i].load, cases[i].saved,
			met.first.MeanRemote, met.lost, 100*met.peak, met.settled, c.Planner.Summary().Starts.Move, c.Last.MeanRemote, 100*c.Last.Peak)
	})
}

func TestSavedTrafficCarriesALargerFleetsPeakAtOnce(t *testing.T) {
	t.Parallel()
	file := saveTraffic(t, measuredCosts(newCluster(larkspur(t), 20, 1)))
	c := measuredCosts(newCluster(larkspur(t), 100, 1))
	must.Pass(t, c.Planner.Assume(file))
	c.Planner.ScaleEffort(0.3)
	// A new leader takes over before the first layout is made.
	c.Run(time.Second)
	replan(c, c.Planner.State())
	c.Planner.ScaleEffort(0.3)
	c.Rate *= 0.9
	if met := meetTraffic(t, c, 40); met.lost > 0 || met.first.MeanRemote > 2.2 || met.settled > 0 {
		t.Errorf("it met %+v", met)
	}
}

func TestSavedTrafficIsUsedAsFarAsItFits(t *testing.T) {
	t.Parallel()
	c := newCluster(larkspur(t), 8, 1)
	if _, err := c.Planner.Traffic(); err == nil {
		t.Error("traffic was saved before there was any")
	}
	saved := must.Get(json.Marshal(saveTraffic(t, c)))
	for _, edit := range []struct {
		change  func(*profile.File)
		problem string
	}{
		{func(f *profile.File) { f.Traffic.Routes[0].Pattern, f.Traffic.Methods[3] = "gone", "gone" }, ""},
		{func(f *profile.File) { f.Traffic.Methods, f.Traffic.MethodCPU = f.Traffic.Methods[:9], nil }, ""},
		{func(f *profile.File) {
			f.Traffic.Routes[0].Edges[0], f.Traffic.Routes[1].Requests = [5]float32{1e30, -7, 1, 0, 0}, 0
		}, ""},
		{func(f *profile.File) {
			f.Traffic.Routes[0].Edges[0][2], f.Traffic.Routes[0].Done, f.Traffic.MethodCPU[0], f.Traffic.Routes[1].Pattern = 1e17, 0, 1e17, ""
		}, ""},
		{func(f *profile.File) { *f = profile.File{} }, "not written by"},
		{func(f *profile.File) { f.Format++ }, "format 2"},
		{func(f *profile.File) { f.Traffic.Regimes = nil }, "mixes"},
		{func(f *profile.File) { f.Traffic.Routes = f.Traffic.Routes[1:] }, "does not match"},
		{func(f *profile.File) { f.Traffic.Routes[2].CPU = -1 }, "figure -1"},
		{func(f *profile.File) {
			for r := range f.Traffic.Routes {
				f.Traffic.Routes[r].Pattern = "/other"
			}
		}, "another program"},
	} {
		var file profile.File
		must.Pass(t, json.Unmarshal(saved, &file))
		edit.change(&file)
		fresh := newCluster(larkspur(t), 8, 1)
		switch fit, err := file.Fit(&fresh.Release.Program); {
		case edit.problem != "" && !strings.Contains(fmt.Sprint(err), edit.problem):
			t.Errorf("it gave %v, not %q", err, edit.problem)
		case edit.problem == "" && (err != nil || fit.Requests*fit.Calls >= 1):
			t.Errorf("stale traffic gave %+v, %v", fit, err)
		case edit.problem == "":
			must.Pass(t, fresh.Planner.Assume(&file))
			serve(t, fresh, 6*time.Second)
		}
	}
}

func TestALargeFleetLeavesItsFirstLayoutWithoutLoss(t *testing.T) {
	t.Parallel()
	c := measuredCosts(newCluster(larkspur(t), 100, 2))
	c.Rate *= 0.3
	if met := meetTraffic(t, c, 90); met.lost > 0 || met.peak > 0.9 || c.Last.MeanRemote > 2.5 || c.Planner.Moving() {
		t.Errorf("it met %+v, and ended with %+v", met, c.Last)
	}
}

func TestALoadThatRisesHurriesTheFirstRegrouping(t *testing.T) {
	t.Parallel()
	c := measuredCosts(newCluster(larkspur(t), 60, 2))
	c.Rate *= 0.38
	meetTraffic(t, c, 10)
	c.Rate *= 2
	if c.Run(45 * time.Second); c.Last.Failed > 0 || c.Last.MeanRemote > 2.5 || !strings.Contains(fmt.Sprint(c.Planner.TakeNotes()), "hurrying") {
		t.Errorf("it ended with %+v", c.Last)
	}
}
