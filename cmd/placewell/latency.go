package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/admin"
)

type routeTime struct {
	Pattern string `json:"pattern"`
	// Time is null if no request has been sampled.
	Time *admin.RouteTime `json:"time"`
	// Contended names the keys that any route's transactions queue for, and says what to do.
	Contended []string `json:"contended,omitempty"`
}

func latencyCommand() *cobra.Command {
	return query(&cobra.Command{
		Use:   "latency [ROUTE]",
		Short: "Show where each route's time goes: by module, network and store",
		Long: `Show where the mean request of each route spends its time, from samples of the last
minute in which the route was used. ROUTE is any part of a pattern.

A module's time is in its own code, running or waiting, without its calls and tables.
Of calls that overlap, the one that ends last is charged. The other parts are:

  (network)  between processes, with the queues at both ends and the gateway's own work
  (store)    operations on tables and counters, with their waits for transactions
  (ledger)   claiming the idempotency key, and storing the answer or committing
  (queue)    waiting for a turn at an overloaded gateway
  (untimed)  the rest of a request that makes too many calls to time

If transactions queue for a key, the last lines name it and say what to do.`,
		Args: cobra.MaximumNArgs(1),
	}, func(ctx context.Context, o operator) ([]routeTime, error) {
		status, err := o.Status(ctx)
		routes, wanted := []routeTime{}, strings.Join(o.args, "")
		for _, r := range status.Routes {
			if strings.Contains(r.Pattern, wanted) {
				routes = append(routes, routeTime{r.Pattern, r.Time, contendedKeys(status.Notices)})
			}
		}
		if err == nil && len(routes) == 0 {
			err = fmt.Errorf("no route that serves has %q in its pattern; `placewell status` lists them", wanted)
		}
		return routes, err
	}, showTimes)
}

func contendedKeys(notices []notice.Notice) (texts []string) {
	for _, n := range notices {
		if n.Kind == notice.KeyContended && !slices.Contains(texts, n.Text) {
			texts = append(texts, n.Text)
		}
	}
	return texts
}

func showTimes(out io.Writer, routes []routeTime) {
	for _, r := range routes {
		if r.Time == nil {
			fmt.Fprintf(out, "%s: no request has been reported to this leader\n\n", printable(r.Pattern))
			continue
		}
		fmt.Fprintf(out, "%s: %.1f ms in the mean of %d samples, the last at %s\n",
			printable(r.Pattern), r.Time.MeanMS, r.Time.Samples, r.Time.Latest.Local().Format(time.DateTime))
		parts := r.Time.Parts
		if len(routes) > 1 && len(parts) > shortList {
			var rest float64
			for _, p := range parts[shortList:] {
				rest += p.MS
			}
			parts = append(slices.Clip(parts[:shortList]), admin.TimePart{Kind: fmt.Sprint(len(parts)-shortList, " more"), MS: rest})
		}
		t := newTable(out, "  SPENT IN", "MS", "SHARE")
		for _, p := range parts {
			t.row("  "+p.Name(), fmt.Sprintf("%.2f", p.MS), fmt.Sprintf("%.0f%%", 100*p.MS/r.Time.MeanMS))
		}
		t.end()
	}
	for _, text := range routes[0].Contended {
		fmt.Fprintln(out, printable(text))
	}
}

// mostTime names the largest part of a route's time.
func mostTime(t *admin.RouteTime) string {
	if t == nil || len(t.Parts) == 0 {
		return ""
	}
	return fmt.Sprintf("%s %.0f%%", t.Parts[0].Name(), 100*t.Parts[0].MS/t.MeanMS)
}
