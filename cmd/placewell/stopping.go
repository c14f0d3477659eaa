package main

import (
	"context"
	"log/slog"
	"os"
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
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() {
		<-signals
		if second, sent := <-signals; sent {
			exitBySignal("exiting at once, on a second signal", second.(syscall.Signal))
		}
	}()
	return func() {
		if disarm(); ctx.Err() != nil {
			explain()
		}
		release()
		signal.Stop(signals)
		close(signals)
	}
}

// exitBySignal ends the process with the status that a shell reports for a signal.
func exitBySignal(why string, s syscall.Signal) {
	slog.Error(why, "signal", s.String())
	os.Exit(128 + int(s))
}
