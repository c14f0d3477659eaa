// Command trial runs a workload file against a real cluster and checks every
// promise. See docs/trial.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/pflag"

	"github.com/placewell/placewell/internal/trial"
	"github.com/placewell/placewell/internal/trial/operator"
	"github.com/placewell/placewell/internal/trial/report"
	"github.com/placewell/placewell/internal/trial/workload"
)

// exitCode ends the command with no further message.
type exitCode int

const (
	exitBroken  exitCode = 1
	exitError   exitCode = 2
	exitNoCount exitCode = 3
)

func (c exitCode) Error() string { return fmt.Sprintf("exit status %d", int(c)) }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends it at once
	root := runCommand()
	root.AddCommand(describeCommand(), buildCommand(), conductCommand(), loadCommand(), checkCommand(), fleetCommand())
	root.SilenceUsage, root.SilenceErrors, root.CompletionOptions.DisableDefaultCmd = true, true, true
	err := root.ExecuteContext(ctx)
	if code, ok := errors.AsType[exitCode](err); ok {
		os.Exit(int(code))
	}
	if err != nil {
		if ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		fmt.Fprintln(os.Stderr, "trial:", err)
		os.Exit(int(exitError))
	}
}

func programFlags(f *pflag.FlagSet, s *trial.Settings) {
	f.Float64Var(&s.MemoryScale, "memory-scale", 1, "multiplies the memory of modules and machines alike")
	f.BoolVar(&s.Contained, "contained", false, "declare every module Contained, so that each deploy is tried on copies of requests")
	f.BoolVar(&s.NoState, "no-state", false, "leave out state operations and idempotency keys")
}

func trafficFlags(f *pflag.FlagSet, s *trial.Settings) {
	f.IntVar(&s.Machines, "machines", 12, "machines that run modules")
	f.Float64Var(&s.Rate, "rate", 0, "total requests a second at load 1 (default: machines x peak_per_machine)")
	f.Float64Var(&s.TimeScale, "time-scale", 1, "multiplies phases, at_s and for_s")
	f.BoolVar(&s.Strict, "strict", false,
		"excuse no failure by the loss of a minority of replicas, by a machine that it did not touch, or by a fault that healed over 5 s ago")
	f.Uint64Var(&s.Seed, "seed", 1, "the seed of traffic and targets")
}

func profileFlags(f *pflag.FlagSet, p *operator.Profile) {
	f.StringVar(&p.From, "traffic", "", "plan the first deploy for the traffic profile in this `file`")
	f.StringVar(&p.SaveTo, "save-traffic", "", "save the traffic profile in this `file`, as the traffic ends")
}

// readWorkload checks a file, and puts its text in the settings.
func readWorkload(path string, s *trial.Settings) (*workload.Workload, error) {
	w, err := workload.Load(path)
	if err != nil {
		return nil, err
	}
	for _, warning := range w.Warnings {
		fmt.Fprintf(os.Stderr, "trial: warning: %s: %s\n", path, warning)
	}
	s.File = w.Text
	return w, nil
}

// reportTo opens the report's file now, so that a bad path is known before a long
// run, and returns the function that gives the verdict.
func reportTo(path string, out io.Writer) (conclude func(*report.Report, error) error, err error) {
	if path != "" {
		if err := os.WriteFile(path, nil, 0o644); err != nil {
			return nil, err
		}
	}
	return func(r *report.Report, err error) error {
		if err != nil {
			return err
		}
		r.Print(out)
		text, err := json.MarshalIndent(r, "", " ")
		if err == nil && path != "" {
			err = os.WriteFile(path, append(text, '\n'), 0o644)
		}
		switch {
		case err != nil:
			return err
		case r.Violations > 0:
			return exitBroken
		case r.Missing() != "":
			return exitError
		case r.Behind != "":
			return exitNoCount
		}
		return nil
	}, nil
}
