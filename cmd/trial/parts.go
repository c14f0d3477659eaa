package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/trial"
	"github.com/placewell/placewell/internal/trial/workload"
)

func describeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "describe FILE [BUILD ROUTE KEY ID]",
		Short: "Check a workload file and print its figures, or the right digest of one request",
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) != 1 && len(args) != 5 {
				return errors.New("usage: " + cmd.UseLine())
			}
			w, err := readWorkload(args[0], new(trial.Settings))
			if err != nil {
				return err
			}
			if len(args) == 1 {
				w.Describe(os.Stdout)
				return nil
			}
			key, err := strconv.ParseUint(args[3], 10, 62)
			if err != nil {
				return fmt.Errorf("the key: %w", err)
			}
			route := w.Route(args[2])
			if route == nil {
				return fmt.Errorf("there is no route %q", args[2])
			}
			fmt.Println(route.Expect(args[1], int64(key), args[4]).Digest)
			return nil
		},
	}
}

func buildCommand() *cobra.Command {
	var s trial.Settings
	var auditDir string
	cmd := &cobra.Command{
		Use:   "build FILE BINARIES",
		Short: "Put the placewell command and every build of a workload's program in a directory",
		Args:  cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if _, err := readWorkload(args[0], &s); err != nil {
				return err
			}
			if auditDir != "" && !filepath.IsAbs(auditDir) {
				return errors.New("--audit-dir must be an absolute path")
			}
			return trial.Build(cmd.Context(), s, args[1], auditDir)
		},
	}
	programFlags(cmd.Flags(), &s)
	cmd.Flags().StringVar(&auditDir, "audit-dir", "", "make every machine log its executions in this `directory`")
	return cmd
}

func conductCommand() *cobra.Command {
	c := trial.Conductor{Out: os.Stdout}
	var listen, reportPath string
	cmd := &cobra.Command{
		Use:   "conduct BINARIES EVIDENCE --credential FILE --listen HOST:PORT --hosts N --machines N",
		Short: "Deploy to a running cluster, direct the client hosts, and check their evidence",
		Args:  cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if c.Credential == "" || listen == "" || c.Hosts < 1 || !cmd.Flags().Changed("machines") {
				return errors.New("usage: " + cmd.UseLine())
			}
			if c.KeyBase < 0 || c.KeyBase > 1<<60 {
				return errors.New("--key-base must be from 0 to 2^60")
			}
			conclude, err := reportTo(reportPath, os.Stdout)
			if err != nil {
				return err
			}
			if c.Listener, err = net.Listen("tcp", listen); err != nil {
				return err
			}
			c.Binaries, c.Dir = args[0], args[1]
			return conclude(c.Run(cmd.Context()))
		},
	}
	f := cmd.Flags()
	trafficFlags(f, &c.Settings)
	profileFlags(f, &c.Profile)
	f.StringVar(&c.Credential, "credential", "", "the operator's credential `file`")
	f.StringVar(&listen, "listen", "", "the `address` at which client hosts join; it has no authentication")
	f.IntVar(&c.Hosts, "hosts", 1, "client hosts to wait for")
	f.StringSliceVar(&c.Via, "via", nil, "the `URLs` of load balancers, to send the traffic to in place of the gateways")
	f.IntVar(&c.Hoppers, "hoppers", 1, "extra clients on each host that go from gateway to gateway")
	f.BoolVar(&c.Probe, "probe", false, "race and replay a sample of keys")
	f.Int64Var(&c.KeyBase, "key-base", 0, "added to every key, for another run on the same store")
	f.StringVar(&reportPath, "report", "", "write the report to this `file`")
	return cmd
}

func loadCommand() *cobra.Command {
	var history string
	cmd := &cobra.Command{
		Use:   "load CONDUCTOR-HOST:PORT",
		Short: "Send one client host's share of the traffic",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return trial.Load(cmd.Context(), args[0], history, nil, nil, os.Stdout)
		},
	}
	cmd.Flags().StringVar(&history, "history", "", "write each of this host's attempts to this `file`")
	return cmd
}

func checkCommand() *cobra.Command {
	var r trial.Recheck
	var faults, reportPath string
	var cpu float64
	cmd := &cobra.Command{
		Use:   "check EVIDENCE",
		Short: "Merge, check and report a conducted run again, with what became known since",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			if faults != "" {
				text, err := os.ReadFile(faults)
				if err != nil {
					return err
				}
				if err := json.Unmarshal(text, &r.Faults); err != nil {
					return fmt.Errorf("%s: %w", faults, err)
				}
			}
			conclude, err := reportTo(reportPath, os.Stdout)
			if err != nil {
				return err
			}
			r.Dir, r.CPU = args[0], workload.Seconds(cpu)
			return conclude(r.Run())
		},
	}
	f := cmd.Flags()
	f.StringVar(&faults, "faults", "", "a JSON `file` that lists the faults that you caused")
	f.StringVar(&r.AuditDir, "audit-dir", "", "a `directory` with the execution logs of all machines")
	f.Float64Var(&cpu, "cpu-seconds", 0, "the CPU that all servers used during the traffic")
	f.StringVar(&reportPath, "report", "", "write the report to this `file`")
	return cmd
}
