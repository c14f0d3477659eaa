package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/replica"
)

func bootstrapCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "bootstrap", Short: "Found the cluster, once, when all its managers run", Args: cobra.NoArgs}
	again := cmd.Flags().Bool("again", false, "the cluster has run before, and its managers were lost with no backup")
	return operateAsFounder(cmd, func(ctx context.Context, o operator, mark foundingMark) error {
		founded, err := mark.exists()
		if err != nil {
			return err
		}
		found, done := o.Bootstrap, "the cluster is founded; next, `placewell shard form` or `placewell shard add`"
		if *again || founded {
			found, done = o.BootstrapAgain, "the cluster is founded again; next, `placewell shard form` or `placewell shard add`, "+
				"and `placewell remove --unlisted` once every machine is either listed or switched off\n"+forgottenRevocations
		}
		err = patiently(ctx, found)
		if errors.Is(err, replica.ErrBootstrapped) {
			err, done = nil, "the cluster exists already"
		}
		if err == nil {
			mark.leave(o)
		}
		return o.report(err, done)
	})
}

// A foundingMark is the path of an empty file beside the signing key, which says that the key has had a cluster. Empty managers cannot
// know that, and a machine of that cluster may still run. It is named after the key's cluster, so it says nothing of a later key.
type foundingMark string

func markBeside(signingKey, cluster string) foundingMark {
	return foundingMark(filepath.Join(filepath.Dir(signingKey), "founded-"+cluster))
}

func (m foundingMark) exists() (bool, error) {
	_, err := os.Stat(string(m))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// leave does not fail the command, since the key may be mounted read-only.
func (m foundingMark) leave(o operator) {
	if err := os.WriteFile(string(m), nil, 0o600); err != nil {
		fmt.Fprintf(o.out, "cannot note that this key has a cluster (%v); if you ever found it again, run `placewell bootstrap --again`\n", err)
	}
}
