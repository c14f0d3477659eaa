package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/placewell/placewell/internal/base/durable"
	"github.com/placewell/placewell/internal/cluster/presence"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// outgrownFile holds the list of members with which a server was started when it became a spare. That list no longer binds it.
const outgrownFile = "outgrown"

// saveOutgrown must outlast a loss of power, since the managers tell a server to become a spare only until it has been one.
func saveOutgrown(path, list string) error {
	return errors.Join(renameio.WriteFile(path, []byte(list), 0o600), durable.Names(path))
}

// runReplica runs a manager or a store server, whose replica is in the subdirectory state. It gives run the group
// that the server may found, which is nil for a spare. If the server is replaced or its shard restored,
// it sets the state aside and starts the process again.
func (m member) runReplica(ctx context.Context, state string, group []string, dialer *rpc.Dialer,
	run func(ctx context.Context, group []string, agent *presence.Agent) error,
) error {
	outgrownPath, list := filepath.Join(m.Dir, outgrownFile), strings.Join(group, ",")
	outgrown, _ := os.ReadFile(outgrownPath) // It is absent until the server has been replaced.
	if string(outgrown) == list || !slices.Contains(group, m.address) {
		group = nil
	}
	if group == nil {
		slog.Info("this server has no list of members with its address, so it is a spare unless it has a seat or a database", "address", m.address)
	}
	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	agent := &presence.Agent{Member: m.Member, Zone: m.zone, Listed: group != nil, Dialer: dialer, Stop: stop}
	err := run(running, group, agent)
	cause := context.Cause(running)
	switch {
	case ctx.Err() != nil:
		return err
	case errors.Is(cause, presence.ErrReplaced):
		slog.Warn("starting again as a spare", "cause", cause)
		err = saveOutgrown(outgrownPath, list)
	case errors.Is(cause, presence.ErrVacated):
		slog.Warn("starting again empty", "cause", cause)
		err = nil
	default:
		return err
	}
	if err := errors.Join(err, agent.SetAside(filepath.Join(m.Dir, state))); err != nil {
		return fmt.Errorf("setting the state aside: %w", err)
	}
	return fmt.Errorf("starting again: %w", startAgain())
}
