package manager

import (
	"context"
	"errors"
	"slices"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/planner"
	"github.com/placewell/placewell/internal/manager/planner/profile"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/rollout"
)

// expectedKey holds the saved traffic that came with the latest deploy to bring any. It is
// needed only until that version's planner has logged a state of its own.
const expectedKey = records.Key[admin.ExpectedTraffic]("expected-traffic")

func (r *leaderState) exportTraffic(context.Context, struct{}) (file *profile.File, err error) {
	p, err := r.serving()
	if err == nil {
		p.ask(func(plan *planner.Planner) { file, err = plan.Traffic() })
	}
	return file, err
}

func (r *leaderState) expectTraffic(_ context.Context, expected admin.ExpectedTraffic) (none struct{}, _ error) {
	if expected.ID == "" || len(expected.ID) > maxID || expected.Traffic == nil {
		return none, errors.New("saved traffic must come with the id of a deploy")
	}
	r.deciding.Lock()
	defer r.deciding.Unlock()
	return none, r.commit(expectedKey.Set(expected))
}

// assumeExpected gives a new planner the traffic that came with its deploy, if any did.
// The caller holds p.mu.
func (p *placer) assumeExpected(rollouts *rollout.State) {
	expected, err := expectedKey.Get(p.leaderState.group.State())
	own := func(r rollout.Rollout) bool { return r.Version == p.release.Version && r.ID == expected.ID }
	if err == nil && expected.Traffic != nil && slices.ContainsFunc(rollouts.Rollouts, own) {
		err = p.planner.Assume(expected.Traffic)
	}
	if err != nil {
		p.leaderState.Logger.Warn("placing without the saved traffic", "version", p.release.Version, "cause", err)
	}
}
