// Package statetest runs the tables of several versions of a program against
// one store in memory, under the same rules as a cluster.
//
//	old := statetest.NewTable[OldPrice]("prices")
//	store := statetest.NewStore(t)
//	blue := store.Deploy(old)
//	green := store.Deploy(Prices)
//	Prices.Put(green.Context(), "tea", Price{Cents: 200})
//	old.Update(blue.Context(), "tea", raise)
//	price, _, err := Prices.Get(green.Context(), "tea") // has it been raised?
package statetest

import (
	"context"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/store/walk"
	"github.com/placewell/placewell/state"
)

// Table is any *state.Table.
type Table = table.Any

// NewTable is state.NewTable for a table of another version. It does not become
// part of the program, and so may share the name of one that is.
func NewTable[T any](name string, options ...state.Option) *state.Table[T] {
	private := func(o *table.Options) { o.Private = true }
	return state.NewTable[T](name, append(slices.Clip(options), private)...)
}

// A Store is the shared data of an imaginary cluster. Its methods fail the test
// on error, and must be called from the test's goroutine.
type Store struct {
	t          testing.TB
	memory     *memory.Store
	catalog    schema.Catalog
	versions   []*Version     // version n is at n-1
	next       schema.Consent // for the next deploy
	stopExpiry func()
}

// A Version is one deployed set of tables.
type Version struct {
	ctx     context.Context
	session *table.Session
	tables  []Table
}

// Context returns the context with which to use the version's tables.
func (v *Version) Context() context.Context { return v.ctx }

// NewStore returns an empty store.
func NewStore(t testing.TB) *Store {
	s := &Store{t: t, memory: memory.New(), stopExpiry: func() {}}
	t.Cleanup(func() { s.stopExpiry() })
	return s
}

func (s *Store) restartExpiry() {
	s.stopExpiry()
	s.stopExpiry = walk.StartExpiries(s.memory, s.catalog.Expiries())
}

// Check returns the error with which Deploy would reject tables, or nil.
func (s *Store) Check(tables ...Table) error {
	described, err := s.describe(tables)
	if err != nil {
		return err
	}
	return s.catalog.Check(described, s.consent(tables))
}

// describe takes the very same tables for the same build.
func (s *Store) describe(tables []Table) ([]schema.Table, error) {
	described, err := table.Describe(tables)
	return table.WithEditionsOf(described, tables, func() uint64 { return uint64(s.origin(tables)) }), err
}

// Deploy cuts over to a version that declares tables. The version before it
// keeps working, as it does while its requests drain; any older one is stopped.
// To roll back, deploy the old tables again.
func (s *Store) Deploy(tables ...Table) *Version {
	s.t.Helper()
	return s.deploy(tables, s.consent(tables))
}

// DeployBreaking is Deploy with the operator's consent to a breaking change.
func (s *Store) DeployBreaking(tables ...Table) *Version {
	s.t.Helper()
	consent := s.consent(tables)
	consent.Breaking = true
	return s.deploy(tables, consent)
}

// Erase has the next deploy erase a removed field, as `placewell deploy --erase TABLE:FIELD` does.
func (s *Store) Erase(table, field string) {
	s.next.Erase = append(s.next.Erase, schema.FieldName{Table: table, Path: field})
}

// Revive lets the next deploy see a removed field's old values, as `placewell deploy --revive TABLE:FIELD` does.
func (s *Store) Revive(table, field string) {
	s.next.Revive = append(s.next.Revive, schema.FieldName{Table: table, Path: field})
}

// Expire lets the next deploy add or shorten a table's expiry, as `placewell deploy --expire TABLE` does.
func (s *Store) Expire(table string) { s.next.Expire = append(s.next.Expire, table) }

// consent takes a deploy of the very tables that an earlier version had for a rollback.
func (s *Store) consent(tables []Table) schema.Consent {
	consent := s.next
	consent.Rollback = len(s.versions) > 0 && s.origin(tables) < s.origin(s.versions[len(s.versions)-1].tables)
	return consent
}

func (s *Store) deploy(tables []Table, consent schema.Consent) *Version {
	s.t.Helper()
	s.Drain()
	number := s.serving() + 1
	described, err := s.describe(tables)
	s.must(err)
	s.must(s.catalog.Admit(number, described, consent))
	s.next = schema.Consent{}
	s.catalog.Cut(number)
	session := table.NewSession(table.Config{Store: s.memory, Version: number, Tables: append([]Table{}, tables...)})
	s.t.Cleanup(session.Close)
	test := new(txn.Function)
	test.Begin()
	ctx := context.WithValue(s.t.Context(), txn.OwnerKey{}, test)
	version := &Version{context.WithValue(ctx, table.SessionKey{}, session), session, slices.Clone(tables)}
	s.versions = append(s.versions, version)
	for i, v := range s.versions {
		v.session.SetPolicy(new(s.catalog.Policy(uint64(i + 1))))
	}
	s.restartExpiry()
	return version
}

// origin returns the number of the first version that declared these very tables, or else the next number.
func (s *Store) origin(tables []Table) int {
	for i, v := range s.versions {
		isNew := func(t Table) bool { return !slices.Contains(v.tables, t) }
		if len(v.tables) == len(tables) && !slices.ContainsFunc(tables, isNew) {
			return i + 1
		}
	}
	return len(s.versions) + 1
}

// Drain ends a rollout: the writes of all but the newest version are refused
// from now on. It can still be rolled back.
func (s *Store) Drain() {
	s.t.Helper()
	if s.serving() > 1 {
		s.must(s.memory.RaiseFloor(s.t.Context(), s.serving()))
		s.catalog.Gone(s.serving() - 1)
		s.restartExpiry()
	}
}

// Settle drains, closes the rollback window and finishes any sweep or filling of an index, as a cluster does an hour
// after the old version exits. The next deploy of a two-way conversion writes the new schema, and once
// that one has settled, no version needs the conversion.
func (s *Store) Settle() {
	s.t.Helper()
	s.Drain()
	s.catalog.CloseWindow(s.serving())
	for _, name := range s.catalog.Sweeps(s.serving()) {
		s.must(s.versions[s.serving()-1].session.Sweep(s.t.Context(), name))
		s.catalog.Swept(s.serving(), name)
	}
}

func (s *Store) serving() uint64 { return uint64(len(s.versions)) }

func (s *Store) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}
