package kv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/transport/buffer"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// shardShift is where a link's incarnation differs from its client's.
const shardShift = 56

var (
	errClosed  = errors.New("the client is closed")
	errRetired = errors.New("the store has been replaced by another")
	errCrowded = errors.New("too many operations are waiting")
)

// A link is a client's way to one shard.
type link struct {
	client      *Client
	id          ShardID
	shard       int
	incarnation uint64
	path        atomic.Pointer[path] // nil until one is found
	retired     atomic.Bool          // the client's map is of another store
	removed     atomic.Bool          // its shard has left the store
	writes      writeWindow
	relays      listener
	places      chan struct{}             // holds a value for each more operation that may be sent
	room        *semaphore.Weighted       // for the bytes of large values
	roomMoved   atomic.Pointer[time.Time] // when an operation with such a value last had its verdict
	crowding    [Critical - Background + 1]crowding
	history     history
	witness     witness

	writeDelay, readDelay delayMeter
	pacers                [Critical - Background + 1]pacer

	// watching is set while timer runs, and repliesBefore counts the replies before it began.
	watching               atomic.Bool
	replies, repliesBefore atomic.Uint64
	timer                  *time.Timer

	mu        sync.Mutex
	servers   []string
	epoch     uint64  // of the map that first named those
	searching *search // or nil
	probing   *probe  // or nil
	problem   error   // the latest that a search met
}

func newLink(client *Client, m *Map, shard int) *link {
	// Each link has a name of its own, so that no receipt can pass for another shard's.
	l := &link{
		client: client, id: m.ID(shard), shard: shard, incarnation: client.incarnation ^ uint64(shard)<<shardShift,
		places: make(chan struct{}, maxUnderWay), room: semaphore.NewWeighted(maxBytesUnderWay),
	}
	l.relays = listener{client: client, shard: l.id, incarnation: l.incarnation, waiting: map[uint64]expected{}}
	for range maxUnderWay {
		l.leave(0)
	}
	l.timer = time.AfterFunc(time.Hour, l.check)
	l.timer.Stop()
	return l
}

// setServers takes the shard's servers from a map. Once it returns, the link sends nothing
// to any others. Those may come back with an old copy of the shard, and believe that they serve it.
func (l *link) setServers(servers []string, epoch uint64) {
	l.relays.setServers(servers)
	l.mu.Lock()
	defer l.mu.Unlock()
	if slices.Equal(servers, l.servers) {
		return
	}
	l.servers, l.epoch = servers, epoch
	if l.searching != nil {
		l.searching.end()
	}
	if p := l.path.Load(); p != nil && !slices.Contains(servers, p.server) {
		l.dropPath()
	}
}

// retire fails the link's operations, since its shard belongs to a store that was given up.
func (l *link) retire(epoch uint64) {
	l.retired.Store(true)
	l.setServers(nil, epoch)
}

// dropPath has the calls that wait on the link's connection sent again.
func (l *link) dropPath() {
	if old := l.path.Swap(nil); old != nil {
		old.conn.Close()
	}
}

// awaitPath returns the way to the serving member. Its error matches no outcome.
func (l *link) awaitPath(a *attempts) (*path, error) {
	for {
		switch p := l.path.Load(); {
		case l.retired.Load():
			return nil, errRetired
		case p != nil:
			return p, nil
		case l.removed.Load():
			return nil, errRemoved
		}
		if _, err := a.wait(l.search(), RetryPause, l.lastProblem()); err != nil {
			return nil, err
		}
	}
}

// do calls try on the serving member until it succeeds. It is for calls that concern the
// whole shard and are harmless to repeat. Its error matches no outcome.
func (l *link) do(a *attempts, try func(*path) error) error {
	for {
		p, err := l.awaitPath(a)
		if err == nil {
			err = try(p)
			l.noteOutcome(a.ctx, p, err)
			if err == nil {
				return nil
			}
			err = a.pause(err)
		}
		if err != nil {
			return fmt.Errorf("store shard %d: %w", l.shard+1, err)
		}
	}
}

// noteOutcome counts a reply, or gives up a path on which a call failed.
func (l *link) noteOutcome(ctx context.Context, p *path, err error) {
	if err == nil || saysBusy(err) {
		l.replies.Add(1)
	} else if ctx.Err() == nil {
		l.path.CompareAndSwap(p, nil)
	}
}

// requestOverhead is room for all of a request but its value.
const requestOverhead = MaxSpace + MaxName + 256

// exchange makes one call of an operation on records.
func exchange(ctx context.Context, p *path, op uint16, valueBytes int, encode func([]byte) []byte) (answer Answer, err error) {
	request := buffer.Get(requestOverhead + valueBytes)
	defer request.Free()
	request.B = encode(request.B)
	reply, err := p.Call(ctx, op, request.B, nil)
	if err == nil {
		err = answer.Parse(reply)
	}
	return answer, err
}

// repeat runs an operation that is harmless to run twice.
func repeat[Req, Resp any](ctx context.Context, l *link, op rpc.Op[Req, Resp], request Req) (reply Resp, err error) {
	var permanent error
	err = l.do(&attempts{ctx: ctx, closed: l.client.ctx}, func(p *path) (err error) {
		reply, err = callOn(ctx, p, op, request)
		if errors.Is(err, outcome.ErrRefused) || errors.Is(err, outcome.ErrUnknown) {
			return err
		}
		permanent = err
		return nil
	})
	return reply, cmp.Or(err, permanent)
}
