package kv

import (
	"fmt"
	"slices"
)

// An address is not an identity: it may pass to a member of another shard while maps and name servers
// still give it for the first. So a link names its shard when it connects, and the server compares that
// with its rows in the transaction of every operation. The link also checks what the server says it holds.

// A ShardID names one shard among all that a cluster has ever had: its store's number, and its place in the map.
type ShardID uint64

// These are given in place of a shard's ID.
const (
	// Unnamed is the ID of empty rows. Work that is no call names it too.
	Unnamed ShardID = 0
	// ServerOnly is given by a caller that asks a server about itself. No shard has it.
	ServerOnly ShardID = MaxShards + 1
)

// ID returns the ID of a shard of m.
func (m *Map) ID(shard int) ShardID { return ShardID(m.Store()<<32 | uint64(shard+1)) }

// ID returns the ID of the shard that has these settings.
func (s Settings) ID() ShardID {
	if s.Map == nil {
		return Unnamed
	}
	return s.Map.ID(s.Index)
}

func (id ShardID) String() string {
	if id == ServerOnly {
		return "no shard"
	}
	return fmt.Sprintf("shard %d of store %d", uint32(id), id>>32)
}

// A Holder is a serving member's account of whose rows it has.
type Holder struct {
	Shard ShardID
	// Members are the present replicas of an embedded shard.
	Members []string
}

// Check returns nil if the holder is the given shard, whose map lists the given servers. Empty rows have no ID yet.
// An empty group stands for the shard if most of its members are listed, which cannot be true of two groups.
func (h Holder) Check(want ShardID, listed []string) error {
	strangers := slices.DeleteFunc(slices.Clone(h.Members), func(member string) bool { return slices.Contains(listed, member) })
	switch {
	case h.Shard != Unnamed && h.Shard != want:
		return fmt.Errorf("it holds %v, not %v", h.Shard, want)
	case h.Shard == Unnamed && h.Members != nil && 2*len(strangers) >= len(h.Members):
		return fmt.Errorf("it belongs to the empty group %v, not to %v", h.Members, want)
	}
	return nil
}

// verify returns nil if p leads to the link's shard. Otherwise it closes the connection,
// so that the next one looks the server's name up again.
func (s *search) verify(p *path) error {
	err := p.description.Holder.Check(s.id, s.listed)
	if err == nil && s.superseded(p) {
		err = errSuperseded
	}
	if err != nil {
		p.conn.Close()
	}
	return err
}

// Predates reports whether a shard's rows are from before a move that has ended in m. Such a shard would
// serve keys whose records are on another by now. Every shard hears of a layout before its move ends.
func (s Settings) Predates(m *Map) bool {
	missed := m.Layout() - s.Map.Layout()
	return missed > 1 || missed == 1 && (!m.Moving || !s.Settled)
}
