package auditlog

import (
	"fmt"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// longestDeed bounds a deed's text, in characters.
const longestDeed = 500

// In these tables, "" marks an op that neither changes the cluster nor returns its data. One that is in none is logged by its number.
var (
	managerDeeds = map[uint16]string{
		uint16(admin.OpBeginCommand): "", uint16(admin.OpEndCommand): "", uint16(admin.OpAudit): "", uint16(admin.OpCheckZones): "",
		uint16(admin.OpBinaries): "", uint16(admin.OpOwnBinaries): "", uint16(admin.OpCompleteSeal): "",

		uint16(admin.OpSettings):        "read the settings",
		uint16(admin.OpResolve):         "read secrets",
		uint16(admin.OpSecrets):         "list the secrets",
		uint16(admin.OpExpectTraffic):   "set the expected traffic",
		uint16(admin.OpRemoveUnlisted):  "remove the unlisted machines",
		uint16(admin.OpHoldSpare):       "hold a spare",
		uint16(admin.OpFormShards):      "form shards",
		uint16(admin.OpAddShard):        "add a shard",
		uint16(admin.OpMoveStore):       "change a shard's server",
		uint16(admin.OpRearrange):       "move slots",
		uint16(admin.OpForgetShards):    "forget the shards",
		uint16(admin.OpResetShards):     "reset shards",
		uint16(admin.OpVouch):           "vouch for shards",
		uint16(admin.OpBeginGeneration): "begin a generation",
		uint16(admin.OpOrderRestore):    "restore the store",
		uint16(admin.OpBeginCopy):       "restore a table",
		uint16(admin.OpErasures):        "restore a table",
		uint16(admin.OpNoteTable):       "restore a table",
	}
	storeDeeds = map[uint16]string{
		uint16(kv.OpAwait): "", uint16(kv.OpDescribe): "", uint16(kv.OpSubscribe): "", uint16(manage.OpInspect): "", uint16(manage.OpUsage): "",
		uint16(manage.OpHeat): "", uint16(manage.OpWallClock): "", uint16(manage.OpLastCommit): "", uint16(kv.OpSpaces): "",
		uint16(kv.OpSeen): "", uint16(manage.OpRecall): "",

		kv.OpGet: "read records", kv.OpSwap: "write records", kv.OpSwapRelayed: "write records", kv.OpPost: "write records",
		kv.OpTend:                 "write records",
		uint16(manage.OpSnapshot): "read a whole shard",
		uint16(kv.OpFound):        "found a shard",
		uint16(kv.OpConfigure):    "configure a shard",
		uint16(manage.OpHold):     "hold a shard",
		uint16(manage.OpStop):     "stop a shard",
		uint16(manage.OpVacate):   "empty a store server",
		uint16(manage.OpRestore):  "restore a shard",
		uint16(manage.OpHandOver): "move a shard's lead",
	}
	serviceDeeds = map[string]string{"logs": "read logs or failures", "profile": "take a profile", "blob": "download a binary", "blob-upload": "upload a binary"}
)

// ReportOf describes a call. The text is empty if it only looks, or its role may not make it. No text holds settings or a record's key.
func ReportOf(call rpc.OperatorCall) Report {
	report := Report{Role: call.Role, Name: call.Name, Run: call.Run}
	text, known := serviceDeeds[call.Service]
	switch {
	case known:
	case call.Service == admin.Service:
		if !admin.Allows(call.Role, call.Op) || admin.Allows(pki.Viewer, call.Op) {
			return Report{}
		}
		if text, known = managerDeeds[call.Op]; !known {
			text, known = order(call)
			report.Each = known
		}
	case call.Service == kv.Service:
		text, known = storeDeed(call)
	case call.Service == table.ImportService:
		text, known = importDeed(table.OpImport.Parse(call.Request)), true
	case call.Role.Limited(): // Such a role may only look at a replica.
		return Report{}
	default:
		text, known = replica.Deed(call)
	}
	if !known {
		text = fmt.Sprintf("operation %d of %s", call.Op, call.Service)
	}
	report.Deed = admin.Deed{Time: time.Now(), Text: fmt.Sprintf("%.*s", longestDeed, text)}
	return report
}

// order describes a call of the managers that a later one can reverse.
func order(call rpc.OperatorCall) (text string, known bool) {
	switch call.Op {
	case uint16(admin.OpDeploy), uint16(admin.OpRollbackTo):
		return deployDeed(admin.OpDeploy.Parse(call.Request)), true
	case uint16(admin.OpControl):
		return controlDeed(admin.OpControl.Parse(call.Request)), true
	case uint16(admin.OpChangeSecrets):
		return admin.OpChangeSecrets.Parse(call.Request).String(), true
	case uint16(admin.OpAbort):
		return "abort a rollout", true
	case uint16(admin.OpPlanBackup):
		return "change the backup's plan", true
	case uint16(admin.OpRemove):
		return fmt.Sprintf("remove %q", admin.OpRemove.Parse(call.Request)), true
	case uint16(admin.OpRevoke):
		if subjects := admin.OpRevoke.Parse(call.Request); len(subjects) > 0 {
			text = fmt.Sprintf("revoke %q", subjects)
		}
		return text, true
	}
	return "", false
}

func deployDeed(d admin.Deploy) string {
	switch {
	case d.DryRun:
		return "check a rollout"
	case d.Rollback && d.To != 0:
		return fmt.Sprint("roll back to version ", d.To)
	case d.Rollback:
		return "roll back"
	}
	return fmt.Sprintf("deploy binary %.12s", d.Release.Binary)
}

// importDeed logs a check too, since its answer tells whether a record has a given value.
func importDeed(batch table.ImportBatch) string {
	if batch.Holder == 0 {
		return fmt.Sprintf("check an import into %q", batch.Table)
	}
	return fmt.Sprintf("import into %q", batch.Table)
}

func controlDeed(c admin.Control) string {
	var words []string
	if c.Undo {
		words = append(words, "undo")
	}
	if c.Freeze {
		words = append(words, "freeze")
	}
	if c.Apart != [2]string{} {
		words = append(words, fmt.Sprintf("apart %q", c.Apart))
	}
	if c.Drain != "" {
		words = append(words, fmt.Sprintf("drain %q", c.Drain))
	}
	if c.DrainZone != "" {
		words = append(words, fmt.Sprintf("drain zone %q", c.DrainZone))
	}
	return strings.Join(words, " ")
}

func storeDeed(call rpc.OperatorCall) (text string, known bool) {
	op := call.Op &^ (kv.ToLeader | kv.FromFollower)
	switch {
	case op == kv.OpList && (call.Role == pki.Admin || call.Role == pki.Reader):
		var listing kv.Listing
		_ = listing.Parse(call.Request) // The server refuses one that is malformed.
		return fmt.Sprintf("list %q", listing.From.Space), true
	case call.Role.Limited():
		return "", true
	}
	text, known = storeDeeds[op]
	return text, known
}
