package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/admin"
	"github.com/placewell/placewell/internal/enrol"
	"github.com/placewell/placewell/internal/pki"
	"github.com/placewell/placewell/internal/rpc"
)

const (
	credentialEnv = "PLACEWELL_CREDENTIAL"
	// localCredential is where `up` leaves the credential of its cluster.
	localCredential = ".placewell/admin.json"
)

// operator is one run of an operator's command.
type operator struct {
	*admin.Client
	args []string
	out  io.Writer
}

// operate makes cmd an operator's command: one that needs an admin credential.
func operate(cmd *cobra.Command, run func(context.Context, operator) error) *cobra.Command {
	path := cmd.Flags().String("credential", "", "the operator's `file` (default $"+credentialEnv+", or else "+localCredential+")")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		client, err := connect(cmp.Or(*path, os.Getenv(credentialEnv), localCredential))
		if err != nil {
			return err
		}
		defer client.Close()
		return run(cmd.Context(), operator{client, args, cmd.OutOrStdout()})
	}
	return cmd
}

func connect(path string) (*admin.Client, error) {
	file, err := enrol.Load(path, pki.Admin)
	if path == localCredential && errors.Is(err, fs.ErrNotExist) {
		return nil, errors.New("no cluster is named: pass --credential admin.json, set $" + credentialEnv + ", or run `placewell up` in this directory")
	}
	if err != nil {
		return nil, err
	}
	credential, err := file.Credential()
	return &admin.Client{Dialer: &rpc.Dialer{Credential: credential}, Managers: file.Managers}, err
}

// query makes cmd an operator's command that prints one value, as text or JSON.
func query[T any](cmd *cobra.Command, get func(context.Context, operator) (T, error), show func(io.Writer, T)) *cobra.Command {
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return operate(cmd, func(ctx context.Context, o operator) error {
		value, err := get(ctx, o)
		if err != nil {
			return err
		}
		if *asJSON {
			encoder := json.NewEncoder(o.out)
			encoder.SetIndent("", "  ")
			return encoder.Encode(value)
		}
		show(o.out, value)
		return nil
	})
}
