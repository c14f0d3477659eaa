package schema

import "testing"

func TestADeclaredTableIsListedThoughItHasNoRecords(t *testing.T) {
	c := new(Catalog)
	cutTo(t, c, 1, ordersWith(1), Consent{})
	c.Gone(1)
	c.Found(Holdings{"orders": nil}, c)
	if tables := c.Summaries(0); len(tables) != 1 || !tables[0].Declared || len(tables[0].Stored) != 0 {
		t.Errorf("got %+v", tables)
	}
}

func TestCommandsAreToldOfEachErasureThoughItsNameIsInUseAgain(t *testing.T) {
	c, note := new(Catalog), Field{Path: "Note", Type: "string"}
	cutTo(t, c, 1, ordersWith(1, note), Consent{})
	cutTo(t, c, 2, ordersWith(1), Consent{})
	c.Gone(1)
	c.CloseWindow(1)
	cutTo(t, c, 3, ordersWith(1), Consent{Erase: []FieldName{{"orders", "Note"}}})
	c.Gone(2)
	c.noteSweep(ordersWith(1)[0], c.find(3).Uses["orders"])
	cutTo(t, c, 4, ordersWith(1, note), Consent{})
	if use := c.Summaries(4)[0].Erasing; len(use.Erasures) != 1 || use.Erasures[0].Path != "Note" || use.Nestings[0] == nil {
		t.Errorf("got %+v", use)
	}
}
