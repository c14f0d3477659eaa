package admin

import (
	"archive/zip"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/blob"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A backup is a zip archive of a manifest, the managers' state, and each binary
// under its hash.
const (
	// backupFormat 6 has the layout of 1 to 5, and a state that earlier releases must not restore.
	backupFormat = 6
	manifestName = "manifest.json"
	stateName    = "state"
	// maxEntry bounds the manifest and the state, which are read into memory.
	maxEntry = 256 << 20
)

type manifest struct {
	Format   int       `json:"format"`
	Made     time.Time `json:"made"`
	Binaries []string  `json:"binaries"`
}

// ErrBadBackup marks a file that is damaged or is not a backup of the managers.
var ErrBadBackup = errors.New("not a whole backup of the managers")

// Backup writes the managers' state and binaries, while they serve. It holds the
// program's configuration, encrypted under the managers' credential, but no credential and no shared data.
func (c *Client) Backup(ctx context.Context, w io.Writer) error {
	return c.backUp(ctx, w, source{
		state:    func(w io.Writer) error { return c.group(pki.Manager, c.known()).Backup(ctx, w) },
		binaries: func() ([]string, error) { return call(ctx, c, OpBinaries, struct{}{}) },
		holders:  c.known,
	})
}

// Salvage is Backup from the one manager at address, for when there can be no
// leader. It lacks the decisions that this manager had not applied.
func (c *Client) Salvage(ctx context.Context, address string, w io.Writer) error {
	conn, err := c.Dialer.Dial(ctx, address, rpc.Target{Role: pki.Manager, Service: Service})
	if err != nil {
		return err
	}
	defer conn.Close()
	return c.backUp(ctx, w, source{
		state:    func(w io.Writer) error { return c.group(pki.Manager, nil).Salvage(ctx, address, w) },
		binaries: func() ([]string, error) { return OpOwnBinaries.Call(ctx, conn, struct{}{}) },
		holders:  func() []string { return append([]string{address}, c.members()...) },
	})
}

// source is where the parts of a backup come from.
type source struct {
	state    func(io.Writer) error
	binaries func() (hashes []string, err error)
	holders  func() (addresses []string)
}

func (c *Client) backUp(ctx context.Context, w io.Writer, from source) error {
	return withScratch(func(scratch *blob.Store) error {
		m := manifest{Format: backupFormat, Made: time.Now()}
		archive := zip.NewWriter(w)
		// A deploy may add or drop a binary meanwhile, so they are taken twice.
		if err := c.backUpBinaries(ctx, from, archive, scratch, &m); err != nil {
			return err
		}
		entry, err := archive.Create(stateName)
		if err != nil {
			return err
		}
		if err := from.state(entry); err != nil {
			return err
		}
		if err := c.backUpBinaries(ctx, from, archive, scratch, &m); err != nil {
			return err
		}
		if entry, err = archive.Create(manifestName); err != nil {
			return err
		}
		return errors.Join(json.NewEncoder(entry).Encode(m), archive.Close())
	})
}

func (c *Client) backUpBinaries(ctx context.Context, from source, archive *zip.Writer, scratch *blob.Store, m *manifest) error {
	hashes, err := from.binaries()
	if err != nil {
		return err
	}
	for _, hash := range hashes {
		if scratch.Has(hash) {
			continue
		}
		if err := scratch.Fetch(ctx, c.dialer(), pki.Manager, hash, from.holders()); err != nil {
			return err
		}
		path, err := scratch.Path(hash)
		if err != nil {
			return err
		}
		if err := addFile(archive, hash, path); err != nil {
			return err
		}
		m.Binaries = append(m.Binaries, hash)
	}
	return nil
}

func addFile(archive *zip.Writer, name, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	entry, err := archive.Create(name)
	if err == nil {
		_, err = io.Copy(entry, file)
	}
	return err
}

// Restore founds the cluster again, in place of Bootstrap, from the backup at
// path. Every old manager must be stopped for good. The build that served is
// deployed again, with a version above any made before or since the backup. With forgetStores
// it is another cluster, which has none of the old one's servers and may run beside it.
// Otherwise the new managers must have most of the old ones' addresses. The changes are made to the backup's state.
func (c *Client) Restore(ctx context.Context, path string, forgetStores bool, changes ...records.Write) error {
	if forgetStores {
		return c.restore(ctx, path, beside, changes)
	}
	return c.restore(ctx, path, inPlace, changes)
}

// TakeOver is Restore for managers at any addresses, which get the old cluster's members, store and continuous backup.
func (c *Client) TakeOver(ctx context.Context, path string, changes ...records.Write) error {
	return c.restore(ctx, path, asHeir, changes)
}

func (c *Client) restore(ctx context.Context, path string, as standing, changes []records.Write) error {
	archive, err := zip.OpenReader(path)
	if err != nil {
		return fmt.Errorf("%s is %w: %w", path, ErrBadBackup, err)
	}
	defer archive.Close()
	m, state, err := readBackup(archive)
	if err != nil {
		return fmt.Errorf("%s is %w: %w", path, ErrBadBackup, err)
	}
	if err = c.leaveCluster(ctx); err == nil && as != beside {
		err = c.checkStopped(ctx, state, as)
	}
	if err != nil {
		return err
	}
	err = withScratch(func(scratch *blob.Store) error {
		for _, hash := range m.Binaries {
			if err := c.restoreBinary(ctx, archive, scratch, hash); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	first, err := c.firstCommand(append(changes,
		records.Restorer.Set(c.Dialer.Credential.Identity().Serial), records.Restored.Set(&records.Restore{ForgetStores: as == beside}), records.Heir.Set(as == asHeir))...)
	if err != nil {
		return err
	}
	return c.group(pki.Manager, c.Managers).Restore(ctx, bytes.NewReader(state), first)
}

func readBackup(archive fs.FS) (m manifest, state []byte, err error) {
	text, err := readEntry(archive, manifestName)
	if err == nil {
		err = json.Unmarshal(text, &m)
	}
	if err == nil && (m.Format < 1 || m.Format > backupFormat) {
		err = fmt.Errorf("its format is %d, and this build reads up to %d", m.Format, backupFormat)
	}
	if err == nil {
		state, err = readEntry(archive, stateName)
	}
	return m, state, err
}

func readEntry(archive fs.FS, name string) ([]byte, error) {
	entry, err := archive.Open(name)
	if err != nil {
		return nil, err
	}
	defer entry.Close()
	content, err := io.ReadAll(io.LimitReader(entry, maxEntry+1))
	if len(content) > maxEntry {
		return nil, fmt.Errorf("%s is over %d bytes", name, maxEntry)
	}
	return content, err
}

func (c *Client) restoreBinary(ctx context.Context, archive fs.FS, scratch *blob.Store, hash string) error {
	entry, err := archive.Open(hash)
	if err == nil {
		defer entry.Close()
		_, err = scratch.Put(entry)
	}
	path, absent := scratch.Path(hash)
	if err = cmp.Or(err, absent); err != nil {
		return fmt.Errorf("%w: the binary %s: %w", ErrBadBackup, hash, err)
	}
	for _, address := range c.Managers {
		if _, err := blob.Upload(ctx, c.Dialer, address, path); err != nil {
			return fmt.Errorf("manager %s: %w", address, err)
		}
	}
	return nil
}

// withScratch runs use with a store of binaries that is deleted afterwards.
func withScratch(use func(*blob.Store) error) error {
	dir, err := os.MkdirTemp("", "placewell-backup-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	scratch, err := blob.Open(dir)
	if err != nil {
		return err
	}
	return use(scratch)
}

// known returns the managers' addresses, with a leader that has replaced one of them.
func (c *Client) known() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.link.Address == "" || slices.Contains(c.members(), c.link.Address) {
		return c.members()
	}
	return append([]string{c.link.Address}, c.members()...)
}
