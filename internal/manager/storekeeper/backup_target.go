package storekeeper

import (
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
)

// LoggedTarget returns the target of the continuous backup in a backup of the managers, and the store that writes to it.
// The target has no location if there is none, or if it was started under another key.
func LoggedTarget(log replica.Getter, key *pki.Authority) (target manage.BackupTarget, store uint64, _ error) {
	stored, err := backupKey.Get(log)
	if err != nil || stored.Plan.Stops() {
		return target, 0, err
	}
	if secret, err := key.Unseal(stored.Sealed); err == nil {
		target = stored.Plan.Target
		target.SecretKey = string(secret)
	}
	return target, stored.Store, nil
}
