package store

import (
	"cmp"
	"sync"

	"github.com/placewell/placewell/internal/replica/hostmem"
	"github.com/placewell/placewell/internal/store/kv"
)

// Disks can go back while their hosts run on, as when volumes are restored from snapshots. So a server is a witness
// of its own shard, as a client is: it keeps the latest commit that it has told a client of in its host's memory.
// It testifies to that when it starts, and to any server that is in doubt.

// toldFormat must change with the meaning of a kv.Mark.
const toldFormat = "told/1 "

// lastTold is the latest commit of which this server, or an earlier one on its host, has told a client.
type lastTold struct {
	mu     sync.Mutex
	commit kv.Mark
	cell   *hostmem.Cell[kv.Mark] // nil if none is kept
}

func openLastTold(config Config) *lastTold {
	t := new(lastTold)
	if !config.KeepMark {
		return t
	}
	var err error
	// Two clusters that use a directory in turn may give their shards the same ID.
	if t.cell, err = hostmem.Open[kv.Mark](cmp.Or(config.Dir, "/"), toldFormat+config.Credential.Cluster()+" "+config.Address); err != nil {
		config.Logger.Warn("this server cannot notice by itself that its disk has gone back, since it can keep no mark in the host's memory", "error", err)
		return t
	}
	t.commit = t.cell.Load()
	return t
}

// keep must be given the mark of an answer or a receipt before that is sent.
func (t *lastTold) keep(commit kv.Mark) {
	if commit.Clock == 0 || commit.Shard == kv.Unnamed {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if commit.Shard == t.commit.Shard && !commit.After(t.commit) {
		return
	}
	if t.commit = commit; t.cell != nil {
		t.cell.Store(&t.commit)
	}
}

func (t *lastTold) testimony() (told kv.Testimony) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.commit.Clock != 0 {
		told.Add(t.commit)
	}
	return told
}

func (t *lastTold) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.cell != nil {
		_ = t.cell.Close() // The value is in place whatever this returns.
		t.cell = nil
	}
}
