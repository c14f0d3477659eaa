package archive

import (
	"errors"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/internal/transport/pki"
)

// ship adds a base and the entries after it, while the writer hears its managers.
func (w *writer) ship(h history, base, last uint64) {
	w.renewOften(h, true)
	h.base(w.chain, base)
	h.log(w.chain, base, last, Serving)
}

// latestIsNotFrom gives an error if a restore of the latest instant would take a rehearsal's chain.
func (h history) latestIsNotFrom(rehearsal *writer) error {
	if c := h.catalog(); c.At(c.Latest())[0].Name == rehearsal.chain {
		return errors.New("the latest instant has the rehearsal's records")
	}
	return nil
}

func TestARehearsalLosesTheTargetEvenIfTheWholeClusterIsLost(t *testing.T) {
	t.Parallel()
	h := inDirectory(t)
	h.writer(pki.Cluster{ID: 101}).ship(h, 1, 3)
	rehearsal := h.writer(pki.Cluster{ID: 102})
	rehearsal.ship(h, 4, 6)
	must.Pass(t, h.Outlive(t.Context(), 103)) // The real restore has new managers.
	knownbug.Expect(t, "unforgotten-rehearsal-shares-target", h.latestIsNotFrom(rehearsal))
}

func TestAShardKeepsTheTargetFromASnapshotThatShipsFirst(t *testing.T) {
	t.Parallel()
	h := inDirectory(t)
	original := h.writer(pki.Cluster{ID: 101})
	original.ship(h, 1, 3)
	clone := &writer{chain: original.chain, managers: original.managers}
	clone.ship(h, 3, 6)

	// The original finds that its chain has gone on, and so begins another.
	returned := original.fork(h, 0)
	clone.renewOften(h, true)
	err := returned.renew(h)
	if !errors.Is(err, ErrSharedTarget) {
		must.Pass(t, err)
	}
	knownbug.Expect(t, "cloned-rehearsal-hides-real-writes", err)
}

func TestASnapshotFromBeforeARestoreLosesTheTarget(t *testing.T) {
	t.Parallel()
	h := inDirectory(t)
	original := h.writer(pki.Cluster{ID: 101})
	original.generation = 5
	original.ship(h, 1, 3)
	clone := original.fork(h, 0)
	clone.ship(h, 4, 6)
	h.log(original.chain, 3, 6, Serving)
	original.renewOften(h, true)
	knownbug.Expect(t, "clone-from-before-restore-keeps-shipping", h.latestIsNotFrom(clone))
}
