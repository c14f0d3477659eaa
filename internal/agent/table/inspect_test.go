package table

import (
	"encoding/json"
	"math"
	"math/big"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
)

func TestInspectNeedsNoDeclaration(t *testing.T) {
	type cell struct{ X, Y int }
	type varied struct {
		Name   string
		Large  uint64
		Debt   int
		Ratio  float64
		Raw    []byte
		At     time.Time
		Host   netip.Addr
		Sum    *big.Int
		None   *int
		ByID   map[int][]bool
		ByCell map[cell]string
	}
	d := Declare("varied", reflect.TypeFor[varied](), Options{Private: true})
	must.Pass(t, d.err)
	record := recordOf(d, schema.Use{}, &varied{
		"tea", math.MaxUint64, -3, math.Inf(1), []byte("hi"), time.Date(2027, 1, 6, 5, 0, 0, 0, time.UTC), netip.MustParseAddr("192.0.2.1"),
		new(big.Int).Lsh(big.NewInt(1), 70), nil, map[int][]bool{7: {true}}, map[cell]string{{1, 2}: "a"},
	})
	forms := must.Get(Inspect(record, nil))
	const want = `{"At":"2027-01-06T05:00:00Z","ByCell":{"{\"X\": 1, \"Y\": 2}":"a"},"ByID":{"7":[true]},"Debt":-3,"Host":"wAACAQ==",` +
		`"Large":18446744073709551615,"Name":"tea","None":null,"Ratio":"Infinity","Raw":"aGk=","Sum":1180591620717411303424}`
	if got := must.Get(json.Marshal(forms[0].Value)); len(forms) != 1 || !forms[0].Current || string(got) != want {
		t.Errorf("got %d forms, and the first is\n%s", len(forms), got)
	}
	if _, err := Inspect(record[:len(record)/2], nil); err == nil {
		t.Error("half a record was read")
	}
}
