package consensus

import (
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// probeBytes of entries may ride on an append that looks for the end of a follower's log.
const probeBytes = 16 << 10

// lightenProbe takes the entries off a large probe. Raft repeats a probe at each answer to a heartbeat, and the
// heartbeats that waited behind it are answered before it is on disk. Its copies would then fill a slow link for many
// times as long. An empty probe finds the end of the log as well, and Raft then sends the entries once.
func (c *Core) lightenProbe(m *pb.Message) {
	if entriesBytes(m.Entries) > probeBytes && c.progress()[seatOf(m.GetTo())].State == tracker.StateProbe {
		m.Entries = nil
	}
}

func entriesBytes(entries []*pb.Entry) (size int) {
	for _, entry := range entries {
		size += entryBytes(entry)
	}
	return size
}
