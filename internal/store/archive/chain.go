package archive

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/pace"
	"github.com/placewell/placewell/internal/store/kv"
)

// The forms of the objects' names.
const (
	chainForm   = EveryShard + "%d-store-%d-%x-%d"
	baseForm    = "bases/%d-%d"
	segmentForm = "log/%020d-%d-%d-%s"
	filesFolder = "/files/"
)

const (
	// transfers is how many objects of one chain are fetched or deleted at once.
	transfers = 8
	// A base rests uploadRest times as long as it works, so that it leaves the cores, the disk and the link to requests.
	uploadRest = 3
)

// ChainName names the chain of a shard whose replica group and lineage are given.
func ChainName(settings kv.Settings, group, lineage uint64) string {
	return fmt.Sprintf(chainForm, settings.Index+1, settings.Map.Store(), group, lineage)
}

// A Base is a shard's files at one moment. They have at least the log up to Index, and no commit after Instant.
type Base struct {
	Index   uint64
	Instant kv.Instant
}

func (b Base) name(chain string) string {
	return chain + "/" + fmt.Sprintf(baseForm, b.Index, b.Instant)
}

// A Segment has the commands in the log's entries that follow After, up to Last.
type Segment struct {
	After, Last uint64
	// Instant is that of the last commit up to Last.
	Instant kv.Instant
	State   State
}

// A State is a shard's at the end of a segment. Unless it is Serving, no request's write follows, so the chain is closed for now.
type State string

// The states.
const (
	Serving State = "serving"
	Stopped State = "stopped"
	Vacant  State = "vacant" // it is being removed, and has given up its last slot
)

func (s Segment) name(chain string) string {
	return chain + "/" + fmt.Sprintf(segmentForm, s.After, s.Last, s.Instant, s.State)
}

// PutSegment adds a segment to a chain.
func (a *Archive) PutSegment(ctx context.Context, chain string, s Segment, commands [][]byte) error {
	size := 0
	for _, command := range commands {
		size += len(command) + 4
	}
	content := make([]byte, 0, size)
	for _, command := range commands {
		content = field.AppendBytes(content, command)
	}
	return a.putPacked(ctx, s.name(chain), content)
}

// Retire records that a chain's shard, which has stopped, is being replaced. It will commit nothing after the chain's end.
func (a *Archive) Retire(ctx context.Context, c *Chain) error {
	return a.putPacked(ctx, c.retirement(), nil)
}

// Retired reports whether Retire was called at the chain's present end.
func (c *Chain) Retired() bool { return slices.Contains(c.objects, c.retirement()) }

func (c *Chain) retirement() string { return fmt.Sprint(c.Name, "/retired-", c.End().Last) }

// NoteRemoval records that a shard had left the store by an instant, as a chain of one segment with no entries.
// The shard's own chain may never say so, since its servers may be stopped at once.
func (a *Archive) NoteRemoval(ctx context.Context, m *kv.Map, shard int, by kv.Instant) error {
	return a.PutSegment(ctx, ChainName(kv.Settings{Map: m, Index: shard}, 0, uint64(by)), Segment{Instant: by, State: Vacant}, nil)
}

// ReadLog visits the commands of each segment, in order.
func (a *Archive) ReadLog(ctx context.Context, chain string, log []Segment, visit func(commands [][]byte) error) error {
	for part := range slices.Chunk(log, transfers) {
		var fetching errgroup.Group
		commands := make([][][]byte, len(part))
		for i, s := range part {
			fetching.Go(func() error {
				content, err := a.getPacked(ctx, s.name(chain))
				for in := field.Read(content); in.More(); {
					commands[i] = append(commands[i], in.Bytes())
				}
				return err
			})
		}
		if err := fetching.Wait(); err != nil {
			return err
		}
		if err := errors.Join(visit(slices.Concat(commands...)), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// PutBase adds a base to a chain. It uploads those files in dir that the chain does not have yet.
func (a *Archive) PutBase(ctx context.Context, chain string, b Base, dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	present, err := a.list(ctx, chain+filesFolder, "")
	if err != nil {
		return err
	}
	slices.Sort(present)
	hashes := map[string]string{}
	for _, entry := range entries {
		if hashes[entry.Name()], err = a.putFile(ctx, chain, filepath.Join(dir, entry.Name()), present); err != nil {
			return err
		}
	}
	manifest, _ := json.Marshal(hashes) // Strings always encode.
	return a.putPacked(ctx, b.name(chain), manifest)
}

func (a *Archive) putFile(ctx context.Context, chain, path string, present []string) (hash string, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	digest := sha256.New()
	size, err := io.Copy(digest, &gentleReader{ctx: ctx, ReadSeeker: file})
	hash = hex.EncodeToString(digest.Sum(nil))
	if _, has := slices.BinarySearch(present, chain+filesFolder+hash); has || err != nil {
		return hash, err
	}
	return hash, a.upload(ctx, chain+filesFolder+hash, &gentleReader{ctx: ctx, ReadSeeker: io.NewSectionReader(file, 0, size)}, size)
}

// A gentleReader makes the work that it feeds rest between short stints.
type gentleReader struct {
	io.ReadSeeker // The client of a bucket repeats an upload only if it can seek.
	ctx           context.Context
	rester        pace.Rester
}

func (r *gentleReader) Read(p []byte) (int, error) {
	if r.rester.Rest(uploadRest); r.ctx.Err() != nil {
		return 0, r.ctx.Err()
	}
	return r.ReadSeeker.Read(p)
}

// filesOf returns the hashes of a base's files, by their names.
func (a *Archive) filesOf(ctx context.Context, chain string, b Base) (hashes map[string]string, _ error) {
	manifest, err := a.getPacked(ctx, b.name(chain))
	if err == nil {
		err = json.Unmarshal(manifest, &hashes)
	}
	return hashes, err
}

// FetchBase puts a base's files into dir, which must exist.
func (a *Archive) FetchBase(ctx context.Context, chain string, b Base, dir string) error {
	hashes, err := a.filesOf(ctx, chain, b)
	if err != nil {
		return err
	}
	fetching, ctx := errgroup.WithContext(ctx)
	fetching.SetLimit(transfers)
	for name, hash := range hashes {
		fetching.Go(func() error {
			file, err := os.Create(filepath.Join(dir, filepath.Base(name)))
			if err != nil {
				return err
			}
			return errors.Join(a.copyFile(ctx, file, chain, hash), file.Close())
		})
	}
	return fetching.Wait()
}

func (a *Archive) copyFile(ctx context.Context, to io.Writer, chain, hash string) error {
	content, err := a.get(ctx, chain+filesFolder+hash)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return err
	}
	defer content.Close()
	digest := sha256.New()
	if _, err := io.Copy(io.MultiWriter(to, digest), content); err != nil {
		return err
	}
	if hex.EncodeToString(digest.Sum(nil)) != hash {
		return fmt.Errorf("%w: %s does not match its checksum", ErrDamaged, chain+filesFolder+hash)
	}
	return ctx.Err()
}
