// Bench runs one workload side by side on Placewell, Service Weaver, gRPC services
// and one net/http process. docs/performance.md describes the method and the results.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/bench/system"
	"github.com/placewell/placewell/internal/trial/local"
)

// The parts of a run, in order.
var parts = []string{"placewell", "confined", "state", "weaver", "weaver-direct", "grpc", "monolith", "local", "remote", "idle"}

// setup is everything that a run's figures depend on, apart from the code.
type setup struct {
	Workload    string  `json:"workload"`
	CPU         string  `json:"cpu"`
	Cores       int     `json:"server_cores"`
	ClientCores int     `json:"client_cores"`
	Machines    int     `json:"machines"`
	MemoryScale float64 `json:"memory_scale"`
	GOGC        int     `json:"gogc"`
	PeerProcs   int     `json:"peer_gomaxprocs"`
	Seconds     int     `json:"seconds_a_try"`
	Rate        float64 `json:"fixed_rate,omitempty"`
}

type bench struct {
	setup
	host    system.Host
	only    []string
	warmUp  time.Duration
	output  string
	results results
}

func main() {
	var b bench
	cmd := &cobra.Command{
		Use: "bench/run [WORKLOAD]", Short: "Compare Placewell with its peers, on Larkspur unless another workload is given",
		Args: cobra.MaximumNArgs(1), SilenceUsage: true,
		RunE: func(cmd *cobra.Command, args []string) error {
			if b.Workload = filepath.Join(b.host.Source, "..", "workloads", "larkspur.json"); len(args) > 0 {
				b.Workload = args[0]
			}
			return b.run(cmd.Context())
		},
	}
	f := cmd.Flags()
	f.StringVar(&b.output, "json", "", "write the figures to this `file`")
	f.StringSliceVar(&b.only, "only", parts, "the `parts` to run")
	f.IntVar(&b.Cores, "cores", 8, "cores for all of a system's processes; at most two thirds of the host's")
	f.IntVar(&b.Machines, "machines", 8, "Placewell's machines, which share those cores")
	f.Float64Var(&b.MemoryScale, "memory-scale", 0.05, "multiplies the memory of modules and machines")
	f.IntVar(&b.GOGC, "gogc", 400, "GOGC of every server process, in runs without state")
	f.IntVar(&b.PeerProcs, "peer-procs", 0, "GOMAXPROCS of each process of Weaver and gRPC (0: all the cores)")
	f.IntVar(&b.Seconds, "seconds", 6, "how long each rate is tried")
	f.DurationVar(&b.warmUp, "warm-up", time.Minute, "traffic before the search, the same for every system")
	f.Float64Var(&b.Rate, "rate", 0, "send this many requests a second, in the rollout too, in place of the search")
	f.StringVar(&b.host.Source, "source", ".", "the `directory` of the bench module")
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := cmd.ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}

func (b *bench) run(ctx context.Context) error {
	release, err := b.prepare(ctx)
	if err != nil {
		return err
	}
	defer release()
	var failures []error
	for _, part := range parts {
		if slices.Contains(b.only, part) && ctx.Err() == nil {
			fmt.Fprintf(os.Stderr, "%s  %s\n", time.Now().Format(time.TimeOnly), part)
			if err := b.measure(ctx, part); err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", part, err))
			}
		}
	}
	b.Workload = filepath.Base(b.Workload)
	b.results.Setup = b.setup
	b.results.derive()
	b.results.print(os.Stdout)
	if b.output != "" {
		text, err := json.MarshalIndent(b.results, "", " ")
		failures = append(failures, err, os.WriteFile(b.output, append(text, '\n'), 0o644))
	}
	return errors.Join(failures...)
}

func (b *bench) prepare(ctx context.Context) (release func(), err error) {
	for _, part := range b.only {
		if !slices.Contains(parts, part) {
			return nil, fmt.Errorf("--only: %q is not one of %s", part, strings.Join(parts, ", "))
		}
	}
	if min(b.Cores, b.Machines, b.Seconds, b.GOGC) < 1 || !(b.MemoryScale > 0 && b.Rate >= 0) {
		return nil, errors.New("--cores, --machines, --seconds, --gogc, --memory-scale and --rate must be positive")
	}
	if _, err := b.workload(true); err != nil {
		return nil, err
	}
	if b.output != "" { // to fail now, not after the run
		if err := os.WriteFile(b.output, nil, 0o644); err != nil {
			return nil, err
		}
	}
	if b.host.Source, err = filepath.Abs(b.host.Source); err != nil {
		return nil, err
	}
	if err := b.host.Divide(ctx, b.Cores); err != nil {
		return nil, err
	}
	debug.SetGCPercent(400) // the clients' own collections would count as latency
	b.host.GOGC, b.host.PeerProcs = b.GOGC, b.PeerProcs
	b.Cores, b.ClientCores, b.CPU = len(b.host.Servers), len(b.host.Clients), processor()
	b.results = newResults()
	b.host.Dir, release, err = local.TempDir("bench-")
	return release, err
}

func (b *bench) measure(ctx context.Context, part string) error {
	switch part {
	case "local":
		return b.localCall(ctx)
	case "remote":
		return b.remoteCalls(ctx)
	case "idle":
		return b.idle(ctx)
	}
	return b.throughput(ctx, part)
}
