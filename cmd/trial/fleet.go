package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/trial"
	"github.com/placewell/placewell/internal/trial/fleet"
)

func fleetCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "fleet", Short: "Run a trial on separate hosts, with one command on each"}
	cmd.AddCommand(prepareCommand(), hostCommand())
	return cmd
}

func prepareCommand() *cobra.Command {
	var s trial.Settings
	var ownEvents bool
	var before int
	cmd := &cobra.Command{
		Use:   "prepare FILE BUNDLE",
		Short: "Build a directory to copy to every host",
		Args:  cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if _, err := readWorkload(args[0], &s); err != nil {
				return err
			}
			return fleet.Prepare(cmd.Context(), s, args[1], ownEvents, before)
		},
	}
	programFlags(cmd.Flags(), &s)
	cmd.Flags().BoolVar(&ownEvents, "own-events", false, "run the file's own phases and events, in place of a --scenario")
	cmd.Flags().IntVar(&before, "rollouts-before", 0, "make builds for that many more rollouts, as the hosts' flag of this name needs")
	return cmd
}

func hostCommand() *cobra.Command {
	var h fleet.Host
	var standby time.Duration
	cmd := &cobra.Command{
		Use:   "host BUNDLE --index N HOST...",
		Short: "Play one host's part; run it on all of them within two minutes",
		Long: `Plays one host's part in a run. Give every host the same flags and list, and its own --index.

The first host conducts, and gives the report and the verdict. Then come the --manager-hosts,
the --store-hosts, the --client-hosts and the --proxy-hosts. The rest run modules. A server's host
that loses its power rejoins the run, with its disks, if the same command is run on it again.

Exit status of the first host: 0 no promise was broken; 1 one was; 2 no verdict, as when
evidence is missing; 3 the generator fell behind.`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !cmd.Flags().Changed("index") {
				return errors.New("usage: " + cmd.UseLine())
			}
			h.Bundle, h.Hosts = args[0], args[1:]
			h.ManagerFlags = append([]string{"--standby", standby.String()}, h.ManagerFlags...)
			if h.Index == 0 {
				return conductFleet(cmd, &h)
			}
			_, err := h.Run(cmd.Context())
			return err
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.IntVar(&h.Index, "index", 0, "this host's place in the list, from 0")
	f.StringVar(&h.Data, "data", os.TempDir(), "the `directory` under which members keep their disks and logs, until the next run")
	f.StringVar(&h.Out, "out", ".", "the `directory` for the ends of the logs, and the first host's report.json and summary.txt")
	f.StringVar(&h.Scenario.Name, "scenario", fleet.Rollout, "steady; rollout; full, which adds a bad release and a rollout with faults; "+
		"tail, with five faults in turn; or zone-kill, zone-cut or zone-loss, which strike the leader's zone in a rollout")
	f.Float64Var(&h.Scenario.Load, "load", 1, "share of the workload's peak")
	f.Float64Var(&h.Scenario.SteadyS, "steady", 30, "seconds at that load before the first event, after the ramp")
	f.StringSliceVar(&h.Scenario.Ramp, "ramp", []string{"30:0.15", "15:0.5"}, "the `steps` that warm the cluster up, each SECONDS:SHARE of --load")
	f.Float64Var(&h.Scenario.RolloutS, "rollout", 80, "seconds given to each deploy")
	f.IntVar(&h.Scenario.Before, "rollouts-before", 0, "plain rollouts that come ahead of the scenario")
	f.Float64Var(&h.Rate, "rate", 0, "total requests a second at load 1 (default: machines x peak_per_machine)")
	f.IntVar(&h.Managers, "managers", 5, "manager replicas")
	f.IntVar(&h.ManagerHosts, "manager-hosts", 0, "hosts for them; with 0 they run on the first host")
	f.IntVar(&h.Shards, "shards", 1, "shards of the store, of three replicas each")
	f.IntVar(&h.StoreHosts, "store-hosts", 3, "hosts over which those are spread")
	f.IntVar(&h.Zones, "zones", 0, zonesUsage)
	f.IntVar(&h.ClientHosts, "client-hosts", 2, "hosts that send the traffic")
	f.StringVar(&h.HAProxy, "haproxy", "", "send the traffic through the HAProxy at this absolute `path`, which follows the plan")
	f.IntVar(&h.ProxyHosts, "proxy-hosts", 0, "hosts for it; with 0, each client host runs one for its own traffic")
	f.IntVar(&h.NodesPerHost, "nodes-per-host", 1, "machines on each of the other hosts, each with cores of its own")
	f.IntVar(&h.CoresPerNode, "cores-per-node", 0, "the cores of each (default: an equal share of the host's)")
	f.DurationVar(&standby, "standby", 15*time.Second, "the managers' --standby; a short one puts the old version's exit inside the run")
	f.StringArrayVar(&h.ManagerFlags, "manager-flag", nil, "one more `argument` for each manager (repeatable)")
	f.StringArrayVar(&h.StoreFlags, "store-flag", nil, "one more `argument` for each store replica (repeatable)")
	f.StringArrayVar(&h.NodeFlags, "node-flag", nil, "one more `argument` for each node (repeatable)")
	f.BoolVar(&h.Strict, "strict", true, "trace every failure to a struck machine, as \"trial --strict\" does")
	f.BoolVar(&h.Probe, "probe", false, "race and replay a sample of keys")
	f.StringSliceVar(&h.Via, "via", nil, "send the traffic through the load balancers at these `URLs`")
	profileFlags(f, &h.Profile)
	f.StringVar(&h.FromBackup, "from-backup", "", "start with the store that this backup `file` on the first host holds")
	f.StringVar(&h.Fill, "fill", "", "fill the store by this `command`, such as bench/bigstore/fill, on every host of the store; "+
		"the hosts of clients and modules need to start only as it ends")
	f.StringVar(&h.BackupTo, "backup-to", "", "keep a continuous backup at this empty `target`, and report its greatest age")
	f.Uint64Var(&h.Seed, "seed", 1, "the seed of traffic and targets")
	f.DurationVar(&h.Within, "within", 9*time.Minute, "give up, with no verdict, after this long")
	return cmd
}

// conductFleet keeps the first host's output in a file too, and ends it with a line of figures.
func conductFleet(cmd *cobra.Command, h *fleet.Host) error {
	if err := os.MkdirAll(h.Out, 0o755); err != nil {
		return err
	}
	summary, err := os.Create(filepath.Join(h.Out, "summary.txt"))
	if err != nil {
		return err
	}
	defer summary.Close()
	h.Console = io.MultiWriter(summary, os.Stdout)
	conclude, err := reportTo(filepath.Join(h.Out, "report.json"), h.Console)
	if err != nil {
		return err
	}
	r, err := h.Run(cmd.Context())
	if err = conclude(r, err); r != nil && r.Hosts.Figures != nil {
		line, _ := json.Marshal(r.Hosts.Figures) // the report had them too
		fmt.Fprintf(h.Console, "%s\n", line)
	}
	return err
}
