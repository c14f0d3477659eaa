package report

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/placewell/placewell/internal/trial/history"
)

// printPhases shows where the time to each cut went.
func (r *Report) printPhases(out io.Writer) {
	t := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer t.Flush()
	divided := func(s history.PhaseTime) string {
		return fmt.Sprintf("%.2f + %.1f + %.1f", s.Working, s.Paused, s.Waiting)
	}
	for _, x := range r.Rollouts {
		if len(x.Phases) > 0 {
			fmt.Fprintf(t, "\nversion %d, started after %v s\thalf done s\t90%%\tall\tworking + paused + waiting s\tthe last machine\n", x.Version, x.ToStart)
		}
		for _, p := range x.Phases {
			fmt.Fprintf(t, "%s\t%.1f\t%.1f\t%.1f\t%s\t%s on %s\n", p.Name, p.Half, p.Most, p.All, divided(p.Typical), divided(p.Last), p.LastMachine)
		}
	}
}
