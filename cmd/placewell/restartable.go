package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/manager/admin"
)

// A batch takes at most a part in batchParts of the machines, and leaves those of each group under batchCPU.
const (
	batchParts = 3
	batchCPU   = 0.8
)

func restartableCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restartable HOST...",
		Short: "Print those of the hosts that may all go down now",
		Long: `Print those of the hosts that may all go down now, one on each line.

A HOST is a machine's name, the address of a manager or store server, or several
of those joined by commas if they go down together. Earlier hosts are preferred.
The command waits until at least one may go. It reserves nothing, so run one
script at a time, and await each batch before you ask for the next.`,
		Args: cobra.MinimumNArgs(1),
	}
	timeout := cmd.Flags().Duration("timeout", 10*time.Minute, "how long to wait before exiting with status 1")
	return operate(cmd, func(ctx context.Context, o operator) error {
		for giveUp := time.Now().Add(*timeout); ; {
			s, err := o.clusterStatus(ctx)
			if err != nil {
				return err
			}
			if err := s.checkNames(o.args); err != nil {
				return err
			}
			batch, err := s.nextBatch(o.args)
			if len(batch) > 0 {
				fmt.Fprintln(o.out, strings.Join(batch, "\n"))
				return nil
			}
			if time.Now().After(giveUp) || !sleep.For(ctx, time.Second) {
				return fmt.Errorf("none of them may go down: %w", err)
			}
		}
	})
}

func (s clusterStatus) checkNames(hosts []string) error {
	for name := range strings.SplitSeq(strings.Join(hosts, ","), ",") {
		known := slices.ContainsFunc(s.Machines, func(m admin.Machine) bool { return m.Name == name }) ||
			slices.ContainsFunc(s.Servers, func(server admin.Server) bool { return server.Address == name }) ||
			slices.ContainsFunc(slices.Concat(s.groups()...), func(r admin.Replica) bool { return r.Address == name })
		if !known {
			return fmt.Errorf("no machine, manager or store server is called %q", name)
		}
	}
	return nil
}

// groups returns the managers and each shard.
func (s clusterStatus) groups() [][]admin.Replica {
	return append([][]admin.Replica{s.Managers}, s.Shards...)
}

// nextBatch returns as many of the hosts as may be down together, and why the last that was left out may not.
func (s clusterStatus) nextBatch(hosts []string) (batch []string, obstacle error) {
	down := map[string]bool{}
	for _, host := range hosts {
		names := slices.DeleteFunc(strings.Split(host, ","), func(name string) bool { return down[name] })
		for _, name := range names {
			down[name] = true
		}
		err := errors.Join(s.checkQuorums(down), s.checkRoom(down))
		if err == nil {
			batch = append(batch, host)
			continue
		}
		obstacle = err
		for _, name := range names {
			delete(down, name)
		}
	}
	return batch, obstacle
}

// checkQuorums requires a healthy majority of each group that loses a member. A group of one or two has
// none to spare at any time, so it may lose one member while the rest are healthy. An unhealthy member
// is no exception, since one that is behind or is electing a leader still has a vote.
func (s clusterStatus) checkQuorums(down map[string]bool) error {
	for _, group := range s.groups() {
		var going []string
		left := 0
		for _, r := range group {
			if down[r.Address] {
				going = append(going, r.Address)
			} else if r.Healthy() {
				left++
			}
		}
		if len(going) > 0 && left < min(len(group)/2+1, len(group)-1) {
			return fmt.Errorf("the group of %s would have no healthy majority", going[0])
		}
	}
	return nil
}

// checkRoom requires that the other machines can do the work. One machine may go from a
// settled fleet at any load, since its node hands its modules over before it stops.
func (s clusterStatus) checkRoom(down map[string]bool) error {
	type tally struct{ all, going, cpu float64 }
	var fleet tally
	groups := map[string]*tally{}
	for _, m := range s.Machines {
		if m.State == admin.MachineDraining && down[m.Name] {
			return fmt.Errorf("%s is still draining", m.Name)
		}
		if m.State != admin.MachineUp {
			continue
		}
		tallies := []*tally{&fleet}
		for _, p := range m.Processes {
			if modules := strings.Join(p.Modules, " "); p.Version == s.Serving {
				groups[modules] = cmp.Or(groups[modules], new(tally))
				tallies = append(tallies, groups[modules])
			}
		}
		for _, t := range tallies {
			t.all++
			t.cpu += cmp.Or(m.CPU, 1) // One that has yet to report to this leader may be full.
			if down[m.Name] {
				t.going++
			}
		}
	}
	switch {
	case fleet.going == 0:
		return nil
	case s.Pending != "":
		return errors.New(s.Pending)
	case len(s.Withheld) > len(s.Controls.DrainedZones):
		return errors.New("a zone is lossy, or has only just come back")
	case fleet.going == fleet.all && len(s.Machines) > 1:
		return errors.New("no other machine is up")
	case fleet.going == 1:
		return nil
	case fleet.going*batchParts > fleet.all:
		return errors.New("too many machines would be down")
	}
	for modules, t := range groups {
		if t.going > 0 && t.cpu >= batchCPU*(t.all-t.going) {
			return fmt.Errorf("too few machines would be left to run %s", modules)
		}
	}
	return nil
}
