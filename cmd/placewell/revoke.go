package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/transport/pki"
)

func removeCommand() *cobra.Command {
	return operate(&cobra.Command{
		Use:   "remove MACHINE...",
		Short: "Take dead machines off the list, and revoke their certificates",
		Args:  cobra.MinimumNArgs(1),
	}, func(ctx context.Context, o operator) error {
		if err := o.Remove(ctx, o.args...); err != nil {
			return err
		}
		// The machines are revoked by now. What is left is to see that the managers and stores know.
		return o.revoke(ctx, "removed: "+strings.Join(o.args, " "))
	})
}

func revokeCommand() *cobra.Command {
	return operate(&cobra.Command{
		Use:   "revoke (FILE | ROLE NAME)",
		Short: "End the access of a credential, on open connections too",
		Long: `End the access of a credential, on open connections too. It cannot be undone.

  revoke FILE            the join token or the operator's certificate in that file
  revoke admin NAME      every admin's certificate with that name, now and later
  revoke viewer NAME     the same for viewers
  revoke node MACHINE    a machine and its processes, even if it is up
  revoke store ADDRESS   a store server that is no longer in a shard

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
		return o.revoke(ctx, "revoked: "+strings.Join(o.args, " "), subject)
	})
}

var errSigningKey = errors.New("a manager holds the key that signs every certificate, which cannot be revoked; " +
	"if that key is stolen, run `placewell init` again and restore into new servers")

// subjectOf returns what the arguments of revoke name.
func subjectOf(args []string, cluster string) (pki.Subject, error) {
	if len(args) == 2 {
		switch role := pki.Role(args[0]); role {
		case pki.Admin, pki.Viewer, pki.Node:
			return pki.Named(role, args[1]), nil
		case pki.Store:
			return pki.Named(role, args[1]), enrol.CheckAddresses(args[1:])
		case pki.Manager:
			return "", errSigningKey
		}
		return "", errors.New("give one FILE, or a ROLE (admin, viewer, node or store) and a NAME")
	}
	file, err := enrol.Load(args[0], enrol.Roles...)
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

// revoke revokes the subjects, and names the members that may not enforce every revocation yet.
func (o operator) revoke(ctx context.Context, done string, subjects ...pki.Subject) error {
	revoked, err := o.Revoke(ctx, subjects...)
	if err != nil {
		return err
	}
	fmt.Fprintln(o.out, printable(done))
	for _, member := range revoked.Missed {
		fmt.Fprintln(o.out, "warning: the managers will go on trying to tell", printable(member))
	}
	return nil
}
