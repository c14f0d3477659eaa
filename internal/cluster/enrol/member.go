package enrol

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/placewell/placewell/internal/base/durable"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// A certificate is renewed once a third of its life has passed.
	renewWithin = pki.Life * 2 / 3
	// The date is looked at often, since it may be stepped. The managers are asked at most once in askEvery.
	checkEvery = time.Second
	askEvery   = time.Minute
	askTimeout = 5 * time.Second
)

// Member is a node or a store. It keeps its certificates in Dir, so that it can
// restart while the managers are away or after its token has expired.
type Member struct {
	File File
	// Path, if set, is where File was read from.
	Path string
	Dir  string
	Name string
	// From is the local IP address of outgoing connections, or empty.
	From string
}

// Join returns the member's credential, and keeps it fresh until ctx ends. It
// waits for as long as no manager answers. The credential has the member's Home.
func (m Member) Join(ctx context.Context) (*pki.Credential, error) {
	credential, err := m.keep(ctx, m.File.Role, nil)
	if err != nil {
		return nil, err
	}
	return credential, m.OpenHome(credential)
}

// JoinProcesses is Join for the processes of a node that has joined.
func (m Member) JoinProcesses(ctx context.Context, node *pki.Credential) (*pki.Credential, error) {
	return m.keep(ctx, pki.Process, node)
}

// Managers returns every manager that the member has heard of, latest first.
func (m Member) Managers() []string {
	saved, _ := os.ReadFile(filepath.Join(m.Dir, "managers")) // absent until RememberManagers
	managers := strings.Fields(string(saved))
	for _, address := range slices.Concat(m.listed(), m.File.Managers) {
		if !slices.Contains(managers, address) {
			managers = append(managers, address)
		}
	}
	return managers
}

// listed returns the managers that the credential file lists now. An operator
// corrects it if they have all moved without the member hearing of it, as in a restore.
func (m Member) listed() []string {
	corrected, err := Load(m.Path, m.File.Role)
	if err != nil {
		return m.File.Managers
	}
	return corrected.Managers
}

// RememberManagers saves the present managers, which may all differ from the file's.
func (m Member) RememberManagers(managers []string) error {
	return replaceFile(filepath.Join(m.Dir, "managers"), []byte(strings.Join(managers, "\n")+"\n"))
}

// Shards returns what was last given to RememberShards, or nil.
func (m Member) Shards() []byte {
	saved, _ := os.ReadFile(filepath.Join(m.Dir, "shards")) // absent until RememberShards
	return saved
}

// RememberShards saves an encoded shard map, for managers that may forget it.
func (m Member) RememberShards(encoded []byte) error {
	return replaceFile(filepath.Join(m.Dir, "shards"), encoded)
}

func replaceFile(path string, data []byte) error {
	if err := renameio.WriteFile(path, data, 0o600); err != nil {
		return err
	}
	return durable.Names(path)
}

func (m Member) certificatePath(role pki.Role) string {
	return filepath.Join(m.Dir, string(role)+".pem")
}

// keep obtains and renews a credential for role. The sponsor vouches for it; if
// that is nil, it vouches for itself, or else shows the token.
func (m Member) keep(ctx context.Context, role pki.Role, sponsor *pki.Credential) (*pki.Credential, error) {
	path := m.certificatePath(role)
	credential, err := m.load(path, role)
	if err != nil {
		return nil, err
	}
	if sponsor == nil {
		sponsor = credential
	}
	renew := func() error {
		fresh, err := m.ask(ctx, sponsor, role)
		if err != nil {
			return err
		}
		if err := replaceFile(path, fresh.Encode()); err != nil {
			return err
		}
		return credential.Replace(fresh.Encode())
	}
	backoff := sleep.Backoff{First: 50 * time.Millisecond, Longest: 2 * time.Second}
	// Processes that kept an earlier generation than their node's would stay revoked after it had joined again.
	for !credential.Valid() || credential.Identity().Generation != sponsor.Identity().Generation {
		err := renew()
		if err == nil {
			break
		}
		unanswered := errors.Is(err, outcome.ErrRefused) || errors.Is(err, outcome.ErrUnknown)
		if !unanswered || errors.Is(err, pki.ErrRevoked) || ctx.Err() != nil {
			return nil, fmt.Errorf("joining the cluster: %w", err)
		}
		slog.Warn("waiting for a manager to sign this member's certificate; if the managers have been replaced, correct the list in its credential file",
			"cause", err)
		time.Sleep(backoff.Next())
	}
	go keepFresh(ctx, credential, renew)
	return credential, nil
}

// load returns the saved credential, or an anonymous one if there is none.
func (m Member) load(path string, role pki.Role) (*pki.Credential, error) {
	credential, err := m.File.Credential()
	if err != nil {
		return nil, err
	}
	saved, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return credential, os.MkdirAll(m.Dir, 0o700)
	}
	if err == nil {
		err = credential.Replace(saved)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if id := credential.Identity(); id.Name != m.Name || id.Role != role {
		return nil, fmt.Errorf("%s belongs to %s %q, not %q; use that name or another directory", m.Dir, id.Role, id.Name, m.Name)
	}
	return credential, nil
}

// ask has any manager certify a new key.
func (m Member) ask(ctx context.Context, sponsor *pki.Credential, role pki.Role) (_ *pki.Credential, err error) {
	if !sponsor.Valid() {
		if sponsor, err = m.File.Credential(); err != nil {
			return nil, err
		}
	}
	dialer, managers := &rpc.Dialer{Credential: sponsor, From: m.From}, m.Managers()
	return sponsor.Obtain(func(public []byte) (der []byte, err error) {
		for _, i := range rand.Perm(len(managers)) {
			der, err = callOnce(ctx, dialer, managers[i], service, sign, request{role, m.Name, public, m.File.Token})
			if err == nil {
				break
			}
		}
		return der, err
	})
}

// callOnce makes one call to a manager, on a connection of its own. Only revocations must come from the member's own
// cluster. It needs a certificate before it can learn that other managers have taken the place of its own.
func callOnce[Req, Resp any](ctx context.Context, dialer *rpc.Dialer, address, service string, op rpc.Op[Req, Resp], r Req) (reply Resp, err error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return op.CallOnce(ctx, dialer, address, rpc.Target{Role: pki.Manager, Service: service, AnyCluster: service != RevocationService}, r)
}

// SelfSigned returns a manager's credential, and keeps it fresh until ctx ends.
func SelfSigned(ctx context.Context, authority *pki.Authority, name string) (*pki.Credential, error) {
	credential := authority.Anonymous()
	renew := func() error {
		fresh, err := authority.Issue(pki.Manager, name)
		if err != nil {
			return err
		}
		return credential.Replace(fresh.Encode())
	}
	if err := renew(); err != nil {
		return nil, err
	}
	go keepFresh(ctx, credential, renew)
	return credential, nil
}

// keepFresh calls renew whenever the credential is getting old or is not valid, until ctx ends.
func keepFresh(ctx context.Context, credential *pki.Credential, renew func() error) {
	for ctx.Err() == nil {
		if !credential.Valid() || time.Until(credential.Expires()) < renewWithin {
			if err := renew(); err != nil {
				slog.Warn("cannot renew a certificate", "expires", credential.Expires(), "cause", err)
			}
			sleep.For(ctx, askEvery-checkEvery)
		}
		sleep.For(ctx, checkEvery)
	}
}
