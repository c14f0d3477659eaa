package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/phases"
)

// dirty follows a commit if the source had changes that were not in it.
const dirty = "+dirty"

func historyCommand() *cobra.Command {
	return query(&cobra.Command{Use: "history", Short: "List the latest rollouts", Args: cobra.NoArgs},
		func(ctx context.Context, o operator) ([]admin.Rollout, error) { return o.History(ctx) }, showRollouts)
}

func showRollouts(out io.Writer, rollouts []admin.Rollout) {
	defer showPhases(out, rollouts)
	t := newTable(out, "VERSION", "BINARY", "STATE", "REQUESTED", "TO CUT", "TO END", "LONGEST HOLD", "COMMIT", "BY", "NOTE")
	defer t.end()
	for _, r := range rollouts {
		since := func(then time.Time) string {
			if then.IsZero() {
				return "-"
			}
			return then.Sub(r.Requested).Round(100 * time.Millisecond).String()
		}
		t.row(r.Version, fmt.Sprintf("%.12s", r.Binary), r.State, r.Requested.Local().Format(time.DateTime),
			since(r.Cut), since(r.Ended), fmt.Sprintf("%.1f ms", r.MaxHoldMS), shortCommit(r.Commit), cmp.Or(r.Author(), "-"), note(r))
	}
}

// showPhases says where the time went while the latest version that was timed started.
func showPhases(out io.Writer, rollouts []admin.Rollout) {
	var latest admin.Rollout
	for _, r := range rollouts {
		if len(r.Phases) > 0 {
			latest = r
		}
	}
	t := newTable(out, fmt.Sprint("START OF VERSION ", latest.Version), "MACHINES", "HALF", "90%", "ALL", "WORKING + PAUSED + WAITING", "THE LAST MACHINE")
	defer t.end()
	seconds := func(s float64) string { return fmt.Sprintf("%.1fs", s) }
	divided := func(s phases.Time) string { return fmt.Sprintf("%.2f + %.1f + %.1fs", s.Working, s.Paused, s.Waiting) }
	for _, p := range latest.Phases {
		t.row(p.Name, p.Machines, seconds(p.Half), seconds(p.Most), seconds(p.All), divided(p.Typical), divided(p.Last)+" on "+p.LastMachine)
	}
}

func note(r admin.Rollout) string {
	var parts []string
	switch {
	case r.Restores != 0:
		parts = append(parts, fmt.Sprint("rollback to ", r.Restores))
	case r.Rollback:
		parts = append(parts, "rollback")
	}
	if parts = append(parts, r.Message); r.Settings != "" {
		parts = append(parts, "settings: "+r.Settings)
	}
	if r.Undone != 0 {
		parts = append(parts, fmt.Sprint("rolled back by ", r.Undone))
	}
	if r.Verdict == admin.Bad || r.Verdict == admin.Doubtful {
		parts = append(parts, r.Verdict+": "+r.Evidence)
	}
	if r.Regression != "" {
		parts = append(parts, "regressed: "+r.Regression)
	}
	return strings.Join(slices.DeleteFunc(append(parts, r.Reason), func(s string) bool { return s == "" }), " | ")
}

func shortCommit(commit string) string {
	revision, changed := strings.CutSuffix(commit, dirty)
	if revision = fmt.Sprintf("%.12s", printable(cmp.Or(revision, "unknown"))); changed {
		return revision + dirty
	}
	return revision
}
