package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/trial"
	"github.com/placewell/placewell/internal/trial/fault"
	"github.com/placewell/placewell/internal/trial/local"
)

// insideEnv gives the trial's copy in a namespace the directory with the binaries.
const insideEnv = "PLACEWELL_TRIAL_INSIDE"

const zonesUsage = "zones over which the members are spread (default: 3 if a fault strikes a zone, or else none)"

type run struct {
	trial.Local
	report string
	serve  bool
}

func runCommand() *cobra.Command {
	r := &run{Local: trial.Local{Out: os.Stdout}}
	cmd := &cobra.Command{
		Use:   "trial FILE",
		Short: "Run a workload on a local cluster of real processes, and check every promise",
		Long: `Writes a Placewell program from a workload file, starts a cluster, sends the traffic,
causes the events and checks everything. The subcommands do the same on real machines.

Exit status: 0 no promise was broken; 1 one was; 2 no verdict; 3 the generator fell behind.`,
		Example: "  trial workloads/larkspur.json --machines 12 --memory-scale 0.05 --report report.json",
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) != 1 {
				return errors.New("give one workload file, such as workloads/larkspur.json (see --help)")
			}
			return nil
		},
		RunE: func(cmd *cobra.Command, args []string) error { return r.main(cmd.Context(), args[0]) },
	}
	f := cmd.Flags()
	programFlags(f, &r.Settings)
	trafficFlags(f, &r.Settings)
	profileFlags(f, &r.Profile)
	f.BoolVar(&r.Audit, "audit", false, "record and check every execution, and race and replay a sample of keys")
	f.BoolVar(&r.serve, "serve", false, "send nothing: print the gateways and run until interrupted")
	f.StringVar(&r.report, "report", "", "write the report to this `file`")
	f.StringVar(&r.History, "history", "", "write each attempt to this `file`")
	f.IntVar(&r.Managers, "managers", 5, "manager replicas")
	f.IntVar(&r.Shards, "shards", 1, "shards of the embedded store, of three replicas each")
	f.StringVar(&r.FromBackup, "from-backup", "", "start with the store that this backup `file` holds")
	f.IntVar(&r.Zones, "zones", 0, zonesUsage)
	f.StringArrayVar(&r.Postgres, "postgres", nil, "keep a shard in the PostgreSQL at this `URL` (repeatable)")
	f.BoolVar(&r.PostgresNoFailover, "postgres-no-failover", false, "accept such a database without a synchronous standby")
	f.StringVar(&r.Dir, "dir", "", "keep the program, disks and logs in this new `directory`")
	return cmd
}

func (r *run) main(ctx context.Context, file string) (err error) {
	if dir := os.Getenv(insideEnv); dir != "" {
		return r.inside(ctx, dir)
	}
	w, err := readWorkload(file, &r.Settings)
	if err != nil {
		return err
	}
	partitions := w.DropsPackets() && !r.serve
	if r.Managers < 1 || r.Shards < 1 {
		return errors.New("--managers and --shards must be at least 1")
	}
	for _, url := range r.Postgres {
		if partitions && !strings.Contains(url, "host=/") {
			return errors.New("a workload with partitions runs in a network of its own, so --postgres must name a Unix socket (host=/DIR)")
		}
	}
	if _, err := reportTo(r.report, os.Stdout); err != nil {
		return err
	}
	release, err := r.makeDir()
	if err != nil {
		return err
	}
	defer func() { release(err != nil && ctx.Err() == nil) }()
	switch err := r.Compile(ctx); {
	case err != nil:
		return err
	case r.serve:
		return r.Serve(ctx)
	case partitions:
		return r.again(ctx)
	}
	return r.run(ctx)
}

func (r *run) run(ctx context.Context) error {
	conclude, err := reportTo(r.report, os.Stdout)
	if err != nil {
		return err
	}
	return conclude(r.Run(ctx))
}

// makeDir makes the working directory. A temporary one is removed by release,
// which can first move the logs out.
func (r *run) makeDir() (release func(keepLogs bool), err error) {
	if r.Dir != "" {
		if entries, _ := os.ReadDir(r.Dir); len(entries) > 0 {
			return nil, fmt.Errorf("--dir %s is not empty", r.Dir)
		}
		r.Dir, err = filepath.Abs(r.Dir)
		return func(bool) {}, errors.Join(err, os.MkdirAll(r.Dir, 0o700))
	}
	dir, remove, err := local.TempDir("placewell-trial-")
	r.Dir = dir
	return func(keepLogs bool) {
		if keepLogs && os.Rename(r.Logs(), dir+"-logs") == nil {
			fmt.Printf("The members' logs are in %s-logs\n", dir)
		}
		remove()
	}, err
}

// again runs this command once more, in a network that it may cut. The binaries
// were built outside it, where modules can be downloaded.
func (r *run) again(ctx context.Context) error {
	if err := os.WriteFile(filepath.Join(r.Dir, "workload.json"), r.File, 0o600); err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, "/proc/self/exe", os.Args[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), insideEnv+"="+r.Dir), os.Stdout, os.Stderr
	cmd.SysProcAttr = fault.Namespace()
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	if err := local.Spawn(cmd); err != nil {
		return fmt.Errorf("partitions need user and network namespaces, which this system refuses: %w", err)
	}
	err := cmd.Wait()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.Exited() {
		return exitCode(exit.ExitCode())
	}
	return err
}

func (r *run) inside(ctx context.Context, dir string) (err error) {
	r.Dir = dir
	if r.File, err = os.ReadFile(filepath.Join(dir, "workload.json")); err != nil {
		return err
	}
	if r.Network, err = fault.OpenNetwork(); err != nil {
		return err
	}
	return r.run(ctx)
}
