package store

import (
	"cmp"
	"context"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
)

const (
	// choreRate is how many records a shard rewrites or expires in a second, for all tables together.
	choreRate = 40_000
	// A batch gets at most so much of a chore, since its writes wait for that.
	choreRows  = 128
	choreBytes = 128 << 10
)

// tend serves kv.OpTend.
func (s *server) tend(ctx context.Context, _ uint16, request, reply []byte) (_ []byte, err error) {
	var chore kv.Chore
	if err := chore.Parse(request); err != nil {
		return nil, refusal(err)
	}
	s.peers.Witness(chore.Page.Next.Instant)
	chore.Page.Next.Instant = 0
	page, answer := chore.Page, kv.Answer{}
	if chore.KeepFor > 0 {
		err = s.scanInTurn(ctx, page.Next.Epoch, func(v *shard.View) { page, answer = v.Expiring(&chore) })
	}
	if err == nil && answer.Status == kv.OK {
		page.Entries, answer, err = s.tendInPieces(ctx, &chore, page.Entries)
	}
	if err != nil {
		return nil, refusal(err)
	}
	answer.Value, answer.Instant = page.Append(nil), s.seen.Instant()
	return answer.Append(reply), nil
}

// tendInPieces queues each piece in its turn, and does not wait for one to commit before the next.
func (s *server) tendInPieces(ctx context.Context, chore *kv.Chore, entries []kv.Entry) (left []kv.Entry, answer kv.Answer, err error) {
	var jobs []*job
	for len(entries) > 0 && err == nil {
		rows, size := 0, 0
		for ; rows < min(len(entries), choreRows) && size < choreBytes; rows++ {
			size += len(entries[rows].Value)
		}
		piece := entries[:rows]
		entries = entries[rows:]
		j := &job{ctx: ctx, request: kv.Request{Epoch: chore.Page.Next.Epoch}, done: make(chan struct{})}
		j.change = func(b *shard.Batch) {
			missed, verdict := b.Tend(chore, piece)
			left = append(left, missed...)
			if verdict.Status != kv.OK {
				answer = verdict
			}
		}
		err = s.choreTurn.take(ctx, func() time.Duration {
			jobs = append(jobs, j)
			s.writes.add(j)
			return max(time.Duration(rows)*time.Second/choreRate, time.Duration(size)*time.Second/intakeRate)
		})
	}
	for _, j := range jobs {
		<-j.done
		err = cmp.Or(err, j.err)
	}
	return left, answer, err
}
