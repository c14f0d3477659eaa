package storekeeper

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestTheMapFollowsAShardWhileTheManagersDisksAreFull(t *testing.T) {
	w := &watchedShard{t: t, authority: must.Have(pki.NewAuthority())(t)}
	dialer, shards := w.dialer(pki.Manager), must.Have((*kv.Map)(nil).Add([]string{"@dead"}))(t).Settled()
	k := New(t.Context(), Leader{
		Logger: slog.New(slog.DiscardHandler), Dialer: dialer, Credential: dialer.Credential, Changed: new(sleep.Bell),
		Log: func() replica.Getter { return w },
		Commit: func(writes ...records.Write) error {
			if slices.ContainsFunc(writes, func(write records.Write) bool { return write.Reclaims }) {
				return nil
			}
			return replica.ErrDiskFull
		},
	}, shards)
	defer k.client.Close()
	must.Pass(t, k.replace(must.Have(shards.Replace("@dead", "@spare"))(t), false))
}
