package agent

import (
	"context"
	"math/rand/v2"
	"time"
)

// A client whose stream ends opens another, which costs far more than keeping one. So when a replica is
// about to stop, its streams are told in waves, over a time that grows with the process's open streams. Other requests are told at once.

const (
	waves = 256
	// Each open stream adds timePerStream to that time, up to longestFarewell. A node that leaves allows a minute.
	timePerStream, longestFarewell = 10 * time.Millisecond, 45 * time.Second
)

// wave names the streams that are told at one moment.
type wave struct {
	replica context.Context
	number  int
}

// farewell returns a context that is done when it is a stream's turn to finish, once its replica is ending.
func (e *versionState) farewell(replica context.Context) context.Context {
	ending, key := e.ending(replica), wave{replica, rand.N(waves)}
	e.mu.Lock()
	defer e.mu.Unlock()
	ctx := e.waves[key]
	if ctx == nil {
		var tell context.CancelFunc
		ctx, tell = context.WithCancel(context.Background())
		e.waves[key] = ctx
		context.AfterFunc(ending, func() {
			spread := min(time.Duration(e.openStreams.Load())*timePerStream, longestFarewell)
			time.Sleep(spread * time.Duration(key.number) / waves)
			tell()
			e.mu.Lock()
			defer e.mu.Unlock()
			delete(e.waves, key)
		})
	}
	return ctx
}
