package admin

import (
	"context"
	"errors"
	"slices"

	"github.com/placewell/placewell/internal/cluster/tunnel"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// OpRevoke revokes the subjects, of which there may be none, and tells every manager and store.
const OpRevoke = rpc.Op[[]pki.Subject, Revoked](40)

// Revoked is the answer to OpRevoke.
type Revoked struct {
	// Missed names each manager and store that has not confirmed, with the cause.
	Missed []string
	// Unnamed says that admins' files may be valid which no name but enrol.FirstOperator revokes.
	Unnamed bool `cbor:",omitempty"`
	// Unseen lists the names that no credential is known to have used. They are revoked all the same.
	Unseen []pki.Subject `cbor:",omitempty"`
}

// Revoke ends the access of the subjects, on open connections too.
func (c *Client) Revoke(ctx context.Context, subjects ...pki.Subject) (Revoked, error) {
	return call(ctx, c, OpRevoke, subjects)
}

// ErrReadOnly answers a viewer that asks for more than ReadOnly allows.
var ErrReadOnly = errors.New("this credential is read-only, and cannot change the cluster or read its data; use an admin's")

// ReadOnly reports whether a viewer may call an op of Service. An op must be listed to be allowed,
// and none that is listed changes the cluster or returns settings or records.
func ReadOnly(op uint16) bool {
	return tunnel.Opens(op) || slices.Contains([]uint16{
		uint16(OpLeader), uint16(OpStatus), uint16(OpHistory), uint16(OpAwait), uint16(OpExplain),
		uint16(OpStores), uint16(OpTables), uint16(OpCheckStore), uint16(OpDashboard), uint16(OpTraffic), uint16(OpManagers),
	}, op)
}
