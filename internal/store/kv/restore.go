package kv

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
	"github.com/placewell/placewell/internal/transport/rpc"
)

// startsWithin is how long a restore waits for servers that may have been started only a moment ago.
const startsWithin = 30 * time.Second

// Each shard records whose restore it is in, and how far that has come. A step is taken only if
// it follows from that record. So a command that another has displaced fails, as does one whose
// pages a shard has lost. No shard serves before all have every page, and from then on
// a repeat has only to open the rest.

// OpRestore takes one step of a restore, and reports whether that step has now been taken.
var OpRestore = rpc.Op[RestoreStep, bool](37)

// ErrRestoreDisplaced marks a restore whose shard is no longer in the state in which it left it.
var ErrRestoreDisplaced = errors.New("another restore, a reset, a resume or a recovery has taken over, or a shard has lost writes; this restore is void")

// RestoreStage is how far a shard's restore has come.
type RestoreStage uint8

// The stages, in order.
const (
	Erasing RestoreStage = iota + 1 // the records of an earlier restore
	Loading
	Loaded // it has every page
	Opened // it serves
)

// RestoreMark is a shard's record of its latest restore. The zero value is none.
type RestoreMark struct {
	// Attempt names one run of the command, and Backup is the hash of its file.
	Attempt uint64
	Backup  [sha256.Size]byte
	Stage   RestoreStage
	Pages   uint64
}

// HasPartOfFile reports whether the shard may have some of a file's pages and lack others, such as a counter's locks.
func (m RestoreMark) HasPartOfFile() bool { return m.ofFile() && m.Stage < Loaded }

func (m RestoreMark) ofFile() bool { return m.Backup != [sha256.Size]byte{} }

// RestoreStep takes a shard from one mark to the next. It is safe to repeat.
type RestoreStep struct {
	From, To RestoreMark
	// Shard comes with the first step of an attempt, and Page with each that counts one.
	Shard Settings
	Page  []byte
}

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
		return errNoShards
	}
	hash := sha256.New()
	if err := readBackup(io.TeeReader(backup, hash), func(*Page) error { return nil }); err != nil {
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
	switch opened := slices.IndexFunc(r.marks, func(m RestoreMark) bool { return m.Stage == Opened }); {
	case r.onlyOpeningIsLeft(digest):
	case opened >= 0 && r.hasLoaded(digest):
		return checkUnused(topology) // The store holds just this backup, unless it has been written to since.
	case opened >= 0:
		// It could take a write while the others are being erased, and the restore could then never end.
		return fmt.Errorf("%w, and %s serves an earlier restore. %s", InUse.Err(), topology.Name(opened), startEmpty)
	default:
		if err := cmp.Or(checkUnused(topology), c.RequireRelease(ctx, m)); err != nil {
			return err
		}
		if err := r.begin(ctx, RestoreMark{Attempt: attempt, Backup: digest, Stage: Loading}); err != nil {
			return err
		}
		if err := beginGeneration(ctx); err != nil {
			return err
		}
		if err := r.load(ctx, backup); err != nil {
			return err
		}
	}
	return r.advanceAll(ctx, Opened)
}

// AwaitShards returns the accounts of all the shards of m.
func AwaitShards(ctx context.Context, m *Map, inspect Inspector) (*Topology, error) {
	topology := awaitAnswers(ctx, m, inspect)
	if silence := topology.Silence(); silence != "" {
		return nil, fmt.Errorf("%s; start all its servers, empty if their disks are lost, or give up these addresses with `placewell shard forget`", silence)
	}
	if topology.Map.Layout() != m.Layout() || topology.Map.Store() != m.Store() {
		return nil, fmt.Errorf("%w: the store has a later one; try again", ErrBadMap)
	}
	return &topology, nil
}

// awaitAnswers gives the shards that are silent a while to answer.
func awaitAnswers(ctx context.Context, m *Map, inspect Inspector) Topology {
	topology := DiscoverTopology(m, inspect)
	for end := time.Now().Add(startsWithin); topology.Silence() != "" && time.Now().Before(end) && sleep.For(ctx, maxPause); {
		topology = DiscoverTopology(m, inspect)
	}
	return topology
}

const startEmpty = "A backup is of one instant, so it replaces every shard: stop the servers of each, and start them empty"

// checkUnused comes before any shard is held, so that a refusal leaves the store as it was.
func checkUnused(topology *Topology) error {
	for i, in := range topology.Shards {
		if in.Used {
			return fmt.Errorf("%w, and %s was. %s", InUse.Err(), topology.Name(i), startEmpty)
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
	shards *Map
	marks  []RestoreMark
}

// onlyOpeningIsLeft reports whether one attempt gave every shard all of this backup, and has not opened them all.
func (r *restore) onlyOpeningIsLeft(digest [sha256.Size]byte) bool {
	return slices.ContainsFunc(r.marks, func(m RestoreMark) bool { return m.Stage == Loaded }) && r.hasLoaded(digest)
}

// hasLoaded reports whether one attempt gave every shard all of this backup.
func (r *restore) hasLoaded(digest [sha256.Size]byte) bool {
	return !slices.ContainsFunc(r.marks, func(m RestoreMark) bool {
		return m.Stage < Loaded || m.Backup != digest || m.Attempt != r.marks[0].Attempt
	})
}

// begin holds and erases every shard, none of which serves an earlier attempt.
func (r *restore) begin(ctx context.Context, first RestoreMark) error {
	for i, shard := range r.shards.Present() {
		if err := r.client.found(ctx, r.shards.Shards[shard]); err != nil {
			return err
		}
		if err := r.step(ctx, i, RestoreStep{To: first, Shard: Settings{Map: r.shards, Index: shard}}); err != nil {
			return err
		}
	}
	return nil
}

func (r *restore) load(ctx context.Context, backup io.ReadSeeker) error {
	if _, err := backup.Seek(0, io.SeekStart); err != nil {
		return err
	}
	err := readBackup(backup, func(p *Page) error {
		for owner, part := range p.ByOwner(r.shards) {
			shard := slices.Index(r.shards.Present(), owner)
			next := r.marks[shard]
			next.Pages++
			if err := r.step(ctx, shard, RestoreStep{To: next, Page: part.Append(nil)}); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return r.advanceAll(ctx, Loaded)
}

func (r *restore) advanceAll(ctx context.Context, stage RestoreStage) error {
	for i, next := range r.marks {
		next.Stage = stage
		if err := r.step(ctx, i, RestoreStep{To: next}); err != nil {
			return err
		}
	}
	return nil
}

func (r *restore) step(ctx context.Context, i int, step RestoreStep) error {
	shard := r.shards.Present()[i]
	step.From = r.marks[i]
	taken, err := callShard(ctx, r.client, shard, OpRestore, step)
	if err == nil && !taken {
		err = fmt.Errorf("store shard %d: %w", shard+1, ErrRestoreDisplaced)
	}
	r.marks[i] = step.To
	return err
}
