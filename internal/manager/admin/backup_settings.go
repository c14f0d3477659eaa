package admin

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/replica/statedb"
	"github.com/placewell/placewell/internal/transport/pki"
)

// These keys of the managers' log are also read from their backups.
const (
	RolloutsKey = records.Key[*rollout.State]("rollouts")
	ReleaseKeys = records.Family[*control.Release]("release")
	// RevokedKey makes revocations as durable as any decision, and puts them in backups.
	RevokedKey = records.Key[*pki.Revocations]("revoked")
)

// A BackedUpBuild is the build that served when the managers were backed up. A restore deploys it again.
type BackedUpBuild struct {
	path    string
	origin  control.Version
	release control.Release
	// Secrets are the cluster's, whether or not the build names them.
	Secrets Secrets
	// values is the managers' whole state.
	values map[string][]byte
}

// ReadBackedUpBuild reads the backup at path. If no build served, the result is one that has no settings.
func ReadBackedUpBuild(path string) (BackedUpBuild, error) {
	build := BackedUpBuild{path: path}
	if err := build.read(); err != nil {
		return build, fmt.Errorf("%s is %w: %w", path, ErrBadBackup, err)
	}
	return build, nil
}

func (b *BackedUpBuild) read() error {
	archive, err := zip.OpenReader(b.path)
	if err != nil {
		return err
	}
	defer archive.Close()
	_, state, err := readBackup(archive)
	if err != nil {
		return err
	}
	values := map[string][]byte{}
	b.values = values
	keep := func(key, value []byte) error {
		values[string(key)] = bytes.Clone(value)
		return nil
	}
	if _, err := statedb.ReadCopy(bytes.NewReader(state), keep); err != nil || values[string(RolloutsKey)] == nil {
		return err
	}
	if logged := values[string(SecretsKey)]; logged != nil {
		if b.Secrets, err = records.Decode[Secrets](logged); err != nil {
			return err
		}
	}
	rollouts, err := records.Decode[rollout.State](values[string(RolloutsKey)])
	if b.origin = rollouts.Serving.Build.Origin; err != nil || b.origin == 0 {
		return err
	}
	b.release, err = records.Decode[control.Release](values[string(ReleaseKeys.Key(b.origin))])
	return err
}

// Get implements replica.Getter for the backup's state.
func (b BackedUpBuild) Get(key []byte) ([]byte, io.Closer, error) {
	value, has := b.values[string(key)]
	if !has {
		return nil, nil, pebble.ErrNotFound
	}
	return value, io.NopCloser(nil), nil
}

// Served reports whether any build served.
func (b BackedUpBuild) Served() bool { return b.origin != 0 }

// Settings returns the build's file of settings. It stays sealed if the key is another than the backup's.
func (b BackedUpBuild) Settings(key *pki.Authority) []byte {
	text, _ := OpenSettings(b.release.Config, key)
	return text
}

// Binary returns the build's executable.
func (b BackedUpBuild) Binary() ([]byte, error) {
	archive, err := zip.OpenReader(b.path)
	if err != nil {
		return nil, err
	}
	defer archive.Close()
	return fs.ReadFile(archive, b.release.Binary)
}

// WithSettings returns the change by which a restore gives the build other settings.
func (b BackedUpBuild) WithSettings(text []byte, key *pki.Authority) records.Write {
	b.release.Config = SealSettings(text, key)
	return ReleaseKeys.Key(b.origin).Set(&b.release)
}

// SealSettings returns settings as the managers log them.
func SealSettings(text []byte, key *pki.Authority) []byte {
	if len(text) == 0 || IsSealed(text) {
		return text
	}
	return append([]byte(SealedPrefix), key.Seal(text)...)
}

// OpenSettings reverses SealSettings. If the key does not fit, it returns them sealed.
func OpenSettings(logged []byte, key *pki.Authority) (_ []byte, opened bool) {
	sealed, is := bytes.CutPrefix(logged, []byte(SealedPrefix))
	if !is {
		return logged, true
	}
	text, err := key.Unseal(sealed)
	if err != nil {
		return logged, false
	}
	return text, true
}
