package shard

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
)

func TestRowsKeepTheirParts(t *testing.T) {
	t.Parallel()
	lease := stored{revision: 3, value: []byte("v"), expiry: kv.Expiry{DeleteAfter: time.Second}, written: 9, alarm: alarm{7, 8}, generation: 2}
	for _, row := range []stored{{}, {revision: 3, value: []byte("v")}, lease} {
		for _, row.parts = range []parts{{}, {date: 1 << 31}, {intent: []byte("i")}, {date: 1, intent: []byte("i")}} {
			var got stored
			if err := got.parse(row.encode()); err != nil || !reflect.DeepEqual(got, row) {
				t.Errorf("%+v was read as %+v, %v", row, got, err)
			}
		}
		if err := new(stored).parse(append(row.encode(), 9, 1, 0)); err == nil || !strings.Contains(err.Error(), "part 9") {
			t.Errorf("an unknown part gave %v", err)
		}
	}
}
