package table

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
)

type (
	guest struct {
		Name, Passport string
		Party          party
	}
	party []guest
	stay  struct {
		Room   int
		Card   string
		Guests map[string]*[1]party
		Next   *stay
	}

	trimmedGuest struct {
		Rest
		Name  string
		Party trimmedParty
	}
	trimmedParty []trimmedGuest
	trimmedStay  struct {
		Rest
		Room   int
		Guests map[string]*[1]trimmedParty
		Next   *trimmedStay
	}

	bareStay struct{ Room int }
)

func TestAnErasureReachesIntoFieldsThatABuildOnlyCarries(t *testing.T) {
	var catalog schema.Catalog
	deploy := func(version uint64, typ reflect.Type, consent schema.Consent) (*Declaration, schema.Use) {
		d := Declare("stays", typ, Options{Private: true})
		consent.Breaking = true
		must.Pass(t, catalog.Admit(version, []schema.Table{d.schema}, consent))
		catalog.Cut(version)
		catalog.Gone(version - 1)
		return d, catalog.Policy(version).Uses["stays"]
	}
	sample := func(secret string) *stay {
		// The map's key is no field, although it has an erased one's name.
		guests := map[string]*[1]party{"Passport": {{{"Ada", secret, party{{"Bo", secret, nil}}}}}, "none": nil}
		return &stay{1, secret, guests, &stay{2, secret, guests, nil}}
	}
	whole, use := deploy(1, reflect.TypeFor[stay](), schema.Consent{})
	record := recordOf(whole, use, sample("SECRET"))
	deploy(2, reflect.TypeFor[trimmedStay](), schema.Consent{})
	deploy(3, reflect.TypeFor[trimmedStay](), schema.Consent{Erase: []schema.FieldName{{Table: "stays", Path: "Guests.Passport"}, {Table: "stays", Path: "Card"}}})
	bare, use := deploy(4, reflect.TypeFor[bareStay](), schema.Consent{Rollback: true})

	for how, next := range map[string][]byte{
		"a sweep":   must.Have(bare.rewrite(record, use))(t),
		"an update": must.Have(bare.edit(record, use, false, func(any) error { return nil }))(t),
		"a put":     must.Have(bare.edit(record, use, true, func(any) error { return nil }))(t),
	} {
		if got := must.Have(decode[stay](whole, next, schema.Use{}))(t); bytes.Contains(next, []byte("SECRET")) || !reflect.DeepEqual(&got, sample("")) {
			t.Errorf("after %s, the record is %q", how, next)
		}
	}
}
