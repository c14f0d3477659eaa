package store_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestAnUnfinishedRestoreServesNobodyAndLeavesNothing(t *testing.T) {
	t.Parallel()
	backupOf := func(space string) (io.ReadSeeker, map[string]string) {
		old := newCluster(t)
		old.addShard(1, "")
		want := fill(t, old.store(), space, 700)
		var file bytes.Buffer
		must.Pass(t, old.client(pki.Admin).Backup(t.Context(), &file))
		return bytes.NewReader(file.Bytes()), want
	}
	first, _ := backupOf("first")
	second, want := backupOf("second")
	c := newCluster(t)
	c.addShard(1, "")
	admin := c.client(pki.Admin)
	must.Pass(t, admin.Restore(t.Context(), first))
	must.Pass(t, admin.Reseal(t.Context(), 0, nil, []byte("seal")))

	must.Pass(t, admin.Hold(t.Context(), 0))
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, err := c.store().Get(ctx, kv.Key{Space: "first", Name: "0"})
	wantRefusal(t, err, outcome.ErrRefused)
	if err := admin.Backup(t.Context(), io.Discard); err == nil {
		t.Error("a store was backed up in the middle of its restore")
	}

	must.Pass(t, admin.Restore(t.Context(), second))
	wantContents(t, admin, "first", nil)
	wantContents(t, admin, "second", want)
	if err := admin.Reseal(t.Context(), 0, []byte("seal"), []byte("next")); !errors.Is(err, kv.ErrSealBroken) {
		t.Errorf("a seal from before the restore gave %v", err)
	}
}
