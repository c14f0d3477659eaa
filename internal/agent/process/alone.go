package process

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"

	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/agent/onebox"
	"github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/cluster/control"
)

const (
	addressEnv      = "PLACEWELL_HTTP"
	defaultAddress  = "127.0.0.1:8080"
	defaultSettings = "placewell.toml"
)

// serveAlone serves the whole program in this process.
func serveAlone(ctx context.Context, program *decl.Program) error {
	// Only this file is as its author wrote it. A deploy's has the secrets filled in, and their values may be any text.
	text, _ := os.ReadFile(cmp.Or(os.Getenv(control.ConfigEnv), defaultSettings)) // readSettings reports an error.
	if err := settings.CheckReferences(text); err != nil {
		return fmt.Errorf("settings: %w", err)
	}
	values, err := readSettings(program, defaultSettings)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", cmp.Or(os.Getenv(addressEnv), defaultAddress))
	if err != nil {
		return fmt.Errorf("%w; set %s to another HOST:PORT", err, addressEnv)
	}
	defer listener.Close()
	box, err := onebox.Start(ctx, onebox.Config{Program: program, Settings: values}, onebox.Together(len(program.Modules)))
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	defer box.Close()

	server := box.Gateway.Server()
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	slog.Info("serving in one process, with shared data in memory", "url", "http://"+listener.Addr().String())
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
		box.Drain()
		err := server.Shutdown(context.Background())
		for _, a := range box.Agents {
			a.AwaitAttempts()
			a.Settle()
		}
		return err
	}
}
