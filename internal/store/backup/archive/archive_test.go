package archive

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/testing/locals3"
)

// A history writes an archive in which the entry with each index has ten times that for its instant.
type history struct {
	*Archive
	t *testing.T
}

func newHistory(t *testing.T, target manage.BackupTarget) history {
	h := history{must.Have(Open(target))(t), t}
	must.Pass(t, h.Claim(t.Context(), Owner{Cluster: "ours"}))
	return h
}

func chainOf(shard int, group uint64) string {
	return ChainName(kv.Settings{Map: new(kv.Map), Index: shard}, group, 0)
}

func (h history) log(chain string, after, last uint64, state State) {
	for ; after < last; after++ {
		must.Pass(h.t, h.PutSegment(h.t.Context(), chain, Segment{after, after + 1, kv.Instant(10 * (after + 1)), state}, [][]byte{{1}}))
	}
}

func (h history) base(chain string, index uint64, files ...string) {
	dir := h.t.TempDir()
	for _, name := range files {
		must.Pass(h.t, os.WriteFile(filepath.Join(dir, name), []byte(strings.TrimPrefix(name, "empty")), 0o600))
	}
	must.Pass(h.t, h.PutBase(h.t.Context(), chain, Base{index, kv.Instant(10 * index)}, dir))
}

func (h history) catalog() Catalog { return must.Have(h.Catalog(h.t.Context(), EveryShard))(h.t) }

func TestPruningKeepsJustWhatTheRetentionNeeds(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"directory", "bucket"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			target := manage.BackupTarget{Location: t.TempDir()}
			if kind == "bucket" {
				target, _ = locals3.Start(t)
			}
			h, former, own, silent := newHistory(t, target), chainOf(0, 1), chainOf(0, 2), chainOf(1, 3)
			for _, chain := range []string{former, silent} {
				h.base(chain, 1, "first")
				h.log(chain, 1, 2, Serving)
			}
			h.base(own, 3, "shared", "old", "empty")
			h.base(own, 6, "shared", "middle", "empty")
			h.base(own, 9, "shared", "new", "empty")
			h.log(own, 3, 10, Serving)
			h.log(silent, 2, 8, Serving)
			must.Pass(t, h.Prune(t.Context(), h.catalog(), own, 80))

			catalog := h.catalog()
			if len(catalog) != 2 || catalog[0].Name != own || catalog[1].Name != silent {
				t.Fatalf("%v are left", catalog.Windows())
			}
			must.Pass(t, h.Verify(t.Context(), catalog[0]))
			const bases, files, segments = 2, 4, 5
			if left := catalog[0].objects; len(left) != bases+files+segments {
				t.Errorf("%q are left", left)
			}
			dir := t.TempDir()
			must.Pass(t, h.FetchBase(t.Context(), own, catalog.At(80)[0].Base, dir))
			must.Have(os.Stat(filepath.Join(dir, "middle")))(t)
		})
	}
}

func TestACatalogOffersOnlyInstantsThatABaseAndItsLogCover(t *testing.T) {
	t.Parallel()
	h, broken, whole, removed := newHistory(t, manage.BackupTarget{Location: t.TempDir()}), chainOf(0, 1), chainOf(1, 2), chainOf(2, 3)
	h.base(broken, 2)
	h.log(broken, 1, 4, Serving)
	h.log(broken, 6, 12, Serving)
	h.base(broken, 8)
	h.base(whole, 1)
	h.log(whole, 1, 11, Serving)
	h.base(removed, 1)
	h.log(removed, 1, 3, Vacant)
	catalog := h.catalog()
	for at, want := range map[kv.Instant][]int{9: nil, 19: {1, 2}, 20: {0, 1, 2}, 40: {0, 1}, 41: {1}, 79: {1}, 80: {0, 1}, 111: {0}} {
		if got := slices.Sorted(maps.Keys(catalog.At(at))); !slices.Equal(got, want) {
			t.Errorf("at %d it offers the shards %v, want %v", at, got, want)
		}
	}
	if latest := catalog.Latest(); latest != 110 {
		t.Errorf("the latest instant is %d", latest)
	}
	_, before := catalog[0].After(30)
	if _, after := catalog[0].After(80); !before || after || catalog.CheckGaps() == nil {
		t.Errorf("the gap shows from before it: %v, and from after it: %v", before, after)
	}
}

func TestBadTargetsAreRefusedWithoutShowingTheirSecrets(t *testing.T) {
	t.Parallel()
	for _, location := range []string{
		"relative/hush", "s3://bucket/hush", "http://127.0.0.1:1", "http://me:hush@127.0.0.1:1/b", "http://127.0.0.1:1/b?key=hush", "http://hush:%zz",
	} {
		if _, err := Open(manage.BackupTarget{Location: location, AccessKey: "a", SecretKey: "hush"}); err == nil || strings.Contains(err.Error(), "hush") {
			t.Errorf("%s gave %v", location, err)
		}
	}
	if err := newHistory(t, manage.BackupTarget{Location: t.TempDir()}).Claim(t.Context(), Owner{Cluster: "theirs"}); err == nil {
		t.Error("two clusters claimed one target")
	}
}

func TestVerifyingDoesNotTakePruningForDamage(t *testing.T) {
	t.Parallel()
	h, own := newHistory(t, manage.BackupTarget{Location: t.TempDir()}), chainOf(0, 1)
	h.base(own, 1, "old")
	h.base(own, 6, "new")
	h.log(own, 1, 9, Serving)
	listed := h.catalog()
	must.Pass(t, h.Prune(t.Context(), h.catalog(), own, 80))
	h.log(own, 2, 3, Serving) // Objects are deleted side by side, so this one may be the last to go.
	must.Pass(t, h.Verify(t.Context(), listed[0]))
	must.Pass(t, h.catalog().CheckGaps())

	files := must.Have(h.list(t.Context(), own+filesFolder, ""))(t)
	must.Pass(t, h.remove(t.Context(), files[0]))
	if err := h.Verify(t.Context(), listed[0]); !errors.Is(err, ErrDamaged) {
		t.Errorf("without a file that is needed, verifying gave %v", err)
	}
}

func TestTheChainOfARemovedShardIsPrunedWithTheNoteOfItsRemoval(t *testing.T) {
	t.Parallel()
	h, own, removed := newHistory(t, manage.BackupTarget{Location: t.TempDir()}), chainOf(0, 1), chainOf(1, 2)
	h.base(removed, 1)
	h.log(removed, 1, 2, Serving)
	must.Pass(t, h.NoteRemoval(t.Context(), chainOf(0, 1), new(kv.Map), 1, 30))
	h.base(own, 6)
	h.log(own, 6, 9, Serving)
	must.Pass(t, h.Prune(t.Context(), h.catalog(), own, 80))
	if left := h.catalog(); len(left) != 1 || left.Latest() != 90 {
		t.Errorf("%d chains are left, and the latest instant is %d", len(left), left.Latest())
	}
}
