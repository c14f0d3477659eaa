package manager

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/finder"
	"github.com/placewell/placewell/internal/manager/storekeeper"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// maxControls bounds the pairs kept apart, and the drained machines.
const maxControls = 5000

// deployWhole refuses an older command, which drops what it does not know of a newer program's description.
func (r *leaderState) deployWhole(ctx context.Context, d admin.Deploy) (admin.Rollout, error) {
	if runs := operatorOf(ctx).Release; d.Release.Program.Release > runs {
		return admin.Rollout{}, fmt.Errorf("this placewell command is of %s, and the program is built with %s; upgrade the command to deploy it",
			runs, d.Release.Program.Release)
	}
	return r.deploy(ctx, d)
}

// commands returns the operators' service.
func (m *manager) commands() *rpc.Mux {
	mux := rpc.NewMux()
	finder.OpLeader.Handle(mux, m.whoLeads)
	m.tunnels.Handle(mux)
	command(m, mux, admin.OpDeploy, (*leaderState).deployWhole)
	command(m, mux, admin.OpRollbackTo, (*leaderState).deploy)
	command(m, mux, admin.OpSettings, (*leaderState).nextSettings)
	command(m, mux, admin.OpResolve, (*leaderState).resolveNext)
	command(m, mux, admin.OpChangeSecrets, (*leaderState).changeSecrets)
	command(m, mux, admin.OpSecrets, (*leaderState).listSecrets)
	command(m, mux, admin.OpAwait, (*leaderState).await)
	command(m, mux, admin.OpAbort, (*leaderState).abort)
	command(m, mux, admin.OpControl, (*leaderState).control)
	command(m, mux, admin.OpRemove, (*leaderState).remove)
	command(m, mux, admin.OpRemoveUnlisted, (*leaderState).removeUnlisted)
	command(m, mux, admin.OpRevoke, (*leaderState).revoke)
	command(m, mux, admin.OpStatus, (*leaderState).status)
	command(m, mux, admin.OpDashboard, (*leaderState).dashboard)
	command(m, mux, admin.OpTables, (*leaderState).tables)
	command(m, mux, admin.OpExplain, (*leaderState).explain)
	command(m, mux, admin.OpGateways, (*leaderState).listGateways)
	command(m, mux, admin.OpTraffic, (*leaderState).exportTraffic)
	command(m, mux, admin.OpExpectTraffic, (*leaderState).expectTraffic)
	command(m, mux, admin.OpHistory, func(r *leaderState, _ context.Context, _ struct{}) ([]admin.Rollout, error) {
		return r.history(), nil
	})
	command(m, mux, admin.OpStores, func(r *leaderState, _ context.Context, _ struct{}) (*kv.Map, error) {
		return r.stores.Map(), nil
	})
	command(m, mux, admin.OpAddShard, ofStore((*storekeeper.Keeper).Add))
	command(m, mux, admin.OpMoveStore, ofStore((*storekeeper.Keeper).Move))
	command(m, mux, admin.OpCheckStore, ofStore((*storekeeper.Keeper).Check))
	command(m, mux, admin.OpPlanBackup, ofStore((*storekeeper.Keeper).PlanBackup))
	command(m, mux, admin.OpOrderRestore, ofStore((*storekeeper.Keeper).OrderRestore))
	command(m, mux, admin.OpCompleteSeal, ofStore((*storekeeper.Keeper).CompleteSeal))
	command(m, mux, admin.OpBeginCopy, ofStore((*storekeeper.Keeper).BeginCopy))
	command(m, mux, admin.OpErasures, ofStore((*storekeeper.Keeper).Erasures))
	command(m, mux, admin.OpNoteTable, ofStore((*storekeeper.Keeper).NoteCopiedTable))
	command(m, mux, admin.OpForgetShards, ofStore((*storekeeper.Keeper).Forget))
	command(m, mux, admin.OpBeginGeneration, ofStore((*storekeeper.Keeper).Resume))
	command(m, mux, admin.OpVouch, ofStore((*storekeeper.Keeper).Vouch))
	command(m, mux, admin.OpResetShards, ofStore((*storekeeper.Keeper).Reset))
	command(m, mux, admin.OpRearrange, ofStore((*storekeeper.Keeper).Rearrange))
	command(m, mux, admin.OpBinaries, func(r *leaderState, _ context.Context, _ struct{}) ([]string, error) {
		return r.wantedBinaries()
	})
	command(m, mux, admin.OpFormShards, (*leaderState).formShards)
	command(m, mux, admin.OpHoldSpare, (*leaderState).holdSpare)
	command(m, mux, admin.OpManagers, func(r *leaderState, _ context.Context, _ struct{}) (admin.Addresses, error) {
		return admin.Addresses{Members: r.members(), Spares: r.healer.round.Load().view.Spares(true)}, nil
	})
	admin.OpCheckZones.Handle(mux, m.checkZones)
	admin.OpOwnBinaries.Handle(mux, func(context.Context, struct{}) ([]string, error) { return m.wantedBinaries() })
	return mux
}

// command serves op after a quorum round, so that a deposed leader answers nothing.
func command[Req, Resp any](m *manager, mux *rpc.Mux, op rpc.Op[Req, Resp], method func(*leaderState, context.Context, Req) (Resp, error)) {
	leading := func(context.Context) (*leaderState, error) { return m.leading() }
	op.Handle(mux, within(leading, func(r *leaderState, ctx context.Context, request Req) (reply Resp, err error) {
		if err := r.confirm(ctx); err != nil {
			return reply, err
		}
		return method(r, ctx, request)
	}))
}

// ofStore makes a command of a method of the leader's storekeeper.
func ofStore[Req, Resp any](method func(*storekeeper.Keeper, context.Context, Req) (Resp, error)) func(*leaderState, context.Context, Req) (Resp, error) {
	return func(r *leaderState, ctx context.Context, request Req) (Resp, error) {
		return method(r.stores, ctx, request)
	}
}

func (r *leaderState) control(ctx context.Context, change admin.Control) (admin.Controls, error) {
	if role := operatorOf(ctx).Role; role == pki.Scaler && (change.Freeze || change.Apart != [2]string{}) {
		return admin.Controls{}, admin.Denial(role)
	}
	if !change.Undo {
		if err := r.checkControl(change); err != nil {
			return admin.Controls{}, err
		}
	}
	r.deciding.Lock()
	defer r.deciding.Unlock()
	next := *r.controls.Load()
	switch {
	case change.Freeze:
		next.Frozen = !change.Undo
	case change.Drain != "":
		next.Drained = toggle(next.Drained, change.Drain, !change.Undo)
		slices.Sort(next.Drained)
	case change.DrainZone != "":
		next.DrainedZones = toggle(next.DrainedZones, change.DrainZone, !change.Undo)
	default:
		slices.Sort(change.Apart[:])
		next.Apart = toggle(next.Apart, change.Apart, !change.Undo)
	}
	// This is checked under the lock, or commands for several zones could each count on another's.
	if change.DrainZone != "" && !change.Undo && !hasRefuge(r.fleet.Snapshot().Nodes, &next) {
		return admin.Controls{}, fmt.Errorf("no machine outside zone %s is up to take its work", change.DrainZone)
	}
	if max(len(next.Drained), len(next.Apart)) > maxControls {
		return admin.Controls{}, fmt.Errorf("at most %d machines can be drained, or pairs kept apart", maxControls)
	}
	if err := r.commit(controlsKey.Set(next)); err != nil {
		return admin.Controls{}, err
	}
	r.controls.Store(&next)
	r.changed.Ring()
	return next, nil
}

func (r *leaderState) checkControl(change admin.Control) error {
	switch {
	case change.Freeze:
		return nil
	case change.Drain != "":
		for _, n := range r.fleet.Snapshot().Nodes {
			if n.Machine.Name == change.Drain {
				return nil
			}
		}
		return fmt.Errorf("no machine is named %q", change.Drain)
	case change.DrainZone != "":
		return r.checkZoneDrain(change.DrainZone)
	case change.Apart[0] == change.Apart[1]:
		return errors.New("name two different modules")
	}
	serving, err := r.serving()
	if err != nil {
		return err
	}
	for _, name := range change.Apart {
		if !slices.ContainsFunc(serving.release.Program.Modules, func(m control.Module) bool { return m.Name == name }) {
			return fmt.Errorf("version %d has no module named %q", serving.release.Version, name)
		}
	}
	return nil
}

// toggle returns a copy of set that has item, or lacks it.
func toggle[T comparable](set []T, item T, present bool) []T {
	set = slices.DeleteFunc(slices.Clone(set), func(each T) bool { return each == item })
	if present {
		set = append(set, item)
	}
	return set
}

func (r *leaderState) abort(_ context.Context, version control.Version) (admin.Rollout, error) {
	r.deciding.Lock()
	defer r.deciding.Unlock()
	next, err := r.state().Abort(version, time.Now())
	if err == nil {
		err = r.advance(next, nil)
	}
	if err != nil {
		return admin.Rollout{}, err
	}
	return r.describe(version)
}
