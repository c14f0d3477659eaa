package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/storekeeper"
	"github.com/placewell/placewell/internal/store/backup/archive"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
)

// The target of a continuous backup has the revocations that are later than the managers' backup.
// A target that cannot be read holds up no restore, since the operator can revoke again.
//
// Only what is revoked for good is taken from it. The name of a machine or a server is not: if earlier managers lacked
// its revocation, a rightful member may have joined with the same name and generation as the one that was revoked.

// restoredRevocations returns the change by which the managers have the target's revocations before anybody can join them.
func (o operator) restoredRevocations(ctx context.Context, backup admin.BackedUpBuild) ([]records.Write, error) {
	logged, err1 := admin.RevokedKey.Get(backup)
	target, store, err2 := storekeeper.LoggedTarget(backup, o.SigningKey)
	if err := errors.Join(err1, err2); err != nil {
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
	later := new(pki.Revocations)
	for _, list := range lists {
		later = later.Merge(o.SigningKey.Proven(list))
	}
	revoked = revoked.Merge(later.Without(pki.Subject.IsMember))
	if err := revoked.Check(o.Dialer.Credential.Identity()); err != nil {
		return nil, fmt.Errorf("%w; make another with `placewell credential admin`, and restore with that", err)
	}
	for _, s := range slices.Sorted(maps.Keys(later.Counts)) {
		if later.Count(s) > revoked.Count(s) {
			fmt.Fprintf(o.out, "%s was revoked, and the managers' backup lacks that; unless another has taken its name since, run `placewell revoke %[1]s` before one does\n", s)
		}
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
