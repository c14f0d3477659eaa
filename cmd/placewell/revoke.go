package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/transport/pki"
)

func removeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove (MACHINE... | --unlisted)",
		Short: "Take dead machines off the list, and revoke their certificates",
	}
	unlisted := cmd.Flags().Bool("unlisted", false, "tell restored managers that every machine which status does not list is switched off")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if *unlisted && len(args) > 0 {
			return errors.New("name machines or give --unlisted, but not both")
		} else if *unlisted {
			return nil
		}
		return cobra.MinimumNArgs(1)(cmd, args)
	}
	return operate(cmd, func(ctx context.Context, o operator) error {
		if *unlisted {
			err := o.RemoveUnlisted(ctx)
			if err == nil {
				fmt.Fprintln(o.out, "the managers wait for no machine that they do not list")
			}
			return err
		}
		if err := o.Remove(ctx, o.args...); err != nil {
			return err
		}
		// The machines are revoked by now. What is left is to see that the managers and stores know.
		revoked, err := o.Revoke(ctx)
		if err == nil {
			fmt.Fprintln(o.out, "removed:", printable(strings.Join(o.args, " ")))
			warnOfMissed(o.out, revoked)
		}
		return err
	})
}

func revokeCommand() *cobra.Command {
	return operate(&cobra.Command{
		Use:   "revoke (FILE | ROLE NAME)",
		Short: "End the access of a credential, on open connections too",
		Long: `End the access of a credential, on open connections too. It cannot be undone.

  revoke FILE            the join token or the operator's certificate in that file
  revoke admin NAME      every admin's certificate with that name, now and later
  revoke viewer NAME     the same for viewers, and likewise for a deployer, scaler or reader
  revoke node MACHINE    a machine and its processes, even if it is up
  revoke store ADDRESS   a store server that is no longer in a shard

It exits with 1 if the managers have never seen the name, which may be misspelt.
Members that joined with a token stay when the token is revoked.`,
		Args: cobra.RangeArgs(1, 2),
	}, func(ctx context.Context, o operator) error {
		subject, err := subjectOf(o.args, o.Dialer.Credential.Identity().Cluster)
		if err != nil {
			return err
		}
		if new(pki.Revocations).Raised(subject).Check(o.Dialer.Credential.Identity()) != nil {
			return errors.New("that would revoke the credential in use; make another with `placewell credential admin`, and revoke with that")
		}
		revoked, err := o.Revoke(ctx, subject)
		if err != nil {
			return err
		}
		return reportRevoked(o.out, o.args, revoked)
	})
}

var errSigningKey = errors.New("a manager holds the key that signs every certificate, which cannot be revoked; " +
	"if that key is stolen, run `placewell init` again and restore into new servers")

// subjectOf returns what the arguments of revoke name.
func subjectOf(args []string, cluster string) (pki.Subject, error) {
	if len(args) == 2 {
		switch role := pki.Role(args[0]); role {
		case pki.Admin, pki.Viewer, pki.Deployer, pki.Scaler, pki.Reader, pki.Node:
			return pki.Named(role, args[1]), nil
		case pki.Store:
			return pki.Named(role, args[1]), enrol.CheckAddresses(args[1:])
		case pki.Manager:
			return "", errSigningKey
		}
		return "", errors.New("give one FILE, or a ROLE (admin, viewer, deployer, scaler, reader, node or store) and a NAME")
	}
	file, err := enrol.Load(args[0], enrol.FileRoles...)
	if err != nil {
		return "", err
	}
	credential, err := file.Credential()
	switch {
	case err != nil:
		return "", err
	case credential.Cluster() != cluster:
		return "", fmt.Errorf("%s belongs to another cluster", args[0])
	case file.Role == pki.Manager:
		return "", errSigningKey
	case file.Role.Operator():
		return pki.Numbered(credential.Identity().Serial), nil
	}
	return pki.TokenSubject(file.Token), nil
}

// reportRevoked says what revoke has done. It fails if whoever was meant may hold a file under another name.
func reportRevoked(out io.Writer, args []string, revoked admin.Revoked) error {
	defer warnOfMissed(out, revoked)
	if revoked.Unnamed && len(args) == 2 && pki.Role(args[0]) == pki.Admin {
		return fmt.Errorf("%q may still have access: that name is now revoked, but every admin's file from v0.5.0 or older is named %q; "+
			"run `placewell revoke FILE` on a copy of the file, or give the other admins new files and run `placewell revoke admin %[2]s`",
			args[1], enrol.FirstOperator)
	}
	if len(revoked.Unseen) > 0 {
		return fmt.Errorf("no %s named %q has ever reached these managers, so check the spelling; that name is revoked all the same", args[0], args[1])
	}
	fmt.Fprintln(out, "revoked:", printable(strings.Join(args, " ")))
	return nil
}

// warnOfMissed names the members that may not enforce every revocation yet.
func warnOfMissed(out io.Writer, revoked admin.Revoked) {
	for _, member := range revoked.Missed {
		fmt.Fprintln(out, "warning: the managers will go on trying to tell", printable(member))
	}
}
