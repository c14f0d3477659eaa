package manager

import (
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/auditlog"
	"github.com/placewell/placewell/internal/manager/planner"
	"github.com/placewell/placewell/internal/manager/quotes"
	"github.com/placewell/placewell/internal/manager/records"
)

// unsealedKey is set from an upgrade until the audit log's earlier arguments have been sealed.
const unsealedKey = records.Key[bool]("unsealed")

// reseal returns once every quote is under this cluster's key, or the term has ended. Some may be
// in the clear after an upgrade, or under the former credential's key after a restore.
func (r *leaderState) reseal() {
	for err := r.tryResealing(); err != nil && sleep.For(r.ctx, spreadEvery); err = r.tryResealing() {
		r.Logger.Warn("cannot encrypt the audit log", "cause", err)
	}
}

func (r *leaderState) tryResealing() error {
	unsealed, err := unsealedKey.Get(r.group.State())
	if err != nil || !unsealed && r.Former == nil {
		return err
	}
	next, err := r.resealAudit(0)
	for err == nil && next != 0 {
		next, err = r.resealAudit(next)
	}
	if err != nil {
		return err
	}
	r.deciding.Lock()
	defer r.deciding.Unlock()
	writes := []records.Write{rolloutsKey.Set(r.state())}
	if unsealed {
		writes = append(writes, unsealedKey.Delete(), records.Resealed.Set(true))
	}
	return r.commit(writes...)
}

// resealAudit does one step of auditlog.Edit. A commit seals each quote that is open.
func (r *leaderState) resealAudit(below uint64) (next uint64, _ error) {
	r.deciding.Lock()
	defer r.deciding.Unlock()
	writes, next, err := auditlog.Edit(r.group.State(), below, func(entry *admin.AuditEntry) {
		entry.Command = r.openFormer(quotes.MarkOnce(entry.Command, " "))
		for i, deed := range entry.Deeds {
			entry.Deeds[i].Text = r.openFormer(deed.Text)
		}
	})
	if err != nil || writes == nil {
		return next, err
	}
	return next, r.commit(writes...)
}

// resealPlans changes logged plans in place, and logs them again. No placer may have started.
// Unless they are marked, they come from a release that did not mark its quotes.
func (r *leaderState) resealPlans(plans map[uint64]*planner.State, marked bool) error {
	for version, plan := range plans {
		changed := false
		for i, module := range plan.Modules {
			cause := r.openFormer(module.Crashed)
			if !marked {
				cause = quotes.MarkOnce(cause, ": ")
			}
			plan.Modules[i].Crashed, changed = cause, changed || cause != module.Crashed
		}
		if !changed {
			continue
		}
		// A full disk must not keep this manager from leading.
		if err := r.commit(planKeys.Key(version).Set(plan).Repair()); err != nil {
			return err
		}
	}
	return nil
}

// openFormer unseals the quotes that are under the former credential's key.
func (r *leaderState) openFormer(text string) string {
	if r.Former == nil {
		return text
	}
	return quotes.Unsealing(r.Former).Text(text)
}
