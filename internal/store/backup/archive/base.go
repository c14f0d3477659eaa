package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/pace"
	"github.com/placewell/placewell/internal/store/kv"
)

// A base rests uploadRest times as long as it works, so that it leaves the cores, the disk and the link to requests.
const uploadRest = 3

// A Base is a shard's files at one moment. They have at least the log up to Index, and no commit after Instant.
type Base struct {
	Index   uint64
	Instant kv.Instant
}

func (b Base) name(chain string) string {
	return chain + "/" + fmt.Sprintf(baseForm, b.Index, b.Instant)
}

// hashIn returns the hash of a file's content, with which the name of its object begins.
func hashIn(object string) string {
	hash, _, _ := strings.Cut(object, "-")
	return hash
}

// PutBase adds the files in dir to a chain as a base, and reads them all back before it lists that.
//
// It shares only objects of the chain's last base, which no pruning deletes. It gives the others names that were never used,
// since a deletion that was given up may still land.
func (a *Archive) PutBase(ctx context.Context, chain string, b Base, dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	shared, err := a.shareable(ctx, chain)
	if err != nil {
		return err
	}
	suffix, objects := fmt.Sprintf("-%d", b.Instant), map[string]string{}
	if a.unlisted == nil {
		a.unlisted = map[string]string{}
	}
	for _, entry := range entries {
		if objects[entry.Name()], err = a.putFile(ctx, chain, filepath.Join(dir, entry.Name()), shared, suffix); err != nil {
			return err
		}
	}
	a.unlisted = nil
	manifest, _ := json.Marshal(objects) // Strings always encode.
	if err := a.putPacked(ctx, b.name(chain), manifest); err != nil {
		return err
	}
	return a.checkListed(ctx, chain, b)
}

// bases lists those of a chain, oldest first.
func (a *Archive) bases(ctx context.Context, chain string) ([]Base, error) {
	names, err := a.list(ctx, chain+"/bases/", "")
	c := Chain{Name: chain}
	c.add(names)
	return c.Bases, err
}

// shareable returns the objects of a chain's last base, by their hashes.
func (a *Archive) shareable(ctx context.Context, chain string) (map[string]string, error) {
	bases, err := a.bases(ctx, chain)
	if err != nil || len(bases) == 0 {
		return nil, err
	}
	objects, err := a.filesOf(ctx, chain, bases[len(bases)-1])
	shared := map[string]string{}
	for _, object := range objects {
		shared[hashIn(object)] = object
	}
	return shared, unlessDamaged(err)
}

// putFile returns the name of an object that it has read back with the file's content.
func (a *Archive) putFile(ctx context.Context, chain, path string, shared map[string]string, suffix string) (object string, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	digest := sha256.New()
	size, err := io.Copy(digest, &gentleReader{ctx: ctx, content: file})
	if err != nil {
		return "", err
	}
	hash := hex.EncodeToString(digest.Sum(nil))
	if object = cmp.Or(a.unlisted[hash], shared[hash]); object != "" {
		if err := a.readFile(ctx, chain, object, discardGently(ctx)); !errors.Is(err, ErrDamaged) {
			return object, err
		}
	}
	object = cmp.Or(a.unlisted[hash], hash+suffix)
	a.unlisted[hash] = object
	section := io.NewSectionReader(file, 0, size)
	content := struct {
		io.Reader
		io.Seeker // The client of a bucket repeats an upload only if it can seek.
	}{&gentleReader{ctx: ctx, content: section}, section}
	if err := a.upload(ctx, chain+filesFolder+object, content, size); err != nil {
		return "", err
	}
	return object, a.readFile(ctx, chain, object, discardGently(ctx))
}

// A gentleReader makes the work that it feeds rest between short stints.
type gentleReader struct {
	ctx     context.Context
	content io.Reader
	rester  pace.Rester
}

func (r *gentleReader) Read(p []byte) (int, error) {
	if r.rester.Rest(uploadRest); r.ctx.Err() != nil {
		return 0, r.ctx.Err()
	}
	return r.content.Read(p)
}

func discard(content io.Reader) error {
	_, err := io.Copy(io.Discard, content)
	return err
}

func discardGently(ctx context.Context) func(io.Reader) error {
	return func(content io.Reader) error { return discard(&gentleReader{ctx: ctx, content: content}) }
}

// filesOf returns the objects that hold a base's files, by the names of those.
func (a *Archive) filesOf(ctx context.Context, chain string, b Base) (objects map[string]string, _ error) {
	manifest, err := a.getPacked(ctx, b.name(chain))
	if err == nil {
		err = json.Unmarshal(manifest, &objects)
	}
	return objects, err
}

// FetchBase puts a base's files into dir, which must exist.
func (a *Archive) FetchBase(ctx context.Context, chain string, b Base, dir string) error {
	objects, err := a.filesOf(ctx, chain, b)
	if err != nil {
		return err
	}
	fetching, ctx := errgroup.WithContext(ctx)
	fetching.SetLimit(transfers)
	for name, object := range objects {
		save := func(content io.Reader) error {
			file, err := os.Create(filepath.Join(dir, filepath.Base(name)))
			if err != nil {
				return err
			}
			_, err = io.Copy(file, content)
			return errors.Join(err, file.Close())
		}
		fetching.Go(func() error { return a.readFile(ctx, chain, object, save) })
	}
	return fetching.Wait()
}

// readFile has use read all of a file's object, perhaps more than once, and checks it against its hash.
func (a *Archive) readFile(ctx context.Context, chain, object string, use func(io.Reader) error) error {
	name := chain + filesFolder + object
	hash, err := read(ctx, a, name, func(content io.Reader) (string, error) {
		digest := sha256.New()
		err := use(io.TeeReader(content, digest))
		return hex.EncodeToString(digest.Sum(nil)), err
	})
	if err == nil && hash != hashIn(object) {
		return fmt.Errorf("%w: %s does not match its checksum", ErrDamaged, name)
	}
	return err
}
