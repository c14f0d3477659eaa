package kv

import "sync/atomic"

// A history tells when a link's shard has been replaced by one that started empty, as
// before a restore. A write in doubt must not be sent to that one. A backup may have the
// write but never its verdict, so the shard would apply it twice or deny having applied it.
type history struct {
	// breaks counts the replacements. A write reads it before it takes a connection.
	breaks atomic.Uint64
	// These are the last that a server gave. link.mu guards them.
	group    uint64
	database string
}

// noteHistory must be given a server's description before its connection is used.
// It is called with mu held.
func (l *link) noteHistory(d Description) {
	h := &l.history
	if known := h.group != 0 || h.database != ""; known && (d.Group != h.group || d.Database != h.database) {
		// No write that has read the new count may reach the old shard.
		l.dropPath()
		h.breaks.Add(1)
	}
	h.group, h.database = d.Group, d.Database
}
