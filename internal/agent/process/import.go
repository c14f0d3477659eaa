package process

import (
	"context"
	"errors"

	"github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// serveImports lets `placewell import` write through this process.
func (m *member) serveImports(values *settings.Values) {
	mux := rpc.NewMux()
	table.OpImport.Handle(mux, func(ctx context.Context, batch table.ImportBatch) (table.ImportResult, error) {
		result, err := table.Import(m.agent.Context(ctx), batch)
		for i := range result.Lines {
			result.Lines[i].Problem = values.HideText(result.Lines[i].Problem)
		}
		if errors.Is(err, outcome.ErrRefused) && batch.Write {
			err = outcome.Unknown("%s", err.Error()) // Other lines may have been written.
		}
		return result, err
	})
	m.server.Handle(table.ImportService, []pki.Role{pki.Admin}, mux.Accept)
}
