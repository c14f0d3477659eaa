package table

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/gob"
	"errors"
	"math"
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/store/queue"
)

// gobbed marshals its map in a random order.
type gobbed struct{ amounts map[string]int }

func (g gobbed) MarshalBinary() ([]byte, error) {
	var b bytes.Buffer
	err := gob.NewEncoder(&b).Encode(g.amounts)
	return b.Bytes(), err
}

func (g *gobbed) UnmarshalBinary(b []byte) error {
	return gob.NewDecoder(bytes.NewReader(b)).Decode(&g.amounts)
}

// salted marshals differently each time, as an encrypted value does.
type salted struct{ text string }

func (s salted) MarshalBinary() ([]byte, error) { return []byte(rand.Text()[:8] + s.text), nil }

func (s *salted) UnmarshalBinary(b []byte) error {
	s.text = string(b[8:])
	return nil
}

type protoFields struct{ message *structpb.Struct }

func (p protoFields) MarshalBinary() ([]byte, error) { return proto.Marshal(p.message) }

func (p *protoFields) UnmarshalBinary(b []byte) error {
	p.message = new(structpb.Struct)
	return proto.Unmarshal(b, p.message)
}

// idRig sends tasks as the attempts at one parent would.
type idRig struct {
	kv.Store

	// failures are the errors of the next sends.
	failures []error
}

func (r *idRig) Step(ctx context.Context, w kv.Write, step kv.Step) (answer kv.Answer, err error) {
	if step.Kind == kv.StepEnqueue && len(r.failures) > 0 {
		err, r.failures = r.failures[0], r.failures[1:]
		return answer, err
	}
	return r.Store.Step(ctx, w, step)
}

// idOf returns the ID that an attempt gives to a task, which it sends until that succeeds.
func idOf[T any](t *testing.T, argument T, failures ...error) (id string) {
	t.Helper()
	id, err := idAfter(t, nil, argument, failures...)
	must.Pass(t, err)
	return id
}

// idAfter is idOf in a build that follows one whose argument had another type, if that is not nil.
func idAfter[T any](t *testing.T, earlier reflect.Type, argument T, failures ...error) (id string, _ error) {
	t.Helper()
	d, store := DeclareTasks("refund", reflect.TypeFor[T](), Options{Private: true}), &idRig{memory.New(), failures}
	session := NewSession(Config{Store: store, Tables: []Any{d}})
	defer session.Close()
	if earlier != nil {
		var catalog schema.Catalog
		for i, each := range []*Declaration{DeclareTasks("refund", earlier, Options{Private: true}), d} {
			must.Pass(t, catalog.Admit(uint64(i+1), []schema.Table{each.schema}, schema.Consent{Breaking: true}))
			catalog.Cut(uint64(i + 1))
		}
		session.SetPolicy(new(catalog.Policy(2)))
	}
	ctx := context.WithValue(context.WithValue(t.Context(), SessionKey{}, session), TallyKey{}, new(LocalTally))
	for _, want := range failures {
		if err := Send(ctx, d, argument, Sending{Parent: "parent"}); !errors.Is(err, want) {
			t.Fatalf("the send gave %v, want %v", err, want)
		}
	}
	if err := Send(ctx, d, argument, Sending{Parent: "parent"}); err != nil {
		return "", err
	}
	must.Pass(t, queue.Selection{Kind: "refund", State: queue.Waiting}.Each(ctx, store, func(task queue.Task) bool {
		id = task.ID
		return true
	}))
	return id, nil
}

func TestATasksIDDependsOnlyOnWhatItsArgumentSays(t *testing.T) {
	t.Parallel()
	type refund struct {
		Booking string
		Cents   int32
	}
	type laterRefund struct {
		Reason  string
		Amount  int64 `json:"Cents"`
		Until   time.Time
		Parts   []int
		Booking string
	}
	amounts := func(a, b int) map[string]int { return map[string]int{"a": a, "b": b, "c": 3, "d": 4} }
	noon := time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	// The tasks of one line are the same, and those of different lines are not.
	lines := [][]string{
		{idOf(t, refund{"b1", 5}), idOf(t, laterRefund{Booking: "b1", Amount: 5}), idOf(t, laterRefund{Booking: "b1", Amount: 5, Parts: []int{}})},
		{idOf(t, refund{"b1", 6})},
		{idOf(t, laterRefund{Booking: "b1", Amount: 5, Reason: "late"})},
		{idOf(t, amounts(1, 2)), idOf(t, amounts(1, 2))},
		{idOf(t, amounts(2, 1))},
		{idOf(t, noon), idOf(t, noon.In(time.FixedZone("", 0))), idOf(t, noon.In(time.FixedZone("CET", 3600)))},
		{idOf(t, map[string]int{"z": 0})},
		{idOf(t, netip.MustParseAddr("10.0.0.1"))},
		{idOf(t, netip.MustParseAddr("10.0.0.2"))},
		{idOf(t, noon.Add(1))},
		{idOf(t, []string{"a", ""})},
		{idOf(t, []string{"", "a"})},
		{idOf(t, (*int)(nil)), idOf(t, map[string]int{}), idOf(t, math.Copysign(0, -1))},
		{idOf(t, new(int))},
	}
	lineOf := map[string]int{}
	for i, line := range lines {
		if other, shared := lineOf[line[0]]; shared {
			t.Errorf("lines %d and %d share an ID", other, i)
		}
		lineOf[line[0]] = i
		for _, id := range line {
			if id != line[0] {
				t.Errorf("line %d has the IDs %v", i, line)
			}
		}
	}
	// An outside system may keep an ID across an upgrade of Placewell.
	if want := "DVYHSUMYDKVFX4K5NMGD5KVDJY"; lines[0][0] != want {
		t.Errorf("the derivation has changed: the ID is %s, and was %s", lines[0][0], want)
	}
}

func TestATaskThatIsSentAgainAfterAnErrorKeepsItsID(t *testing.T) {
	t.Parallel()
	if first, third := idOf(t, "b1"), idOf(t, "b1", outcome.ErrRefused, outcome.ErrUnknown); first != third {
		t.Errorf("the ID is %s at the first try, and %s at the third", first, third)
	}
}

func TestAnAttemptMustNameTasksThatWouldShareAnID(t *testing.T) {
	t.Parallel()
	d := DeclareTasks("remind", reflect.TypeFor[time.Time](), Options{Private: true})
	session := NewSession(Config{Store: memory.New(), Tables: []Any{d}})
	defer session.Close()
	ctx := context.WithValue(context.WithValue(t.Context(), SessionKey{}, session), TallyKey{}, new(LocalTally))
	noon := time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	must.Pass(t, Send(ctx, d, noon, Sending{Parent: "parent"}))
	if err := Send(ctx, d, noon.In(time.FixedZone("CET", 3600)), Sending{Parent: "parent"}); !errors.Is(err, errSentBefore) {
		t.Errorf("the same instant in another zone gave %v", err)
	}
}

func refusesID[T any](t *testing.T, earlier reflect.Type, argument T, why string) {
	t.Helper()
	if id, err := idAfter(t, earlier, argument); err == nil || !strings.Contains(err.Error(), why) {
		t.Errorf("a %T got the ID %q and %v, want an error with %q", argument, id, err, why)
	}
}

func TestNoIDIsDerivedFromBytesThatMayVary(t *testing.T) {
	t.Parallel()
	refusesID(t, nil, gobbed{map[string]int{"a": 1}}, "table.gobbed marshals itself")
	refusesID(t, nil, protoFields{must.Get(structpb.NewStruct(map[string]any{"a": 1}))}, "table.protoFields marshals itself")
	refusesID(t, nil, map[string][]*salted{"a": {{"b"}}}, "table.salted marshals itself")
	refusesID(t, nil, struct{ Unused *salted }{}, "table.salted marshals itself") // A first test shows it, whatever its values.
}

// readAs returns what a build with the type T reads where another has stored a value.
func readAs[T, From any](t *testing.T, value From) T {
	from, to := DeclareTasks("refund", reflect.TypeFor[From](), Options{Private: true}), DeclareTasks("refund", reflect.TypeFor[T](), Options{Private: true})
	record := must.Have(from.write(must.Have(from.forms[0].encode(&value))(t), 0, stored{}, schema.Use{}, true))(t)
	return must.Have(decode[T](to, record, schema.Use{}))(t)
}

func TestTheFieldsInARestCountAsIfTheyWereDeclared(t *testing.T) {
	t.Parallel()
	type (
		address struct {
			Street string `json:"street.name"`
			Floor  int
		}
		line struct {
			Rest
			Item   string
			Note   string
			Count  int
			Size   uint16
			Paid   *bool
			Prices map[string]float64
			To     []address
			Due    time.Time
			Box    [2]int8
			Seal   []byte
		}
		oldLine struct {
			Rest
			Item string
		}
		sealed struct {
			Rest
			Item string
			Card salted
		}
	)
	seen := map[string]int{}
	for i, l := range []line{
		{}, {Note: "fragile"}, {Count: 3}, {Count: -3}, {Size: 3}, {Paid: new(false)}, {Paid: new(true)}, {Prices: map[string]float64{"a": 0}},
		{To: []address{{}}}, {To: []address{{Street: "Quay"}}}, {To: []address{{Floor: 1}}}, {Box: [2]int8{0, 1}}, {Seal: []byte{0}},
		{Due: time.Date(2030, 1, 1, 12, 0, 0, 0, time.FixedZone("CET", 3600))},
	} {
		l.Item = "crate"
		declared := idOf(t, []line{l})
		if carried, err := idAfter(t, reflect.TypeFor[[]line](), readAs[[]oldLine](t, []line{l})); carried != declared {
			t.Errorf("%+v has the ID %s, and %s in a build that only carries its fields: %v", l, declared, carried, err)
		}
		if other, shared := seen[declared]; shared {
			t.Errorf("lines %d and %d share an ID", other, i)
		}
		seen[declared] = i
	}
	if idOf(t, []oldLine{{Item: "crate"}}) != idOf(t, []line{{Item: "crate"}}) {
		t.Error("empty fields change the ID")
	}
	empty := readAs[[]oldLine](t, []line{{Item: "crate", Prices: map[string]float64{}, To: []address{}}})
	if id, err := idAfter(t, reflect.TypeFor[[]line](), empty); id != idOf(t, []line{{Item: "crate"}}) {
		t.Errorf("empty collections in a Rest change the ID: %v", err)
	}
	refusesID(t, nil, readAs[[]oldLine](t, []line{{Note: "fragile"}}), "not known to be plain data")
	refusesID(t, reflect.TypeFor[[]sealed](), readAs[[]oldLine](t, []sealed{{Card: salted{"a"}}}), "holds the field Card")
}
