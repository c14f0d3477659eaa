package schema_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
)

func TestWhatABuildOfTheEarlierReleaseMayNotChange(t *testing.T) {
	for want, builds := range map[string][][]schema.Table{
		"keep that type":             {build(1, 1), build(2, 2, 1), build(2, 3, 1)},
		"converts only one way":      {build(1, 1), build(2, 2, 1), build(1, 1, 2)},
		"by way of":                  {build(1, 1), build(2, 2, 1), build(3, 3, 2, 1), build(2, 1, 3)},
		"keep the conversion back":   {build(1, 1), build(2, 2, 1), build(1, 2, 1)},
		"its last requests may fail": {build(1, 1), build(1, 2, 1)},
	} {
		var c schema.Catalog
		last := len(builds) - 1
		for i, tables := range builds[:last] {
			rollOut(t, &c, uint64(i+1), tables)
		}
		if err := c.Check(builds[last], schema.Consent{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestABuildOfTheEarlierReleaseKeepsTheFormOfOneThatReversesIt(t *testing.T) {
	var c schema.Catalog
	rollOut(t, &c, 1, build(1, 1))
	rollOut(t, &c, 2, build(2, 2, 1))
	c.CloseWindow(1)
	c.Swept(2, "t")
	must.Pass(t, c.Admit(3, build(2, 1, 2), schema.Consent{}))
	c.Cut(3)
	if blue, green := c.Policy(2), c.Policy(3); !slices.Contains(blue.Keep["t"], 1) || !green.Stamp["t"] || !green.Pack {
		t.Errorf("the policies are %+v and %+v", blue, green)
	}
}

func TestABuildOfTheEarlierReleaseIsRefusedOnceRecordsAreNumbered(t *testing.T) {
	var c schema.Catalog
	tables := twoWay(form(0, "A"))
	rollOut(t, &c, 1, tables)
	if err := c.Check(build(1, tables[0].Forms[0].ID), schema.Consent{Breaking: true}); !errors.Is(err, schema.ErrUnreadable) {
		t.Errorf("got %v", err)
	}
}

func TestAnIndexWaitsForTheWindowOfTheEarlierReleaseAndTheRefusalSaysSo(t *testing.T) {
	var c schema.Catalog
	rebuilt, indexed := twoWay(form(0, "A")), twoWay(form(0, "A"))
	indexed[0].Indexes = []string{"A"}
	refusal := func() string {
		check(t, &c, indexed, schema.ErrBreaking)
		return c.Check(indexed, schema.Consent{}).Error()
	}

	rollOut(t, &c, 1, build(1, rebuilt[0].Forms[0].ID))
	if got := refusal(); !strings.Contains(got, "an index") || !strings.Contains(got, "first deploy") {
		t.Errorf("while the earlier build serves, got %q", got)
	}
	rollOut(t, &c, 2, rebuilt)
	if got := refusal(); !strings.Contains(got, "an index") || !strings.Contains(got, "wait until") || strings.Contains(got, "deploy") {
		t.Errorf("in its rollback window, got %q", got)
	}
	c.CloseWindow(1)
	check(t, &c, indexed, nil)
}
