package main

import (
	"context"
	"log/slog"
	"os/signal"
	"sync"
	"syscall"

	"github.com/spf13/cobra"
)

// explainStop has a server log the signal that stops it. The returned function must be called before the process exits.
func explainStop(cmd *cobra.Command) (done func()) {
	ctx, release := cmd.Context(), func() {}
	// A hang-up would end the process without a word. Asking for it would undo nohup.
	if !signal.Ignored(syscall.SIGHUP) {
		ctx, release = signal.NotifyContext(ctx, syscall.SIGHUP)
		cmd.SetContext(ctx)
	}
	explain := sync.OnceFunc(func() { slog.Info("stopping", "cause", context.Cause(ctx)) })
	disarm := context.AfterFunc(ctx, explain)
	return func() {
		if disarm(); ctx.Err() != nil {
			explain()
		}
		release()
	}
}
