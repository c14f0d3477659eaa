package manager

import (
	"context"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// No member or build of release.Retired joins or starts. A build of it that was serving
// before the upgrade goes on only where a node of the previous release still runs it.

// refuseRetiredNodes guards the handler of a node that gave no release. One of the previous
// release sets a field in its status that earlier ones lack. Without a status it gets no lease.
func (m *manager) refuseRetiredNodes(serve rpc.Handler) rpc.Handler {
	return func(ctx context.Context, op uint16, request, reply []byte) ([]byte, error) {
		var status struct {
			Machine struct {
				Name   string
				Adopts bool
			}
		}
		if op != uint16(control.TellStatus) || cbor.Unmarshal(request, &status) != nil || status.Machine.Adopts {
			return serve(ctx, op, request, reply)
		}
		err := release.RefuseMember(fmt.Sprintf("the node %q", status.Machine.Name))
		if r, notLeading := m.leading(); notLeading == nil {
			r.notices.Record(notice.Subject{Kind: "node_refused", Machine: status.Machine.Name}, err.Error())
		}
		return nil, err
	}
}

// checkLibrary returns an error if the library of a build that the log holds is refused.
func (r *leaderState) checkLibrary(origin control.Version) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if build := r.releases[origin]; build != nil {
		return build.Program.CheckLibrary()
	}
	return nil
}

// checkSuccessor refuses a build that re-adds a field over one with the retired library. That
// library ignores the stamp on a record, so a request still in flight would erase the field.
func (r *leaderState) checkSuccessor(tables []schema.Table) error {
	serving := r.state().Serving
	retired := r.checkLibrary(serving.Build.Origin)
	if table := schema.Reversed(tables, serving.Build.Tables); table != "" && retired != nil {
		return fmt.Errorf("table %q returns to an earlier schema, and version %d could erase the fields that return, since %w. Deploy that first",
			table, serving.Version, retired)
	}
	return nil
}
