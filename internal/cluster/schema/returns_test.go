package schema_test

import (
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
)

func rollBack(t *testing.T, c *schema.Catalog, version uint64, tables []schema.Table) {
	t.Helper()
	must.Pass(t, c.Admit(version, tables, schema.Consent{Rollback: true}))
	c.Cut(version)
	c.Gone(version - 1)
}

func TestAFieldStaysRemovedThroughARollbackOfItsRollback(t *testing.T) {
	var c schema.Catalog
	with, without := twoWay(form(0, "A", "B")), twoWay(form(0, "A"))
	rollOut(t, &c, 1, with)
	rollOut(t, &c, 2, without)
	rollBack(t, &c, 3, with)
	check(t, &c, twoWay(form(0, "A", "B", "C")), nil)
	rollBack(t, &c, 4, without)
	check(t, &c, twoWay(form(0, "A", "B", "C")), schema.ErrRemoved)
}

func TestAnErasureOutlivesAnOlderBackupAndIsSweptAgain(t *testing.T) {
	var c schema.Catalog
	rollOut(t, &c, 1, twoWay(form(0, "A", "B")))
	backup := c.Clone().Histories
	rollOut(t, &c, 2, twoWay(form(0, "A")))
	must.Pass(t, c.Admit(3, twoWay(form(0, "A")), schema.Consent{Breaking: true, Erase: []schema.FieldName{{Table: "t", Path: "B"}}}))
	c.Cut(3)
	c.Gone(2)
	c.Swept(3, "t")

	c.WentBack()
	if len(c.Sweeps(3)) == 0 {
		t.Error("the restored records are not swept")
	}
	c.Recall(backup)
	if carried := c.Summaries(3)[0].Carried; carried != nil {
		t.Errorf("the records carry %v", carried)
	}
	check(t, &c, twoWay(form(0, "A", "B")), nil)
	c.Swept(3, "t")
	if len(c.Sweeps(3)) > 0 {
		t.Error("the sweep is repeated")
	}
}
