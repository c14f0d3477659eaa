package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// A faulty place asks fault before each call, and about each name of a listing, which an error leaves out.
type faulty struct {
	objects
	fault func(call, name string) error
}

func (f faulty) put(ctx context.Context, name string, content io.Reader, size int64) error {
	if err := f.fault("put", name); err != nil {
		return err
	}
	return f.objects.put(ctx, name, content, size)
}

func (f faulty) get(ctx context.Context, name string) (io.ReadCloser, error) {
	if err := f.fault("get", name); err != nil {
		return io.NopCloser(io.MultiReader(strings.NewReader("part"), iotest.ErrReader(err))), nil
	}
	return f.objects.get(ctx, name)
}

func (f faulty) list(ctx context.Context, prefix, after string, visit func(string)) error {
	return f.objects.list(ctx, prefix, after, func(name string) {
		if f.fault("list", name) == nil {
			visit(name)
		}
	})
}

func (f faulty) remove(ctx context.Context, name string) error {
	return errors.Join(f.fault("remove", name), f.objects.remove(ctx, name))
}

func inDirectory(t *testing.T) history {
	return newHistory(t, manage.BackupTarget{Location: t.TempDir() + "/target"})
}

// failOnce has fault decide the first call of a kind for each name that has part in it.
func (h history) failOnce(kind, part string, fault func() error) {
	var met sync.Map
	h.place = faulty{directory(h.location), func(call, name string) error {
		if _, again := met.LoadOrStore(call+name, true); again || call != kind || !strings.Contains(name, part) {
			return nil
		}
		return fault()
	}}
}

func (h history) paths(pattern string) []string {
	return must.Have(filepath.Glob(filepath.Join(h.location, "*", pattern)))(h.t)
}

func (h history) fetchAt(at kv.Instant) error {
	source := h.catalog().At(at)[0]
	return h.FetchBase(h.t.Context(), source.Name, source.Base, h.t.TempDir())
}

func TestNothingIsWrittenOrMissedUnderABareMountPoint(t *testing.T) {
	t.Parallel()
	h, own, files := inDirectory(t), chainOf(0, 1), t.TempDir()
	h.base(own, 1, "first")
	must.Pass(t, os.WriteFile(files+"/second", []byte("second"), 0o600))
	h.failOnce("put", filesFolder, func() error {
		return errors.Join(os.Rename(h.location, h.location+"-volume"), os.Mkdir(h.location, 0o700))
	})
	if err := h.PutBase(t.Context(), own, Base{2, 20}, files); err == nil || len(must.Have(os.ReadDir(h.location))(t)) > 0 {
		t.Errorf("the base gave %v, and left %v", err, h.paths("*/*"))
	}
	if err := h.Audit(t.Context(), kv.BackupProgress{Chain: own, Base: 10}, true); err == nil || errors.Is(err, ErrDamaged) {
		t.Errorf("the audit gave %v", err)
	}
}

func TestABaseSharesOnlyObjectsThatAreSound(t *testing.T) {
	t.Parallel()
	h, own := inDirectory(t), chainOf(0, 1)
	h.log(own, 1, 3, Serving)
	h.base(own, 1, "a", "b")
	must.Pass(t, os.WriteFile(h.paths("files/*")[0], []byte("x"), 0o600))
	h.base(own, 2, "a", "b")
	must.Pass(t, h.fetchAt(20))
	if files := h.paths("files/*"); len(files) != 3 {
		t.Errorf("the bases have the objects %q", files)
	}
}

func TestADeletionThatLandsLateHarmsNoLaterBase(t *testing.T) {
	t.Parallel()
	h, own := inDirectory(t), chainOf(0, 1)
	h.log(own, 1, 4, Serving)
	h.base(own, 1, "of the first leader")
	deleted := h.paths("files/*")[0]
	h.base(own, 2, "of the second")
	must.Pass(t, h.Prune(t.Context(), h.catalog(), own, 20))
	h.base(own, 3, "of the first leader")
	must.Pass(t, unlessAbsent(os.Remove(deleted)))
	must.Pass(t, h.fetchAt(30))
}

func TestPruningKeepsTheBaseBeforeADamagedOneAndASegmentThatIsBeingWritten(t *testing.T) {
	t.Parallel()
	h, own := inDirectory(t), chainOf(0, 1)
	h.log(own, 1, 4, Serving)
	h.base(own, 2, "later")
	must.Pass(t, os.Remove(h.paths("files/*")[0]))
	h.base(own, 1, "earlier")
	pending := filepath.Join(h.location, strings.Replace(Segment{4, 5, 50, Serving}.name(own), "log/", "log/.", 1))
	must.Pass(t, os.WriteFile(pending, nil, 0o600))
	must.Pass(t, h.Prune(t.Context(), h.catalog(), own, 30))
	must.Have(os.Stat(pending))(t)
	if !h.catalog().Restores(10) {
		t.Error("the only sound base was deleted")
	}
}

func TestAnAuditFindsWhateverARestoreOfTheLastInstantWouldMiss(t *testing.T) {
	t.Parallel()
	spoil := func(path string) error { return os.WriteFile(path, []byte("x"), 0o600) }
	for _, pattern := range []string{"files/*", "bases/*", "log/*-3-30-*", "log/*-4-40-*"} {
		for _, harm := range []func(string) error{os.Remove, spoil} {
			h, p := inDirectory(t), kv.BackupProgress{Chain: chainOf(0, 1), Base: 10, Instant: 40}
			h.log(p.Chain, 1, 4, Serving)
			h.base(p.Chain, 1, "a")
			must.Pass(t, errors.Join(h.Audit(t.Context(), p, true), harm(h.paths(pattern)[0])))
			if err := h.Audit(t.Context(), p, true); !errors.Is(err, ErrDamaged) {
				t.Errorf("after harm to %s, the audit gave %v", pattern, err)
			}
		}
	}
}

func TestNoCallToATargetHangs(t *testing.T) {
	for _, kind := range []string{"put", "get", "list", "remove"} {
		bubble.Test(t, func(t *testing.T) {
			h, own, ended := inDirectory(t), chainOf(0, 1), make(chan struct{})
			defer synctest.Wait()
			defer close(ended)
			h.log(own, 1, 4, Serving)
			h.base(own, 1, "a")
			h.failOnce(kind, "/bases/", func() error { <-ended; return errStalled })
			err := h.PutBase(t.Context(), own, Base{2, 20}, t.TempDir())
			err = errors.Join(err, h.Prune(t.Context(), h.catalog(), own, 30))
			if isRead := kind == "get" || kind == "list"; isRead && err != nil || !isRead && !errors.Is(err, errStalled) {
				t.Errorf("a %s that hangs gave %v", kind, err)
			}
		})
	}
}

func TestAnAnswerThatBreaksOffIsAskedForAgain(t *testing.T) {
	t.Parallel()
	h, own := inDirectory(t), chainOf(0, 1)
	h.log(own, 1, 3, Serving)
	h.base(own, 1, "a")
	cut := func() error { return io.ErrUnexpectedEOF }
	h.failOnce("get", "", cut)
	must.Pass(t, h.Verify(t.Context(), h.catalog()[0]))
	h.failOnce("get", "", cut)
	dir := t.TempDir()
	must.Pass(t, h.FetchBase(t.Context(), own, Base{1, 10}, dir))
	if content := string(must.Have(os.ReadFile(dir + "/a"))(t)); content != "a" {
		t.Errorf("the file has %q", content)
	}
}

func TestASegmentThatOneListingMissesIsNoGap(t *testing.T) {
	t.Parallel()
	h, own := inDirectory(t), chainOf(0, 1)
	h.base(own, 1)
	h.log(own, 1, 4, Serving)
	miss := func() error { return fs.ErrNotExist }
	h.failOnce("list", "-3-30-", miss)
	catalog := h.catalog()
	must.Pass(t, catalog.CheckGaps())
	h.log(own, 4, 7, Serving)
	h.failOnce("list", "-5-50-", miss)
	must.Pass(t, errors.Join(h.Refresh(t.Context(), catalog), catalog.CheckGaps()))
	if catalog.Latest() != 70 {
		t.Errorf("the latest instant is %d", catalog.Latest())
	}
}

func TestTheLatestInstantIsBeforeAShardThatNeverShippedHadRecords(t *testing.T) {
	t.Parallel()
	h, own := inDirectory(t), chainOf(0, 1)
	h.base(own, 1)
	h.base(own, 6)
	h.log(own, 1, 9, Serving)
	must.Pass(t, errors.Join(h.NoteNeed(t.Context(), own, 10, "1"), h.NoteNeed(t.Context(), own, 45, "11")))
	must.Pass(t, h.Prune(t.Context(), h.catalog(), own, 80))
	if latest := h.catalog().Latest(); latest != 44 {
		t.Errorf("the latest instant is %d", latest)
	}
}

func TestATargetOfTheLastReleaseBelongsToItsLastStore(t *testing.T) {
	t.Parallel()
	h, forgotten, present := inDirectory(t), chainOf(0, 1), ChainName(kv.Settings{Map: &kv.Map{Epoch: 7 << 32}}, 2, 0)
	must.Pass(t, os.WriteFile(filepath.Join(h.location, labelName), []byte(formerLabelStart+"ours"), 0o600))
	h.base(forgotten, 1)
	h.log(forgotten, 1, 9, Serving)
	h.base(present, 3)
	h.log(present, 3, 5, Serving)
	if c := h.catalog(); c.Latest() != 50 || c.Restores(60) || !c.Restores(20) {
		t.Errorf("the latest instant is %d, and at 60 it gives %v", c.Latest(), c.At(60))
	}
	for range 2 {
		if h.Claim(t.Context(), Owner{"ours", 8}) == nil {
			t.Error("a rehearsal claimed the target")
		}
		must.Pass(t, errors.Join(h.CheckClaim(t.Context(), Owner{"ours", 7}), h.Claim(t.Context(), Owner{"ours", 7})))
	}
	if h.CheckClaim(t.Context(), Owner{"ours", 0}) == nil {
		t.Error("the forgotten store may still write")
	}
}

func TestABackupsFilesArePrivate(t *testing.T) {
	t.Parallel()
	h, own := inDirectory(t), chainOf(0, 1)
	h.base(own, 1, "a")
	h.log(own, 1, 2, Serving)
	must.Pass(t, filepath.Walk(filepath.Join(h.location, own), func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode()&0o077 != 0 {
			t.Errorf("%s has the mode %v", path, info.Mode())
		}
		return err
	}))
}

func TestAStoreThatIsRestoredIntoFewerShardsNeedsOnlyThose(t *testing.T) {
	t.Parallel()
	h, restored := inDirectory(t), chainOf(0, 9)
	for shard, state := range []State{Serving, Vacant, Serving} {
		h.base(chainOf(shard, 1), 1)
		h.log(chainOf(shard, 1), 1, 2, state)
	}
	h.base(restored, 4)
	h.log(restored, 4, 9, Serving)
	must.Pass(t, h.NoteNeed(t.Context(), restored, 40, "1"))
	// The number of the shard that was removed is used again, by one that never ships.
	must.Pass(t, h.NoteNeed(t.Context(), restored, 75, "11"))
	if latest := h.catalog().Latest(); latest != 74 {
		t.Errorf("the latest instant is %d", latest)
	}
	surveyed := must.Have(h.Survey(t.Context(), kv.Settings{Map: &kv.Map{Shards: [][]string{{"server"}}}}))(t)
	must.Pass(t, h.Prune(t.Context(), surveyed, restored, 60))
	if left := h.catalog(); len(left) != 1 {
		t.Errorf("%v are left", left.Windows())
	}
}

func TestTheStoresUnitMayWriteTheManualsBackupDirectory(t *testing.T) {
	t.Parallel()
	find := func(file, pattern string) string {
		found := regexp.MustCompile(pattern).FindSubmatch(must.Have(os.ReadFile("../../../../" + file))(t))
		if found == nil {
			t.Fatalf("%s has no %s", file, pattern)
		}
		return string(found[1])
	}
	target := find("docs/continuous-backup.md", `backup start (/\S+)`)
	if writable := find("deploy/systemd/placewell-store.service", `\nReadWritePaths=-?(\S+)`); !strings.HasPrefix(target, writable) {
		t.Errorf("the unit may write %s, and not %s", writable, target)
	}
}

func TestAShardThatARestoreLeftBehindIsNoPartOfLaterInstants(t *testing.T) {
	t.Parallel()
	h, lost, stray, restored, added := inDirectory(t), chainOf(0, 1), chainOf(1, 1), chainOf(0, 2), chainOf(1, 2)
	begin := func(chain string, from, to, generation uint64, needs kv.ShardSet) {
		h.base(chain, from)
		h.log(chain, from, to, Serving)
		at := kv.Instant(10 * from)
		must.Pass(t, errors.Join(h.NoteGeneration(t.Context(), chain, generation, at), h.NoteNeed(t.Context(), chain, at, needs)))
	}
	begin(lost, 1, 2, 0, "11")
	begin(stray, 1, 12, 0, "11")
	begin(restored, 4, 9, 7, "1")
	begin(added, 6, 9, 7, "11")
	must.Pass(t, h.NoteNeed(t.Context(), restored, 65, "11"))
	h.base(stray, 7)
	c := h.catalog()
	if c.At(20)[1].Name != stray || len(c.At(50)) != 1 || c.At(80)[1].Name != added || c.Latest() != 90 {
		t.Errorf("it has %d shards at 50, %s at 80, and ends at %d", len(c.At(50)), c.At(80)[1].Name, c.Latest())
	}
}
