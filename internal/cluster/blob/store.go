// Package blob keeps executables by their SHA-256 and moves them between
// machines. Whatever the source, a file gets its name only after its bytes have
// been hashed, so a name always means the same bytes. A disk or a loss of power may damage
// them later, so a file is hashed again before it is relied on, and deleted if it differs.
package blob

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/placewell/placewell/internal/base/durable"
	"github.com/placewell/placewell/internal/base/processor"
)

const (
	// MaxSize is the size of the largest executable.
	MaxSize = 1 << 30
	// grace protects a file that has arrived ahead of the order that needs it.
	grace = time.Minute
)

var hashPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)

// Store is a directory of executables.
type Store struct {
	// Budget, if set, paces the executables that arrive, and gives waits for the disk a processor
	// of their own. It is for a process that serves requests. Set it before the first use.
	Budget Budget
	// Cache is set if a file may be lost with the power, since it can be fetched again. Nothing
	// is then synced, so a log on the same disk waits for no flush. Set it before the first use.
	Cache bool

	dir, incoming string

	// damaged holds the hashes of files that were found so, since a failing disk may not let them be deleted.
	damaged sync.Map

	latest, latestDelta packedCopy
	packWithin          time.Duration

	mu sync.Mutex // held while files are deleted or renewed
	// listed has the arrival time that each file had when it was first listed.
	listed map[string]time.Time
}

// Open opens or creates the store in dir, and discards unfinished transfers and damaged files.
func Open(dir string) (*Store, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	s := &Store{dir: filepath.Join(dir, "sha256"), incoming: filepath.Join(dir, "incoming"), packWithin: longestPacking}
	if err := errors.Join(os.RemoveAll(s.incoming), os.MkdirAll(s.dir, 0o700), os.MkdirAll(s.incoming, 0o700), durable.Names(dir)); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(s.dir)
	for _, entry := range entries {
		_ = s.Verify(entry.Name()) // Whoever needs a file that is gone fetches it again.
	}
	return s, err
}

// Path returns where the executable with a hash is, or an error if it is absent.
func (s *Store) Path(hash string) (string, error) {
	if !hashPattern.MatchString(hash) {
		return "", fmt.Errorf("%.80q is not a SHA-256", hash)
	}
	if _, damaged := s.damaged.Load(hash); damaged {
		return "", fmt.Errorf("executable %.12s is damaged", hash)
	}
	path := filepath.Join(s.dir, hash)
	_, err := os.Stat(path)
	return path, err
}

func (s *Store) size(hash string) (int64, error) {
	path, err := s.Path(hash)
	if err != nil {
		return 0, err
	}
	info, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// Has reports whether the store holds an executable.
func (s *Store) Has(hash string) bool {
	_, err := s.Path(hash)
	return err == nil
}

// Put stores an executable durably and returns its hash.
func (s *Store) Put(r io.Reader) (string, error) { return s.put(context.Background(), r, "") }

// put is Put, but keeps nothing unless the hash is want, if that is set.
func (s *Store) put(ctx context.Context, r io.Reader, want string) (string, error) {
	file, err := os.CreateTemp(s.incoming, "")
	if err != nil {
		return "", err
	}
	defer os.Remove(file.Name())
	hash, err := Hash(io.TeeReader(r, s.newTrickle(ctx, file)))
	if err == nil && want != "" && hash != want {
		err = fmt.Errorf("received %.12s instead of %.12s", hash, want)
	}
	if err != nil {
		return "", errors.Join(err, file.Close())
	}
	return hash, s.onDisk(func() error { return s.install(file, hash) })
}

// install closes a whole file, and gives it its name.
func (s *Store) install(file *os.File, hash string) error {
	err := file.Chmod(0o500)
	if err == nil && !s.Cache {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), filepath.Join(s.dir, hash)); err != nil {
		return err
	}
	s.damaged.Delete(hash)
	if s.Cache {
		return nil
	}
	return durable.SyncDir(s.dir)
}

// onDisk runs work that waits for the disk, without making requests wait too.
func (s *Store) onDisk(work func() error) error {
	if s.Budget != nil {
		return processor.Lend(work)
	}
	return work()
}

// Hash returns the name that the bytes of r would have in a store.
func Hash(r io.Reader) (string, error) {
	sum := sha256.New()
	n, err := io.Copy(sum, io.LimitReader(r, MaxSize+1))
	if n > MaxSize {
		err = fmt.Errorf("the executable is over the limit of %d MiB", MaxSize>>20)
	}
	return hex.EncodeToString(sum.Sum(nil)), err
}

// Verify returns nil if the store holds an executable whole. It deletes one that is damaged.
func (s *Store) Verify(hash string) error {
	return s.onDisk(func() error { return s.copyOut(io.Discard, hash) })
}

// copyOut is Verify, and also writes the bytes to w.
func (s *Store) copyOut(w io.Writer, hash string) error {
	path, err := s.Path(hash)
	if err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	found, err := Hash(io.TeeReader(file, w))
	if err == nil && found != hash || errors.Is(err, syscall.EIO) {
		slog.Error("deleting a damaged executable, to fetch it again", "file", path)
		s.damaged.Store(hash, true)
		_, err = s.Path(hash)
		return errors.Join(err, os.Remove(path))
	}
	return err
}

// Renew makes an executable count as newly arrived, or fails if it is absent or damaged.
func (s *Store) Renew(hash string) error {
	if err := s.Verify(hash); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	path, err := s.Path(hash)
	if err != nil {
		return err
	}
	return os.Chtimes(path, time.Time{}, time.Now())
}

// Keep deletes every executable that is neither listed nor newly arrived. One
// that has been listed no longer waits for an order, unless it arrives again.
func (s *Store) Keep(hashes []string) error { return s.keep(hashes, grace) }

// KeepOnly deletes every executable that is not listed.
func (s *Store) KeepOnly(hashes []string) error {
	return s.onDisk(func() error { return s.keep(hashes, 0) })
}

func (s *Store) keep(hashes []string, grace time.Duration) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	entries, err := os.ReadDir(s.dir)
	listed := map[string]time.Time{}
	for _, entry := range entries {
		info, gone := entry.Info()
		if gone != nil {
			continue
		}
		hash, arrived := entry.Name(), info.ModTime()
		first, known := s.listed[hash]
		switch {
		case !slices.Contains(hashes, hash):
			if grace == 0 || time.Since(arrived) > grace || first.Equal(arrived) {
				err = errors.Join(err, os.Remove(filepath.Join(s.dir, hash)))
			}
		case known:
			listed[hash] = first
		default:
			listed[hash] = arrived
		}
	}
	s.listed = listed
	return err
}
