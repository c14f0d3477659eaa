package state_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

// abortsAReader stores a value, deploys a later table, and reports whether an Update there aborts a transaction that has read the record.
func abortsAReader[Old, New any](t *testing.T, stored Old, later *state.Table[New], change func(*New)) bool {
	t.Helper()
	store, earlier := statetest.NewStore(t), statetest.NewTable[Old]("accounts")
	must.Pass(t, earlier.Put(store.Deploy(earlier).Context(), "k", stored))
	err := state.Atomically(store.DeployBreaking(later).Context(), func(ctx context.Context) error {
		_, _, err := later.Get(ctx, "k")
		must.Pass(t, err)
		_, err = later.Update(state.Outside(ctx), "k", func(value *New, _ bool) error {
			change(value)
			return nil
		})
		return err
	})
	if !errors.Is(err, state.ErrAborted) {
		must.Pass(t, err)
	}
	return err != nil
}

func TestAnUpdateThatChangesNothingAbortsNoReaderAfterADeploy(t *testing.T) {
	type account struct {
		Note  string
		Cents int
		Limit struct{ Old, New int }
	}
	type shorter struct {
		Cents int
		Limit struct{ New int }
	}
	if abortsAReader(t, account{}, statetest.NewTable[shorter]("accounts"), func(*shorter) {}) {
		t.Error("it wrote after a field was removed")
	}
	for i, change := range []func(*shorter){func(a *shorter) { a.Cents++ }, func(a *shorter) { a.Limit.New++ }} {
		if !abortsAReader(t, account{}, statetest.NewTable[shorter]("accounts"), change) {
			t.Errorf("change %d was not written", i)
		}
	}
}

// Another build's zero may mean something else.
func TestAnUpdateThatChangesNothingStoresAZeroThatTheRecordLacks(t *testing.T) {
	type longer struct {
		Cents int
		Port  portCode
	}
	if !abortsAReader(t, struct{ Note, Cents int }{}, statetest.NewTable[longer]("accounts"), func(*longer) {}) {
		t.Error("it was not written")
	}
}

// A portCode is read in any case, and written in capitals.
type portCode struct{ code string }

func (p portCode) MarshalBinary() ([]byte, error) { return []byte(p.code), nil }

func (p *portCode) UnmarshalBinary(text []byte) error {
	if p.code = string(text); respellsPorts {
		p.code = strings.ToUpper(p.code)
	}
	return nil
}

var respellsPorts bool

// Without the option, nothing tells a new spelling from a default for a name that the build lacks.
func TestAnUpdateThatChangesNothingStoresANewSpellingOfTrustedMethods(t *testing.T) {
	for want, options := range map[portCode][]state.Option{{"lis"}: nil, {"LIS"}: {state.TrustMethods[portCode]()}} {
		ports := statetest.NewTable[portCode]("ports", options...)
		ctx := statetest.NewStore(t).Deploy(ports).Context()
		must.Pass(t, ports.Put(ctx, "k", portCode{"lis"}))
		respellsPorts = true
		must.Have(ports.Update(ctx, "k", func(*portCode, bool) error { return nil }))(t)
		respellsPorts = false
		expect(ctx, t, ports, want)
	}
}
