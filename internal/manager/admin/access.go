package admin

import (
	"context"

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
