package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	programs "github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/probe"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/records"
)

const forgottenRevocations = "a credential whose revocation the new managers lack will work again, unless a store server or node remembers that it was revoked"

// operateAsFounder is operate for a command that founds the managers' group, which takes the signing key.
func operateAsFounder(cmd *cobra.Command, run func(context.Context, operator, foundingMark) error) *cobra.Command {
	named := cmd.Flags().String("signing-key", "", "a manager's credential `file` (default: manager.json beside the operator's credential)")
	return operate(cmd, func(ctx context.Context, o operator) (err error) {
		path := *named
		if path == "" {
			credential := must.Get(chooseCredential(cmd.Flag("credential").Value.String())) // operate has read it.
			path = filepath.Join(filepath.Dir(credential), "manager.json")
		}
		if o.SigningKey, err = loadAuthority(path); err != nil {
			return fmt.Errorf("this command takes the managers' signing key, so name their manager.json with --signing-key: %w", err)
		}
		if !o.SigningKey.Issued(o.Dialer.Credential) {
			return fmt.Errorf("%s did not sign the operator's credential; name the managers' own manager.json with --signing-key", path)
		}
		return run(ctx, o, markBeside(path, o.Dialer.Credential.Identity().Cluster))
	})
}

func restoreManagersCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "managers FILE", Short: "Found the cluster again on empty managers, in place of bootstrap", Args: cobra.ExactArgs(1)}
	forgetStores := cmd.Flags().Bool("forget-shards", false, "found another cluster with no shards, for a rehearsal or a store at other addresses")
	takeOver := cmd.Flags().Bool("take-over", false, "take the place, store and backup of the old managers, which are stopped for good; needed at new addresses")
	var given restoredFiles
	cmd.Flags().StringVar(&given.config, "config", "", "the `file` of settings with which the backup's build is deployed again")
	cmd.Flags().BoolVar(&given.keepConfig, "keep-config", false, "deploy it with the backup's settings, and so with any key in them that has been changed since")
	cmd.Flags().StringVar(&given.secrets, "secrets", "", "a `file` with the present value of every secret, as for \"secret import\"")
	cmd.Flags().BoolVar(&given.keepSecrets, "keep-secrets", false, "use the backup's secrets, including any that has been changed since")
	cmd.MarkFlagsMutuallyExclusive("secrets", "keep-secrets")
	cmd.MarkFlagsMutuallyExclusive("forget-shards", "take-over")
	cmd.MarkFlagsMutuallyExclusive("config", "keep-config")
	return operateAsFounder(cmd, func(ctx context.Context, o operator, mark foundingMark) error {
		backup, err := admin.ReadBackedUpBuild(o.args[0])
		if err != nil {
			return err
		}
		changes, err := o.restoredSettings(ctx, backup, given)
		if err != nil {
			return err
		}
		revoking, err := o.restoredRevocations(ctx, backup)
		if err != nil {
			return err
		}
		changes = append(changes, revoking...)
		if *takeOver {
			err = o.TakeOver(ctx, o.args[0], changes...)
		} else {
			err = o.Restore(ctx, o.args[0], *forgetStores, changes...)
		}
		if err != nil {
			return err
		}
		mark.leave(o)
		return o.reportStore(ctx, "the managers are restored")
	})
}

// restoredFiles holds what the operator says of a restored cluster's settings and secrets.
type restoredFiles struct {
	config, secrets         string
	keepConfig, keepSecrets bool
}

// restoredSettings returns the changes that give the backup's build the present settings and secrets. The backup's own
// may have been replaced since, so they are used only if the operator says to keep them.
func (o operator) restoredSettings(ctx context.Context, build admin.BackedUpBuild, given restoredFiles) (changes []records.Write, err error) {
	text := build.Settings(o.SigningKey)
	switch {
	case given.config == "" && len(text) > 0 && !programs.Apart(text) && !given.keepConfig:
		return nil, errors.New("the backup's build has settings, and a secret in them may have been changed since; " +
			"give the present ones with --config FILE, or use the backup's with --keep-config")
	case given.secrets == "" && len(build.Secrets) > 0 && !given.keepSecrets:
		return nil, errors.New("the backup has secrets, which may have been changed since; " +
			"give the present ones with --secrets FILE, or use the backup's with --keep-secrets")
	case given.config != "" && !build.Served():
		return nil, errors.New("no build served when the backup was taken, so leave out --config, and deploy afterwards")
	}
	if given.secrets != "" {
		change, err := readSecrets(given.secrets)
		if err != nil {
			return nil, err
		}
		build.Secrets = admin.Secrets{}.With(change, 0, o.SigningKey)
		changes = append(changes, admin.SecretsKey.Set(build.Secrets))
	}
	if given.config != "" {
		chosen, err := chooseSettings(given.config, false, admin.Settings{})
		if err != nil {
			return nil, err
		}
		text, changes = chosen.text, append(changes, build.WithSettings(chosen.text, o.SigningKey))
	}
	if changes == nil || !build.Served() || admin.IsSealed(text) {
		return changes, nil
	}
	text, err = build.Secrets.Resolve(text, math.MaxUint64, o.SigningKey)
	if err == nil {
		err = checkSettings(ctx, build, text)
	}
	if err != nil {
		return nil, fmt.Errorf("the backup's build, with %s: %w", cmp.Or(given.config, given.secrets), err)
	}
	return changes, nil
}

// checkSettings runs a build's binary, and returns why it does not accept some settings.
func checkSettings(ctx context.Context, build admin.BackedUpBuild, text []byte) error {
	binary, err := build.Binary()
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "placewell-restore-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	path := filepath.Join(scratch, "program")
	if err := os.WriteFile(path, binary, 0o700); err != nil {
		return err
	}
	return probe.CheckSettings(ctx, path, text)
}
