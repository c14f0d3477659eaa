package table

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
)

func TestACopyLeavesOutWhatItsTableHasErased(t *testing.T) {
	type line struct{ Item, Note string }
	type order struct {
		Note  string
		Lines map[string][]line
	}
	d := Declare("orders", reflect.TypeFor[order](), Options{Private: true})
	must.Pass(t, d.err)
	value := &order{"kept", map[string][]line{"Note": {{"kept", "SECRET"}}}}
	source := schema.History{Fields: map[uint64][]schema.Field{0: d.forms[0].Fields}, Numbers: map[schema.ID]uint64{d.forms[0].ID: 0}}
	erasure := []schema.Erasure{{Stamp: 5, Path: "Lines.Note"}}
	for name, c := range map[string]struct {
		writer   schema.Use
		erasures []schema.Erasure
		stays    bool
	}{
		"an earlier record":          {schema.Use{}, erasure, false},
		"a hashed record":            {schema.Use{Hashed: true}, erasure, false},
		"an earlier schema's record": {schema.Use{}, []schema.Erasure{{Stamp: 5, Number: 1, Path: "Lines.Note"}}, false},
		"a later use of the name":    {schema.Use{Erasures: erasure}, erasure, true},
	} {
		live := schema.Catalog{Histories: map[string]schema.History{"orders": {Erasures: c.erasures}}}
		copied := must.Have(WithoutErased(recordOf(d, c.writer, value), live.ErasingCopy("orders", source)))(t)
		must.Have(Inspect(copied, nil))(t)
		if bytes.Contains(copied, []byte("SECRET")) != c.stays || bytes.Count(copied, []byte("kept")) != 2 {
			t.Errorf("%s is copied as %q", name, copied)
		}
	}
}
