package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/manager/admin"
)

// steer makes cmd set one of the operator's controls, or with --undo clear it.
func steer(cmd *cobra.Command, set func(ctx context.Context, o operator, on bool) (admin.Controls, error)) *cobra.Command {
	undo := cmd.Flags().Bool("undo", false, "reverse it")
	return operate(cmd, func(ctx context.Context, o operator) error {
		controls, err := set(ctx, o, !*undo)
		if err == nil && !showControls(o.out, controls) {
			fmt.Fprintln(o.out, "placement is free")
		}
		return err
	})
}

// showControls reports whether there was anything to show.
func showControls(out io.Writer, c admin.Controls) bool {
	if c.Frozen {
		fmt.Fprintln(out, "placement is frozen")
	}
	for _, pair := range c.Apart {
		fmt.Fprintf(out, "%s and %s are kept apart\n", pair[0], pair[1])
	}
	if len(c.Drained) > 0 {
		fmt.Fprintln(out, "drained:", printable(strings.Join(c.Drained, " ")))
	}
	if len(c.DrainedZones) > 0 {
		fmt.Fprintln(out, "drained zones:", printable(strings.Join(c.DrainedZones, " ")))
	}
	return c.Frozen || len(c.Apart)+len(c.Drained)+len(c.DrainedZones) > 0
}

func freezeCommand() *cobra.Command {
	return steer(&cobra.Command{Use: "freeze", Short: "Stop moving modules, except for repairs and drains", Args: cobra.NoArgs},
		func(ctx context.Context, o operator, on bool) (admin.Controls, error) { return o.Freeze(ctx, on) })
}

func apartCommand() *cobra.Command {
	return steer(&cobra.Command{Use: "apart MODULE MODULE", Short: "Keep two modules out of the same process", Args: cobra.ExactArgs(2)},
		func(ctx context.Context, o operator, on bool) (admin.Controls, error) {
			return o.KeepApart(ctx, o.args[0], o.args[1], on)
		})
}

func drainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain (MACHINE | --zone ZONE)",
		Short: "Move every module off a machine, or all work out of a zone, and wait until it is empty",
	}
	zone := cmd.Flags().String("zone", "", "drain this zone's machines and gateways, and move the leads of the shards and managers out of it")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if *zone != "" {
			return cobra.ExactArgs(0)(cmd, args)
		}
		return cobra.ExactArgs(1)(cmd, args)
	}
	return steer(cmd, func(ctx context.Context, o operator, on bool) (admin.Controls, error) {
		if *zone != "" {
			return o.drainZone(ctx, *zone, on)
		}
		machine := o.args[0]
		if !on {
			return o.Drain(ctx, machine, false)
		}
		if err := o.checkRefuge(ctx, machine); err != nil {
			return admin.Controls{}, err
		}
		controls, err := o.Drain(ctx, machine, true)
		if err != nil {
			return controls, err
		}
		return controls, o.awaitDrained(ctx, func(s admin.Status) (bool, error) { return isDrained(s, machine) })
	})
}

// checkRefuge returns nil if some other machine could take a machine's modules.
func (o operator) checkRefuge(ctx context.Context, machine string) error {
	status, err := o.Status(ctx)
	refuge := func(m admin.Machine) bool { return m.Name != machine && m.State == admin.MachineUp }
	if err == nil && !slices.ContainsFunc(status.Machines, refuge) {
		err = fmt.Errorf("no other machine is up to take the modules of %s", machine)
	}
	return err
}

// isDrained reports whether a machine has said that it runs nothing. It returns an error if that is not to be expected.
func isDrained(status admin.Status, machine string) (bool, error) {
	i := slices.IndexFunc(status.Machines, func(m admin.Machine) bool { return m.Name == machine })
	switch {
	case i < 0 || status.Machines[i].State == admin.MachineDrained:
		return true, nil // A machine leaves the list only when it is empty, or is removed.
	case !slices.Contains(status.Controls.Drained, machine):
		return false, fmt.Errorf("the drain of %s has been undone", machine)
	case status.Machines[i].State == admin.MachineExpired:
		return false, fmt.Errorf("%s is down, and has not said that its modules have closed; it gets no work if it returns", machine)
	}
	return false, nil
}

func (o operator) awaitDrained(ctx context.Context, isDrained func(admin.Status) (bool, error)) error {
	for shown := ""; ; time.Sleep(250 * time.Millisecond) {
		status, err := o.Status(ctx)
		if err != nil {
			return err
		}
		if drained, err := isDrained(status); drained || err != nil {
			return err
		}
		if waiting := strings.TrimSpace(status.Pending + " " + status.Problem); waiting != shown && waiting != "" {
			shown = waiting
			fmt.Fprintln(o.out, "waiting:", printable(waiting))
		}
	}
}
