package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// OpResolve returns a file of settings as a version that was deployed now would read it.
	OpResolve = rpc.Op[[]byte, []byte](31)
	// OpChangeSecrets returns the rollout that gives the program the new values, or the zero value if it needs none.
	OpChangeSecrets = rpc.Op[SecretsChange, Rollout](32)
	// OpSecrets lists the secrets.
	OpSecrets = rpc.Op[struct{}, []SecretStatus](33)
)

// SecretsKey is in the managers' log, and so in their backups.
const SecretsKey = records.Key[Secrets]("secrets")

// The limits on secrets. Their total counts the values that running versions still have.
const (
	MaxSecrets      = 1000
	MaxSecretBytes  = 64 << 10
	MaxSecretsBytes = 1 << 20
)

// Secrets holds the values of each secret, oldest first. A version has the latest that was set before it got its number.
// So its settings never change while it runs, and no later version, even a rollback, has an older value.
type Secrets map[string][]Secret

// Secret is one value.
type Secret struct {
	// Since is the first version that may have it.
	Since  control.Version
	Set    time.Time
	Sealed []byte
}

// At returns the value that a version has, or the zero value.
func (s Secrets) At(name string, version control.Version) Secret {
	for _, value := range slices.Backward(s[name]) {
		if value.Since <= version {
			return value
		}
	}
	return Secret{}
}

// Resolve returns a file of settings as a version reads it.
func (s Secrets) Resolve(file []byte, version control.Version, key *pki.Authority) ([]byte, error) {
	return settings.Resolve(file, func(name string) (string, error) {
		sealed := s.At(name, version).Sealed
		if sealed == nil {
			return "", fmt.Errorf("the secret %s has no value; give it one with `placewell secret set %[1]s`", name)
		}
		value, err := key.Unseal(sealed)
		if err != nil {
			return "", fmt.Errorf("the secret %s is encrypted under another manager.json; set it again, or restart the managers with --former-credential", name)
		}
		return string(value), nil
	})
}

// With returns the secrets after a change that holds from a version on.
func (s Secrets) With(change SecretsChange, since control.Version, key *pki.Authority) Secrets {
	next := Secrets{}
	maps.Copy(next, s)
	delete(next, change.Delete)
	for name, value := range change.Set {
		next[name] = append(slices.Clip(next[name]), Secret{since, time.Now(), key.Seal([]byte(value))})
	}
	return next
}

// SecretsChange sets some secrets at once, or deletes one.
type SecretsChange struct {
	// ID names the rollout, if there is one, and makes the command safe to repeat.
	ID     string
	Set    map[string]string
	Delete string
	By     string
	// AllowBreaking consents to an index being filled again.
	AllowBreaking bool `cbor:",omitempty"`
}

// Check returns an error if a name or a value cannot be stored. It quotes no value.
func (c SecretsChange) Check() error {
	if len(c.Set) == 0 && c.Delete == "" {
		return errors.New("no secret is given")
	}
	for name, value := range c.Set {
		if err := settings.CheckSecretName(name); err != nil {
			return err
		}
		if value == "" || len(value) > MaxSecretBytes || !utf8.ValidString(value) {
			return fmt.Errorf("the secret %s must be 1 to %d bytes of UTF-8; encode a binary value, as in base64", name, MaxSecretBytes)
		}
	}
	return nil
}

// String names the secrets, without their values.
func (c SecretsChange) String() string {
	if c.Delete != "" {
		return fmt.Sprintf("delete the secret %.64q", c.Delete)
	}
	return fmt.Sprintf("set the secrets %.64q", slices.Sorted(maps.Keys(c.Set)))
}

// SecretStatus describes a secret without its value.
type SecretStatus struct {
	Name string    `json:"name"`
	Set  time.Time `json:"set"`
	// Used says that the serving version names it, and Stale that it has an earlier value.
	Used  bool `json:"used"`
	Stale bool `json:"stale"`
}

// Resolve fills in the secrets that a file of settings names.
func (c *Client) Resolve(ctx context.Context, file []byte) ([]byte, error) {
	if !settings.Apart(file) {
		return file, nil
	}
	return call(ctx, c, OpResolve, file)
}

// ChangeSecrets makes a change, and follows any rollout that it needs as Deploy does.
// If a rollback overtakes that, it follows the rollback, which has the new values too.
// It fails if another rollout has meanwhile brought a file that does not name the secrets, and so may hold their old values.
func (c *Client) ChangeSecrets(ctx context.Context, change SecretsChange, progress func(Rollout)) (Rollout, error) {
	before, err := c.usedAmong(ctx, change.Set)
	if err != nil {
		return Rollout{}, err
	}
	r, err := c.changeAndFollow(ctx, change, progress)
	if err != nil || r.Version == 0 && before == nil {
		return r, err
	}
	after, err := c.usedAmong(ctx, change.Set)
	if err != nil {
		return r, fmt.Errorf("the new value is stored; `placewell secret list` tells whether it serves: %w", err)
	}
	unnamed := slices.DeleteFunc(before, func(name string) bool { return slices.Contains(after, name) })
	if after == nil {
		unnamed = slices.Sorted(maps.Keys(change.Set))
	}
	if len(unnamed) > 0 {
		return r, fmt.Errorf("the new value is stored but does not serve: another rollout has brought a file of settings that does not name the secrets %q, "+
			"and may hold the old value; deploy a file that names them", unnamed)
	}
	return r, nil
}

// usedAmong returns those of some secrets that the serving version names.
func (c *Client) usedAmong(ctx context.Context, set map[string]string) (names []string, _ error) {
	secrets, err := callUpgraded(ctx, c, "a secret", OpSecrets, struct{}{})
	for _, secret := range secrets {
		if secret.Used && set[secret.Name] != "" {
			names = append(names, secret.Name)
		}
	}
	return names, err
}

func (c *Client) changeAndFollow(ctx context.Context, change SecretsChange, progress func(Rollout)) (Rollout, error) {
	change.ID = cmp.Or(change.ID, rand.Text())
	r, err := callUpgraded(ctx, c, "a secret", OpChangeSecrets, change)
	if err != nil || r.Version == 0 {
		return r, err
	}
	for {
		if r, err = c.await(ctx, r, progress); !errors.Is(err, ErrDropped) {
			return r, err
		}
		history, unknown := c.History(ctx)
		i := slices.IndexFunc(history, func(later Rollout) bool { return later.Rollback && later.Version > r.Version })
		if i < 0 {
			return r, cmp.Or(err, unknown)
		}
		r = history[i]
	}
}

// Secrets lists the secrets in the order of their names.
func (c *Client) Secrets(ctx context.Context) ([]SecretStatus, error) {
	return call(ctx, c, OpSecrets, struct{}{})
}
