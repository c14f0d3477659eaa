package store_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
)

// revisions is a kv.Recipient.
type revisions chan uint64

func (r revisions) Receive(revision uint64) { r <- revision }

// postUntilHeard posts writes of new keys until the receiver hears of one, and checks its receipt.
func postUntilHeard(t *testing.T, sender, receiver *manage.Client) (key kv.Key) {
	t.Helper()
	must.Eventually(t, "a posted write's receipt arrives", func() bool {
		tag := rand.Uint64()
		key = kv.Key{Space: "posted", Name: fmt.Sprint(tag)}
		must.Have(receiver.Get(t.Context(), key))(t) // So the receiver knows the leader.
		leader, ready := receiver.Leader(key)
		posting := kv.Posting{Tag: tag, IfApplied: receiver.Inbox().Name, IfNot: sender.Inbox().Name}
		if !ready || !sender.Post(kv.Write{Key: key, Value: []byte("posted")}, leader, posting) {
			return false
		}
		revision, _ := receiver.Inbox().Await(tag)
		if read := must.Have(receiver.Get(t.Context(), key))(t); revision != 0 && (read.Revision != revision || string(read.Value) != "posted") {
			t.Errorf("the receipt was for revision %d, but the shard has %+v", revision, read)
		}
		return revision != 0
	})
	return key
}

func TestAPostedWriteTellsOneClientIfItWinsAndAnotherIfItLoses(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(3, "")
	sender, receiver := c.client(pki.Node), c.client(pki.Process)
	taken := postUntilHeard(t, sender, receiver)
	const tag = 1
	won, lost := make(revisions, 1), make(revisions, 1)
	receiver.Inbox().Expect(tag, won)
	sender.Inbox().Expect(tag, lost)
	must.Eventually(t, "the loser's sender is told", func() bool {
		must.Have(sender.Get(t.Context(), taken))(t)
		leader, _ := sender.Leader(taken)
		sender.Post(kv.Write{Key: taken}, leader, kv.Posting{Tag: tag, IfApplied: receiver.Inbox().Name, IfNot: sender.Inbox().Name})
		return len(lost) > 0
	})
	postUntilHeard(t, sender, receiver)
	if revision := <-lost; revision != 0 || len(won) > 0 {
		t.Errorf("a write that lost got revision %d, and %d receipts for a winner", revision, len(won))
	}
}

func TestAClientThatOnlyPostsFindsANewLeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	servers := c.addShard(3, "")
	sender, receiver := c.client(pki.Process), c.client(pki.Node)
	postUntilHeard(t, sender, receiver)
	leader := c.serving(servers)
	leader.stop()
	must.Have(receiver.Get(t.Context(), kv.Key{Space: "posted"}))(t)
	leader.start()
	postUntilHeard(t, sender, receiver)
}
