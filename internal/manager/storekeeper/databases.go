package storekeeper

import (
	"slices"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// When a PostgreSQL primary goes back to older files, a standby that was not built again holds a log which the primary has lost.
// It may be away for any time, and then follow the primary with the wrong rows. Nothing shows that, but PostgreSQL lets no standby
// follow a cluster with another system identifier. So rows that went back are resumed only in a new cluster, unless the
// log of the old one is known to be whole, as it is when SQL has replaced the rows in a database that ran on.

// A postgresRun names a PostgreSQL cluster, and one start of its primary. Start is 0 if its log has gone back.
type postgresRun struct{ Cluster, Start uint64 }

// afterLoss returns what is known of the run in which a shard last served, once the shard has given another account.
func (served postgresRun) afterLoss(in kv.Inspection) postgresRun {
	if sameCluster := served.Cluster == 0 || served.Cluster == in.Cluster; in.Rewound && sameCluster {
		return postgresRun{Cluster: in.Cluster}
	}
	return served
}

// mayHaveLostLog reports whether a shard's database is in the cluster that last served, and may have lost a part of its log since.
func (served postgresRun) mayHaveLostLog(in kv.Inspection) bool {
	return in.Cluster != 0 && in.Cluster == served.Cluster && in.Start != served.Start
}

// awaitedCluster names a shard that may begin a generation only in a new PostgreSQL cluster, and what to do, or returns "".
func (k *Keeper) awaitedCluster(topology *manage.Topology) string {
	known, unvouched := k.progress.all(), k.unvouched(topology)
	for i, in := range topology.Shards {
		goesBack := in.Stopped || in.Empty || in.Held || slices.Contains(unvouched, i)
		if goesBack && known[topology.Map.ID(i)].Postgres.mayHaveLostLog(in) {
			return topology.Name(i) + " can go on from older rows only in a new PostgreSQL cluster, since a standby of this one may hold a log that " +
				"the primary has lost: create one with initdb, load a pg_dump of the shard's database into it, give it new standbys, " +
				"and point every server of the shard at it"
		}
	}
	return ""
}
