package state_test

import (
	"database/sql"
	"errors"
	"maps"
	"math"
	"math/big"
	"net/netip"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

type audit struct{ By string }

type booking struct {
	audit
	Name     string `json:"name,omitempty"`
	Seats    *int   `json:"seats,omitempty"`
	Nil      []int
	Empty    []int
	Long     []bool
	ByLeg    map[[2]string]float32
	Note     sql.NullString
	When     time.Time
	Total    *big.Int
	From     netip.Addr
	Hash     [4]byte
	Extremes [2]int64
	Parent   *booking
}

func TestValuesComeBackAsTheyWentIn(t *testing.T) {
	bookings := statetest.NewTable[booking]("bookings")
	ctx := statetest.NewStore(t).Deploy(bookings).Context()
	want := booking{
		audit: audit{"me"}, Name: "not UTF-8: \xff", Seats: new(0), Empty: []int{}, Long: make([]bool, 200_000),
		ByLeg: map[[2]string]float32{{"a", "b"}: 0.1}, Note: sql.NullString{Valid: true},
		When: time.Date(2030, 1, 2, 3, 4, 5, 6, time.UTC), Total: new(big.Int).Lsh(big.NewInt(-3), 100),
		From: netip.MustParseAddr("::1"), Hash: [4]byte{1, 2}, Extremes: [2]int64{math.MinInt64, math.MaxInt64},
		Parent: &booking{},
	}
	must.Pass(t, bookings.Put(ctx, "k", want))
	if got, exists, err := bookings.Get(ctx, "k"); err != nil || !exists || !reflect.DeepEqual(got, want) {
		got.Long = nil
		t.Errorf("got %+v, %v, %v", got, exists, err)
	}
}

func TestValuesThatCouldNotBeReadBackAreNotStored(t *testing.T) {
	bookings := statetest.NewTable[booking]("bookings")
	ctx := statetest.NewStore(t).Deploy(bookings).Context()
	cycle, deep := &booking{}, &booking{}
	cycle.Parent = cycle
	for range 300 {
		deep = &booking{Parent: deep}
	}
	for want, value := range map[string]booking{
		"cycle":   *cycle,
		"nested":  *deep,
		"limit":   {Name: strings.Repeat("x", 1<<20)},
		"minutes": {When: time.Date(1900, 1, 1, 0, 0, 0, 0, time.FixedZone("PMT", 561))},
		"year":    {When: time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC)},
	} {
		err := bookings.Put(ctx, "k", value)
		if err == nil || !strings.Contains(err.Error(), want) || errors.Is(err, outcome.ErrRefused) {
			t.Errorf("got %v, want a lasting error about %q", err, want)
		}
	}
	if _, exists, err := bookings.Get(ctx, "k"); exists || err != nil {
		t.Errorf("a record exists: %v, %v", exists, err)
	}
}

func TestUpdateCreatesKeepsAndDeletes(t *testing.T) {
	lists := statetest.NewTable[[]int]("lists")
	ctx := statetest.NewStore(t).Deploy(lists).Context()
	errFull := errors.New("full")
	for i, step := range []struct {
		returns, wantErr error
		existed          bool
		stored           []int
	}{
		{errFull, errFull, false, nil},
		{nil, nil, false, []int{1}},
		{errFull, errFull, true, []int{1}},
		{nil, nil, true, []int{1, 3}},
		{state.ErrDelete, nil, true, nil},
		{state.ErrDelete, nil, false, nil},
	} {
		var existed bool
		_, err := lists.Update(ctx, "k", func(list *[]int, exists bool) error {
			*list, existed = append(*list, i), exists
			return step.returns
		})
		stored, exists, _ := lists.Get(ctx, "k")
		if !errors.Is(err, step.wantErr) || existed != step.existed || exists != (stored != nil) ||
			!reflect.DeepEqual(stored, step.stored) {
			t.Fatalf("step %d: got %v, existed %v, stored %v", i, err, existed, stored)
		}
	}
}

func TestMistakesAreNamed(t *testing.T) {
	type line struct{ price int } //nolint:unused // its being unexported is the mistake
	for want, table := range map[string]statetest.Table{
		".Lines[].price cannot be stored: it is unexported": statetest.NewTable[struct{ Lines []line }]("t"),
		".Extra[] cannot be stored: the type inside":        statetest.NewTable[struct{ Extra map[string]any }]("t"),
		"would leave it out": statetest.NewTable[struct {
			Secret string `json:"-"`
		}]("t"),
		`also stored as "By"`: statetest.NewTable[struct {
			audit
			By int
		}]("t"),
		"not from an embedded field": statetest.NewTable[struct {
			time.Time
			Note string
		}]("t"),
		"embedded pointer":          statetest.NewTable[struct{ *audit }]("t"),
		"like a pointer to nil":     statetest.NewTable[*[]int]("t"),
		"would not equal itself":    statetest.NewTable[map[*int]int]("t"),
		"may have no state.Rest":    statetest.NewTable[map[oldLine]int]("t"),
		"a name must be":            statetest.NewTable[int]("no spaces"),
		"add state.Number(1)":       statetest.NewTable[v2]("t", state.From(up12, down21)),
		"conversions newest first":  statetest.NewTable[v3]("t", state.Number(2), state.From(up12, down21), state.From(up23, down32)),
		"to state_test.v2 is nil":   statetest.NewTable[v2]("t", state.Number(1), state.From(nil, down21)),
		"declared twice, different": table2,
	} {
		if err := statetest.NewStore(t).Check(table1, table); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	ctx := statetest.NewStore(t).Deploy(table1).Context()
	for want, err := range map[string]error{
		"does not come from Placewell": table1.Delete(t.Context(), "k"),
		"at package level":             table2.Delete(ctx, "k"),
		"the limit is 1024":            table1.Delete(ctx, strings.Repeat("k", 1025)),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestScanGivesEachRecordOnceWhileTheTableChanges(t *testing.T) {
	numbers, other := statetest.NewTable[int]("numbers"), statetest.NewTable[int]("other")
	ctx := statetest.NewStore(t).Deploy(numbers, other).Context()
	if page, next, err := numbers.Scan(ctx, "", 10); page != nil || next != "" || err != nil {
		t.Fatalf("an empty table gave %v, %q, %v", page, next, err)
	}
	want := map[string]int{"": -1, "\xff\x00": -2, strings.Repeat("k", 1024): -3}
	for n := range 47 {
		want[strconv.Itoa(n)] = n
	}
	must.Pass(t, other.Put(ctx, "elsewhere", 1))
	for _, limit := range []int{1, 7, 50, 51} {
		for key, n := range want {
			must.Pass(t, numbers.Put(ctx, key, n))
		}
		got, pages := map[string]int{}, 0
		for cursor, more := "", true; more; more = cursor != "" {
			page, next, err := numbers.Scan(ctx, cursor, limit)
			must.Pass(t, err)
			for _, e := range page {
				got[e.Key] += e.Value
				must.Pass(t, numbers.Delete(ctx, e.Key))
			}
			cursor, pages = next, pages+1
		}
		if !maps.Equal(got, want) || pages != (len(want)+limit-1)/limit {
			t.Errorf("with a limit of %d, %d pages gave %v", limit, pages, got)
		}
	}
	for _, cursor := range []string{"x", "k!", "k" + strings.Repeat("A", 2000)} {
		if _, _, err := numbers.Scan(ctx, cursor, 1); !errors.Is(err, state.ErrBadCursor) {
			t.Errorf("the cursor %.10q gave %v", cursor, err)
		}
	}
	if _, _, err := numbers.Scan(ctx, "", 0); err == nil {
		t.Error("a limit of 0 was accepted")
	}
}

func TestAPageOfLargeRecordsEndsEarly(t *testing.T) {
	blobs := statetest.NewTable[[]byte]("blobs")
	ctx := statetest.NewStore(t).Deploy(blobs).Context()
	for n := range 8 {
		must.Pass(t, blobs.Put(ctx, strconv.Itoa(n), make([]byte, 1_000_000)))
	}
	first, next, err := blobs.Scan(ctx, "", 100)
	rest, end, _ := blobs.Scan(ctx, next, 100)
	if len(first) != 5 || len(rest) != 3 || end != "" || err != nil {
		t.Errorf("the pages have %d and %d records, and end with %q, %v", len(first), len(rest), end, err)
	}
}
