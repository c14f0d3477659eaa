package archive

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/placewell/placewell/internal/transport/pki"
)

// A revocation cannot be undone, so it belongs to no instant and no history, and the retention does not apply to it.
//
// Invariant: a list is deleted only once the target has one that revokes all that it does, and more.
const revokedFolder = "revoked/"

// NoteRevocations adds a list of revocations to the target, and deletes those that it replaces.
func (a *Archive) NoteRevocations(ctx context.Context, list *pki.Revocations) error {
	encoded, err := json.Marshal(list)
	if err == nil {
		err = a.putPacked(ctx, fmt.Sprintf("%s%x", revokedFolder, sha256.Sum256(encoded)), encoded)
	}
	if err != nil {
		return err
	}
	names, _ := a.list(ctx, revokedFolder, "") // Whatever is left now goes with the next list.
	for _, name := range names {
		if old, err := a.revocationsIn(ctx, name); err == nil && list.Merge(old) == list && old.Merge(list) != old {
			_ = a.remove(ctx, name)
		}
	}
	return nil
}

// Revocations returns the target's lists. With an error, it returns those that it could read.
func (a *Archive) Revocations(ctx context.Context) (lists []*pki.Revocations, err error) {
	for range readTries {
		var names []string
		if names, err = a.list(ctx, revokedFolder, ""); err != nil {
			break
		}
		lists = nil
		for _, name := range names {
			if list, failed := a.revocationsIn(ctx, name); failed == nil {
				lists = append(lists, list)
			} else {
				err = errors.Join(err, failed)
			}
		}
		if !errors.Is(err, fs.ErrNotExist) { // Otherwise a shard has just replaced a list.
			break
		}
	}
	return lists, err
}

func (a *Archive) revocationsIn(ctx context.Context, name string) (*pki.Revocations, error) {
	encoded, err := a.getPacked(ctx, name)
	if err != nil {
		return nil, err
	}
	list := &pki.Revocations{}
	return list, json.Unmarshal(encoded, list)
}
