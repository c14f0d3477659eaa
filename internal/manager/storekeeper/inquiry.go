package storekeeper

import (
	"context"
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
	"github.com/placewell/placewell/internal/store/manage"
)

// The leader answers a server's kv.Doubt with its own mark of the shard, and with the commits that the machines were told of.
// The mark covers all but about the last second, so a silent machine is waited for only as long as a lease lasts.

const (
	// answerWithin is how long the machines have to answer a leader that finds the shard's wait already over.
	answerWithin = time.Second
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
	// awaited names the silent machines for which the shard still waits.
	awaited []string
}

type inquiries struct {
	mu   sync.Mutex
	open map[kv.Doubt]*inquiry
	// vouched has, as keys, each kv.Inspection.Database that is Unrecorded, and for which the operator has spoken.
	vouched sync.Map
}

// answerDoubt sends a server its verdict, with a reminder, if there is one within this round.
func (k *Keeper) answerDoubt(ctx context.Context, address string, appeal kv.Appeal, reminder manage.Reminder) {
	const tries = 4
	for try := 0; appeal.Doubt != 0 && try < tries; try++ {
		if reminder.Verdict = k.inquire(reminder.Seen.Shard, appeal); reminder.Verdict != nil && k.stillLeads() {
			_, _ = k.client.Remind(ctx, address, reminder) // The server asks again in the next round.
			return
		}
		sleep.For(ctx, remindEvery/2/tries)
	}
}

// inquire returns nil while the shard must wait for a machine or for the operator.
func (k *Keeper) inquire(shard kv.ShardID, appeal kv.Appeal) *kv.Verdict {
	k.inquiries.mu.Lock()
	defer k.inquiries.mu.Unlock()
	q := k.inquiries.current()[appeal.Doubt]
	if q == nil {
		q = &inquiry{shard: shard, question: clock.Now(), began: time.Now()}
		k.inquiries.open[appeal.Doubt] = q
	}
	q.lastPursued, q.awaited = time.Now(), nil
	// The server counts the wait too, so a new leader of the managers does not begin it again.
	asked := time.Since(q.began)
	patient := asked < answerWithin || max(asked, appeal.Waited) < k.leader.Rollouts().Lease
	told := kv.Testimonies{}
	// If another server has shown trusted rows since, its mark stands for every witness.
	if k.progress.shownAt(shard) < q.question {
		for _, w := range k.leader.Witnesses() {
			known, heard := w.Since(q.question)
			if told.Add(known[shard].Commits...); !heard && patient {
				q.awaited = append(q.awaited, w.Name)
			}
		}
	}
	if q.awaited != nil || k.needsWord(shard, appeal.Unrecorded) {
		return nil
	}
	return &kv.Verdict{Doubt: appeal.Doubt, Commits: append(told[shard].Commits, k.progress.seen(shard))}
}

// followSilentShards takes the machines' word on how far the shards have come that this leader cannot reach.
// Such a shard may go on serving for any time, and its mark must not fall behind. Each call reads the answers to the last.
func (k *Keeper) followSilentShards(context.Context) error {
	topology := k.latest()
	if topology == nil || topology.Silence() == "" {
		return nil
	}
	question := clock.Now()
	for _, w := range k.leader.Witnesses() {
		known, _ := w.Since(question)
		for _, i := range topology.Map.Present() {
			if !topology.Shards[i].Answered() {
				k.progress.fence(known[topology.Map.ID(i)].Commits...)
			}
		}
	}
	k.discovered.Ring()
	return nil
}

// current is called with mu held.
func (in *inquiries) current() map[kv.Doubt]*inquiry {
	maps.DeleteFunc(in.open, func(_ kv.Doubt, q *inquiry) bool { return time.Since(q.lastPursued) > forgetInquiryAfter })
	return in.open
}

// awaitedWitnesses names a shard that waits for silent machines, or returns "".
func (k *Keeper) awaitedWitnesses(topology *manage.Topology) string {
	k.inquiries.mu.Lock()
	defer k.inquiries.mu.Unlock()
	for i := range topology.Shards {
		for _, q := range k.inquiries.current() {
			if q.shard == topology.Map.ID(i) && q.awaited != nil && time.Since(q.began) > reportInquiryAfter {
				return fmt.Sprintf("%s has restarted, and waits to hear which writes these machines were told of: %s; it goes on by itself within %v",
					topology.Name(i), someOf(q.awaited), k.leader.Rollouts().Lease)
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
