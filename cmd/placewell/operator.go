package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	credentialEnv = "PLACEWELL_CREDENTIAL"
	// localCredential is where `up` leaves the credential of its cluster.
	localCredential = ".placewell/admin.json"
	// expiryNotice is how long before its end each use of a credential warns of that.
	expiryNotice = 30 * 24 * time.Hour
)

// operator is one run of an operator's command.
type operator struct {
	*admin.Client
	args []string
	out  io.Writer
	// shards has no map until store has been called.
	shards *manage.Client
}

// operate makes cmd an operator's command: one that needs a credential whose role allows it.
func operate(cmd *cobra.Command, run func(context.Context, operator) error) *cobra.Command {
	path := cmd.Flags().String("credential", "", "the operator's `file` (default $"+credentialEnv+" or "+localCredential+")")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		credential, err := chooseCredential(*path)
		if err != nil {
			return err
		}
		client, err := connect(credential)
		if err != nil {
			return err
		}
		defer client.Close()
		if err := checkRole(client.Dialer.Credential.Identity().Role, nameOf(cmd)); err != nil {
			return err
		}
		if ends := client.Dialer.Credential.Expires(); time.Until(ends) < expiryNotice {
			fmt.Fprintf(cmd.ErrOrStderr(), "warning: %s expires on %s; make another with `placewell credential`\n", credential, ends.Format(time.DateOnly))
		}
		recallManagers(client, credential)
		shards := manage.NewClient(client.Dialer, rand.Uint64())
		defer shards.Close()
		err = operator{client, args, cmd.OutOrStdout(), shards}.audited(cmd, run)
		if unsaved := rememberManagers(cmd.Context(), client, credential); unsaved != nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "warning: cannot save the managers' present addresses; list them in %s: %v\n", credential, unsaved)
		}
		return err
	}
	return cmd
}

// chooseCredential returns the path of the credential to use. It does not guess between two
// clusters, since a command that was meant for the local one must never reach production.
func chooseCredential(named string) (string, error) {
	exported := os.Getenv(credentialEnv)
	if local, err := os.Stat(localCredential); named == "" && exported != "" && err == nil {
		if other, err := os.Stat(exported); err != nil || !os.SameFile(local, other) {
			return "", fmt.Errorf("two clusters are named: $%s is set, and `placewell up` has left %s here; "+
				"unset the variable to use the local cluster, or choose one with --credential", credentialEnv, localCredential)
		}
	}
	return cmp.Or(named, exported, localCredential), nil
}

func connect(path string) (*admin.Client, error) {
	file, err := enrol.Load(path, pki.Operators()...)
	if path == localCredential && errors.Is(err, fs.ErrNotExist) {
		return nil, errors.New("no cluster is named: pass --credential admin.json, set $" + credentialEnv +
			", or run `placewell up` in this directory")
	}
	if err != nil {
		return nil, err
	}
	credential, err := file.Credential()
	if err != nil {
		return nil, err
	}
	if !credential.Identity().Role.Operator() {
		return nil, fmt.Errorf("the certificate in %s is not an operator's", path)
	}
	if ended := credential.Expires(); time.Now().After(ended) {
		return nil, fmt.Errorf("%s expired on %s; make another with `placewell credential %s`", path, ended.Format(time.DateOnly), file.Role)
	}
	return &admin.Client{Dialer: &rpc.Dialer{Credential: credential, Run: rand.Uint64()}, Managers: file.Managers}, nil
}

// report says what was done, unless there is an error to return instead.
func (o operator) report(err error, done string) error {
	if err == nil {
		fmt.Fprintln(o.out, done)
	}
	return err
}

// patiently bounds a command that would otherwise wait for its members for ever.
// Its error then says what it was waiting for.
func patiently(ctx context.Context, command func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, admin.DefaultPatience, errImpatient)
	defer cancel()
	return command(ctx)
}

var errImpatient = fmt.Errorf("still waiting after %v", admin.DefaultPatience)

// partial is the error of a query whose value is worth printing all the same.
type partial struct{ error }

// query makes cmd an operator's command that prints one value, as text or JSON.
func query[T any](cmd *cobra.Command, get func(context.Context, operator) (T, error), show func(io.Writer, T)) *cobra.Command {
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return operate(cmd, func(ctx context.Context, o operator) error {
		value, err := get(ctx, o)
		if _, printable := errors.AsType[partial](err); err != nil && !printable {
			return err
		}
		if *asJSON {
			encoder := json.NewEncoder(o.out)
			encoder.SetIndent("", "  ")
			return errors.Join(err, encoder.Encode(value))
		}
		show(o.out, value)
		return err
	})
}
