package table_test

import (
	"bytes"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"testing"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

// A gobTown is stored with package gob, which passes over the fields that it lacks.
type gobTown struct{ city string }

func gobOf(value any) []byte {
	var out bytes.Buffer
	if err := gob.NewEncoder(&out).Encode(value); err != nil {
		panic(err)
	}
	return out.Bytes()
}

func (g gobTown) MarshalBinary() ([]byte, error) { return gobOf(struct{ City string }{g.city}), nil }

func (g *gobTown) UnmarshalBinary(data []byte) error {
	var fields struct{ City string }
	err := gob.NewDecoder(bytes.NewReader(data)).Decode(&fields)
	g.city = fields.City
	return err
}

var gobWithZip = gobOf(struct{ City, Zip string }{"Rostock", "18055"})

// pastItsCut returns a process that has not heard of the cut which has passed, over a record of the given value.
func pastItsCut(t *testing.T, declared table.Any, use schema.Use, value any) importing {
	store := memory.New()
	session := table.NewSession(table.Config{Store: store, Tables: []table.Any{declared}, Serves: func() bool { return false }})
	t.Cleanup(session.Close)
	session.SetPolicy(&schema.Policy{Uses: map[string]schema.Use{"t": use}})
	i := importing{store, context.WithValue(t.Context(), table.SessionKey{}, session)}
	if got := i.line(lineWith(value), writing); got.Problem != "" {
		t.Fatal(got.Problem)
	}
	return i
}

func lineWith(value any) string {
	return fmt.Sprintf(`{"key":"k","schema":0,"value":%s}`, must.Get(json.Marshal(value)))
}

func TestAFirstBuildChangesItsOwnTypesPastACutOnlyToItself(t *testing.T) {
	towns := statetest.NewTable[gobTown]("t")
	for _, restarts := range []bool{true, false} {
		use := schema.Use{Own: []string{"table_test.gobTown"}, Restarts: restarts}
		i := pastItsCut(t, towns, use, must.Get(gobTown{"Rostock"}.MarshalBinary()))
		if err := towns.Put(i.ctx, "k", gobTown{"Kiel"}); (err == nil) != restarts {
			t.Errorf("with Restarts %v, got %v", restarts, err)
		}
	}
}

func TestAVersionKeepsATrustedValuesBytesBeforeItHearsOfItsCut(t *testing.T) {
	type customer struct {
		Home   gobTown
		Visits int
	}
	customers := statetest.NewTable[customer]("t", state.TrustMethods[gobTown]())
	i := pastItsCut(t, customers, schema.Use{}, map[string]any{"Home": gobWithZip})
	_, err := customers.Update(i.ctx, "k", func(c *customer, _ bool) error { c.Visits++; return nil })
	if err != nil || !bytes.Contains(i.record(), gobWithZip) {
		t.Errorf("got %v, and the record %q", err, i.record())
	}
}

// A line does not say which build exported it.
func TestAFirstBuildKeepsWhatALaterOneExported(t *testing.T) {
	towns := statetest.NewTable[gobTown]("t")
	i := newImporting(towns)
	if got := i.line(lineWith(gobWithZip), writing); got.Problem != "" || !bytes.Contains(i.record(), gobWithZip) {
		t.Fatalf("got %+v, and the record %q", got, i.record())
	}
	var wrong error
	if towns.Put(i.ctx, "k", gobTown{"Kiel"}) == nil && !bytes.Contains(i.record(), []byte("18055")) {
		wrong = errors.New("a change of the city has dropped the zip code")
	}
	knownbug.Expect(t, "first-build-owns-imported-lines", wrong)
}
