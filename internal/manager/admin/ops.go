package admin

import (
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/judge"
	"github.com/placewell/placewell/internal/manager/planner"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Service is the managers' rpc service for operators.
const Service = "admin"

// The ops of Service. Each may be repeated safely, so after a refusal or an
// unknown outcome a client finds the leader again and repeats it.
const (
	OpDeploy   = rpc.Op[Deploy, Rollout](1)
	OpAwait    = rpc.Op[Rollout, Rollout](2) // returns when it differs from the one given
	OpAbort    = rpc.Op[uint64, Rollout](3)
	OpHistory  = rpc.Op[struct{}, []Rollout](4)
	OpStatus   = rpc.Op[struct{}, Status](5)
	OpExplain  = rpc.Op[string, planner.Explanation](6)
	OpControl  = rpc.Op[Control, Controls](7)
	OpAddShard = rpc.Op[[]string, *kv.Map](8)
	OpStores   = rpc.Op[struct{}, *kv.Map](9)
	// OpMoveStore changes a server's address in the shard map, from and to.
	OpMoveStore = rpc.Op[[2]string, *kv.Map](10)
	// OpBinaries lists the hashes of the binaries that the log refers to.
	OpBinaries = rpc.Op[struct{}, []string](11)
	// OpOwnBinaries is OpBinaries for one manager's copy of the log. It needs no leader.
	OpOwnBinaries = rpc.Op[struct{}, []string](12)
	// OpCheckStore has the leader ask the shards now.
	OpCheckStore = rpc.Op[struct{}, StoreHealth](13)
	// OpForgetShards drops the shard map.
	OpForgetShards = rpc.Op[struct{}, struct{}](14)
	// OpResetShards has damaged shards go on without what they lost, and names them.
	OpResetShards = rpc.Op[struct{}, []string](15)
	// OpBeginGeneration begins a generation of the store, in which stopped shards serve again, and returns its number.
	OpBeginGeneration = rpc.Op[Generation, uint64](22)
	// OpRollbackTo is OpDeploy for a rollback with a version.
	OpRollbackTo = rpc.Op[Deploy, Rollout](17)
	// OpRemove takes at most MostRemoved machines that are down off the list, all or none.
	OpRemove = rpc.Op[[]string, struct{}](18)
	// OpDashboard gets a document of the dashboard by its relative URL.
	OpDashboard = rpc.Op[string, Document](20)
	// OpRemoveUnlisted tells restored managers that every machine which they do not list is switched off.
	OpRemoveUnlisted = rpc.Op[struct{}, struct{}](21)
)

// MostRemoved is how many machines one OpRemove may name.
const MostRemoved = 1000

// Document is a web page or one of its parts. Type is "" if there is none.
type Document struct {
	Type string
	Body []byte
}

// Deploy asks for a new version.
type Deploy struct {
	// ID makes the command safe to repeat: one with a known ID changes nothing.
	// The client draws one if it is empty.
	ID string
	// Release is what to run. Its Version is ignored, and all of it in a rollback.
	Release  control.Release
	Rollback bool
	// KeepSettings replaces Release.Config with the settings that serve when the
	// deploy's turn comes.
	KeepSettings bool
	// AllowBreaking consents to a change of schema that cannot be converted back.
	AllowBreaking bool
	// Erase, Revive and Expire are as in schema.Consent.
	Erase, Revive []schema.FieldName `cbor:",omitempty"`
	Expire        []string           `cbor:",omitempty"`
	// DryRun makes every check, and starts nothing.
	DryRun bool
	// Urgent starts the version, and cuts to it, even if the fleet is overloaded.
	Urgent bool `cbor:",omitempty"`
	// Patience is how long green may take to be ready; 0 means five minutes.
	Patience time.Duration
	// Since, if set, is the next version number as it was when the command began. A rollback from that number on
	// drops the deploy, as it would have had the deploy arrived at once. A manager of v0.9.0 drops only those that have arrived.
	Since uint64 `cbor:",omitempty"`
	// RepeatedRollbacks, if set, is that of the Status when the command began. A later repeat drops the deploy too.
	RepeatedRollbacks *uint64 `cbor:",omitempty"`
	// To, if set, is the version whose build a rollback restores.
	To uint64
	// WithSettings makes a rollback to another binary restore that version's settings too.
	WithSettings bool
	// JudgeFor is how long a deploy is compared with the version before. 0 means the
	// default, and less means not at all.
	JudgeFor time.Duration
	// Exempt names the routes, signals and tasks that are meant to change, and so are not judged.
	Exempt []string
	// Margins says by how much the rest may be worse than in the version before.
	Margins judge.Margins `cbor:",omitzero"`
	// These are kept in history.
	Commit, By, Message string
}

// Control changes one of the operator's Controls: Freeze, Apart or Drain.
type Control struct {
	Freeze    bool
	Apart     [2]string
	Drain     string
	DrainZone string `cbor:",omitempty"`
	// Undo reverses it.
	Undo bool
}
