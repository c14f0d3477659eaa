package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/manager/haproxy"
)

func haproxyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "haproxy FILE",
		Short: "Keep a running HAProxy sending each route to the machines that run it",
		Long: `Keep a running HAProxy sending each route to the machines that run it.

FILE is HAProxy's configuration, made from deploy/haproxy.cfg. This command follows the
plan until it is stopped. When machines or routes change, it rewrites the end of FILE and
reloads HAProxy. Otherwise it only sets weights. While it is stopped, or cannot reach the
managers, HAProxy goes on with the gateways that it has.`,
		Args: cobra.ExactArgs(1),
	}
	socket := cmd.Flags().String("socket", "/run/haproxy-master.sock", "the `path` that HAProxy was given with -S")
	return operate(cmd, func(ctx context.Context, o operator) error {
		proxy := haproxy.Proxy{File: o.args[0], Socket: *socket}
		if err := proxy.Check(); err != nil {
			return err
		}
		for last := ""; ctx.Err() == nil; sleep.For(ctx, time.Second) {
			if state := o.updateProxy(ctx, proxy); state != last && ctx.Err() == nil {
				fmt.Fprintln(o.out, state)
				last = state
			}
		}
		return nil
	})
}

// updateProxy says how that went. Neither the managers nor HAProxy need be up, since they may be restarting.
func (o operator) updateProxy(ctx context.Context, proxy haproxy.Proxy) string {
	var change string
	gateways, err := o.Gateways(ctx)
	if err == nil {
		change, err = proxy.Update(ctx, gateways)
	}
	switch {
	case err != nil:
		return "HAProxy is left as it is: " + err.Error()
	case change != "":
		return "HAProxy has " + change
	}
	return "HAProxy follows the plan"
}
