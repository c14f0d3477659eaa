package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/manager/dashboard/door"
)

func dashboardCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "dashboard",
		Short: "Print a URL at which this host's browser can watch the cluster, until Ctrl-C",
		Args:  cobra.NoArgs,
	}
	port := cmd.Flags().Uint16("port", 0, "the `port` of 127.0.0.1 to listen on, as for an SSH tunnel (default: any)")
	return operate(cmd, func(ctx context.Context, o operator) error {
		o.Patience = leaderWait
		opened, err := door.Open(*port, o.Dashboard)
		if err != nil {
			return err
		}
		fmt.Fprintln(o.out, opened.URL)
		<-ctx.Done()
		return opened.Close()
	})
}
