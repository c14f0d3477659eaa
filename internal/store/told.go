package store

import (
	"cmp"
	"path"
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
	mu sync.Mutex
	// The first belongs to the server's address, since old volumes may be mounted at any path. The second belongs to its
	// directory too, since a rehearsal in another network of this host may have the same address, and take the first.
	copies [2]toldCopy
}

type toldCopy struct {
	commit kv.Mark
	cell   *hostmem.Cell[kv.Mark] // nil if none is kept
}

// seatOf stands for a directory in the name of the cell that belongs to an address.
func seatOf(config Config) string { return path.Join("/", config.Credential.Cluster(), config.Address) }

func openLastTold(config Config) *lastTold {
	t := new(lastTold)
	if !config.KeepMark {
		return t
	}
	for i, dir := range [...]string{seatOf(config), cmp.Or(config.Dir, "/")} {
		// Two clusters that use a directory in turn may give their shards the same ID.
		cell, err := hostmem.Open[kv.Mark](dir, toldFormat+config.Credential.Cluster()+" "+config.Address)
		if err != nil {
			config.Logger.Warn("this server may not notice by itself that its disk has gone back, since it cannot keep a mark in the host's memory", "error", err)
			continue
		}
		t.copies[i] = toldCopy{cell.Load(), cell}
	}
	return t
}

// keep must be given the mark of an answer or a receipt before that is sent.
func (t *lastTold) keep(commit kv.Mark) {
	if commit.Clock == 0 || commit.Shard == kv.Unnamed {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range t.copies {
		c := &t.copies[i]
		if commit.Shard == c.commit.Shard && !commit.After(c.commit) {
			continue
		}
		if c.commit = commit; c.cell != nil {
			c.cell.Store(&c.commit)
		}
	}
}

func (t *lastTold) testimony() (told kv.Testimony) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.copies {
		if c.commit.Clock != 0 {
			told.Add(c.commit)
		}
	}
	return told
}

func (t *lastTold) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range t.copies {
		if c := &t.copies[i]; c.cell != nil {
			_ = c.cell.Close() // The value is in place whatever this returns.
			c.cell = nil
		}
	}
}
