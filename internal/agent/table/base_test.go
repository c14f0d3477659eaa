package table

import (
	"errors"
	"reflect"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

type (
	inSeconds struct{ Seconds int }
	inMillis  struct{ Millis int }
)

// rounding returns a table whose up loses what down has rounded off, and a record of it in both forms.
func rounding(t *testing.T, millis int) (*Declaration, []byte) {
	d := Declare("t", reflect.TypeFor[inMillis](), Options{Private: true, From: []Conversion{{
		Old: reflect.TypeFor[inSeconds](), New: reflect.TypeFor[inMillis](),
		Up:   func(from, _ any) any { return &inMillis{from.(*inSeconds).Seconds * 1000} },
		Down: func(from, _ any) any { return &inSeconds{from.(*inMillis).Millis / 1000} },
	}}})
	return d, must.Have(d.write(&inMillis{millis}, nil, rule{Rule: schema.Rule{Write: 2}}))(t)
}

func TestABaseIsStoredOnlyWhileItIsNeeded(t *testing.T) {
	count := func(record []byte) int { return len(must.Have(parseRecord(record))(t)) }
	_, whole := rounding(t, 2000)
	d, rounded := rounding(t, 2500)
	forms := must.Have(parseRecord(rounded))(t)
	for name, c := range map[string]struct{ got, want int }{
		"a value that up gives back": {count(whole), 2},
		"a value that it rounds":     {count(rounded), 3},
		"what an operator sees":      {len(must.Have(Inspect(rounded))(t)), 2},
		"a later value":              {count(must.Have(d.write(&inMillis{3000}, forms, rule{Rule: schema.Rule{Write: 2}}))(t)), 2},
		"a swept record":             {count(must.Have(d.rewrite(rounded, rule{Rule: schema.Rule{Write: 1}}))(t)), 1},
	} {
		if c.got != c.want {
			t.Errorf("%s has %d forms, want %d", name, c.got, c.want)
		}
	}
	// The commands of v0.5.0 print a base as they do any form.
	must.Have(plainValue(forms[2].data))(t)
}

func TestABaseThatAnOlderLibraryLeftBehindIsIgnored(t *testing.T) {
	d, record := rounding(t, 2500)
	forms := must.Have(parseRecord(record))(t)
	forms[0].current = false
	if got := must.Have(d.read(forms))(t); *got.(*inMillis) != (inMillis{2500}) {
		t.Errorf("with its own base, it reads as %v", got)
	}
	forms[0].data = must.Have(d.forms[0].encode(&inMillis{2700}))(t)
	if got := must.Have(d.read(forms))(t); *got.(*inMillis) != (inMillis{2000}) {
		t.Errorf("with another value's base, it reads as %v", got)
	}
}

// writeSeconds makes one write of the version before rounding's.
func writeSeconds(t *testing.T, record []byte, seconds int) []byte {
	d := Declare("t", reflect.TypeFor[inSeconds](), Options{Private: true})
	return must.Have(d.write(&inSeconds{seconds}, must.Have(parseRecord(record))(t), ownForm))(t)
}

func TestADetourGoesWithItsBase(t *testing.T) {
	d, record := rounding(t, 2500)
	for i, want := range []int{3, 4, 4, 4} {
		record = writeSeconds(t, record, i%2*2)
		if got := len(must.Have(parseRecord(record))(t)); got != want || len(must.Have(Inspect(record))(t)) != 2 {
			t.Errorf("write %d leaves %d forms, want %d, of which an operator sees 2", i, got, want)
		}
	}
	if swept := must.Have(parseRecord(must.Have(d.rewrite(record, ownForm))(t)))(t); len(swept) != 1 {
		t.Errorf("the sweep leaves %d forms", len(swept))
	}
}

func TestWritesOfAnOlderLibraryThatEndWhereTheyBeganReviveNothing(t *testing.T) {
	d, record := rounding(t, 2500)
	forms := must.Have(parseRecord(writeSeconds(t, record, 0)))(t)
	forms[0].data = must.Have(d.forms[1].encode(&inSeconds{2}))(t) // That is all that a write by v0.5.0 changes.
	var wrong error
	if got := must.Have(d.read(forms))(t); *got.(*inMillis) != (inMillis{2000}) {
		wrong = errors.New("the value from before both writes came back")
	}
	knownbug.Expect(t, "old-writes-back-revive-replaced-value", wrong)
}

func TestTheBaseForAnUndoneChangeDoesNotHideAnother(t *testing.T) {
	d, record := rounding(t, 2500)
	same := func(from, _ any) any { return from }
	third := Declare("t", reflect.TypeFor[inMillis](), Options{Private: true, Number: 1, From: []Conversion{
		{Old: reflect.TypeFor[inMillis](), New: reflect.TypeFor[inMillis](), Up: same, Down: same}, d.conversions[0],
	}})
	record = must.Have(third.write(&inMillis{2700}, must.Have(parseRecord(record))(t), rule{Rule: schema.Rule{Write: 3, KeepAll: true}}))(t)
	forms := must.Have(parseRecord(record))(t)
	forms[0].current, forms[1].current = false, false
	if got := must.Have(third.read(forms))(t); *got.(*inMillis) != (inMillis{2700}) {
		t.Errorf("it reads as %v", got)
	}
}
