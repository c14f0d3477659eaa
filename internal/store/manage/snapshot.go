package manage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A backup reads a snapshot of each shard, and all of them show one instant. Each
// shard pauses its writes as it takes its snapshot, and none is told to resume until
// all have paused. So at that moment every shard was just as its snapshot shows.
// A shard that is not told in time resumes by itself, and the attempt is void.
//
// OpSnapshot is a stream, on which the two sides take turns. A signal is one byte,
// and the rest is CBOR.
//
//	shard   signals that it is ready
//	client  signals it to pause, once all are ready
//	shard   signals that it has paused
//	client  signals it to resume, once all have paused
//	shard   sends its Holdings, which proves that the pause held, and then encoded Pages

// OpSnapshot takes the longest pause that the client wants. With 0, the shard
// resumes at once, which suits a store that has no other shard.
var OpSnapshot = rpc.Op[time.Duration, struct{}](20)

const (
	// firstPause is the longest pause in a first attempt. Each later one allows twice
	// as much, up to MaxPause, since a pause must span a round trip to the client.
	firstPause = 20 * time.Millisecond
	// MaxPause is the longest that a shard keeps writes waiting for a backup.
	MaxPause = 16 * firstPause
	// snapshotAttempts is how many attempts a backup makes. They span about half a minute, to outlast a busy spell.
	snapshotAttempts = 24
)

// A snapshot is the client's end of OpSnapshot.
type snapshot struct {
	shard  int
	stream *rpc.Stream
	in     *cbor.Decoder
	kv.Holdings
}

// snapshots are those of all the shards, in order.
type snapshots []snapshot

// Signal sends a signal of OpSnapshot.
func Signal(stream io.Writer) error {
	_, err := stream.Write([]byte{0})
	return err
}

// AwaitSignal receives a signal of OpSnapshot.
func AwaitSignal(stream io.Reader) error {
	_, err := io.ReadFull(stream, make([]byte, 1))
	return err
}

// snapshots returns a snapshot of each shard at one instant. The caller closes them.
func (c *Client) snapshots(ctx context.Context) (snapshots, error) {
	backoff := sleep.Backoff{First: firstPause, Longest: MaxPause}
	for attempt := 1; ; attempt++ {
		m, shards := c.Shards()
		pause := backoff.Next()
		if len(shards) == 0 {
			return nil, kv.ErrNoShards
		}
		all := make(snapshots, len(shards))
		if err := all.open(ctx, shards, pause); err != nil {
			all.close()
			return nil, fmt.Errorf("a backup needs every shard to serve, on a release that takes snapshots: %w", err)
		}
		err := all.take()
		for _, s := range all {
			if c.SetMap(s.Map); s.Map.Size() > m.Size() {
				err = errors.New("a shard was added")
			}
		}
		if err == nil {
			return all, nil
		}
		all.close()
		// The rest lets the writes catch up, and keeps two backups from meeting again.
		if attempt == snapshotAttempts || !sleep.For(ctx, 2*pause+rand.N(4*pause)) {
			return nil, fmt.Errorf("the shards did not all pause at once; each must be serving, and within a round trip of %v from here: %w",
				MaxPause, cmp.Or(ctx.Err(), err))
		}
	}
}

// open returns once every shard is ready, so that none pauses for one that is down.
func (all snapshots) open(ctx context.Context, shards []kv.Shard, pause time.Duration) error {
	if len(shards) == 1 {
		pause = 0
	}
	var group errgroup.Group
	for i, shard := range shards {
		group.Go(func() error {
			return shard.WithLeader(ctx, func(conn *rpc.Conn) error {
				stream, err := OpSnapshot.Open(ctx, conn, pause)
				if err != nil {
					return err
				}
				if err := AwaitSignal(stream); err != nil {
					stream.Close()
					return err
				}
				all[i] = snapshot{shard: shard.Index(), stream: stream, in: cbor.NewDecoder(stream)}
				return nil
			})
		})
	}
	return group.Wait()
}

// take pauses and resumes the shards.
func (all snapshots) take() error {
	signal := func(s *snapshot) error { return Signal(s.stream) }
	for _, step := range []func(*snapshot) error{
		signal,
		func(s *snapshot) error { return AwaitSignal(s.stream) },
		signal,
		func(s *snapshot) error { return s.in.Decode(&s.Holdings) },
	} {
		for i := range all {
			if err := step(&all[i]); err != nil {
				return fmt.Errorf("store shard %d: %w", i+1, err)
			}
		}
	}
	return nil
}

func (all snapshots) close() {
	for _, s := range all {
		if s.stream != nil {
			s.stream.Close()
		}
	}
}

// format returns the highest that their rows may have.
func (all snapshots) format() (highest uint64) {
	for _, s := range all {
		highest = max(highest, cmp.Or(s.Format, kv.FinishFormat))
	}
	return highest
}

// sources returns, for each slot, the shard whose snapshot has its records. That is
// its owner or, in the middle of a move, the shard that it is leaving.
func (all snapshots) sources() ([]int, error) {
	sources := slices.Repeat([]int{-1}, kv.Slots)
	assign := func(shard int, spans ...kv.Span) {
		for _, span := range spans {
			for slot := max(span.From, 0); slot < min(span.To, kv.Slots); slot++ {
				sources[slot] = shard
			}
		}
	}
	for shard, s := range all {
		assign(shard, s.Leaving)
	}
	for shard, s := range all {
		assign(shard, s.Owned...)
	}
	// A giver that has gone back in time owns slots again that it had granted. Its records of them are stale.
	for shard, s := range all {
		for _, due := range s.Map.Spans(s.shard) {
			for _, owned := range s.Owned {
				assign(shard, kv.Span{From: max(due.From, owned.From), To: min(due.To, owned.To)})
			}
		}
	}
	if slot := slices.Index(sources, -1); slot >= 0 {
		return nil, fmt.Errorf("no shard holds the keys of slot %d, so a backup would not be whole", slot)
	}
	return sources, nil
}

// pages visits every record once. The shards are read side by side, so that no
// snapshot waits for another, and visit must be safe for that.
func (all snapshots) pages(visit func(*kv.Page) error) error {
	sources, err := all.sources()
	if err != nil {
		return err
	}
	ended := make(chan error, len(all))
	for shard, s := range all {
		go func() {
			ended <- s.pages(func(p *kv.Page) error {
				p.Entries = slices.DeleteFunc(p.Entries, func(e kv.Entry) bool { return sources[p.Key(e).Slot()] != shard })
				return visit(p)
			}, shard)
		}()
	}
	for range all {
		if failure := <-ended; failure != nil && err == nil {
			err = failure
			all.close()
		}
	}
	return err
}

func (s snapshot) pages(visit func(*kv.Page) error, shard int) error {
	for {
		var encoded []byte
		if err := s.in.Decode(&encoded); err == io.EOF { //nolint:errorlint // A broken connection's error may wrap io.EOF.
			return nil
		} else if err != nil {
			return fmt.Errorf("store shard %d lost its snapshot, so the backup must be taken again: %w", shard+1, err)
		}
		var page kv.Page
		if err := page.Parse(encoded); err != nil {
			return err
		}
		if err := visit(&page); err != nil {
			return err
		}
	}
}
