package manager

import (
	"context"
	"slices"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Only a majority of the managers is sure to hold a binary, so recovering from the
// loss of a majority can leave a log that names one which no manager has.

// opHas asks whether a manager holds a binary.
const opHas = rpc.Op[string, bool](2)

// salvageFrom is how many nodes are asked for a lost binary at a time.
const salvageFrom = 3

// lost reports whether a majority of the group, this manager apart, says that it
// lacks a binary. Waiting for that one would keep this manager untrusted for ever.
func (m *manager) lost(ctx context.Context, hash string, others []string) bool {
	lacking := 0
	for _, address := range others {
		if has, err := opHas.CallOnce(ctx, m.Dialer, address, toHolder, hash); err == nil && !has {
			lacking++
		}
	}
	return lacking > (len(others)+1)/2
}

// salvage has a leader fetch a binary from the nodes that run it.
func (m *manager) salvage(ctx context.Context, hash string) bool {
	r, err := m.leading()
	if err != nil {
		return false
	}
	var versions []control.Version
	_, placers := r.running()
	for _, p := range placers {
		if p.release.Binary == hash {
			versions = append(versions, p.release.Version)
		}
	}
	var sources []string
	for _, n := range r.fleet.Snapshot().Nodes {
		if n.Up && len(sources) < salvageFrom &&
			slices.ContainsFunc(versions, func(v control.Version) bool { return n.Find(v).HasBinary }) {
			sources = append(sources, n.Machine.Address)
		}
	}
	return m.blobs.Fetch(ctx, m.Dialer, pki.Node, hash, sources) == nil
}
