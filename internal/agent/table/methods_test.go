package table_test

import (
	"bytes"
	"context"
	"encoding/gob"
	"maps"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/state/statetest"
)

// A status is stored by its name. The numbers are another build's if statusNames is changed.
type status uint8

var statusNames = []string{"open", "paid"}

func (s status) MarshalBinary() ([]byte, error) { return []byte(statusNames[s]), nil }

func (s *status) UnmarshalBinary(name []byte) error {
	*s = status(slices.Index(statusNames, string(name)))
	return nil
}

// A message marshals its map in any order, and has state that does not travel, as a protobuf message does.
type message struct {
	entries map[string]int
	cached  bool
}

func (m message) MarshalBinary() ([]byte, error) {
	var buf bytes.Buffer
	err := gob.NewEncoder(&buf).Encode(m.entries)
	return buf.Bytes(), err
}

func (m *message) UnmarshalBinary(data []byte) error {
	return gob.NewDecoder(bytes.NewReader(data)).Decode(&m.entries)
}

type statusLists struct {
	Slice []status
	Array [1]status
}

var (
	statuses = statetest.NewTable[statusLists]("statuses")
	messages = statetest.NewTable[message]("messages")
)

func usingMethods(t *testing.T) context.Context {
	session := table.NewSession(table.Config{Store: memory.New(), Tables: []table.Any{statuses, messages}})
	t.Cleanup(session.Close)
	return context.WithValue(t.Context(), table.SessionKey{}, session)
}

func TestAListIsStoredByItsElementsMethods(t *testing.T) {
	ctx := usingMethods(t)
	must.Pass(t, statuses.Put(ctx, "k", statusLists{[]status{0, 1}, [1]status{1}}))
	defer func(names []string) { statusNames = names }(statusNames)
	statusNames = []string{"open", "held", "paid"}
	got, _, err := statuses.Get(ctx, "k")
	if err != nil || !slices.Equal(got.Slice, []status{0, 2}) || got.Array[0] != 2 {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestAValueThatMarshalsInAnyOrderIsAlwaysStored(t *testing.T) {
	ctx, sent := usingMethods(t), message{map[string]int{"a": 1, "b": 2, "c": 3}, true}
	for range 200 {
		must.Pass(t, messages.Put(ctx, "k", sent))
	}
	if got, _, err := messages.Get(ctx, "k"); err != nil || !maps.Equal(got.entries, sent.entries) {
		t.Errorf("got %v, %v", got, err)
	}
}
