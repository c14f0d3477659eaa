package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/kv"
)

// The forms of the objects' names.
const (
	chainForm     = EveryShard + "%d-store-%d-%x-%d"
	baseForm      = "bases/%d-%d"
	segmentForm   = "log/%020d-%d-%d-%s"
	needForm      = "needs/%d-%s"
	entryForm     = "needs/generation-%d-%d"
	tenureForm    = "needs/tenure-%d-%s"
	agreementForm = "needs/dated-%d-%d-%d-%s"
	witnessForm   = "witness-%s"
	filesFolder   = "/files/"
)

// transfers is how many objects of one chain are fetched or deleted at once.
const transfers = 8

// ChainName names a chain of a shard. The number tells it from the others that begin under one cluster's managers.
// In v0.7.0 the two were the replica group and its lineage.
func ChainName(settings kv.Settings, number, cluster uint64) string {
	return fmt.Sprintf(chainForm, settings.Index+1, settings.Map.Store(), number, cluster)
}

// ClusterOf returns the cluster in a chain's name.
func ClusterOf(chain string) (cluster uint64) {
	scans(chain, chainForm, new(int), new(uint64), new(uint64), &cluster)
	return cluster
}

// A Segment has the commands in the log's entries that follow After, up to Last.
type Segment struct {
	After, Last uint64
	// Instant is that of the last commit up to Last.
	Instant kv.Instant
	State   State
}

// A State is a shard's at the end of a segment. Unless it is Serving, no request's write follows, so the chain is closed for now.
type State string

// The states.
const (
	Serving State = "serving"
	Stopped State = "stopped"
	Vacant  State = "vacant" // it is being removed, and has given up its last slot
)

func (s Segment) name(chain string) string {
	return chain + "/" + fmt.Sprintf(segmentForm, s.After, s.Last, s.Instant, s.State)
}

// PutSegment adds a segment to a chain.
func (a *Archive) PutSegment(ctx context.Context, chain string, s Segment, commands [][]byte) error {
	size := 0
	for _, command := range commands {
		size += len(command) + 4
	}
	content := make([]byte, 0, size)
	for _, command := range commands {
		content = field.AppendBytes(content, command)
	}
	return a.putPacked(ctx, s.name(chain), content)
}

// CheckHas fails with ErrDamaged if the target lacks a segment that was put there.
func (a *Archive) CheckHas(ctx context.Context, chain string, s Segment) error {
	return lossOf(a.find(ctx, s.name(chain)))
}

// Retire records that a chain's shard, which has stopped, is being replaced. It will commit nothing after the chain's end.
func (a *Archive) Retire(ctx context.Context, c *Chain) error {
	return a.putPacked(ctx, c.retirement(), nil)
}

// Retired reports whether Retire was called at the chain's present end.
func (c *Chain) Retired() bool { return slices.Contains(c.objects, c.retirement()) }

func (c *Chain) retirement() string { return fmt.Sprint(c.Name, "/retired-", c.End().Last) }

// NoteRemoval records that a shard had left the store by an instant, as a chain of one segment with no entries.
// The shard's own chain may never say so, since its servers may be stopped at once. The caller writes the chain own.
func (a *Archive) NoteRemoval(ctx context.Context, own string, m *kv.Map, shard int, by kv.Instant) error {
	chain := ChainName(kv.Settings{Map: m, Index: shard}, uint64(by), ClusterOf(own))
	if err := a.putPacked(ctx, chain+"/"+fmt.Sprintf(witnessForm, own), nil); err != nil {
		return err
	}
	return a.PutSegment(ctx, chain, Segment{Instant: by, State: Vacant}, nil)
}

// SalvageLog is ReadLog for those segments that are not damaged.
func (a *Archive) SalvageLog(ctx context.Context, chain string, log []Segment, visit func(commands [][]byte) error) error {
	for part := range slices.Chunk(log, transfers) {
		err := a.ReadLog(ctx, chain, part, visit)
		if errors.Is(err, ErrDamaged) {
			err = nil
			for one := range slices.Chunk(part, 1) {
				err = errors.Join(err, unlessDamaged(a.ReadLog(ctx, chain, one, visit)))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ReadLog visits the commands of each segment, in order.
func (a *Archive) ReadLog(ctx context.Context, chain string, log []Segment, visit func(commands [][]byte) error) error {
	for part := range slices.Chunk(log, transfers) {
		var fetching errgroup.Group
		commands := make([][][]byte, len(part))
		for i, s := range part {
			fetching.Go(func() error {
				content, err := a.getPacked(ctx, s.name(chain))
				for in := field.Read(content); in.More(); {
					commands[i] = append(commands[i], in.Bytes())
				}
				return err
			})
		}
		if err := fetching.Wait(); err != nil {
			return err
		}
		if err := errors.Join(visit(slices.Concat(commands...)), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}
