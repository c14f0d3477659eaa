package state_test

import (
	"context"
	"encoding/hex"
	"math/big"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/state/statetest"
)

// expectStored checks that a record which v0.4.0 wrote still opens as want.
func expectStored[T any](t *testing.T, declared interface {
	statetest.Table
	Get(context.Context, string) (T, bool, error)
}, record string, want T,
) {
	t.Helper()
	store := memory.New()
	session := table.NewSession(table.Config{Store: store, Tables: []table.Any{declared}})
	defer session.Close()
	_, _, err := store.Swap(t.Context(), kv.Write{Key: kv.Key{Space: "t", Name: "k"}, Always: true, Value: must.Get(hex.DecodeString(record))})
	must.Pass(t, err)
	if got, _, err := declared.Get(context.WithValue(t.Context(), table.SessionKey{}, session), "k"); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v, want %+v", got, err, want)
	}
}

func TestReleasedRecordsOpenUnderTheSameSchemas(t *testing.T) {
	type order struct {
		Due, Paid money `json:",omitzero"`
		Booking   booking
	}
	type third struct{ Hundredths, Second, Third int }
	expectStored(t, statetest.NewTable[third]("t"), ""+
		"01039f0076a7e31e91a91da365546869726403665365636f6e64026a48756e647265647468731864ce4524412b381aad11a2665365636f6e64026654"+
		"656e7468730a78b0e8014283bb5410a265556e69747301664c656761637900",
		third{100, 2, 3})
	expectStored(t, statetest.NewTable[order]("t"), ""+
		"0101b7f3cba0a7536b91c901a263447565a266416d6f756e74056843757272656e63796345555267426f6f6b696e67ad624279626d65634e696cf664"+
		"46726f6d500000000000000000000000000000000164486173684400000000644c6f6e67f6644e6f7465a26556616c6964f466537472696e67606457"+
		"68656e781e323033302d30312d30325430333a30343a30352e3030303030303030365a6542794c6567a18261616162fa3dcccccd65456d7074798065"+
		"546f74616c226573656174730066506172656e74f66845787472656d6573820000",
		order{Due: money{5, "EUR"}, Booking: booking{
			audit: audit{"me"}, Seats: new(0), Empty: []int{}, ByLeg: map[[2]string]float32{{"a", "b"}: 0.1},
			When: time.Date(2030, 1, 2, 3, 4, 5, 6, time.UTC), Total: big.NewInt(-3), From: netip.MustParseAddr("::1"),
		}})
}
