package main

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"

	programs "github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/trial/local"
)

func upCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "up [PROGRAM]",
		Short: "Run a whole cluster on this host until Ctrl-C, and deploy PROGRAM to it",
		Long: `Run a whole cluster on this host, as separate processes on loopback, until Ctrl-C.

PROGRAM is a binary or the directory of a main package. Other commands that are
given in this directory meanwhile go to this cluster, or are refused if
$PLACEWELL_CREDENTIAL names another. Its data ends with it.`,
		Args:    cobra.MaximumNArgs(1),
		PreRunE: reapIfInit,
	}
	var options local.Options
	flags := cmd.Flags()
	flags.IntVar(&options.Machines, "machines", 3, "the number of nodes")
	flags.IntVar(&options.Managers, "managers", 3, "the number of managers")
	flags.IntVar(&options.Shards, "shards", 1, "the number of store shards, of three replicas each")
	flags.Float64Var(&options.ModuleMemoryMiB, "module-memory-mib", 0,
		"what one version's modules may hold on each node (default: a share of this host)")
	flags.DurationVar(&options.Lease, "lease", 2*time.Second, "the managers' --lease, which is short here so that rollouts are quick")
	flags.StringVar(&options.FirstGateway, "http", "127.0.0.1:8080", "the `address` of the first machine's gateway")
	config := flags.String("config", "", "the program's settings `file` (default: "+defaultConfig+" in its directory)")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if err := cmp.Or(needLinux(cmd), checkAlone(), checkFree(options.FirstGateway)); err != nil {
			return err
		}
		if min(options.Machines, options.Managers, options.Shards) < 1 || !(options.ModuleMemoryMiB >= 0) {
			return errors.New("--machines, --managers, --shards and --module-memory-mib must be positive")
		}
		if *config != "" && len(args) == 0 {
			return errors.New("--config needs a PROGRAM")
		}
		if options.Binary, err = os.Executable(); err != nil {
			return err
		}
		if options.ModuleMemoryMiB == 0 {
			bytes, err := moduleMemory(options.Machines)
			if err != nil {
				return err
			}
			options.ModuleMemoryMiB = float64(bytes / mib)
		}
		options.Cores = max(1, runtime.GOMAXPROCS(0)/options.Machines)
		cluster, err := local.Start(cmd.Context(), options)
		if err != nil {
			return err
		}
		defer cluster.Close()
		forget, err := leaveCredential(cluster.Credential())
		if err != nil {
			return err
		}
		defer forget()
		out := cmd.OutOrStdout()
		fmt.Fprintln(out, "logs:", filepath.Join(cluster.Dir, "logs"))
		if len(args) == 1 {
			file := cmp.Or(*config, os.Getenv(control.ConfigEnv), developerSettings(args[0]))
			if err := deployFirst(cmd, cluster.Credential(), args[0], file); err != nil {
				return err
			}
		}
		fmt.Fprintln(out, "gateways:", strings.Join(cluster.Gateways(), " "))
		fmt.Fprintln(out, "In this directory, try `placewell status`, `logs -f`, `dashboard` or `deploy`. Ctrl-C stops the cluster.")
		if os.Getenv(credentialEnv) != "" {
			fmt.Fprintf(out, "Unset $%s for those commands first, since it names another cluster.\n", credentialEnv)
		}
		for {
			if !sleep.For(cmd.Context(), time.Second) {
				return nil
			}
			for _, m := range cluster.Members() {
				if err := m.Err(); err != nil {
					fmt.Fprintln(cmd.ErrOrStderr(), err)
					m.Kill() // so that it is reported once; the others carry on
				}
			}
		}
	}
	return cmd
}

// deployFirst deploys a program to a new cluster. That has no secrets, so if the settings name any, it only says what to do.
func deployFirst(up *cobra.Command, credential, program, file string) error {
	text, _ := os.ReadFile(file) // The deploy reports a file that cannot be read.
	if names := programs.Named(text); len(names) > 0 {
		fmt.Fprintf(up.OutOrStdout(), "%s names secrets, so nothing is deployed yet. In this directory, run:\n", file)
		for _, name := range names {
			fmt.Fprintln(up.OutOrStdout(), "    placewell secret set", name)
		}
		fmt.Fprintln(up.OutOrStdout(), "    placewell deploy", program, "--config", file)
		return nil
	}
	deploy, words := rootCommand(), []string{"deploy", "--credential", credential}
	if file != "" {
		words = append(words, "--config", file)
	}
	deploy.SetArgs(append(words, "--", program))
	return deploy.ExecuteContext(up.Context())
}

func checkAlone() error {
	if _, err := os.Stat(localCredential); err == nil {
		return errors.New(localCredential + " exists: is `placewell up` already running in this directory?")
	}
	return nil
}

func checkFree(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("%w; choose another address with --http", err)
	}
	return listener.Close()
}

// leaveCredential links the cluster's credential to where other commands look.
func leaveCredential(path string) (forget func(), err error) {
	forget = func() {
		saved, _ := filepath.Glob(filepath.Join(filepath.Dir(localCredential), managersPrefix+"*")) // The pattern is valid.
		for _, path := range append(saved, localCredential) {
			os.Remove(path)
		}
		os.Remove(filepath.Dir(localCredential))
	}
	forget() // a link to a cluster that was killed leads nowhere
	if err := os.MkdirAll(filepath.Dir(localCredential), 0o700); err != nil {
		return nil, err
	}
	return forget, os.Symlink(path, localCredential)
}
