// Placewell starts the members of a cluster, and gives it the operator's commands.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/base/redact"
	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/base/terminal"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	if err := rootCommand().ExecuteContext(ctx); err != nil {
		// An error may quote an argument, and that may be a connection string in the wrong place.
		fmt.Fprintln(terminal.Writer{To: os.Stderr}, "placewell:", redact.Credentials(err.Error()))
		if errors.Is(err, errDoubtful) {
			os.Exit(doubtfulStatus)
		}
		os.Exit(1)
	}
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "placewell",
		Short:         "Run one modular Go program on many machines",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	// Every command prints through these, so none can pass on a program's escape sequences.
	root.SetOut(terminal.Writer{To: os.Stdout})
	root.SetErr(terminal.Writer{To: os.Stderr})
	root.Version = version()
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, command := range commands {
			command.GroupID = title
			root.AddCommand(command)
		}
	}
	cobra.EnableCommandSorting = false
	group("Start a cluster", upCommand(), initCommand(), managerCommand(), storeCommand(), nodeCommand(), bootstrapCommand())
	group("Release", deployCommand(), rollbackCommand(), abortCommand(), historyCommand(), secretCommand())
	group("Look", statusCommand(), dashboardCommand(), explainCommand(), logsCommand(),
		whyCommand(), latencyCommand(), lookupCommand(), tablesCommand(), recordCommand(), exportCommand(), profileCommand(), auditCommand())
	group("Steer placement", freezeCommand(), drainCommand(), apartCommand(), trafficCommand(), haproxyCommand())
	group("Maintain", awaitCommand(), restartableCommand(), importCommand(), taskCommand(), shardCommand(), replaceCommand(), removeCommand(),
		recoverCommand(), backupCommand(), restoreCommand(), credentialCommand(), revokeCommand())
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
	})
	explainArguments(root)
	return root
}

// version returns the tag or commit that Go stamped on this build, or else the release that its source belongs to.
func version() string {
	if info, ok := debug.ReadBuildInfo(); ok && strings.HasPrefix(info.Main.Version, "v") {
		return info.Main.Version
	}
	return release.Current.String() + " (built from source)"
}

// explainArguments makes each command below parent show its usage when given the
// wrong arguments. Cobra's default for a group, such as "backup FILE", is to succeed.
func explainArguments(parent *cobra.Command) {
	for _, cmd := range parent.Commands() {
		explainArguments(cmd)
		if isGroup := cmd.HasSubCommands() && !cmd.Runnable(); isGroup {
			cmd.RunE = func(cmd *cobra.Command, _ []string) error {
				return fmt.Errorf("%s needs one of its commands\n\n%s", cmd.Name(), cmd.UsageString())
			}
		} else if check := cmd.Args; check != nil {
			cmd.Args = func(cmd *cobra.Command, args []string) error {
				if err := check(cmd, args); err != nil {
					return fmt.Errorf("%w\nusage: %s", err, cmd.UseLine())
				}
				return nil
			}
		}
	}
}
