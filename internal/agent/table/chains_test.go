package table_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
)

// A fieldSet is a schema, written as the letters of its integer fields. There are
// few of them, so that a chain of changes often comes back to one.
type fieldSet string

var fieldSets = []fieldSet{"N", "NP", "NE", "NPE"}

var setters = map[fieldSet]func(context.Context, *table.Declaration, string, rune, int) (reflect.Value, error){
	"N": setField[struct{ N int }], "NP": setField[struct{ N, P int }],
	"NE": setField[struct{ N, E int }], "NPE": setField[struct{ N, P, E int }],
}

// setField updates one field of a record, and returns the value that it had.
func setField[T any](ctx context.Context, d *table.Declaration, key string, field rune, to int) (reflect.Value, error) {
	var before T
	_, err := table.Update(ctx, d, key, func(value *T, _ bool) error {
		before = *value
		reflect.ValueOf(value).Elem().FieldByName(string(field)).SetInt(int64(to))
		return nil
	})
	return reflect.ValueOf(before), err
}

func (s fieldSet) has(field rune) bool { return strings.ContainsRune(string(s), field) }

func (s fieldSet) typ() reflect.Type {
	var fields []reflect.StructField
	for _, name := range s {
		fields = append(fields, reflect.StructField{Name: string(name), Type: reflect.TypeFor[int]()})
	}
	return reflect.StructOf(fields)
}

// convertTo follows the rule for conversions: it takes from previous just the
// fields that the other form lacks.
func (s fieldSet) convertTo(from, previous any) any {
	to := reflect.New(s.typ())
	if previous != nil {
		to.Elem().Set(reflect.ValueOf(previous).Elem())
	}
	for f, value := range reflect.ValueOf(from).Elem().Fields() {
		if field := to.Elem().FieldByName(f.Name); field.IsValid() {
			field.Set(value)
		}
	}
	return to.Interface()
}

// A deployed is one version, and every policy that it has been sent.
type deployed struct {
	number   uint64
	first    uint64     // the number under which its build was first deployed
	chain    []fieldSet // newest first
	table    *table.Declaration
	session  *table.Session
	policies []*schema.Policy
}

// A chainModel drives a catalog and real sessions as a manager would, and knows
// the values that each field of each record may have.
type chainModel struct {
	t           *testing.T
	random      *rand.Rand
	store       *kv.Memory
	catalog     schema.Catalog
	previous    *deployed // the version before green
	blue, green *deployed // blue is nil once it is gone
	// allowed has one value for a field, unless its removal has become final or it
	// has just been added. ever has all the values that it has had.
	allowed, ever [3]map[rune][]int
	// undone holds the fields whose version has been rolled back.
	undone  map[rune]bool
	writes  int
	history []string
}

func (m *chainModel) logf(format string, args ...any) {
	m.history = append(m.history, fmt.Sprintf(format, args...))
}

func (m *chainModel) deploy(chain []fieldSet) bool {
	options := table.Options{Private: true}
	for i, old := range chain[1:] {
		options.From = append(options.From, table.Conversion{Old: old.typ(), New: chain[i].typ(), Up: chain[i].convertTo, Down: old.convertTo})
	}
	v := &deployed{number: 1, chain: chain, table: table.Declare("t", chain[0].typ(), options)}
	if m.green != nil {
		v.number = m.green.number + 1
	}
	tables := []table.Any{v.table}
	if m.drain(); m.catalog.Admit(v.number, must.Get(table.Describe(tables)), false) != nil {
		return false
	}
	m.logf("version %d is %v", v.number, chain)
	v.session = table.NewSession(table.Config{Store: m.store, Version: v.number, Tables: tables})
	m.t.Cleanup(v.session.Close)
	m.previous, m.blue, m.green = m.green, m.green, v
	m.sendPolicies()
	m.catalog.Cut(v.number)
	m.sendPolicies()
	return true
}

func (m *chainModel) sendPolicies() {
	for _, v := range []*deployed{m.blue, m.green} {
		if v != nil {
			v.policies = append(v.policies, new(m.catalog.Policy(v.number)))
		}
	}
}

func (m *chainModel) drain() {
	if m.blue != nil {
		m.catalog.Gone(m.blue.number)
		m.blue = nil
		m.sendPolicies()
	}
}

// settle closes the window. Only now may a field that was removed lose its value.
func (m *chainModel) settle() {
	m.drain()
	m.logf("the window closes")
	m.catalog.CloseWindow(m.green.number)
	m.sendPolicies()
	for _, field := range "PE" {
		if !m.green.chain[0].has(field) && !m.undone[field] {
			for _, fields := range m.allowed {
				fields[field] = append(fields[field], 0)
			}
		}
	}
}

func (m *chainModel) sweep() {
	for _, name := range m.catalog.Sweeps(m.green.number) {
		m.logf("sweep")
		m.green.session.SetPolicy(m.green.policies[len(m.green.policies)-1])
		must.Pass(m.t, m.green.session.Sweep(m.t.Context(), name))
		m.catalog.Swept(m.green.number, name)
	}
}

// change deploys a new schema, which converts from some of the present ones.
func (m *chainModel) change() {
	own, older := fieldSets[m.random.IntN(len(fieldSets))], m.green.chain
	older = older[:1+m.random.IntN(len(older))]
	if i := slices.Index(older, own); i == 0 {
		older = older[1:]
	} else if i > 0 {
		older = older[:i] // a declaration has each schema once
	}
	if !m.deploy(append([]fieldSet{own}, older...)) {
		return
	}
	m.green.first = m.green.number
	for _, field := range own {
		if delete(m.undone, field); !m.blue.chain[0].has(field) {
			// A field that is added may find a value that an earlier one of its name left.
			for key, fields := range m.allowed {
				fields[field] = slices.Clone(m.ever[key][field])
			}
		}
	}
}

// goBack deploys the version before, which is a rollback or undoes one.
func (m *chainModel) goBack() {
	target := m.previous
	open := m.blue != nil || slices.Contains(m.catalog.Windows(), target.number)
	if !m.deploy(target.chain) {
		if open {
			m.t.Fatalf("version %d is refused within its window\n%s", target.number, strings.Join(m.history, "\n"))
		}
		return
	}
	m.green.first = target.first
	for _, field := range m.blue.chain[0] + target.chain[0] {
		m.undone[field] = !target.chain[0].has(field) && target.first < m.blue.first
	}
}

// use checks a record as v sees it, and perhaps sets one field, under any policy
// that v has ever had.
func (m *chainModel) use(v *deployed) {
	v.session.SetPolicy(v.policies[m.random.IntN(len(v.policies))])
	ctx, key := context.WithValue(m.t.Context(), table.SessionKey{}, v.session), m.random.IntN(len(m.allowed))
	own := v.chain[0]
	set := rune(own[m.random.IntN(len(own))])
	m.writes++
	m.logf("version %d sets %c of record %d to %d", v.number, set, key, m.writes)
	before, err := setters[own](ctx, v.table, fmt.Sprint(key), set, m.writes)
	if err != nil {
		m.t.Fatalf("%v\n%s", err, strings.Join(m.history, "\n"))
	}
	for _, field := range own {
		got := int(before.FieldByName(string(field)).Int())
		if !slices.Contains(m.allowed[key][field], got) {
			m.t.Fatalf("%c was %d, and should be among %v\n%s", field, got, m.allowed[key][field], strings.Join(m.history, "\n"))
		}
		m.allowed[key][field] = []int{got}
	}
	m.allowed[key][set], m.ever[key][set] = []int{m.writes}, append(m.ever[key][set], m.writes)
}

func (m *chainModel) step() {
	switch n := m.random.IntN(16); {
	case n < 2:
		m.change()
	case n == 2 && m.previous != nil:
		m.goBack()
	case n == 3:
		m.drain()
	case n == 4:
		m.settle()
	case n == 5:
		m.sweep()
	case n < 11 && m.blue != nil:
		m.use(m.blue)
	default:
		m.use(m.green)
	}
}

func TestNoFieldIsLostOverRandomChainsOfSchemas(t *testing.T) {
	for seed := range uint64(600) {
		m := &chainModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), store: kv.NewMemory(), undone: map[rune]bool{}}
		m.logf("seed %d", seed)
		for key := range m.allowed {
			m.allowed[key] = map[rune][]int{'N': {0}, 'P': {0}, 'E': {0}}
			m.ever[key] = maps.Clone(m.allowed[key])
		}
		m.deploy([]fieldSet{fieldSets[m.random.IntN(len(fieldSets))]})
		for range 10 + seed%200 {
			m.step()
		}
	}
}
