package store

import (
	"cmp"
	"context"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
)

const (
	// choreRate is the most records that a shard rewrites or expires in a second, for all tables together.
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
	var overdue bool
	if chore.KeepFor > 0 {
		err = s.scanInTurn(ctx, func(v *shard.View) {
			page, answer = v.Expiring(&chore)
			overdue = v.Overdue(chore, page)
		})
	}
	if err == nil && answer.Status == kv.OK {
		page.Entries, answer, err = s.tendInPieces(ctx, &chore, page.Entries, overdue)
	}
	if err != nil {
		return nil, refusal(err)
	}
	answer.Value, answer.Instant = page.Append(nil), s.seen.Instant()
	return answer.Append(reply), nil
}

func (s *server) tendInPieces(ctx context.Context, chore *kv.Chore, entries []kv.Entry, urgent bool) (left []kv.Entry, answer kv.Answer, err error) {
	var pieces []piece
	for len(entries) > 0 {
		rows, size := 0, 0
		for ; rows < min(len(entries), choreRows) && size < choreBytes; rows++ {
			size += len(entries[rows].Value)
		}
		some := entries[:rows]
		entries = entries[rows:]
		rest := max(time.Duration(rows)*time.Second/choreRate, time.Duration(size)*time.Second/intakeRate)
		pieces = append(pieces, piece{rest: rest, urgent: urgent, change: func(b *shard.Batch) {
			missed, verdict := b.Tend(chore, some)
			left = append(left, missed...)
			if verdict.Status != kv.OK {
				answer = verdict
			}
		}})
	}
	err = s.changeInPieces(ctx, s.choreTurn, pieces)
	return left, answer, err
}

// A piece is a part of some upkeep that is small enough for one batch. The next must wait for its rest.
type piece struct {
	change func(*shard.Batch)
	rest   time.Duration
	// urgent keeps the governor from stretching the rest.
	urgent bool
}

// changeInPieces is change for one piece after another. It waits for one to commit before the next only
// where they would pile up in one transaction, and then rests for as long again. A piece with no rest need not wait for the turn.
func (s *server) changeInPieces(ctx context.Context, turn restingTurn, pieces []piece) (err error) {
	var jobs []*job
	for _, p := range pieces {
		j := &job{ctx: ctx, change: p.change, done: make(chan struct{})}
		queue := func() (rest time.Duration) {
			began := time.Now()
			jobs = append(jobs, j)
			s.writes.add(j)
			if s.commitsOneByOne() {
				<-j.done
			}
			rest = s.written.governor.Stretch(began, p.rest)
			if p.urgent {
				rest = p.rest
			}
			return max(rest, time.Since(began))
		}
		if p.rest == 0 {
			queue()
		} else if err = turn.take(ctx, queue); err != nil {
			break
		}
	}
	for _, j := range jobs {
		<-j.done
		err = cmp.Or(err, j.err)
	}
	return err
}

// commitsOneByOne reports whether each batch must wait for the last to commit, as in PostgreSQL.
func (s *server) commitsOneByOne() bool { return s.forwarder.group == nil }
