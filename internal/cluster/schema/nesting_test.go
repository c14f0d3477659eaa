package schema_test

import (
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
)

func TestALibraryThatCannotEraseWhatItCarriesWaitsForTheSweep(t *testing.T) {
	withGuest := func(names ...string) []schema.Table {
		f := form(0, append([]string{"Guest"}, names...)...)
		f.Fields[1].Type = "struct"
		return twoWay(f)
	}
	var c schema.Catalog
	rollOut(t, &c, 1, withGuest("Guest.Passport"))
	rollOut(t, &c, 2, withGuest())
	must.Pass(t, c.Admit(3, withGuest(), schema.Consent{Breaking: true, Erase: []schema.FieldName{{Table: "t", Path: "Guest.Passport"}}}))
	c.Cut(3)
	c.Gone(2)
	c.CloseWindow(2)
	earlier, current := twoWay(form(0)), twoWay(form(0))
	current[0].ErasesCarried = true
	check(t, &c, earlier, schema.ErrUnreadable)
	check(t, &c, current, nil)
	c.Swept(3, "t")
	check(t, &c, earlier, nil)
}
