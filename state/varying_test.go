package state_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/state/statetest"
)

// An orderedSite is a site in CBOR of its own, with its keys sorted. A looseSite has them in any order. Neither declares anything.
type (
	orderedSite struct{ site site }
	looseSite   struct{ orderedSite }
)

var sortedCBOR = must.Get(cbor.CanonicalEncOptions().EncMode())

func (s orderedSite) MarshalCBOR() ([]byte, error) { return sortedCBOR.Marshal(s.site.fields()) }
func (s looseSite) MarshalCBOR() ([]byte, error)   { return cbor.Marshal(s.site.fields()) }

func (s *orderedSite) UnmarshalCBOR(data []byte) error {
	var fields map[string]string
	err := cbor.Unmarshal(data, &fields)
	if s.site = (site{city: fields["city"]}); knowsZip {
		s.site.zip = fields["zip"]
	}
	return err
}

type visited[T any] struct {
	Visits int
	Home   T
}

func TestAnUndeclaredTypeInCBORKeepsWhatALaterBuildAdded(t *testing.T) {
	porto := orderedSite{site{city: "Porto"}}
	t.Run("sorted", func(t *testing.T) { keepsHome(t, orderedSite{lisbon}, porto, true) })
	t.Run("in any order", func(t *testing.T) { keepsHome(t, looseSite{orderedSite{lisbon}}, looseSite{porto}, false) })
}

// keepsHome has a later binary store home. The earlier one may change it only with that binary's methods, and only if their bytes do not vary.
func keepsHome[T any](t *testing.T, home, other T, isSteady bool) {
	store, table, later := statetest.NewStore(t), statetest.NewTable[visited[T]]("t"), statetest.NewTable[visited[T]]("t")
	old := store.Deploy(table).Context()
	if refusal := store.Check(later); (refusal == nil) != isSteady {
		t.Errorf("the deploy of another binary gives %v", refusal)
	}
	next := store.DeployBreaking(later).Context()
	asBuild(true, func() { must.Pass(t, later.Put(next, "k", visited[T]{Home: home})) })
	move := func(v *visited[T]) { v.Home = other }
	for range 50 {
		must.Pass(t, change(old, table, func(v *visited[T]) { v.Visits++ }))
		expectError(t, change(old, table, move), "the field Home", "Understands")
	}
	expectOfNewBuild(next, t, later, visited[T]{50, home})
	asBuild(true, func() {
		if err := change(old, table, move); (err == nil) != isSteady {
			t.Errorf("with the same methods, a change gives %v", err)
		}
	})
}

// A longRanking has two letters, and so much text that no write samples it.
type longRanking struct {
	ranking ranking
	text    string
}

func (r longRanking) MarshalBinary() ([]byte, error) {
	letters, err := r.ranking.MarshalBinary()
	return append(letters, r.text...), err
}

func (r *longRanking) UnmarshalBinary(data []byte) error {
	letters := min(2, len(data))
	r.text = string(data[letters:])
	return r.ranking.UnmarshalBinary(data[:letters])
}

func TestALargeValueWhoseBytesVaryIsNotMatchedByChance(t *testing.T) {
	_, table, old, _ := afterTheNewBuild(t, longRanking{ranking{[]byte("ba")}, strings.Repeat("x", 40<<10)})
	var wrong error
	for i := 0; i < 100 && wrong == nil; i++ {
		if err := change(old, table, func(r *longRanking) { r.text += "y" }); err == nil {
			wrong = errors.New("the old build has replaced an order that it does not read")
		} else {
			expectError(t, err, "nothing was written")
		}
	}
	knownbug.Expect(t, "large-value-matches-by-chance", wrong)
}
