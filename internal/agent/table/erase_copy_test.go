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
		record   []byte
		erasures []schema.Erasure
		stays    bool
	}{
		"an earlier record":          {recordOf(d, schema.Use{}, value), erasure, false},
		"a hashed record":            {hashedRecordOf(d, value), erasure, false},
		"an earlier schema's record": {recordOf(d, schema.Use{}, value), []schema.Erasure{{Stamp: 5, Number: 1, Path: "Lines.Note"}}, false},
		"a later use of the name":    {recordOf(d, schema.Use{Erasures: erasure}, value), erasure, true},
	} {
		live := schema.Catalog{Histories: map[string]schema.History{"orders": {Erasures: c.erasures}}}
		copied := must.Have(WithoutErased(c.record, live.ErasingCopy("orders", source)))(t)
		must.Have(Inspect(copied, nil))(t)
		if bytes.Contains(copied, []byte("SECRET")) != c.stays || bytes.Count(copied, []byte("kept")) != 2 {
			t.Errorf("%s is copied as %q", name, copied)
		}
	}
}

func TestACopyFromBeforeAConversionNeedsTheSourcesOfAnErasedField(t *testing.T) {
	type stay struct{ Guest, Remark string }
	d := Declare("stays", reflect.TypeFor[stay](), Options{Private: true})
	record := recordOf(d, schema.Use{}, &stay{"kept", "SECRET"})
	live := schema.Catalog{Histories: map[string]schema.History{"stays": {Erasures: []schema.Erasure{{Stamp: 5, Number: 1, Path: "Note"}}}}}
	use := live.ErasingCopy("stays", schema.History{Fields: map[uint64][]schema.Field{0: d.forms[0].Fields}})
	holds := [][]schema.Form{{schema.Numbered(0)}}
	if _, err := NewCopyEraser(use, holds, nil); err == nil {
		t.Error("the copy needs no word on the conversion")
	}
	must.Have(NewCopyEraser(use, holds, []string{}))(t)
	must.Have(NewCopyEraser(use, [][]schema.Form{{schema.Numbered(1)}}, nil))(t)
	for source, exists := range map[string]bool{"Remark": true, "Remarks": false} {
		eraser := must.Have(NewCopyEraser(use, holds, []string{source}))(t)
		copied := must.Have(eraser.Edit(record))(t)
		if err := eraser.CheckSources(); (err == nil) != exists || bytes.Contains(copied, []byte("SECRET")) == exists || !bytes.Contains(copied, []byte("kept")) {
			t.Errorf("without %s, it is copied as %q, and the check gives %v", source, copied, err)
		}
	}
}
