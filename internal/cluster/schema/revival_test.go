package schema_test

import (
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
)

func TestRestoredRecordsOfAnEarlierSchemaReviveNoErasedField(t *testing.T) {
	var c schema.Catalog
	rollOut(t, &c, 1, twoWay(form(1, "A", "Card")))
	rollOut(t, &c, 2, twoWay(form(1, "A")))
	must.Pass(t, c.Admit(3, twoWay(form(1, "A")), schema.Consent{Breaking: true, Erase: []schema.FieldName{{Table: "t", Path: "Card"}}}))
	c.Cut(3)
	c.Gone(2)
	c.CloseWindow(2)
	c.Swept(3, "t")
	check(t, &c, twoWay(form(1, "A", "Card"), form(0, "A", "Card")), nil)

	c.Found(schema.Holdings{"t": {{schema.Numbered(0)}}}, new(c.Clone()))
	check(t, &c, twoWay(form(1, "A", "Card"), form(0, "A", "Card")), schema.ErrUnreadable)
	check(t, &c, twoWay(form(1, "A", "Card"), form(0, "A", "Number")), schema.ErrUnreadable)
	check(t, &c, twoWay(form(1, "A"), form(0, "A", "Card")), nil)
}
