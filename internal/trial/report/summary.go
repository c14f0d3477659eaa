package report

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/placewell/placewell/internal/trial/history"
)

// String gives about three digits.
func (f Figure) String() string {
	switch v := float64(f); {
	case math.IsNaN(v):
		return "-"
	case math.IsInf(v, 0):
		return "never"
	case v >= 100:
		return strconv.FormatFloat(v, 'f', 0, 64)
	default:
		return strconv.FormatFloat(v, 'f', 2, 64)
	}
}

// PrintGroups lists the groups that the runtime chose.
func PrintGroups(out io.Writer, groups []history.Group) {
	for _, g := range groups {
		fmt.Fprintf(out, "  %3d x %5.0f MiB  %s\n", g.Replicas, float64(g.MemoryBytes)/(1<<20), strings.Join(g.Modules, " "))
	}
}

// Print writes the summary, which ends with the verdict.
func (r *Report) Print(out io.Writer) {
	if r.Routes == nil {
		fmt.Fprintf(out, "\nNO VERDICT: %s.\n", r.Missing())
		return
	}
	fmt.Fprintln(out, "\nGroups at the end:")
	PrintGroups(out, r.Groups)
	r.printTables(out)
	r.printPhases(out)
	r.printTails(out)
	r.printZones(out)
	r.Hosts.print(out)
	for _, x := range r.Rollouts {
		if x.BadFor != 0 {
			fmt.Fprintf(out, "%s served for %v s before it was rolled back.\n", x.Build, x.BadFor)
		}
	}
	printCauses(out, "Not done, with no fault", r.NoFault)
	for _, x := range r.Faults {
		fault := fmt.Sprintf("%s %s at %v s: ", x.Do, x.Target, x.At)
		printCauses(out, fault+"touched a struck machine", x.TouchedCauses)
		printCauses(out, fault+"touched no struck machine", x.UntouchedCauses)
	}
	fmt.Fprintf(out, "\n%d requests, %d not done. For each: %v µs of CPU, %v remote calls.\n",
		r.Requests, r.NotDone, r.CPUPerRequest, r.RemoteCalls)
	fmt.Fprintf(out, "Module starts by phase: %v. Attempts: %s.\n", r.ModuleStarts, strings.Trim(fmt.Sprint(r.Attempts)[3:], "[]"))
	fmt.Fprintf(out, "Checked every answer and %d records, of which %d were read back", r.Records, r.RecordsRead)
	if r.AuditedRuns > 0 {
		fmt.Fprintf(out, "; %d method runs; %d probes", r.AuditedRuns, r.Probes)
	}
	fmt.Fprintln(out, ".")
	if r.Beyond != "" {
		fmt.Fprintf(out, "Service was not required to come back: %s.\n", r.Beyond)
	}
	for _, name := range slices.Sorted(maps.Keys(r.Broken)) {
		fmt.Fprintf(out, "\nBROKEN, %d times: %s\n", r.Broken[name].Count, name)
		for _, example := range r.Broken[name].Examples {
			fmt.Fprintf(out, "  %s\n", example)
		}
	}
	if r.Behind != "" {
		fmt.Fprintf(out, "\nTHIS RUN DOES NOT COUNT: the generator fell behind: %s.\n", r.Behind)
	}
	missing := r.Missing()
	if missing != "" {
		fmt.Fprintf(out, "\nNO VERDICT: %s.\n", missing)
	}
	if r.Violations > 0 {
		fmt.Fprintf(out, "\nFAIL: %d violations.\n", r.Violations)
	} else if r.Behind == "" && missing == "" {
		fmt.Fprintln(out, "\nPASS: no promise was broken.")
	}
}

func printCauses(out io.Writer, title string, causes []Cause) {
	if len(causes) > 0 {
		fmt.Fprintf(out, "\n%s:\n", title)
	}
	for _, c := range causes {
		fmt.Fprintf(out, "%7d  %s (due from %v to %v s)\n         %s\n", c.Count, c.Cause, c.First, c.Last, c.Example)
	}
}

func (r *Report) printTables(out io.Writer) {
	t := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer t.Flush()
	fmt.Fprintln(t, "\nroute\trequests\tnot done\tp50 ms\tp99 ms\tp99.9 ms\tremote calls\tgateway hops")
	for _, name := range r.routeNames {
		x := r.Routes[name]
		fmt.Fprintf(t, "%s\t%d\t%d\t%v\t%v\t%v\t%v\t%v\n", name, x.Requests, x.NotDone, x.P50, x.P99, x.P999, x.RemoteCalls, x.GatewayHops)
	}
	if len(r.Rollouts) > 0 {
		fmt.Fprintf(t, "\ncommand\tat s\tto cut s\tto exit s\theld ms\tnot done\t%s p99 ms\tworst second\tbefore\n", r.routeNames[0])
	}
	for _, x := range r.Rollouts {
		fmt.Fprintf(t, "%s %s\t%v\t%v\t%v\t%v\t%d\t%v\t%v\t%v\n",
			x.Do, x.Build, x.At, x.ToCut, x.ToExit, x.MaxHold, x.NotDone, x.P99, x.WorstSecondP99, x.BeforeP99)
	}
	if len(r.Faults) > 0 {
		fmt.Fprintf(t, "\nfault\tat s\tended s\tnot done\ttouched it\tdid not\tthe last after s\t%s p99 ms, worst second\n",
			r.routeNames[0])
	}
	for _, x := range r.Faults {
		fmt.Fprintf(t, "%s %s\t%v\t%v\t%d\t%d\t%d\t%v\t%v\n",
			x.Do, x.Target, x.At, x.Healed, x.NotDone, x.Touched, x.Untouched, x.LastNotDone, x.WorstSecondP99)
	}
}
