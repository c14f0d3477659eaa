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
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
)

func keepOnFullDisks(t *testing.T) (*Keeper, *kv.Map) {
	w := &watchedShard{t: t, authority: must.Have(pki.NewAuthority())(t)}
	dialer, shards := w.dialer(pki.Manager), must.Have((*kv.Map)(nil).Add([]string{"@dead"}))(t).Settled()
	k := New(t.Context(), Leader{
		Logger: slog.New(slog.DiscardHandler), Dialer: dialer, Credential: dialer.Credential, Changed: new(sleep.Bell),
		Log: func() replica.Getter { return w }, Upgraded: func() bool { return true },
		Commit: func(writes ...records.Write) error {
			if slices.ContainsFunc(writes, func(write records.Write) bool { return write.Reclaims }) {
				return nil
			}
			return replica.ErrDiskFull
		},
	}, shards)
	t.Cleanup(func() { k.client.Close() })
	return k, shards
}

func TestTheBackupFollowsAShardWhileTheManagersDisksAreFull(t *testing.T) {
	k, shards := keepOnFullDisks(t)
	plan := manage.BackupPlan{Target: manage.BackupTarget{Location: "/target"}}
	k.leader.Log().(*watchedShard).log.Store(string(backupKey), backupKey.Set(storedPlan{Store: shards.Store(), Plan: plan, Servers: []string{"@replaced"}}).Value)
	topology := &manage.Topology{Map: shards, Shards: []kv.Inspection{{Backup: kv.BackupProgress{Chain: "new", Joined: true}}}}
	k.topology.Store(topology)
	if _, err := k.followStore(topology); err != nil {
		t.Errorf("no server gets the plan: %v", err)
	}
	if plan, err := k.followChains(topology, plan); !plan.History.Writes("new") {
		t.Errorf("the new chain gets no base: %v", err)
	}
}

func TestTheMapFollowsAShardWhileTheManagersDisksAreFull(t *testing.T) {
	k, shards := keepOnFullDisks(t)
	must.Pass(t, k.replace(must.Have(shards.Replace("@dead", "@spare"))(t), false))
}
