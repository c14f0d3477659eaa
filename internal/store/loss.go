package store

import (
	"cmp"
	"context"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
)

var errWithheld = outcome.Refused("the shard may have lost writes, and serves again once it has told every other shard")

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
	s.log.Warn("this shard may have lost writes, so the answers that were stored until now are no longer replayed")
	return s.change(ctx, func(b *shard.Batch) { b.LossTold(loss, told) })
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
		untold = untold || known.Shards > 1 && b.Alone() && !awaitsSecond
	})
	return untold, err
}
