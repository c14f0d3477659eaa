package schema

import (
	"errors"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func TestAFieldIsNotErasedWhileACopyOfItsTableKeepsIt(t *testing.T) {
	note := Field{Path: "Note", Type: "string"}
	erase := Consent{Erase: []FieldName{{"orders", "Note"}}}
	// copied returns a catalog whose table has removed the field, and has a copy with the given fields.
	copied := func(from string, fields ...Field) *Catalog {
		c := new(Catalog)
		cutTo(t, c, 1, ordersWith(1, note), Consent{})
		cutTo(t, c, 2, ordersWith(1), Consent{})
		c.Gone(1)
		c.CloseWindow(1)
		c.Copied("before", History{Fields: map[uint64][]Field{0: ordersWith(1, fields...)[0].Forms[0].Fields}})
		c.Expect("before", [][]Form{{Numbered(0)}})
		c.NoteOrigin("before", from)
		return c
	}
	expectRefusal := func(c *Catalog, tables []Table, when string) {
		t.Helper()
		if err := c.Check(tables, erase); err == nil || !strings.Contains(err.Error(), "tables delete before") {
			t.Errorf("%s, got %v", when, err)
		}
	}
	expectRefusal(copied("orders", note), ordersWith(1), "with a copy")
	expectRefusal(copied("", note), ordersWith(1), "with a copy of an earlier release")
	must.Pass(t, copied("invoices", note).Check(ordersWith(1), erase))

	c := copied("between", note)
	c.NoteOrigin("between", "orders")
	expectRefusal(c, ordersWith(1), "with a copy of a copy")

	c = copied("orders", note)
	both := append(ordersWith(1), ordersWith(1)...)
	both[0].Name, both[0].Forms[0].Fields[0].Carrier = "before", 0
	cutTo(t, c, 3, both, Consent{})
	expectRefusal(c, both, "with a copy that the build declares")
	must.Pass(t, c.Check(both, Consent{Erase: append(erase.Erase, FieldName{"before", "Note"})}))

	c = copied("orders", note)
	held := c.Held["before"]
	delete(c.Held, "before") // The operator deletes it, and later restores the store to a time at which it had records.
	cutTo(t, c, 3, ordersWith(1), erase)
	c.Held["before"] = held
	if err := c.Check(both, Consent{}); !errors.Is(err, ErrRemoved) {
		t.Errorf("a build that declares the copy which has returned got %v", err)
	}
	if warned := strings.Join(c.Warnings(ordersWith(1), nil), ""); !strings.Contains(warned, "tables delete before") {
		t.Errorf("any other build is warned %q", warned)
	}
	for _, origin := range []string{"orders", "between"} {
		c.NoteOrigin("between", "orders")
		c.NoteOrigin("before", origin)
		if tables := c.Summaries(3); !strings.Contains(tables[0].Withheld, "tables delete before") || tables[1].Withheld != "" {
			t.Errorf("with a copy of %s, commands are told %+v", origin, tables)
		}
		if uses := c.SweepingCopy("before"); len(uses) != 1 || uses[0].Erasures[0].Path != "Note" || c.SweepingCopy("orders") != nil {
			t.Errorf("a copy of %s is swept with %+v", origin, uses)
		}
	}
	c.Last = map[string]Table{"before": both[0]}
	if uses := c.SweepingCopy("before"); uses != nil {
		t.Errorf("the managers sweep a table that a version has declared, with %+v", uses)
	}

	c = copied("orders") // It is from before the field was added.
	must.Pass(t, c.Admit(3, ordersWith(1), erase))
	if !c.AboutToErase("orders") {
		t.Error("a copy could begin between the check and the cut")
	}
	if c.Cut(3); c.AboutToErase("orders") {
		t.Error("no copy can begin after the cut")
	}
}
