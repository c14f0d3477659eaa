package table

import (
	"errors"
	"reflect"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/memory"
)

func TestATaskThatIsHandedOverKeepsWhatItsVersionDoesNotRead(t *testing.T) {
	type (
		older struct{ ID string }
		newer struct {
			ID    string
			Cents int
		}
		reshaped struct{ ID, Cents string }
	)
	kinds := func(charge, refund any) []Any {
		return []Any{
			DeclareTasks("charge", reflect.TypeOf(charge), Options{Private: true}),
			DeclareTasks("refund", reflect.TypeOf(refund), Options{Private: true}),
		}
	}
	for name, test := range map[string]struct {
		refund, sent any
		// want is nil if the task must stay as it is.
		want any
	}{
		"both kinds have gained a field":  {newer{}, &newer{"B17", 4200}, &newer{"B17", 4200}},
		"only the charge has":             {older{}, &newer{"B17", 4200}, nil},
		"the refund's has another type":   {reshaped{}, &newer{"B17", 4200}, nil},
		"the older build sent the charge": {older{}, &older{"B17"}, &older{"B17"}},
	} {
		var c schema.Catalog
		later, back := kinds(newer{}, test.refund), kinds(older{}, older{})
		for i, tables := range [][]Any{back, later, back} {
			must.Pass(t, c.Admit(uint64(i+1), must.Get(Describe(tables)), schema.Consent{Rollback: i == 2}))
			c.Cut(uint64(i + 1))
		}
		session := NewSession(Config{Store: memory.New(), Tables: back})
		defer session.Close()
		session.SetPolicy(new(c.Policy(3)))
		charge, refund, sender := back[0].declaration(), back[1].declaration(), later[0].declaration()
		if _, isOlder := test.sent.(*older); isOlder {
			sender = charge
		}
		afresh := must.Get(refund.encodeArgument(session, &older{"B17"}))
		record, err := refund.handOver(session, &storedArgument{charge, must.Get(sender.encodeArgument(session, test.sent))}, afresh)
		if test.want == nil {
			if !errors.Is(err, errHandoverLoses) {
				t.Errorf("%s: got %q, %v", name, record, err)
			}
			continue
		}
		must.Pass(t, err)
		if got := must.Get(later[1].declaration().open(record, schema.Use{}, false)).value; !reflect.DeepEqual(got, test.want) {
			t.Errorf("%s: the later build reads %v", name, got)
		}
	}
}
