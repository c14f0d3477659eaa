package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/base/terminal"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/node/logbook"
)

// followLimit is the most lines that one machine gives in a second.
const followLimit = 10000

type machineLine struct {
	Machine string `json:"machine"`
	logbook.Line
}

func logsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "logs [MACHINE...]", Short: "Print the latest output of the whole fleet, or of some machines"}
	contains := cmd.Flags().String("contains", "", "only lines with this `text`, such as module=booking")
	limit := cmd.Flags().IntP("lines", "n", 100, "how many lines to print")
	following := cmd.Flags().BoolP("follow", "f", false, "go on printing new lines")
	asJSON := cmd.Flags().Bool("json", false, "print a JSON object for each line")
	return operate(cmd, func(ctx context.Context, o operator) error {
		fleet := fleetLogs{client: logbook.NewClient(o.Dialer), read: map[string]uint64{}, failing: map[string]bool{}}
		defer fleet.client.Close()
		status, err := o.Status(ctx)
		if err != nil {
			return err
		}
		machines, err := namedMachines(status.Machines, o.args)
		if err != nil {
			return err
		}
		for q, first := (logbook.Query{Contains: *contains, Limit: max(*limit, 0)}), true; ; q.Limit, first = followLimit, false {
			lines, shortened := fleet.next(ctx, machines, q)
			switch {
			case shortened && !first:
				fmt.Fprintf(cmd.ErrOrStderr(), "over %d lines came at once, and the earlier ones are left out; narrow them with --contains\n", q.Limit)
			case shortened && !cmd.Flags().Changed("lines"):
				fmt.Fprintf(cmd.ErrOrStderr(), "these are only the last %d lines; ask for more with --lines\n", q.Limit)
			}
			for _, line := range lines {
				if !*asJSON {
					fmt.Fprintf(o.out, "%s  %s\n", printable(line.Machine), printable(line.Text))
				} else if err := json.NewEncoder(o.out).Encode(line); err != nil {
					return err
				}
			}
			if !*following || !sleep.For(ctx, time.Second) {
				return nil
			}
		}
	})
}

// namedMachines returns the machines with the given names, or all for none.
func namedMachines(all []admin.Machine, names []string) ([]admin.Machine, error) {
	if len(names) == 0 {
		return all, nil
	}
	var named []admin.Machine
	for _, name := range names {
		i := slices.IndexFunc(all, func(m admin.Machine) bool { return m.Name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no machine %q; `placewell status --machines` lists them", name)
		}
		named = append(named, all[i])
	}
	return named, nil
}

// fleetLogs remembers how far each machine's log has been read.
type fleetLogs struct {
	client  logbook.Client
	read    map[string]uint64
	failing map[string]bool
}

// next returns the last q.Limit of the lines that are new since the last call, and whether there were more.
func (f *fleetLogs) next(ctx context.Context, machines []admin.Machine, q logbook.Query) (all []machineLine, shortened bool) {
	answers, errs := askMachines(ctx, machines, func(ctx context.Context, m admin.Machine) ([]logbook.Line, error) {
		// One more line shows whether some are left out. Even when none is wanted, it says where to go on from.
		return f.client.Search(ctx, m.Name, m.Address, logbook.Query{After: f.read[m.Name], Contains: q.Contains, Limit: min(q.Limit, math.MaxInt-1) + 1})
	})
	for i, m := range machines {
		if errs[i] != nil && !f.failing[m.Name] && ctx.Err() == nil {
			fmt.Fprintf(terminal.Writer{To: os.Stderr}, "no logs from %s: %v\n", printable(m.Name), errs[i])
		}
		f.failing[m.Name] = errs[i] != nil
		for _, line := range answers[i] {
			all, f.read[m.Name] = append(all, machineLine{m.Name, line}), line.Number
		}
	}
	slices.SortStableFunc(all, func(a, b machineLine) int { return a.Time.Compare(b.Time) })
	return all[max(0, len(all)-q.Limit):], len(all) > q.Limit
}
