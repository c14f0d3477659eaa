package embedded

import (
	"errors"
	"maps"
	"net"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func openAlone(t *testing.T) *Engine {
	authority, err := pki.NewAuthority()
	must.Pass(t, err)
	credential, err := authority.Issue(pki.Store, "alone")
	must.Pass(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must.Pass(t, err)
	address, server := listener.Addr().String(), &rpc.Server{Credential: credential}
	e, err := Open(Config{
		Dir: t.TempDir(), Address: address, Replicas: []string{address},
		Dialer: &rpc.Dialer{Credential: credential}, Server: server,
	})
	must.Pass(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { must.Pass(t, errors.Join(e.Close(), server.Close())) })
	must.Pass(t, e.Found(t.Context(), e.config.Replicas))
	_, err = e.Await(t.Context())
	must.Pass(t, err)
	return e
}

// Each transaction begins while the last is still being committed.
func TestATransactionSeesAllBeforeIt(t *testing.T) {
	e, model := openAlone(t), map[string][]byte{}
	keys := []string{"a", "b", "c", "d", "e", "f"}
	rapid.Check(t, func(rt *rapid.T) {
		for range 4 {
			txn, err := e.Begin(t.Context())
			must.Pass(rt, err)
			from, to, limit :=
				rapid.SampledFrom(keys).Draw(rt, "from"), rapid.SampledFrom(keys).Draw(rt, "to"), rapid.IntRange(1, 6).Draw(rt, "limit")
			rows, rangeErr := txn.Range(from, to, limit, 100)
			values, getErr := txn.Get(keys)
			before := maps.Clone(model)
			var changes engine.Changes
			for _, key := range keys {
				if n := rapid.IntRange(-9, 9).Draw(rt, key); n%2 == 0 {
					if model[key] = []byte{byte(n)}; n <= 0 {
						model[key] = nil
					}
					changes.Rows = append(changes.Rows, engine.Row{Key: key, Value: model[key]})
				}
			}
			txn.Commit(changes, func(err error) {
				if err != nil && t.Context().Err() == nil {
					t.Error(err)
				}
			})

			must.Pass(rt, errors.Join(rangeErr, getErr))
			var want []engine.Row
			for i, key := range keys {
				if !slices.Equal(values[i], before[key]) {
					rt.Fatalf("%s is %v, want %v", key, values[i], before[key])
				}
				if before[key] != nil && from <= key && key < to && len(want) < limit {
					want = append(want, engine.Row{Key: key, Value: before[key]})
				}
			}
			if !reflect.DeepEqual(rows, want) {
				rt.Fatalf("the range has %v, want %v", rows, want)
			}
		}
	})
}

func FuzzApply(f *testing.F) {
	first := command{
		stamp:   []byte{1},
		Changes: engine.Changes{Rows: []engine.Row{{Key: "a", Value: []byte{1}}, {Key: "b"}}, DropFrom: "c", DropTo: "d"},
	}
	f.Add(first.encode())
	f.Add((&command{base: []byte{1}, stamp: []byte{2}}).encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		m := newMachine(generationBytes)
		_, err := m.Apply(nil, 1, first.encode())
		must.Pass(t, err)
		before := m.whole
		if result, err := m.Apply(nil, 2, encoded); (err != nil || result != nil) &&
			(m.whole != before || !slices.Equal(m.stamp, first.stamp)) {
			t.Errorf("a command that gave %v, %v changed the state", result, err)
		} else if slices.Equal(encoded, first.encode()) && result == nil {
			t.Error("a command was applied to another state than its own")
		}
	})
}
