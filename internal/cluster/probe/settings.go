package probe

import (
	"context"
	"os"
	"path/filepath"

	"github.com/placewell/placewell/internal/cluster/blob"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Only a binary can judge the values of its settings. A node runs it for the manager, since a manager runs none of the user's code.

const service = "probe"

// Accepts fails with the binary's own complaint, unless it accepts the question's settings.
const Accepts = rpc.Op[Question, control.None](2)

// A Question asks what a binary makes of a file of settings.
type Question struct {
	// Binary is its hash, and Source a manager that has it.
	Binary, Source string
	Settings       []byte `cbor:"Other"`
}

// Ask has the node at address answer q.
func Ask(ctx context.Context, dialer *rpc.Dialer, address string, q Question) error {
	_, err := Accepts.CallOnce(ctx, dialer, address, rpc.Target{Role: pki.Node, Service: service}, q)
	return err
}

// Serve answers the managers' questions.
func Serve(server *rpc.Server, blobs *blob.Store, dialer *rpc.Dialer) {
	mux := rpc.NewMux()
	Accepts.Handle(mux, func(ctx context.Context, q Question) (none control.None, _ error) {
		if err := blobs.Fetch(ctx, dialer, pki.Manager, q.Binary, []string{q.Source}); err != nil {
			return none, err
		}
		binary, err := blobs.Path(q.Binary)
		if err != nil {
			return none, err
		}
		return none, CheckSettings(ctx, binary, q.Settings)
	})
	server.Handle(service, []pki.Role{pki.Manager}, mux.Accept)
}

// CheckSettings runs a binary with a file of settings, and returns why it did not accept them.
func CheckSettings(ctx context.Context, binary string, text []byte) error {
	scratch, err := os.MkdirTemp("", "placewell-probe-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	config := filepath.Join(scratch, "settings.toml")
	if err := os.WriteFile(config, text, 0o600); err != nil {
		return err
	}
	_, err = Describe(ctx, binary, config)
	return err
}
