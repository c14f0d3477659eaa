package store

import (
	"cmp"
	"context"
	"errors"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
)

var (
	errWithheld     = outcome.Refused("the shard may have lost writes, and serves again once it has told every other shard")
	errShardUnknown = errors.New("the store has a shard whose servers this one has yet to learn of")
)

// viewRecords is view for a read whose records leave the shard. Epoch is that of the latest map among its clients.
func (s *server) viewRecords(ctx context.Context, epoch uint64, requests []*kv.Request, read func(*shard.View)) error {
	var withheld error
	err := s.view(ctx, requests, func(v *shard.View) {
		if v.Withheld() || v.MayHaveGiven(epoch) {
			withheld = errWithheld
			return
		}
		read(v)
	})
	return cmp.Or(err, withheld)
}

// runLossReports tells the other shards of a loss whenever a batch finds one that is untold.
// That mark is in the shard, so whichever server serves next goes on.
func (s *server) runLossReports(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.lossUntold:
		}
		if err := s.reportLoss(ctx); err != nil {
			s.log.Warn("telling the other shards of lost writes failed, and will be tried again", "error", err)
			sleep.For(ctx, shard.TickEvery)
		}
	}
}

func (s *server) reportLoss(ctx context.Context) error {
	var (
		loss   kv.Loss
		untold bool
		shards *kv.Map
	)
	err := s.view(ctx, nil, func(v *shard.View) {
		loss, untold = v.UntoldLoss()
		shards = v.Settings().Map
	})
	if err != nil || !untold {
		return err
	}
	s.peers.SetMap(shards)
	told, err := s.peers.ReportLossToAll(ctx, loss)
	if err != nil {
		return err
	}
	var short bool
	err = s.change(ctx, func(b *shard.Batch) {
		b.LossTold(loss, told)
		left, _ := b.UntoldLoss()
		short = left == loss
	})
	if err == nil && short {
		return errShardUnknown
	}
	s.log.Warn("this shard may have lost writes, so the answers that were stored until now are no longer replayed")
	return err
}

// learnWhomToTell gives the reports of a loss the managers' map. A shard with a move to
// repeat cannot take that map, and repeats no move until it has told every shard.
func (s *server) learnWhomToTell(b *shard.Batch, m *kv.Map) {
	if _, untold := b.UntoldLoss(); untold && m != nil && m.Generation() == b.Settings().Map.Generation() {
		s.peers.SetMap(m)
	}
}

func (s *server) hearOfLoss(ctx context.Context, loss kv.Loss) (has kv.Settings, err error) {
	var rejected error
	err = s.change(ctx, func(b *shard.Batch) { rejected, has = b.HearOfLoss(loss), b.Settings() })
	return has, cmp.Or(err, rejected)
}

// checkLoss needs a batch, since only that checks the shard's history.
func (s *server) checkLoss(ctx context.Context, known kv.LossCheck) (untold bool, err error) {
	err = s.change(ctx, func(b *shard.Batch) {
		_, untold = b.UntoldLoss()
		// A shard that wrongly takes itself to be alone reports its loss once the managers correct it.
		// It need not have heard of a second that is being added, unless it has just lost writes.
		awaitsSecond := known.Shards == 2 && known.Moving && !b.Unconfirmed()
		untold = untold || b.MayHaveMissed(known.Shards) || known.Shards > 1 && b.Alone() && !awaitsSecond
	})
	return untold, err
}
