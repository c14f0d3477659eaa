package agent

import (
	"context"
	"strconv"

	"github.com/placewell/placewell/internal/agent/table"
)

// holderKey is the metadata that names a run of a job, or of an import. It travels with the run's calls,
// so the store refuses a former holder's writes in whichever process they are made.
//
// Every context that comes from the run's names it for good, also in a goroutine that a method leaves behind. Nothing
// tells such a goroutine's work for the run from its work for the module, and a refusal is safer than an overwrite.
const holderKey = "\x00placewell-job"

// heldBy returns the metadata of a run of background work. The holder is 0 unless that is a job.
func heldBy(holder uint64) *metadata {
	if holder == 0 {
		return nil
	}
	return &metadata{values: map[string]string{holderKey: strconv.FormatUint(holder, 10)}}
}

// HeldContext is Context for work whose writes the store refuses once holder has been dismissed.
func (a *Agent) HeldContext(parent context.Context, holder uint64) context.Context {
	ctx := a.Context(parent)
	frameOf(ctx).scope.metadata = heldBy(holder)
	return ctx
}

// authorOf returns whose the writes of ctx's work are. A replica that cannot resume keeps its version
// when a rollback adopts the process, so the store goes on refusing whatever it has left behind.
func (a *Agent) authorOf(ctx context.Context) table.Author {
	e, _ := a.writerOf(ctx)
	author := table.Author{Version: e.version, Holder: holderOf(ctx)}
	if !e.standby.Load() {
		author.Version = max(e.version, a.heir.Load())
	}
	return author
}

// holderOf returns the run of a job to which ctx's work belongs, or 0.
func holderOf(ctx context.Context) uint64 {
	text := Metadata(ctx, holderKey)
	if text == "" {
		return 0
	}
	holder, _ := strconv.ParseUint(text, 10, 64) // heldBy wrote it
	return holder
}
