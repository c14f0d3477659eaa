package store

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/engine/postgres"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/store/shard"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// replicated is an engine whose servers form a replica group.
type replicated interface {
	Status() replica.Status
	Resign() bool
	HandOver(address string) error
	Avoid(addresses []string) error
}

func addresses(members []replica.Member) (list []string) {
	for _, member := range members {
		list = append(list, member.Address)
	}
	return list
}

// registerUpkeep offers the operations with which managers and operators inspect and restore a shard.
func (s *server) registerUpkeep(mux *rpc.Mux) {
	manage.OpInspect.Handle(mux, s.inspect)
	kv.Forwarded(manage.OpInspect).Handle(mux, s.forwarder.inspect)
	if group, ok := s.engine.(replicated); ok {
		registerLeads(mux, group)
	}
	manage.OpPlanBackup.Handle(mux, func(_ context.Context, plan manage.BackupPlan) (none struct{}, _ error) {
		s.backups.plan.Store(&plan)
		return none, nil
	})
	if database, ok := s.engine.(*postgres.Engine); ok {
		manage.OpReconnect.Handle(mux, func(_ context.Context, none struct{}) (struct{}, error) {
			database.Reconnect()
			return none, nil
		})
	}
	manage.OpTimescale.Handle(mux, s.backups.timescales.read)
	manage.OpLendLog.Handle(mux, s.lendLog)
	manage.OpStop.Handle(mux, s.stop)
	manage.OpVacate.Handle(mux, s.vacate)
	manage.OpHold.Handle(mux, s.hold)
	manage.OpRestore.Handle(mux, s.restore)
	manage.OpReseal.Handle(mux, func(ctx context.Context, change kv.Reseal) (replaced bool, err error) {
		err = s.change(ctx, func(b *shard.Batch) { replaced = b.Reseal(change) })
		return replaced, err
	})
	manage.OpClaim.Handle(mux, s.claim)
}

// claim serves kv.OpClaim.
func (s *server) claim(ctx context.Context, kept []kv.Span) (none struct{}, _ error) {
	lost := func(v *shard.View) []kv.Span { return v.Ungranted(kept...) }
	if err := s.dropRows(ctx, lost); err != nil && !errors.Is(err, errOvertaken) {
		return none, err
	}
	return none, s.change(ctx, func(b *shard.Batch) { b.Claim(kept...) })
}

func (s *server) inspect(ctx context.Context, _ struct{}) (found kv.Inspection, err error) {
	var members []string
	var leader string
	if group, ok := s.engine.(replicated); ok {
		status := group.Status()
		if !status.Leading {
			return kv.Inspection{Empty: !status.Bootstrapped, Leader: status.Leader, Problem: cmp.Or(status.Waiting, "no server leads")}, nil
		}
		leader, members = status.Address, addresses(status.Members)
	}
	known := s.history.evidence()
	err = s.viewAnyShard(ctx, nil, func(v *shard.View) {
		found = v.Inspect()
		found.Doubtful, found.Restarted = known.unproven(v), !s.history.doubts.sure.Load()
		s.history.tenure.see(v)
	})
	if err == nil && found.Stopped {
		s.reportStop(true)
	}
	if err != nil && ctx.Err() == nil {
		s.history.present.Store(0) // The caller may be a server that now goes on with another database.
		s.history.tenure.end()
	}
	if shipper := s.backups.current.Load(); shipper != nil {
		found.Backup, found.Extent = shipper.state(), shipper.extent.Load()
	}
	found.Members, found.Leader, found.Forwarded = members, leader, s.forwarder.lately.Load()
	return found, err
}

func (s *server) hold(ctx context.Context, want kv.Settings) (status kv.Status, err error) {
	var rejected error
	err = s.change(ctx, func(b *shard.Batch) { status, rejected = b.Hold(want) })
	if err = cmp.Or(err, rejected); err != nil || status != kv.OK {
		return status, err
	}
	return kv.OK, s.changeByPages(ctx, (*shard.Batch).Erase)
}

func (s *server) restore(ctx context.Context, step kv.RestoreStep) (taken bool, err error) {
	var rejected error
	err = s.change(ctx, func(b *shard.Batch) { taken, rejected = b.Restore(step, time.Now()) })
	if err = cmp.Or(err, rejected); err != nil || !taken || step.To.Attempt == step.From.Attempt {
		return taken, err
	}
	return true, s.changeByPages(ctx, func(b *shard.Batch, from string) string { return b.EraseFor(step.To.Attempt, from) })
}

// stop serves kv.OpStop.
func (s *server) stop(ctx context.Context, none struct{}) (struct{}, error) {
	if err := s.change(ctx, (*shard.Batch).Stop); !errors.Is(err, errStopped) {
		return none, err
	}
	return none, nil
}

// vacate serves kv.OpVacate.
func (s *server) vacate(_ context.Context, id uint64) (none struct{}, _ error) {
	if group, ok := s.engine.(replicated); ok && id != 0 && group.Status().Group == id && s.backups.vacate != nil {
		s.backups.vacate()
	}
	return none, nil
}

// changeByPages gives step one batch after another, until it has nowhere to go on from.
func (s *server) changeByPages(ctx context.Context, step func(b *shard.Batch, from string) string) error {
	for from, more := "", true; more; more = from != "" {
		if err := s.change(ctx, func(b *shard.Batch) { from = step(b, from) }); err != nil {
			return err
		}
	}
	return nil
}
