package admin

import (
	"errors"
	"slices"

	"github.com/placewell/placewell/internal/cluster/tunnel"
	"github.com/placewell/placewell/internal/manager/finder"
	"github.com/placewell/placewell/internal/transport/pki"
)

// viewerOps are open to every operator. None changes the cluster, or returns settings or records.
var viewerOps = []uint16{
	uint16(finder.OpLeader), uint16(OpStatus), uint16(OpHistory), uint16(OpAwait), uint16(OpExplain), uint16(OpGateways),
	uint16(OpStores), uint16(OpTables), uint16(OpCheckStore), uint16(OpDashboard), uint16(OpTraffic), uint16(OpManagers),
}

// furtherOps are those that a role has beyond a viewer's. A scaler's OpControl may only drain, and its OpRevoke may name nobody.
var furtherOps = map[pki.Role][]uint16{
	pki.Deployer: {
		uint16(OpBeginCommand), uint16(OpEndCommand),
		uint16(OpDeploy), uint16(OpRollbackTo), uint16(OpAbort), uint16(OpSettings), uint16(OpExpectTraffic),
		uint16(OpResolve), uint16(OpChangeSecrets), uint16(OpSecrets),
	},
	pki.Scaler: {uint16(OpBeginCommand), uint16(OpEndCommand), uint16(OpControl), uint16(OpRemove), uint16(OpRevoke)},
	pki.Reader: {uint16(OpBeginCommand), uint16(OpEndCommand)},
}

// Allows reports whether an operator of a role may call an op of Service. One that is not listed is for admins alone.
func Allows(role pki.Role, op uint16) bool {
	return role == pki.Admin || tunnel.Opens(op) || slices.Contains(viewerOps, op) || slices.Contains(furtherOps[role], op)
}

// Denial answers an operator who asks for more than its role allows.
func Denial(role pki.Role) error {
	switch role {
	case pki.Deployer:
		return errors.New("a deployer's credential can only watch the cluster and release versions; use an admin's")
	case pki.Scaler:
		return errors.New("a scaler's credential can only watch the cluster, and drain and remove machines; use an admin's")
	case pki.Reader:
		return errors.New("a reader's credential can only watch the cluster and export tables; use an admin's")
	}
	return errors.New("this credential is read-only, and cannot change the cluster or read its data; use an admin's")
}
