package codec_test

import (
	"fmt"
	"net/netip"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/agent/codec"
)

func TestAKeyThatCannotEqualItsCopyIsRefused(t *testing.T) {
	t.Parallel()
	type day time.Time
	type slot struct {
		Port string
		At   [2]time.Time
	}
	for typ, want := range map[reflect.Type]string{
		reflect.TypeFor[map[time.Time]int]():                    "key the map by Unix seconds",
		reflect.TypeFor[map[day]int]():                          "key the map by Unix seconds",
		reflect.TypeFor[map[struct{ time.Time }]int]():          "[key].Time cannot travel",
		reflect.TypeFor[struct{ Rates []map[slot]int }]():       ".Rates[][key].At[] cannot travel",
		reflect.TypeFor[map[*time.Location]int]():               "its zone's address",
		reflect.TypeFor[map[string]map[*int]int]():              "key the map by a value",
		reflect.TypeFor[map[struct{ owner *string }]struct{}](): "[key].owner cannot travel",
	} {
		if _, err := codec.ForType(typ); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", typ, err, want)
		}
	}
}

// A rate is == to its copy only if it is the zero one.
type rate struct{ cents *int }

func (r rate) MarshalText() ([]byte, error) {
	if r.cents == nil {
		return nil, nil
	}
	return fmt.Append(nil, *r.cents), nil
}

func (r *rate) UnmarshalText(text []byte) error {
	if cents, err := strconv.Atoi(string(text)); err == nil {
		r.cents = &cents
	}
	return nil
}

func TestAKeyThatTravelsByItsMethodsIsFoundOrFailsTheCall(t *testing.T) {
	t.Parallel()
	type key struct {
		Host netip.Addr
		Rate rate
	}
	found := key{Host: netip.MustParseAddr("fe80::1%eth0")}
	for _, got := range bothWays(t, map[key]int{found: 1}) {
		if got[found] != 1 {
			t.Errorf("the sender's key is not found in %v", got)
		}
	}
	c, lost := mustCodec[map[key]int](t), map[key]int{found: 1, {Rate: rate{new(5)}}: 2}
	_, remote := c.Append(nil, &lost)
	_, local := c.Copy(lost)
	for _, err := range []error{local, remote} {
		if err == nil || !strings.Contains(err.Error(), "not == to its copy") {
			t.Errorf("got %v", err)
		}
	}
}
