package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/storekeeper"
	"github.com/placewell/placewell/internal/store/backup/archive"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
)

// The target of a continuous backup has the revocations that are later than the managers' backup.
// A target that cannot be read holds up no restore, since the operator can revoke again.

// restoredRevocations returns the change by which the managers have the target's revocations before anybody can join them.
func (o operator) restoredRevocations(ctx context.Context, backup admin.BackedUpBuild) ([]records.Write, error) {
	logged, err1 := admin.RevokedKey.Get(backup)
	recalled, err2 := admin.RecalledKey.Get(backup)
	target, store, err3 := storekeeper.LoggedTarget(backup, o.SigningKey)
	if err := errors.Join(err1, err2, err3); err != nil {
		return nil, err
	}
	if target.Location == "" {
		fmt.Fprintln(o.out, forgottenRevocations)
		return nil, nil
	}
	lists, err := revocationsAt(ctx, target, archive.Owner{Cluster: o.Dialer.Credential.Cluster(), Store: store})
	if err != nil {
		fmt.Fprintf(o.out, "cannot read the later revocations from the continuous backup: %v\n%s\n", err, forgottenRevocations)
	}
	revoked := o.SigningKey.Own(logged)
	passedOver := func(s pki.Subject, count uint64) bool { return s.IsMember() && count <= recalled.Count(s) }
	for _, list := range lists {
		revoked = revoked.Merge(o.SigningKey.Proven(list).Without(passedOver))
	}
	if err := revoked.Check(o.Dialer.Credential.Identity()); err != nil {
		return nil, fmt.Errorf("%w; make another with `placewell credential admin`, and restore with that", err)
	}
	if lists == nil {
		return nil, nil
	}
	return []records.Write{admin.RevokedKey.Set(revoked)}, nil
}

func revocationsAt(ctx context.Context, target manage.BackupTarget, owner archive.Owner) ([]*pki.Revocations, error) {
	if key := os.Getenv(accessKeyEnv); key != "" { // The backup's may have been replaced.
		target.AccessKey, target.SecretKey = key, os.Getenv(secretKeyEnv)
	}
	opened, err := archive.Open(target)
	if err == nil {
		err = opened.CheckClaim(ctx, owner) // A rehearsal's target may have the same path.
	}
	if err != nil {
		return nil, err
	}
	return opened.Revocations(ctx)
}

// recallRevocations is for managers whose restore did not know of the target, or could not reach it.
func (o operator) recallRevocations(ctx context.Context, from *archive.Archive) error {
	lists, err := from.Revocations(ctx)
	if err != nil {
		fmt.Fprintf(o.out, "cannot read the target's revocations, so repeat any that the managers have lost: %v\n", err)
	}
	if lists == nil {
		return nil
	}
	return o.RecallRevocations(ctx, lists)
}
