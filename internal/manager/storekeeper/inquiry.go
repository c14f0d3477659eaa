package storekeeper

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/testimony"
	"github.com/placewell/placewell/internal/store/kv"
)

// The leader answers a server's kv.Doubt by asking every machine that has had a lease since the shard last showed
// how far it had come. A silent one may be dead or only cut off, so the shard waits for it, or for the operator.

const (
	// An inquiry is reported once it has lasted reportInquiryAfter, and dropped once its server has not asked for forgetInquiryAfter.
	reportInquiryAfter, forgetInquiryAfter = 2 * time.Second, 5 * time.Second
	// mostNamed bounds the machines in a report.
	mostNamed = 5
)

// A Witness is a machine that may know of commits.
type Witness struct {
	Name string
	*testimony.Witness
}

type inquiry struct {
	shard              kv.ShardID
	question           clock.Time
	began, lastPursued time.Time
	silent             []string
	// vouched is the operator's word that the silent machines know of nothing that the shard lacks.
	vouched bool
}

type inquiries struct {
	mu   sync.Mutex
	open map[kv.Doubt]*inquiry
}

// answerDoubt sends a server its verdict, with a reminder, if there is one within this round.
func (k *Keeper) answerDoubt(ctx context.Context, address string, doubt kv.Doubt, reminder kv.Reminder) {
	const tries = 4
	for try := 0; doubt != 0 && try < tries; try++ {
		if reminder.Verdict = k.inquire(reminder.Seen.Shard, doubt); reminder.Verdict != nil && k.stillLeads() {
			_, _ = k.client.Remind(ctx, address, reminder) // The server asks again in the next round.
			return
		}
		sleep.For(ctx, remindEvery/2/tries)
	}
}

// inquire returns nil while a witness has yet to answer.
func (k *Keeper) inquire(shard kv.ShardID, doubt kv.Doubt) *kv.Verdict {
	k.inquiries.mu.Lock()
	defer k.inquiries.mu.Unlock()
	q := k.inquiries.current()[doubt]
	if q == nil {
		q = &inquiry{shard: shard, question: clock.Now(), began: time.Now()}
		k.inquiries.open[doubt] = q
	}
	q.lastPursued, q.silent = time.Now(), nil
	told := kv.Testimonies{}
	// If another server has shown trusted rows since, its mark stands for every witness.
	if shown := k.progress.shownAt(shard); shown < q.question {
		for _, w := range k.leader.Witnesses(shown) {
			known, heard := w.Since(q.question)
			if told.Add(known[shard].Commits...); !heard {
				q.silent = append(q.silent, w.Name)
			}
		}
	}
	if q.silent != nil && !q.vouched {
		return nil
	}
	return &kv.Verdict{Doubt: doubt, Commits: append(told[shard].Commits, k.progress.seen(shard))}
}

// current is called with mu held.
func (in *inquiries) current() map[kv.Doubt]*inquiry {
	maps.DeleteFunc(in.open, func(_ kv.Doubt, q *inquiry) bool { return time.Since(q.lastPursued) > forgetInquiryAfter })
	return in.open
}

// awaitedWitnesses names a shard that waits for silent machines, and what to do about it, or returns "".
func (k *Keeper) awaitedWitnesses(topology *kv.Topology) string {
	k.inquiries.mu.Lock()
	defer k.inquiries.mu.Unlock()
	for i := range topology.Shards {
		for _, q := range k.inquiries.current() {
			if q.shard == topology.Map.ID(i) && q.silent != nil && !q.vouched && time.Since(q.began) > reportInquiryAfter {
				return fmt.Sprintf("%s has restarted, and serves nothing until it is known to lack no write that these machines were told of: %s; "+
					"start or reconnect them, or, if the shard has its latest disks, run `placewell shard vouch`",
					topology.Name(i), someOf(q.silent))
			}
		}
	}
	return ""
}

func someOf(names []string) string {
	if names = slices.Compact(slices.Sorted(slices.Values(names))); len(names) > mostNamed {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:mostNamed], ", "), len(names)-mostNamed)
	}
	return strings.Join(names, ", ")
}

// Vouch answers admin.OpVouch. It covers only the restarts that have already happened.
func (k *Keeper) Vouch(_ context.Context, none struct{}) (struct{}, error) {
	k.inquiries.mu.Lock()
	defer k.inquiries.mu.Unlock()
	err := errors.New("no shard is waiting for silent machines; see `placewell status`")
	for _, q := range k.inquiries.current() {
		if q.silent != nil {
			q.vouched, err = true, nil
		}
	}
	return none, err
}
