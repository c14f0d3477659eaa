package table

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/gob"
	"errors"
	"reflect"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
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
	d, store := DeclareTasks("refund", reflect.TypeFor[T](), Options{Private: true}), &idRig{memory.New(), failures}
	session := NewSession(Config{Store: store, Tables: []Any{d}})
	defer session.Close()
	ctx := context.WithValue(context.WithValue(t.Context(), SessionKey{}, session), TallyKey{}, new(LocalTally))
	for _, want := range append(failures, nil) {
		if err := Send(ctx, d, argument, Sending{Parent: "parent"}); !errors.Is(err, want) {
			t.Fatalf("the send gave %v, want %v", err, want)
		}
	}
	must.Pass(t, queue.Selection{Kind: "refund", State: queue.Waiting}.Each(ctx, store, func(task queue.Task) bool {
		id = task.ID
		return true
	}))
	return id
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
		Parts   gobbed
		Booking string
	}
	amounts := func(a, b int) map[string]int { return map[string]int{"a": a, "b": b, "c": 3, "d": 4} }
	message := func(a, b int) protoFields {
		return protoFields{must.Get(structpb.NewStruct(map[string]any{"a": a, "b": b, "c": []any{"x"}}))}
	}
	noon := time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	// The tasks of one line are the same, and those of different lines are not.
	lines := [][]string{
		{idOf(t, refund{"b1", 5}), idOf(t, laterRefund{Booking: "b1", Amount: 5})},
		{idOf(t, refund{"b1", 6})},
		{idOf(t, laterRefund{Booking: "b1", Amount: 5, Reason: "late"})},
		{idOf(t, amounts(1, 2)), idOf(t, amounts(1, 2))},
		{idOf(t, amounts(2, 1))},
		{idOf(t, gobbed{amounts(1, 2)}), idOf(t, gobbed{amounts(1, 2)}), idOf(t, gobbed{amounts(1, 2)})},
		{idOf(t, gobbed{amounts(2, 1)})},
		{idOf(t, message(1, 2)), idOf(t, message(1, 2)), idOf(t, message(1, 2))},
		{idOf(t, message(2, 1))},
		{idOf(t, salted{"a"}), idOf(t, salted{"a"})},
		{idOf(t, salted{"b"})},
		{idOf(t, noon), idOf(t, noon.In(time.FixedZone("", 3600)))},
		{idOf(t, noon.Add(1))},
		{idOf(t, []string{"a", ""})},
		{idOf(t, []string{"", "a"})},
		{idOf(t, (*int)(nil))},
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
