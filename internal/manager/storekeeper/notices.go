package storekeeper

import (
	"fmt"

	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/store/manage"
)

// shardNotices tells the operator what the shards have done by themselves.
type shardNotices struct {
	leaders []string // of each shard, when it last answered
}

func (n *shardNotices) update(board *notice.Board, topology *manage.Topology) {
	for i, in := range topology.Shards {
		if i == len(n.leaders) {
			n.leaders = append(n.leaders, "")
		}
		subject := func(kind string) notice.Subject {
			return notice.Subject{Kind: kind, Machine: fmt.Sprint("shard ", i+1)}
		}
		if forwarding := subject("shard_forwarding"); in.Forwarded {
			board.Raise(forwarding, fmt.Sprintf("some machines cannot reach its leader %s, so a follower forwards their calls", in.Leader))
		} else {
			board.Clear(forwarding)
		}
		if nameless := subject("standby_has_no_name"); in.Nameless {
			board.Raise(nameless, "its synchronous standby has no name of its own, so a failover needs `placewell shard vouch` "+
				"unless every server of the shard runs on; give each PostgreSQL server a cluster_name of its own")
		} else {
			board.Clear(nameless)
		}
		if in.Answered() && in.Leader != n.leaders[i] {
			if n.leaders[i] != "" {
				board.Record(subject("shard_leader_changed"), fmt.Sprintf("its lead went from %s to %s", n.leaders[i], in.Leader))
			}
			n.leaders[i] = in.Leader
		}
	}
}
