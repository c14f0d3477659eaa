package agent

import (
	"context"
	"maps"
	"strconv"
	"sync/atomic"

	"github.com/placewell/placewell/internal/agent/table"
)

// holderKey is the metadata that names a run of a job. It travels with the run's calls,
// so the store refuses a former holder's writes in whichever process they are made.
//
// What a method leaves behind, such as a flusher that it starts on first use, is its module's, and may outlive many
// runs. So a method's context ceases to name the run once it has returned.
const holderKey = "\x00placewell-job"

// heldBy returns the metadata of a task's run. The holder is 0 unless that is a job.
func heldBy(holder uint64) *metadata {
	if holder == 0 {
		return nil
	}
	return &metadata{values: map[string]string{holderKey: strconv.FormatUint(holder, 10)}}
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

// hasOutlivedItsCall reports whether the frame is a method's, and that method has returned.
func (f *frame) hasOutlivedItsCall() bool {
	if f.returned != nil {
		return f.returned.Load()
	}
	return f.depth > 0 && f.scope.request.over.Load()
}

// forHeldCall returns a frame like f for one local call of a job. Other calls share theirs.
func (f *frame) forHeldCall() *frame {
	own := *f
	own.returned = new(atomic.Bool)
	return &own
}

// passedOn returns the metadata that a call from the frame takes with it, given that of its context.
func (f *frame) passedOn(md *metadata) *metadata {
	if md.all()[holderKey] == "" || !f.hasOutlivedItsCall() {
		return md
	}
	own := *md
	own.values = maps.Clone(md.values)
	delete(own.values, holderKey)
	return &own
}

// holderOf returns the run of a job to which ctx's work belongs, or 0.
func holderOf(ctx context.Context) uint64 {
	text := Metadata(ctx, holderKey)
	if text == "" || frameOf(ctx).hasOutlivedItsCall() {
		return 0
	}
	holder, _ := strconv.ParseUint(text, 10, 64) // heldBy wrote it
	return holder
}
