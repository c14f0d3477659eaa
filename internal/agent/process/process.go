// Package process is the main function of a user's binary. The environment says
// whether the binary describes itself, works under a node, or serves by itself.
package process

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/signal"
	"syscall"

	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/agent/travel"
	"github.com/placewell/placewell/internal/cluster/control"
)

// Run does what the environment asks of the binary.
func Run(modules []*decl.Module) error {
	role := os.Getenv(control.RoleEnv)
	// A program that a module starts must not take itself for this process.
	os.Unsetenv(control.RoleEnv)
	travel.Seal()
	program, err := decl.Compile(modules)
	if err != nil {
		return err
	}
	if err := program.Unbound(); err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, os.Interrupt)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal ends the process at once

	switch role {
	case control.RoleDescribe:
		return describe(program)
	case control.RoleAgent:
		return serveNode(ctx, program)
	case "":
		return serveAlone(ctx, program)
	}
	return fmt.Errorf("%s=%q is not a role that this binary knows; unset it to serve the program", control.RoleEnv, role)
}

func describe(program *decl.Program) error {
	if _, err := readSettings(program, ""); err != nil {
		return err
	}
	out := os.NewFile(control.ControlFD, "description")
	defer out.Close()
	description := program.Description
	description.Settings = settings.Names(program.Modules)
	description.Tables = table.WithEditions(description.Tables)
	return json.NewEncoder(out).Encode(description)
}

// readSettings reads the file that the environment names, or else the fallback
// if it exists.
func readSettings(program *decl.Program, fallback string) (*settings.Values, error) {
	path, named := os.Getenv(control.ConfigEnv), true
	if path == "" {
		path, named = fallback, false
	}
	text, err := os.ReadFile(path)
	if err != nil && (named || !errors.Is(err, fs.ErrNotExist)) {
		return nil, fmt.Errorf("settings: %w", err)
	}
	return settings.Parse(text, program.Modules)
}
