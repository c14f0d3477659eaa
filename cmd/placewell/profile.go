package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/profiling"
)

func profileCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "profile (program MACHINE | node MACHINE | manager [ADDRESS] | store ADDRESS)",
		Short: "Save a Go profile of the program on a machine, or of one of Placewell's servers",
		Example: `  placewell profile program web-7 --module booking && go tool pprof -top cpu.pprof
  placewell profile node web-7 --kind heap
  placewell profile manager --kind stacks -o -`,
		Args: cobra.RangeArgs(1, 2),
	}
	var request profiling.Request
	var wanted processChoice
	flags := cmd.Flags()
	flags.StringVar(&request.Kind, "kind", "cpu", "one of "+strings.Join(profiling.Kinds, ", "))
	flags.DurationVar(&request.Duration, "for", 10*time.Second, "how long to sample for cpu, trace, mutex and block")
	flags.Uint64Var(&wanted.version, "version", 0, "the program's version (default: the one that serves)")
	flags.StringVar(&wanted.module, "module", "", "a module's `name`, if the machine has several processes of the version")
	path := flags.StringP("output", "o", "", "the `file` to write, or - (default KIND.pprof, trace.out or stacks.txt)")
	return operate(cmd, func(ctx context.Context, o operator) error {
		if err := request.Check(); err != nil {
			return err
		}
		subject, err := o.findServer(ctx, o.args[0], strings.Join(o.args[1:], ""), wanted)
		if err != nil {
			return err
		}
		fetch := func(ctx context.Context, out io.Writer) error {
			return profiling.Fetch(ctx, o.Dialer, subject, request, out)
		}
		if *path == "-" {
			return printProfile(ctx, o.out, request.Kind, fetch)
		}
		file := cmp.Or(*path, map[string]string{"trace": "trace.out", "stacks": "stacks.txt"}[request.Kind], request.Kind+".pprof")
		if err := writeWhole(ctx, file, fetch); err != nil {
			return err
		}
		fmt.Fprintln(o.out, "wrote", file)
		return nil
	})
}

// findServer needs no leader for a server that is named by its address.
func (o operator) findServer(ctx context.Context, what, name string, wanted processChoice) (none profiling.Subject, _ error) {
	switch {
	case !slices.Contains([]string{"program", "node", "manager", "store"}, what):
		return none, fmt.Errorf("cannot profile %q; say program, node, manager or store", what)
	case name == "" && what != "manager":
		return none, fmt.Errorf("say which %s; `placewell status --machines` lists machines and store servers", what)
	case name != "" && (what == "manager" || what == "store"):
		return profiling.Subject{Role: pki.Role(what), Address: name}, nil
	}
	status, err := o.Status(ctx)
	if err != nil || what == "manager" {
		return profiling.Subject{Role: pki.Manager, Address: status.Leader}, err
	}
	machines, err := namedMachines(status.Machines, []string{name})
	if err != nil {
		return none, err
	}
	if what == "node" {
		return profiling.Subject{Role: pki.Node, Address: machines[0].Address, Machine: name}, nil
	}
	wanted.version = cmp.Or(wanted.version, status.Serving)
	address, err := wanted.on(machines[0])
	return profiling.Subject{Role: pki.Process, Address: address, Machine: name}, err
}

// processChoice picks one of a machine's processes.
type processChoice struct {
	version uint64
	module  string
}

func (c processChoice) on(machine admin.Machine) (address string, err error) {
	found := slices.DeleteFunc(slices.Clone(machine.Processes), func(p admin.Process) bool {
		return p.Address == "" || p.Version != c.version || c.module != "" && !slices.Contains(p.Modules, c.module)
	})
	switch {
	case len(found) == 1:
		return found[0].Address, nil
	case len(found) > 1:
		return "", fmt.Errorf("%s has %d processes of version %d; choose one with --module", machine.Name, len(found), c.version)
	case c.module != "":
		return "", fmt.Errorf("%s does not run module %q of version %d; `placewell explain` says where a module runs",
			machine.Name, c.module, c.version)
	}
	return "", fmt.Errorf("%s has no process of version %d", machine.Name, c.version)
}

// printProfile writes a profile to the standard output. Only stacks are text, and a terminal is given nothing else.
func printProfile(ctx context.Context, text io.Writer, kind string, fetch func(context.Context, io.Writer) error) error {
	if kind == "stacks" {
		var stacks bytes.Buffer
		err := fetch(ctx, &stacks)
		_, unwritten := stacks.WriteTo(text)
		return cmp.Or(err, unwritten)
	}
	if _, err := unix.IoctlGetWinsize(int(os.Stdout.Fd()), unix.TIOCGWINSZ); err == nil {
		return errors.New("this kind of profile is not text; send it to a file or a pipe")
	}
	return fetch(ctx, os.Stdout)
}
