package store_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/walk"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestAPassOfExpiryLeavesAnEmptyStoreFitForARestore(t *testing.T) {
	t.Parallel()
	old, empty, key := newCluster(t), newCluster(t), kv.Key{Space: "kept", Name: "a"}
	old.addShard(1, "")
	overwrite(t, old.store(), key, "value")
	var backup bytes.Buffer
	must.Pass(t, old.client(pki.Admin).Backup(t.Context(), &backup))
	empty.addShard(1, "")
	must.Pass(t, walk.Expiry{Table: key.Space, KeepFor: time.Hour}.Pass(t.Context(), empty.manager))
	must.Pass(t, empty.client(pki.Admin).Restore(t.Context(), bytes.NewReader(backup.Bytes()), empty.beginGeneration))
	wantValues(t, empty.store(), "value", key)
}
