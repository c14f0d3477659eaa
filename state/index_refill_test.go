package state_test

import (
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

type shipment struct {
	Customer string
	Grade    grade
	TEU      int
}

// shipments declares the table with an index by a field for each list of options.
func shipments[G any](field string, converted bool, indexes ...[]state.IndexOption) *state.Table[shipment] {
	var options []state.Option
	if same := func(s shipment) shipment { return s }; converted {
		options = []state.Option{state.Number(1), state.From(same, same)}
	}
	table := statetest.NewTable[shipment]("shipments", options...)
	for _, index := range indexes {
		state.NewIndex[G](table, field, index...)
	}
	return table
}

func TestADeployThatWouldLeaveAnIndexUnreadableNeedsConsent(t *testing.T) {
	with := func(options ...state.IndexOption) []state.IndexOption { return options }
	byCustomer := func(converted bool, indexes ...[]state.IndexOption) *state.Table[shipment] {
		return shipments[string]("Customer", converted, indexes...)
	}
	byGrade := func(options ...state.IndexOption) *state.Table[shipment] {
		return shipments[grade]("Grade", false, options)
	}
	sorted, stable := with(state.Ascending("TEU")), state.StableMethods(0)
	for name, test := range map[string]struct {
		served []*state.Table[shipment]
		next   *state.Table[shipment]
		advice string
	}{
		"a conversion":         {list(byCustomer(false, nil)), byCustomer(true, nil), "state.SameSince(0)"},
		"one that is vouched":  {list(byCustomer(false, nil)), byCustomer(true, with(state.SameSince(0))), ""},
		"one that goes on":     {list(byCustomer(false, nil), byCustomer(true, nil)), byCustomer(true, nil), "still converted"},
		"another order":        {list(byCustomer(false, nil)), byCustomer(false, sorted), "beside the old one"},
		"another beside it":    {list(byCustomer(false, nil)), byCustomer(false, nil, sorted), ""},
		"the former's removal": {list(byCustomer(false, nil, sorted)), byCustomer(false, sorted), ""},
		"a first index":        {list(byCustomer(false)), byCustomer(true, nil), ""},
		"unnumbered methods":   {list(byGrade()), byGrade(), "state.StableMethods"},
		"methods once stable":  {list(byGrade()), byGrade(stable), "did not give it"},
		"stable methods":       {list(byGrade(stable)), byGrade(stable), ""},
		"other methods":        {list(byGrade(stable)), byGrade(state.StableMethods(1)), "definition has changed"},
	} {
		t.Run(name, func(t *testing.T) {
			store := statetest.NewStore(t)
			for _, table := range test.served {
				store.DeployBreaking(table)
			}
			if test.advice == "" {
				must.Pass(t, store.Check(test.next))
			} else {
				expectError(t, store.Check(test.next), `table "shipments"`, "would refuse every read", test.advice, "--allow-breaking")
			}
			store.DeployBreaking(test.next)
			must.Pass(t, store.Check(test.served[len(test.served)-1])) // A rollback needs no consent.
		})
	}
}

func list[T any](items ...T) []T { return items }
