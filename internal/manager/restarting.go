package manager

import (
	"maps"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/records"
)

// restartingKey tells a new leader which modules are missing only because their nodes are restarting, so that calls go on waiting for them.
const restartingKey = records.Key[restarting]("restarting")

// restarting gives, for such modules of a version, when their last replicas began to stop.
type restarting struct {
	Version control.Version
	Since   map[int]time.Time
}

// resumeRestarts gives a new directory what the last leader logged.
func (d *dispatcher) resumeRestarts(v *dispatch) {
	if logged, err := restartingKey.Get(d.group.State()); err == nil && logged.Version == v.common.Version {
		v.restarting = logged.Since
		v.directory.AwaitRestarts(logged.Since)
	}
}

// logRestarts does not repeat a write that fails, since orders must go out. Calls then wait only while this manager leads.
func (d *dispatcher) logRestarts(v *dispatch) {
	since := v.directory.Restarts()
	if maps.EqualFunc(since, v.restarting, time.Time.Equal) {
		return
	}
	v.restarting = since
	if err := d.commit(restartingKey.Set(restarting{v.common.Version, since})); err != nil {
		d.Logger.Warn("cannot log which modules are restarting", "cause", err)
	}
}
