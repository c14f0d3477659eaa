package archive

import (
	"errors"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
)

// A writer is the leader of a store's only shard.
type writer struct {
	Tenant
	chain               string
	managers            pki.Cluster
	repeats, generation uint64
}

// writer returns one that has begun a chain, and taken its turn.
func (h history) writer(managers pki.Cluster) *writer {
	w := &writer{chain: ChainName(kv.Settings{Map: new(kv.Map)}, 1, managers.ID), managers: managers}
	must.Pass(h.t, w.renew(h))
	return w
}

func (w *writer) renew(h history) error {
	in := kv.Inspection{Settings: kv.Settings{Map: new(kv.Map), Generation: w.generation}, Backup: kv.BackupProgress{Chain: w.chain}}
	return w.Renew(h.t.Context(), h.Archive, in, w.managers, func() uint64 { return w.repeats })
}

func (w *writer) renewOften(h history, managersLive bool) {
	for range acceptedAfter {
		if managersLive {
			w.repeats++
		}
		must.Pass(h.t, w.renew(h))
	}
}

func (w *writer) wantEvicted(h history) {
	h.t.Helper()
	if err := w.renew(h); !errors.Is(err, ErrSharedTarget) || w.MayPrune() {
		h.t.Errorf("cluster %d got %v; it may prune: %v", w.managers.ID, err, w.MayPrune())
	}
}

func TestAClusterThatOutlivesItsRestoreKeepsTheTarget(t *testing.T) {
	t.Parallel()
	h := inDirectory(t)
	original, rehearsal := h.writer(pki.Cluster{ID: 101}), h.writer(pki.Cluster{ID: 102})
	if !original.MayPrune() || rehearsal.MayPrune() {
		t.Error("only the first cluster may prune at once")
	}
	original.renewOften(h, true)
	rehearsal.wantEvicted(h)
}

func TestAStoreKeepsTheTargetThroughARestoreOfItsManagers(t *testing.T) {
	t.Parallel()
	h := inDirectory(t)
	original, rehearsal := h.writer(pki.Cluster{ID: 101}), h.writer(pki.Cluster{ID: 102})
	original.managers.ID = 103
	must.Pass(t, original.renew(h))
	rehearsal.renewOften(h, true)
	original.renewOften(h, true)
	rehearsal.wantEvicted(h)
}

func TestAShardWithoutManagersDisownsNoRestore(t *testing.T) {
	t.Parallel()
	h := inDirectory(t)
	stray, restored := h.writer(pki.Cluster{ID: 101}), h.writer(pki.Cluster{ID: 102})
	stray.renewOften(h, false)
	restored.renewOften(h, true)
	if copies := must.Have(h.Copies(t.Context()))(t); len(copies) > 0 || !restored.MayPrune() {
		t.Errorf("the target has %v; the restored store may prune: %v", copies, restored.MayPrune())
	}
}

func TestAnHeirTakesTheTargetFromAClusterThatRuns(t *testing.T) {
	t.Parallel()
	h := inDirectory(t)
	original, restored := h.writer(pki.Cluster{ID: 101}), h.writer(pki.Cluster{ID: 102, Heir: true})
	original.wantEvicted(h)
	restored.renewOften(h, true)
}

// fork returns a leader of the same cluster and shard that has begun another chain.
func (w *writer) fork(h history, generation uint64) *writer {
	other := &writer{chain: ChainName(kv.Settings{Map: new(kv.Map)}, 2, w.managers.ID), managers: w.managers, generation: generation}
	other.renewOften(h, true)
	return other
}

func TestAShardKeepsTheTargetFromItsOwnSnapshot(t *testing.T) {
	t.Parallel()
	h := inDirectory(t)
	original := h.writer(pki.Cluster{ID: 101})
	clone := original.fork(h, 0)
	original.renewOften(h, true)
	clone.wantEvicted(h)
}

func TestAShardThatIsResumedFromItsFormerDisksHidesNoHistory(t *testing.T) {
	t.Parallel()
	h := inDirectory(t)
	original := h.writer(pki.Cluster{ID: 101})
	original.fork(h, 3)
	original.generation = 5
	original.renewOften(h, true)
	if copies := must.Have(h.Copies(t.Context()))(t); len(copies) > 0 {
		t.Errorf("the target has %v", copies)
	}
}

func TestManagersThatHaveLostTheirStoreStillOutliveARehearsal(t *testing.T) {
	t.Parallel()
	h := inDirectory(t)
	h.writer(pki.Cluster{ID: 101})
	rehearsal := h.writer(pki.Cluster{ID: 102})
	must.Pass(t, errors.Join(h.Outlive(t.Context(), 102), h.Outlive(t.Context(), 103), rehearsal.renew(h), h.Outlive(t.Context(), 101)))
	rehearsal.wantEvicted(h)
}
