package postgres

import (
	"errors"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/engine"
)

func TestATransactionIsRefusedIfTheRowsAreReplacedUnderIt(t *testing.T) {
	t.Parallel()
	database := newPrimary(t)
	e := open(t, database.URL(database.Address), true)
	commit := func(key, meanwhile string) (err error) {
		txn := must.Have(e.Begin(t.Context()))(t)
		must.Have(counterIn(txn))(t)
		must.Pass(t, database.Exec(meanwhile))
		txn.Commit(engine.Changes{Rows: []engine.Row{{Key: key, Value: []byte("1")}}}, func(result error) { err = result })
		return err
	}
	must.Pass(t, commit(engine.OriginKey, "SELECT"))
	must.Pass(t, database.Exec("CREATE TABLE dump AS TABLE placewell_rows"))
	const empty, refill = "DELETE FROM placewell_rows;", "INSERT INTO placewell_rows TABLE dump;"
	for _, statement := range []string{empty, refill, empty + refill} {
		if err := commit("n", statement); !errors.Is(err, outcome.ErrRefused) {
			t.Errorf("beside %s the commit gave %v", statement, err)
		}
		if must.Have(counter(t.Context(), e))(t) != 0 {
			t.Fatalf("beside %s the transaction left a row", statement)
		}
	}
	must.Pass(t, commit("n", "SELECT"))
}
