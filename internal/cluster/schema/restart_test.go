package schema

import (
	"reflect"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func TestARestartUsesTheTablesAsTheServingVersionDoes(t *testing.T) {
	index, fields := IndexName(`"Name"`, 2), []Field{{Type: "int"}}
	first, second := Form{ID: 1, Number: 1, Fields: fields}, Form{ID: 2, Number: 2, Fields: fields}
	converting := []Table{{Name: "t", Forms: []Form{second, first}, Writable: 2, Indexes: []string{index}}}
	for _, rollback := range []bool{false, true} {
		var c Catalog
		cutTo(t, &c, 1, []Table{{Name: "t", Forms: []Form{first}, Writable: 1}}, Consent{})
		cutTo(t, &c, 2, converting, Consent{Rollback: rollback})
		c.Gone(1)
		want := c.Policy(2)
		must.Pass(t, c.AdmitRestart(3, Consent{}))
		c.Cut(3)
		c.Gone(2)
		if got := c.Policy(3); !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}

func TestARestartFillsAnIndexAgainOnlyIfItsEntriesMayDependOnASecret(t *testing.T) {
	plain, marshalled := IndexName(`"Name"`, 0), IndexName(`"Sealed"`, 0)
	var c Catalog
	cutTo(t, &c, 1, []Table{{
		Name: "t", Forms: []Form{{ID: 1, Fields: []Field{{Type: "int"}}}}, Writable: 1, Indexes: []string{plain, marshalled}, Refilled: []string{marshalled},
	}}, Consent{})
	must.Pass(t, c.AdmitRestart(2, Consent{Breaking: true}))
	was, is := c.Policy(1).Uses["t"], c.Policy(2).Uses["t"]
	ended := []IndexEpoch{{marshalled, was.Indexes[marshalled].Stamp}}
	if is.Indexes[plain] != was.Indexes[plain] || is.Indexes[marshalled] == was.Indexes[marshalled] || !reflect.DeepEqual(is.Ends, ended) {
		t.Errorf("the use %+v follows %+v", is, was)
	}
}
