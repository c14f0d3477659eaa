package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"

	programs "github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/base/textfile"
	"github.com/placewell/placewell/internal/manager/admin"
)

func secretCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "secret",
		Short: "Keep the program's secrets apart from its versions",
		Long: `Keep the program's secrets apart from its versions, so that no rollback changes them.

A file of settings that begins with secrets = "apart" names each as "${secret:NAME}".
Setting one that the program uses starts the serving build again, as a new version.`,
	}
	cmd.AddCommand(secretSetCommand(), secretImportCommand(), secretDeleteCommand(), secretListCommand())
	return cmd
}

// oneSecretName refuses a value among the arguments before the audit log can record it.
func oneSecretName(_ *cobra.Command, args []string) error {
	if len(args) != 1 {
		return errors.New("give only the secret's name; a value is read from standard input")
	}
	return programs.CheckSecretName(args[0])
}

func refillFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("allow-breaking", false, "allow an index to refuse reads until it has been filled again")
}

func secretSetCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "set NAME", Short: "Set a secret to the standard input, without its last line end", Args: oneSecretName}
	allowBreaking := refillFlag(cmd)
	return operate(cmd, func(ctx context.Context, o operator) error {
		input, err := io.ReadAll(io.LimitReader(cmd.InOrStdin(), admin.MaxSecretBytes+3))
		if err != nil {
			return err
		}
		value, ended := strings.CutSuffix(string(input), "\n")
		if ended {
			value = strings.TrimSuffix(value, "\r")
		}
		return o.setSecrets(ctx, admin.SecretsChange{Set: map[string]string{o.args[0]: value}, AllowBreaking: *allowBreaking})
	})
}

func secretImportCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "import FILE", Short: `Set several secrets at once, from lines such as name = "value"`}
	cmd.Args = func(_ *cobra.Command, args []string) error {
		if len(args) != 1 || !exists(args[0]) {
			return errors.New("give the path of one file that exists")
		}
		return nil
	}
	allowBreaking := refillFlag(cmd)
	return operate(cmd, func(ctx context.Context, o operator) error {
		change, err := readSecrets(o.args[0])
		if err != nil {
			return err
		}
		change.AllowBreaking = *allowBreaking
		return o.setSecrets(ctx, change)
	})
}

func readSecrets(path string) (change admin.SecretsChange, _ error) {
	if !exists(path) {
		return change, errors.New("there is no such file of secrets")
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return change, err
	}
	if toml.Unmarshal(textfile.Decode(text), &change.Set) != nil { // The parser's errors quote the file.
		return change, fmt.Errorf(`%s must be TOML, with only lines such as name = "value"; a name with a dot needs quotes`, path)
	}
	return change, change.Check()
}

func (o operator) setSecrets(ctx context.Context, change admin.SecretsChange) error {
	change.By = whoAmI()
	if err := change.Check(); err != nil {
		return err
	}
	return follow(ctx, o.out, false, func(progress func(admin.Rollout)) (admin.Rollout, error) {
		r, err := o.ChangeSecrets(ctx, change, progress)
		switch {
		case errors.Is(err, admin.ErrDropped):
			err = fmt.Errorf("%w\nthe new value is stored, and every later version will have it; if it is wrong, set it again", err)
		case err == nil && r.Version == 0:
			fmt.Fprintln(o.out, "stored; the program does not use it yet")
		case err == nil && r.Undone != 0:
			r.Undone = 0 // It has served with the new value, and so will the rollback.
		}
		return r, err
	})
}

func secretDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "delete NAME", Short: "Delete a secret that no running version names", Args: oneSecretName}
	return operate(cmd, func(ctx context.Context, o operator) error {
		_, err := o.ChangeSecrets(ctx, admin.SecretsChange{Delete: o.args[0]}, nil)
		return o.report(err, "the cluster no longer has the secret "+o.args[0])
	})
}

func secretListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the secrets, without their values", Args: cobra.NoArgs}
	get := func(ctx context.Context, o operator) ([]admin.SecretStatus, error) { return o.Secrets(ctx) }
	return query(cmd, get, func(out io.Writer, secrets []admin.SecretStatus) {
		t := newTable(out, "NAME", "SET", "THE SERVING VERSION")
		for _, s := range secrets {
			use := "does not name it"
			if s.Stale {
				use = "has an earlier value"
			} else if s.Used {
				use = "has it"
			}
			t.row(s.Name, s.Set.UTC().Format(time.RFC3339), use)
		}
		t.end()
	})
}
