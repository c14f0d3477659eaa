// Placewell starts the members of a cluster, and gives it the operator's commands.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	if err := rootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "placewell:", err)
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
	if info, ok := debug.ReadBuildInfo(); ok {
		root.Version = info.Main.Version
	}
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, command := range commands {
			command.GroupID = title
			root.AddCommand(command)
		}
	}
	cobra.EnableCommandSorting = false
	group("Start a cluster", upCommand(), initCommand(), managerCommand(), storeCommand(), nodeCommand(), bootstrapCommand())
	group("Release", deployCommand(), rollbackCommand(), abortCommand(), historyCommand())
	group("Look", statusCommand(), dashboardCommand(), explainCommand(), logsCommand(), lookupCommand(), profileCommand())
	group("Steer placement", freezeCommand(), drainCommand(), apartCommand())
	group("Maintain", awaitCommand(), shardCommand(), replaceCommand(), recoverCommand(), backupCommand(), restoreCommand(), credentialCommand())
	return root
}
