package manager

import (
	"fmt"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/transport/pki"
)

// Settings hold secrets, so the log, and with it each disk and backup, has them only under the key
// of the managers' credential. Those that no key opens stay sealed in memory too, where no program
// can take them for a file of settings, and are logged again as they are.

// storeRelease returns the write that logs a build's release.
func (r *leaderState) storeRelease(origin control.Version, release *control.Release) records.Write {
	stored := *release
	stored.Config = admin.SealSettings(stored.Config, r.Authority)
	return releaseKeys.Key(origin).Set(&stored)
}

// sealAll returns the writes that seal the settings of every build that is kept.
func (r *leaderState) sealAll() (writes []records.Write) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for origin, release := range r.releases {
		writes = append(writes, r.storeRelease(origin, release))
	}
	return writes
}

// unseal opens the settings of logged releases in place. It logs again those that needed the former credential.
func (r *leaderState) unseal(releases map[control.Version]*control.Release) error {
	var again []records.Write
	for origin, release := range releases {
		if !open(release, r.Authority) && r.Former != nil && open(release, r.Former) {
			again = append(again, r.storeRelease(origin, release))
		}
	}
	if again == nil {
		return nil
	}
	return r.commit(again...)
}

// open reports whether the release's settings are now in the clear.
func open(release *control.Release, authority *pki.Authority) (opened bool) {
	release.Config, opened = admin.OpenSettings(release.Config, authority)
	return opened
}

// checkRunnable returns an error if no node could run a release.
func checkRunnable(release *control.Release) error {
	if admin.IsSealed(release.Config) {
		return fmt.Errorf("its settings are %w", admin.ErrSealed)
	}
	return release.Program.CheckLibrary()
}
