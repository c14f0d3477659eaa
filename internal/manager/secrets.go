package manager

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/replica"
)

// resolve returns a file of settings as a version reads it.
func (r *leaderState) resolve(file []byte, version control.Version) ([]byte, error) {
	if !settings.Apart(file) {
		return file, nil
	}
	return r.secrets.Load().Resolve(file, version, r.Authority)
}

// configOf is resolve for a release that was accepted. Only a restore under another key can have made its
// secrets unreadable since, and its settings are then sealed too, so that no node is given them.
func (r *leaderState) configOf(release *control.Release, version control.Version) []byte {
	config, err := r.resolve(release.Config, version)
	if err != nil {
		return []byte(admin.SealedPrefix)
	}
	return config
}

func (r *leaderState) resolveNext(_ context.Context, file []byte) ([]byte, error) {
	return r.resolve(file, r.state().Last+1)
}

// namedBy returns the secrets that a build's settings name.
func (r *leaderState) namedBy(origin control.Version) []string {
	return settings.Named(r.settingsOf(origin))
}

// secretsInUse returns the names that each version needs, of those that run or wait to.
func (r *leaderState) secretsInUse(state *rollout.State) map[control.Version][]string {
	inUse := map[control.Version][]string{state.Serving.Version: r.namedBy(state.Serving.Build.Origin)}
	for _, v := range state.Versions() {
		inUse[v.Version] = r.namedBy(v.Build.Origin)
	}
	for _, each := range state.Rollouts {
		if each.Phase == rollout.Queued {
			// It may yet take the settings of any version before it.
			inUse[each.Version] = slices.Concat(append(slices.Collect(maps.Values(inUse)), r.namedBy(state.BuildOf(each.Request).Origin))...)
			inUse[each.Version] = slices.Compact(slices.Sorted(slices.Values(inUse[each.Version])))
		}
	}
	return inUse
}

// changeSecrets logs a change together with the rollout that gives it to the program, so that no leader sees one without the other.
func (r *leaderState) changeSecrets(ctx context.Context, change admin.SecretsChange) (none admin.Rollout, _ error) {
	if change.ID == "" || len(change.ID) > maxID || len(change.By) > maxNote {
		return none, fmt.Errorf("a change of secrets needs an id of 1 to %d bytes, and an author of at most %d", maxID, maxNote)
	}
	if err := change.Check(); err != nil {
		return none, err
	}
	if err := r.requireUpgraded("a secret"); err != nil {
		return none, err
	}
	r.deciding.Lock()
	defer r.deciding.Unlock()
	state := r.state()
	if known := state.Find(change.ID); known.Version != 0 {
		return r.describe(known.Version)
	}
	inUse, needed := r.secretsInUse(state), false
	secrets := r.secrets.Load().With(change, state.Last+1, r.Authority)
	for version, names := range inUse {
		if slices.Contains(names, change.Delete) {
			return none, fmt.Errorf("version %d names the secret %s; delete it once that version is gone", version, change.Delete)
		}
		changed := func(name string) bool { return change.Set[name] != "" }
		needed = needed || version >= state.Serving.Version && slices.ContainsFunc(names, changed)
	}
	if err := pruneSecrets(secrets, inUse); err != nil {
		return none, err
	}
	write, next := admin.SecretsKey.Set(secrets), state
	var err error
	if needed {
		note := rollout.Note{By: change.By, Credential: operatorOf(ctx).Name, Message: fmt.Sprintf("%.*s", maxNote, change.String())}
		if next, err = state.Submit(rollout.Request{ID: change.ID, Again: true, AllowBreaking: change.AllowBreaking, Note: note}, time.Now()); err == nil {
			err = r.advance(next, nil, write)
		}
	} else {
		err = r.commit(write)
	}
	if err != nil {
		return none, err
	}
	if r.secrets.Store(&secrets); !needed {
		return none, nil
	}
	return r.describe(next.Last)
}

// pruneSecrets drops the earlier values that no version has, and returns an error if too much is left.
func pruneSecrets(secrets admin.Secrets, inUse map[control.Version][]string) error {
	size := 0
	for name, values := range secrets {
		var kept []admin.Secret
		for i, value := range values {
			used := i == len(values)-1
			for version, names := range inUse {
				used = used || slices.Contains(names, name) && bytes.Equal(secrets.At(name, version).Sealed, value.Sealed)
			}
			if used {
				kept, size = append(kept, value), size+len(value.Sealed)
			}
		}
		secrets[name] = kept
	}
	if len(secrets) > admin.MaxSecrets || size > admin.MaxSecretsBytes {
		return fmt.Errorf("a cluster can keep %d secrets, of %d bytes in all", admin.MaxSecrets, admin.MaxSecretsBytes)
	}
	return nil
}

func (r *leaderState) listSecrets(context.Context, struct{}) (list []admin.SecretStatus, _ error) {
	secrets, serving := *r.secrets.Load(), r.state().Serving
	named := r.namedBy(serving.Build.Origin)
	for _, name := range slices.Sorted(maps.Keys(secrets)) {
		latest, used := secrets[name][len(secrets[name])-1], slices.Contains(named, name)
		list = append(list, admin.SecretStatus{Name: name, Set: latest.Set, Used: used, Stale: used && latest.Since > serving.Version})
	}
	return list, nil
}

// loadSecrets also logs again, under this cluster's key, those that are under the former credential's.
func (r *leaderState) loadSecrets(log replica.Getter) error {
	secrets, err := admin.SecretsKey.Get(log)
	r.secrets.Store(&secrets)
	if err != nil || r.Former == nil {
		return err
	}
	changed := false
	for _, values := range secrets {
		for i := range values {
			if value, err := r.Former.Unseal(values[i].Sealed); err == nil {
				values[i].Sealed, changed = r.Authority.Seal(value), true
			}
		}
	}
	if !changed {
		return nil
	}
	return r.commit(admin.SecretsKey.Set(secrets))
}
