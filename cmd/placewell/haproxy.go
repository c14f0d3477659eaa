package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/haproxy"
)

// managersPatience keeps an outage of the managers from delaying a gateway's new address or its slow start for long.
const managersPatience = 5 * time.Second

func haproxyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "haproxy FILE",
		Short: "Keep a running HAProxy sending each request to the machine that will run it",
		Long: `Keep a running HAProxy sending each request to the machine that will run it.

FILE is HAProxy's configuration, made from deploy/haproxy.cfg. This command follows the
plan and the gateways' addresses until it is stopped, and keeps the end of FILE up to date.
It reloads HAProxy when the program's routes change, and not when machines come or go.
While it is stopped, HAProxy goes on with the gateways that it has.`,
		Args: cobra.ExactArgs(1),
	}
	socket := cmd.Flags().String("socket", "/run/haproxy-master.sock", "the `path` that HAProxy was given with -S")
	return operate(cmd, func(ctx context.Context, o operator) error {
		f := follower{operator: o, proxy: &haproxy.Proxy{File: o.args[0], Socket: *socket}}
		if err := f.proxy.Check(); err != nil {
			return err
		}
		for last := ""; ctx.Err() == nil; sleep.For(ctx, f.pause) {
			if state := f.update(ctx); state != last && ctx.Err() == nil {
				fmt.Fprintln(o.out, state)
				last = state
			}
		}
		return nil
	})
}

// A follower keeps one HAProxy to the plan.
type follower struct {
	operator
	proxy *haproxy.Proxy
	// last is what the managers last said.
	last *admin.Gateways
	// pause is how long to wait before the next update.
	pause time.Duration
}

// update says how that went. Neither the managers nor HAProxy need be up, since they may be restarting.
func (f *follower) update(ctx context.Context) string {
	f.pause = time.Second
	asking, cancel := context.WithTimeout(ctx, managersPatience)
	gateways, unheard := f.Gateways(asking)
	cancel()
	if unheard == nil {
		f.last = gateways
	} else if f.last == nil {
		return "HAProxy is left as it is: " + unheard.Error()
	}
	result, err := f.proxy.Update(ctx, f.last)
	if err == nil && result.Behind {
		f.pause = 0
	}
	switch {
	case err != nil:
		return "HAProxy is left as it is: " + err.Error()
	case result.Reloaded:
		return fmt.Sprintf("HAProxy has loaded %d gateways and %d routes", result.Gateways, len(f.last.Routes))
	}
	state := fmt.Sprintf("HAProxy follows the plan, with %d of %d gateways healthy", result.Gateways-len(result.Down), result.Gateways)
	if len(result.Down) > 0 {
		state += "; down: " + someOf(result.Down)
	}
	if len(result.Unknown) > 0 {
		state += "; no address is found for " + someOf(result.Unknown)
	}
	if unheard != nil {
		state += "; the plan may be stale: " + unheard.Error()
	}
	return state
}
