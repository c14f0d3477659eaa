package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/transport/pki"
)

func awaitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "await (MACHINE | ADDRESS)...",
		Short: "Wait until a restarted machine, manager or store server is back at work",
		Long: `Wait until a restarted machine, manager or store server is back at work.

Run it between one restart and the next. A manager or store server is at work
once it is healthy: it keeps up with its leader, its disk works, and its group
commits. Until then, restarting another could stop the group. A spare is at work
once the managers list it as one.`,
		Args: cobra.MinimumNArgs(1),
	}
	timeout := cmd.Flags().Duration("timeout", 10*time.Minute, "how long to wait before exiting with status 1")
	return operate(cmd, func(ctx context.Context, o operator) error {
		for giveUp, shown := time.Now().Add(*timeout), ""; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
			s, err := o.clusterStatus(ctx)
			for i := 0; err == nil && i < len(o.args); i++ {
				err = o.atWork(ctx, s, o.args[i])
			}
			if err == nil || time.Now().After(giveUp) {
				return o.report(err, strings.Join(o.args, " is at work\n")+" is at work")
			}
			if err.Error() != shown {
				shown = err.Error()
				fmt.Fprintln(o.out, "waiting:", printable(shown))
			}
		}
		return ctx.Err()
	})
}

// atWork returns nil, or what the named member is still waiting for.
func (o operator) atWork(ctx context.Context, s clusterStatus, name string) error {
	if i := slices.IndexFunc(s.Machines, func(m admin.Machine) bool { return m.Name == name }); i >= 0 {
		switch state := s.Machines[i].State; {
		case state != admin.MachineUp && (state != admin.MachineDrained || !s.Controls.Drains(name, s.Machines[i].Zone)):
			return fmt.Errorf("%s is %s", name, state)
		case s.Machines[i].Problem != "":
			return fmt.Errorf("%s cannot run the program: %s", name, s.Machines[i].Problem)
		case s.Pending != "":
			return errors.New(s.Pending)
		}
		return nil
	}
	replicas := slices.Concat(s.Shards...)
	if slices.ContainsFunc(s.Managers, func(r admin.Replica) bool { return r.Address == name }) {
		// The leader alone will not do: it may remember the manager's former run.
		itself := admin.Client{Dialer: o.Dialer, Managers: []string{name}}
		replicas = append(itself.Replicas(ctx), s.Managers...)
	}
	err := o.checkSpare(ctx, s, name)
	for _, r := range replicas {
		if r.Address != name {
			continue
		}
		if !r.Healthy() {
			return fmt.Errorf("%s is %s. %s", name, r.State, r.Waiting)
		}
		err = nil
	}
	return err
}

// checkSpare is atWork for a server that has no seat.
func (o operator) checkSpare(ctx context.Context, s clusterStatus, address string) error {
	i := slices.IndexFunc(s.Servers, func(server admin.Server) bool { return server.Address == address })
	switch {
	case i < 0:
		return fmt.Errorf("no machine, manager or store server is called %s", address)
	case s.Servers[i].State != admin.ServerSpare:
		return fmt.Errorf("%s is %s", address, s.Servers[i].State)
	}
	// The leader may remember its former run.
	itself := replica.Operator{Dialer: o.Dialer, Role: pki.Role(s.Servers[i].Role), Members: []string{address}}
	if itself.Statuses(ctx)[0].Unreachable {
		return fmt.Errorf("%s is unreachable", address)
	}
	return nil
}
