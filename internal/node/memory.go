package node

import (
	"context"
	"log/slog"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A memory keeps the shard map on disk, for managers that are restored from an earlier backup.
// The node only shows it to them, and never routes by it.
type memory struct {
	member enrol.Member
	shards *kv.Map
	// overruled is set once the managers have decided on their store.
	overruled bool
}

func openMemory(member enrol.Member) *memory {
	in := field.Read(member.Shards())
	shards, err := kv.ReadMap(&in)
	if err != nil || in.End() != nil {
		shards = nil // The next orders replace it.
	}
	return &memory{member: member, shards: shards}
}

// remind gives the leader the revocations, and the map unless the one in use says as much.
func (m *memory) remind(ctx context.Context, conn *rpc.Conn, inUse *kv.Map, revoked *pki.Revocations) (err error) {
	if !m.shards.Outgrows(inUse) && revoked == nil {
		return nil
	}
	reminder := control.Memory{Revoked: revoked}
	if m.shards.Outgrows(inUse) {
		reminder.Stores = m.shards
	}
	m.overruled, err = control.Remind.Call(ctx, conn, reminder)
	return err
}

// note saves the map in use. It keeps one that outgrows that for as long as the managers may yet take it.
func (m *memory) note(ctx context.Context, conn *rpc.Conn, inUse *kv.Map) error {
	if inUse == nil || m.shards != nil && inUse.Epoch == m.shards.Epoch && !m.shards.Outgrows(inUse) {
		return nil
	}
	if m.shards.Outgrows(inUse) && !m.overruled {
		if err := m.remind(ctx, conn, inUse, nil); err != nil || !m.overruled {
			return err
		}
	}
	m.shards = inUse
	if err := m.member.RememberShards(inUse.Append(nil)); err != nil {
		slog.Warn("cannot save the shard map", "cause", err)
	}
	return nil
}
