package manage

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/backup/backupfile"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// startsWithin is how long a restore waits for servers that may have been started only a moment ago.
const startsWithin = 30 * time.Second

// Each shard records whose restore it is in, and how far that has come. A step is taken only if
// it follows from that record. So a command that another has displaced fails, as does one whose
// pages a shard has lost. No shard serves before all have every page, and from then on
// a repeat has only to open the rest.

// OpRestore takes one step of a restore, and reports whether that step has now been taken.
var OpRestore = rpc.Op[kv.RestoreStep, bool](37)

// ErrRestoreDisplaced marks a restore whose shard is no longer in the state in which it left it.
var ErrRestoreDisplaced = errors.New("another restore, a reset, a resume or a recovery has taken over, or a shard has lost writes; this restore is void")

// Restore loads a backup into a store that no client has written to, whatever
// its engine and number of shards. Shards whose servers are empty are set up again.
// It checks the whole backup before it changes anything, and the store serves nobody
// from then until it has all of it. After an error, it may be run again.
//
// Once every shard is held, it calls beginGeneration. The records are loaded into that
// generation, so the backup's answers stay: it is of one instant, and has their writes.
func (c *Client) Restore(ctx context.Context, backup io.ReadSeeker, beginGeneration func(context.Context) error) error {
	return c.RestoreAs(ctx, NewAttempt(), backup, beginGeneration)
}

// NewAttempt returns a name for one run of a restore.
func NewAttempt() uint64 { return rand.Uint64() | 1 }

// RestoreAs is Restore for a caller that must know the attempt.
func (c *Client) RestoreAs(ctx context.Context, attempt uint64, backup io.ReadSeeker, beginGeneration func(context.Context) error) error {
	m := c.Map()
	if m == nil {
		return kv.ErrNoShards
	}
	hash := sha256.New()
	if err := backupfile.Read(io.TeeReader(backup, hash), func(*kv.Page) error { return nil }); err != nil {
		return err
	}
	topology, err := AwaitShards(ctx, m, c.Inspector(ctx))
	if err != nil {
		return err
	}
	r, digest := &restore{client: c, shards: m}, [sha256.Size]byte(hash.Sum(nil))
	for _, shard := range m.Present() {
		r.marks = append(r.marks, topology.Shards[shard].Restore)
	}
	switch opened := slices.IndexFunc(r.marks, func(m kv.RestoreMark) bool { return m.Stage == kv.Opened }); {
	case r.onlyOpeningIsLeft(digest):
	case opened >= 0 && r.hasLoaded(digest):
		return checkUnused(topology) // The store holds just this backup, unless it has been written to since.
	case opened >= 0:
		// It could take a write while the others are being erased, and the restore could then never end.
		return fmt.Errorf("%w, and %s serves an earlier restore. %s", kv.InUse.Err(), topology.Name(opened), startEmpty)
	default:
		if err := cmp.Or(checkUnused(topology), c.RequireRelease(ctx, m)); err != nil {
			return err
		}
		if err := r.begin(ctx, kv.RestoreMark{Attempt: attempt, Backup: digest, Stage: kv.Loading}); err != nil {
			return err
		}
		if err := beginGeneration(ctx); err != nil {
			return err
		}
		if err := r.load(ctx, backup); err != nil {
			return err
		}
	}
	return r.advanceAll(ctx, kv.Opened)
}

// AwaitShards returns the accounts of all the shards of m.
func AwaitShards(ctx context.Context, m *kv.Map, inspect Inspector) (*Topology, error) {
	topology := awaitAnswers(ctx, m, inspect)
	if silence := topology.Silence(); silence != "" {
		return nil, fmt.Errorf("%s; start all its servers, empty if their disks are lost, or give up these addresses with `placewell shard forget`", silence)
	}
	if topology.Map.Layout() != m.Layout() || topology.Map.Store() != m.Store() {
		return nil, fmt.Errorf("%w: the store has a later one; try again", kv.ErrBadMap)
	}
	return &topology, nil
}

// awaitAnswers gives the shards that are silent a while to answer.
func awaitAnswers(ctx context.Context, m *kv.Map, inspect Inspector) Topology {
	topology := DiscoverTopology(m, inspect)
	for end := time.Now().Add(startsWithin); topology.Silence() != "" && time.Now().Before(end) && sleep.For(ctx, kv.RetryPause); {
		topology = DiscoverTopology(m, inspect)
	}
	return topology
}

const startEmpty = "A backup is of one instant, so it replaces every shard: stop the servers of each, and start them empty"

// checkUnused comes before any shard is held, so that a refusal leaves the store as it was.
func checkUnused(topology *Topology) error {
	for i, in := range topology.Shards {
		if in.Used {
			return fmt.Errorf("%w, and %s was. %s", kv.InUse.Err(), topology.Name(i), startEmpty)
		}
		if in.Stopped {
			return fmt.Errorf("%s has stopped. %s", topology.Name(i), startEmpty)
		}
	}
	return nil
}

// A restore is one run of the command. Marks has what it last knew of each shard that is present.
type restore struct {
	client *Client
	shards *kv.Map
	marks  []kv.RestoreMark
}

// onlyOpeningIsLeft reports whether one attempt gave every shard all of this backup, and has not opened them all.
func (r *restore) onlyOpeningIsLeft(digest [sha256.Size]byte) bool {
	return slices.ContainsFunc(r.marks, func(m kv.RestoreMark) bool { return m.Stage == kv.Loaded }) && r.hasLoaded(digest)
}

// hasLoaded reports whether one attempt gave every shard all of this backup.
func (r *restore) hasLoaded(digest [sha256.Size]byte) bool {
	return !slices.ContainsFunc(r.marks, func(m kv.RestoreMark) bool {
		return m.Stage < kv.Loaded || m.Backup != digest || m.Attempt != r.marks[0].Attempt
	})
}

// begin holds and erases every shard, none of which serves an earlier attempt.
func (r *restore) begin(ctx context.Context, first kv.RestoreMark) error {
	for i, shard := range r.shards.Present() {
		if err := r.client.found(ctx, r.shards.Shards[shard]); err != nil {
			return err
		}
		if err := r.step(ctx, i, kv.RestoreStep{To: first, Shard: kv.Settings{Map: r.shards, Index: shard}}); err != nil {
			return err
		}
	}
	return nil
}

func (r *restore) load(ctx context.Context, backup io.ReadSeeker) error {
	if _, err := backup.Seek(0, io.SeekStart); err != nil {
		return err
	}
	err := backupfile.Read(backup, func(p *kv.Page) error {
		for owner, part := range p.ByOwner(r.shards) {
			shard := slices.Index(r.shards.Present(), owner)
			next := r.marks[shard]
			next.Pages++
			if err := r.step(ctx, shard, kv.RestoreStep{To: next, Page: part.Append(nil)}); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return r.advanceAll(ctx, kv.Loaded)
}

func (r *restore) advanceAll(ctx context.Context, stage kv.RestoreStage) error {
	for i, next := range r.marks {
		next.Stage = stage
		if err := r.step(ctx, i, kv.RestoreStep{To: next}); err != nil {
			return err
		}
	}
	return nil
}

func (r *restore) step(ctx context.Context, i int, step kv.RestoreStep) error {
	shard := r.shards.Present()[i]
	step.From = r.marks[i]
	taken, err := kv.CallShard(ctx, r.client.Client, shard, OpRestore, step)
	if err == nil && !taken {
		err = fmt.Errorf("store shard %d: %w", shard+1, ErrRestoreDisplaced)
	}
	r.marks[i] = step.To
	return err
}
