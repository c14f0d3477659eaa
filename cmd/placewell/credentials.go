package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/transport/pki"
)

func initCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init DIR --managers HOST:PORT,...",
		Short: "Make the credentials of a new cluster",
		Long: `Make the credentials of a new cluster, in DIR:

  manager.json  for each manager, and to found or restore them; it holds the key that signs certificates
  store.json    a join token for each store server
  node.json     a join token for each machine
  admin.json    for operators; whoever holds it can run code on the cluster
  viewer.json   for those who only watch: status, history and the dashboard`,
		Args: cobra.ExactArgs(1),
	}
	managers := cmd.Flags().StringSlice("managers", nil, "the `addresses` of the managers: 1, 3, 5 or 7")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := cmp.Or(enrol.CheckAddresses(*managers), consensus.CheckAddresses(*managers)); err != nil {
			return fmt.Errorf("--managers: %w", err)
		}
		authority, err := pki.NewAuthority()
		if err != nil {
			return err
		}
		if err := os.MkdirAll(args[0], 0o700); err != nil {
			return err
		}
		pathOf := func(role pki.Role) string { return filepath.Join(args[0], string(role)+".json") }
		for _, role := range enrol.Roles {
			if _, err := os.Stat(pathOf(role)); err == nil {
				return fmt.Errorf("%s exists; a new cluster needs a directory of its own", pathOf(role))
			}
		}
		for _, role := range enrol.Roles {
			file, err := enrol.NewFile(authority, role, *managers, enrol.TokenLife)
			if err == nil {
				err = file.Save(pathOf(role))
			}
			if err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), "wrote", pathOf(role))
		}
		return nil
	}
	return cmd
}

func credentialCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "credential ROLE FILE --credential manager.json",
		Short: "Make another credential file: a fresh join token, or an operator's",
		Long: `Make another credential file. ROLE is node or store for a fresh join token, or one of these:

  viewer    may see the cluster's state and dashboard
  deployer  may also deploy, roll back and abort, as a pipeline does
  scaler    may also drain and remove machines, as an autoscaler does
  reader    may also export tables, as a data warehouse does
  admin     may do everything`,
		Args: cobra.ExactArgs(2),
	}
	source := cmd.Flags().String("credential", "manager.json", "a manager's `file`, which holds the signing key")
	managers := cmd.Flags().StringSlice("managers", nil, "the managers' `addresses`, if they have changed")
	name := cmd.Flags().String("name", "", "the `name` by which an operator's credential can be revoked (default: FILE without its extension)")
	life := cmd.Flags().Duration("token-life", enrol.TokenLife, "how long a join token lasts")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *life <= 0 {
			return errors.New("--token-life must be above 0")
		}
		from, err := enrol.Load(*source, pki.Manager)
		if err != nil {
			return err
		}
		authority, err := from.Authority()
		if err != nil {
			return err
		}
		if len(*managers) > 0 {
			from.Managers = *managers
		}
		role := pki.Role(args[0])
		holder := cmp.Or(*name, strings.TrimSuffix(filepath.Base(args[1]), filepath.Ext(args[1])))
		file, err := enrol.NewNamedFile(authority, role, holder, from.Managers, *life)
		if err != nil {
			return err
		}
		if err := file.Save(args[1]); err != nil {
			return err
		}
		fmt.Fprintln(cmd.OutOrStdout(), "wrote", args[1])
		if role.Operator() {
			fmt.Fprintf(cmd.OutOrStdout(), "if it is lost, run `placewell revoke %s %s`\n", role, holder)
		}
		return nil
	}
	return cmd
}

// formerAuthority reads a manager's file, or returns nil if path is empty.
func formerAuthority(path string) (*pki.Authority, error) {
	if path == "" {
		return nil, nil
	}
	return loadAuthority(path)
}

// loadAuthority reads the signing key from a manager's file.
func loadAuthority(path string) (*pki.Authority, error) {
	file, err := enrol.Load(path, pki.Manager)
	if err != nil {
		return nil, err
	}
	return file.Authority()
}
