package manager

import (
	"cmp"
	"errors"
	"math/rand/v2"

	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/transport/pki"
)

// lineageKey holds the cluster's pki.Cluster.Lineage. A bootstrap chooses it, and so does a restore that forgets the shards.
const lineageKey = records.Key[uint64]("lineage")

// recoveryKey holds the cluster's pki.Cluster.Recovery.
const recoveryKey = records.Key[pki.Recovery]("recovery")

// firstLineage is that of a cluster whose log has none, since a release before v0.8.0 founded it.
const firstLineage = 1

func newLineage() records.Write { return lineageKey.Set(rand.Uint64() | 1<<63) }

func (r *leaderState) loadDescent(log replica.Getter) error {
	lineage, err1 := lineageKey.Get(log)
	heir, err2 := records.Heir.Get(log)
	recovery, err3 := recoveryKey.Get(log)
	r.descent = pki.Cluster{Lineage: cmp.Or(lineage, firstLineage), Heir: heir, Recovery: recovery}
	return errors.Join(err1, err2, err3)
}

// Cluster implements pki.Membership. A manager that has a seat is in the cluster of its log, whoever polls it.
func (m *manager) Cluster() pki.Cluster {
	status, _ := m.group.Status()
	if !status.Bootstrapped {
		return m.Presence.Membership().Cluster()
	}
	var cluster pki.Cluster
	if r := m.leaderState.Load(); r != nil {
		cluster = r.descent
		cluster.Spares = r.healer.round.Load().view.Spares(true)
	}
	cluster.ID, cluster.Managers = status.Group, m.members()
	return cluster
}

// Admit implements pki.Membership.
func (m *manager) Admit(caller pki.Role, theirs pki.Cluster) error {
	status, _ := m.group.Status()
	switch {
	case !status.Bootstrapped:
		return m.Presence.Membership().Admit(caller, theirs)
	case theirs.ID != status.Group:
		return enrol.RefuseCaller(m.Cluster())
	}
	return nil
}
