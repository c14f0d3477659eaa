package manager

import (
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/evacuation"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/planner"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

type crowdedDisk struct {
	vfs.FS
	free atomic.Uint64
}

func (d *crowdedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free.Load(), TotalBytes: 1 << 40}, nil
}

// leadOnAFullDisk returns a leader with no jobs, whose log refuses ordinary writes.
func leadOnAFullDisk(t *testing.T) *leaderState {
	r := &leaderState{manager: new(manager), ctx: t.Context(), plans: map[control.Version]*planner.State{}}
	r.Logger, r.Credential = slog.New(slog.DiscardHandler), must.Get(must.Get(pki.NewAuthority()).Issue(pki.Manager, "test"))
	listener, disk := must.Get(net.Listen("tcp", "127.0.0.1:0")), &crowdedDisk{FS: vfs.NewMem()}
	config := replica.Config{
		Dir: "/log", FS: disk, Address: listener.Addr().String(), Members: []string{listener.Addr().String()}, LogBytes: 32 << 10,
		Role: pki.Manager, Dialer: &rpc.Dialer{Credential: r.Credential}, Server: &rpc.Server{Credential: r.Credential}, Logger: r.Logger,
	}
	disk.free.Store(1 << 39)
	r.group = must.Have(replica.Open(config, records.Machine{}))(t)
	go config.Server.Serve(listener) //nolint:errcheck // It ends with Close.
	t.Cleanup(func() {
		must.Pass(t, r.group.Close())
		config.Server.Close()
	})
	must.Pass(t, replica.Bootstrap(t.Context(), config.Dialer, pki.Manager, config.Members))
	disk.free.Store(1 << 20)
	must.Eventually(t, "the log refuses", func() bool { return errors.Is(r.commit(controlsKey.Delete()), replica.ErrDiskFull) })
	r.driver = rollout.NewDriver(clock.Now(), &rollout.State{Lease: time.Hour, Serving: rollout.Running{Version: 1}}, nil)
	return r
}

func TestANewNodeGetsALeaseAndAnOnlyReplicaWhileTheManagersDisksAreFull(t *testing.T) {
	t.Parallel()
	r, machine := leadOnAFullDisk(t), control.Machine{Name: "m", Incarnation: 1, Cores: 1, ModuleMemory: 1 << 30}
	holders, enrolled := newRoster(r, map[control.Incarnation]string{}), make(chan error, 1)
	go func() { enrolled <- holders.enrol(t.Context(), machine) }()
	must.Eventually(t, "the roster has answered", func() bool { holders.add(); return len(enrolled) > 0 })
	if err := <-enrolled; err != nil {
		t.Errorf("the node gets no lease: %v", err)
	}

	r.fleet = fleet.New(time.Hour, nil, func() {})
	r.controls.Store(new(admin.Controls))
	r.evacuation.Store(new(evacuation.Plan))
	must.Pass(t, r.fleet.Connect().Tell(&control.Status{Machine: machine}))
	release := &control.Release{Version: 1, Program: control.Program{Modules: []control.Module{{Name: "a", MaxReplicas: 1}}}}
	p := &placer{leaderState: r, release: release, planner: planner.New(release, nil)}
	p.loggedState = p.planner.State()
	if p.step(); p.placement.Load() == nil {
		t.Error("the node gets no plan")
	}
}
