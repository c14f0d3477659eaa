package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/planner"
)

// A list in a summary has at most shortList items.
const shortList = 12

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "Show the version, the machines, the groups of modules and the traffic", Args: cobra.NoArgs}
	everyMachine := cmd.Flags().Bool("machines", false, "list every machine, not only those in trouble")
	return query(cmd, func(ctx context.Context, o operator) (clusterStatus, error) {
		return o.clusterStatus(ctx)
	}, func(out io.Writer, s clusterStatus) {
		if s.Leader != "" {
			showSummary(out, s)
		}
		showNotices(out, s.Notices, *everyMachine)
		showReplicas(out, s)
		showMachines(out, s.Machines, *everyMachine || len(s.Machines) <= shortList)
		showPlacement(out, s.Status)
		showRoutes(out, s.Routes)
		showBacklogs(out, s.Tasks, s.NoMachineReports())
		showRollouts(out, s.Rollouts[max(0, len(s.Rollouts)-3):])
	})
}

func showSummary(out io.Writer, s clusterStatus) {
	for _, h := range s.Headlines(time.Now()) {
		fmt.Fprintln(out, printable(h.Title+" "+h.Text))
	}
	if s.Serving == 0 {
		fmt.Fprintln(out, "serving   nothing yet")
	} else {
		fmt.Fprintln(out, "serving   version", s.Serving)
	}
	if s.Standby != 0 {
		fmt.Fprintln(out, "standby   version", s.Standby)
	}
	if s.Stores == nil {
		fmt.Fprintln(out, "store     no shard yet; see `placewell shard add` and `placewell shard form`")
	}
	if problem := s.Store.Problem(); problem != "" {
		fmt.Fprintln(out, "PROBLEM  ", printable(problem))
	} else if s.Store.Reading {
		fmt.Fprintln(out, "store     its records are being read, to learn which schemas they have")
	}
	if s.TurnedAway > 0 {
		fmt.Fprintln(out, "refused  ", s.TurnedAway, "requests lately, before they had a route")
	}
	if backup := s.Store.Backup; backup != nil {
		fmt.Fprintln(out, "backup   ", printable(backup.String()))
		if backup.Problem != "" {
			fmt.Fprintln(out, "PROBLEM   with the backup:", printable(backup.Problem))
		}
	}
	states := map[string]uint64{}
	for _, m := range s.Machines {
		states[m.State]++
	}
	fmt.Fprintln(out, "machines ", counts(states))
	fmt.Fprintln(out, "members  ", printable(counts(s.releases())))
	showZones(out, s.Status)
	showControls(out, s.Controls)
	if s.Pending != "" {
		fmt.Fprintln(out, "moving   ", printable(s.Pending))
	}
	if s.Problem != "" {
		fmt.Fprintln(out, "PROBLEM  ", printable(s.Problem))
	}
	fmt.Fprintln(out)
}

func showMachines(out io.Writer, machines []admin.Machine, all bool) {
	t := newTable(out, "MACHINE", "STATE", "RELEASE", "CPU", "GATEWAY", "MODULES BY PROCESS", "PROBLEM")
	defer t.end()
	for _, m := range machines {
		var processes []string
		for _, p := range m.Processes {
			processes = append(processes, fmt.Sprintf("v%d: %d", p.Version, len(p.Modules)))
		}
		if problem := m.Trouble(); all || m.State != admin.MachineUp || problem != "" {
			t.row(m.Name, m.State, m.Release, fmt.Sprintf("%.0f%%", 100*m.CPU), m.Gateway, strings.Join(processes, ", "), problem)
		}
	}
}

func showPlacement(out io.Writer, s admin.Status) {
	shapes := newTable(out, "READY", "MEMORY", "MODULES THAT SHARE A PROCESS")
	for _, shape := range s.Shapes {
		shapes.row(fmt.Sprintf("%d/%d", shape.Ready, shape.Replicas), mebibytes(shape.Memory), strings.Join(shape.Modules, " "))
	}
	shapes.end()
	edges := newTable(out, "HOTTEST REMOTE EDGES", "REMOTE/S", "ALL/S")
	for _, e := range s.HotEdges {
		edges.row(e.From+" -> "+e.To, fmt.Sprintf("%.1f", e.RemotePerSecond), fmt.Sprintf("%.1f", e.PerSecond))
	}
	edges.end()
}

func showRoutes(out io.Writer, routes []admin.Route) {
	t := newTable(out, "ROUTE", "REQUESTS/S", "P50 MS", "P99 MS", "MOST TIME IN", "REMOTE CALLS", "RECENT OUTCOMES", "RECENT STATUSES", "FAILED", "WAITING")
	defer t.end()
	for _, route := range routes {
		r := route.Recent
		if route.Removed {
			route.Pattern += " (removed)"
		}
		t.row(route.Pattern, fmt.Sprintf("%.1f", r.PerSecond), fmt.Sprintf("%.1f", r.P50MS), fmt.Sprintf("%.1f", r.P99MS),
			mostTime(route.Time), fmt.Sprintf("%.2f", r.RemoteCalls), counts(r.Outcomes), counts(r.Statuses), r.Failed, route.Waiting)
	}
}

func explainCommand() *cobra.Command {
	return query(&cobra.Command{Use: "explain MODULE", Short: "Say why a module is where it is", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, o operator) (planner.Explanation, error) { return o.Explain(ctx, o.args[0]) },
		func(out io.Writer, e planner.Explanation) {
			fmt.Fprintf(out, "%s holds %s and starts in %s\nruns on: %s\n",
				e.Module, mebibytes(e.Memory), e.StartTime.Round(time.Millisecond), someOf(e.Machines))
			for _, reason := range e.Reasons {
				fmt.Fprintln(out, "-", printable(reason))
			}
			if e.Pending != "" {
				fmt.Fprintln(out, "pending:", printable(e.Pending))
			}
		})
}

func mebibytes(bytes int64) string { return fmt.Sprintf("%.1f MiB", float64(bytes)/mib) }

func counts(byName map[string]uint64) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		parts = append(parts, fmt.Sprintf("%d %s", byName[name], name))
	}
	if len(parts) == 0 {
		return "none"
	}
	return strings.Join(parts, ", ")
}
