package manager

import (
	"time"

	"github.com/placewell/placewell/internal/manager/auditlog"
	"github.com/placewell/placewell/internal/manager/records"
)

// migratedKey is missing from a log that was last written by v0.7.0 or an earlier release.
const migratedKey = records.Key[bool]("upgraded to v0.8.0")

// migrate brings such a log to records.Previous, which every manager that can be in the group reads.
// It seals the settings and quotes that were logged in the clear, and dates the keys that name no caller.
func (r *leaderState) migrate() error {
	r.deciding.Lock()
	defer r.deciding.Unlock()
	// A full disk must not keep this manager from leading.
	writes := append(r.sealAll(), migratedKey.Set(true).Repair(), rolloutsKey.Set(r.state()))
	audited, err := auditlog.Page(r.group.State(), 0)
	if err != nil {
		return err
	}
	if r.state().Last > 0 || audited != nil {
		writes = append(writes, unsealedKey.Set(true))
	}
	undated, err := r.mayHaveHadV05()
	if err != nil {
		return err
	}
	if undated {
		writes = append(writes, unboundKeysKey.Set(time.Now()))
	}
	return r.commit(writes...)
}
