package process

import (
	"context"
	"errors"
	"fmt"

	"github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// serveImports lets `placewell import` write through this process.
func (m *member) serveImports(values *settings.Values) {
	mux := rpc.NewMux()
	table.OpImport.Handle(mux, func(ctx context.Context, batch table.ImportBatch) (table.ImportResult, error) {
		ctx, leave, err := m.agent.WhereOpen(ctx, batch.Table)
		if err != nil {
			return table.ImportResult{}, outcome.Refused("%s", err.Error())
		}
		defer leave()
		result, err := table.Import(m.agent.HeldContext(ctx, batch.Holder), batch)
		for i := range result.Lines {
			result.Lines[i].Problem = values.HideText(result.Lines[i].Problem)
		}
		if errors.Is(err, outcome.ErrRefused) && batch.Holder != 0 {
			err = outcome.Unknown("%s", err.Error()) // Other lines may have been written.
		}
		return result, err
	})
	table.OpImportUnheld.Handle(mux, func(context.Context, table.ImportBatch) (table.ImportResult, error) {
		return table.ImportResult{}, fmt.Errorf("the serving version needs the placewell command of %s", release.Current)
	})
	m.server.Handle(table.ImportService, []pki.Role{pki.Admin}, mux.Accept)
}

// witness has the node log each call of an operator, since a process has neither a disk nor a way to the managers.
func (m *member) witness(ctx context.Context, call rpc.OperatorCall) error {
	if _, err := control.TellOperatorCall.Call(ctx, m.node, call); err != nil {
		return outcome.Refused("having the node log this request: %s", err.Error())
	}
	return nil
}
