package table_test

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
)

// A deployed is one version, and every policy that it has been sent.
type deployed struct {
	build
	number   uint64
	first    uint64 // the number under which its build was first deployed
	breaking bool   // the operator had to consent to it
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
	previous    *deployed   // the version before green
	blue, green *deployed   // blue is nil once it is gone
	open        []*deployed // the versions that no window's end and no consent has put out of reach
	// allowed has one value for a field, unless its removal has become final or it
	// has just been added. ever has all the values that it has had.
	allowed, ever [3]map[rune][]int
	// undone holds the fields whose version has been rolled back.
	undone map[rune]bool
	// served lists the schemas that have served, without immediate repeats.
	served []fieldSet
	// prompt gives each version its policy at once. Otherwise one may write an old form after the sweep.
	prompt bool
	// wentBack is set once a version has served that does not know the schema before it.
	wentBack bool
	writes   int
	history  []string
}

func (m *chainModel) logf(format string, args ...any) {
	m.history = append(m.history, fmt.Sprintf(format, args...))
}

func (m *chainModel) fatalf(format string, args ...any) {
	m.t.Fatalf("%s\n%s", fmt.Sprintf(format, args...), strings.Join(m.history, "\n"))
}

// deploy cuts to a build, unless the catalog refuses it. A rollback gives the number under which it first served.
func (m *chainModel) deploy(b build, first uint64, consent bool) bool {
	v := &deployed{build: b, number: 1, table: b.declare()}
	if m.green != nil {
		v.number = m.green.number + 1
	}
	v.first = cmp.Or(first, v.number)
	tables := []table.Any{v.table}
	described := must.Get(table.Describe(tables))
	m.drain()
	if v.breaking = m.catalog.Check(described, false) != nil; m.catalog.Admit(v.number, described, consent) != nil {
		return false
	}
	m.logf("version %d, first deployed as %d, is %+v", v.number, v.first, b)
	v.session = table.NewSession(table.Config{Store: m.store, Version: v.number, Tables: tables})
	m.t.Cleanup(v.session.Close)
	m.previous, m.blue, m.green = m.green, m.green, v
	m.sendPolicies()
	if m.blue != nil && v.first < m.blue.first {
		m.catalog.RollBack(v.number)
	}
	m.catalog.Cut(v.number)
	m.sendPolicies()
	if v.breaking {
		m.logf("the operator consents")
		m.open = nil
		m.release()
	}
	if m.blue != nil && b.own != m.blue.own {
		m.wentBack = m.wentBack || v.first < v.number || !slices.ContainsFunc(b.steps, func(s step) bool { return s.from == m.blue.own })
	}
	m.open = m.open[max(0, len(m.open)-7):] // The catalog keeps only so many windows open.
	m.open, m.served = append(m.open, v), slices.Compact(append(m.served, b.own))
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
	m.open = []*deployed{m.green}
	m.release()
}

// release lets the fields that green has removed lose their values. So may those that
// only a deleted down kept, if the operator has consented to that.
func (m *chainModel) release() {
	for _, field := range "PE" {
		unkept := slices.ContainsFunc(m.green.steps, func(s step) bool { return s.hadDown && s.forgetsUp && !s.from.has(field) })
		if !m.green.own.has(field) && (!m.undone[field] || m.green.breaking) || unkept && m.green.breaking {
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

// draw returns a build such as a programmer might make of green's.
func (m *chainModel) draw() build {
	if m.previous != nil && m.random.IntN(5) == 0 {
		return m.previous.build // The last commit is reverted.
	}
	own := fieldSets[m.random.IntN(len(fieldSets))]
	oneWay := m.random.IntN(6) == 0
	next := step{from: m.green.own, oneWay: oneWay, forgetsUp: oneWay || m.random.IntN(4) == 0, forgetsDown: m.random.IntN(4) == 0}
	steps := slices.Concat([]step{next}, m.green.steps[:m.random.IntN(1+len(m.green.steps))])
	if m.random.IntN(5) == 0 {
		steps = steps[1:] // The type is edited in place.
	}
	switch i := slices.IndexFunc(steps, func(s step) bool { return s.from == own }); {
	case i == 0:
		steps = steps[1:]
	case i > 0:
		steps = steps[:i] // a declaration has each schema once
	}
	if len(steps) > 0 && own == m.green.own && oneWay {
		steps[0].hadDown, steps[0].oneWay = steps[0].hadDown || !steps[0].oneWay, true // The way down is deleted.
	}
	return build{own, steps}
}

// change deploys a new build.
func (m *chainModel) change() {
	if b := m.draw(); m.green.bypasses(b.own) || !m.deploy(b, 0, m.random.IntN(2) == 0) {
		return
	}
	for _, field := range m.green.own {
		if delete(m.undone, field); !m.blue.own.has(field) {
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
	if !m.deploy(target.build, target.first, false) {
		if slices.Contains(m.open, target) {
			m.fatalf("version %d is refused within its window", target.number)
		}
		return
	}
	for _, field := range m.blue.own + target.own {
		m.undone[field] = !target.own.has(field) && target.first < m.blue.first
	}
}

// checkWindows requires that each version within its window can read what is written.
func (m *chainModel) checkWindows() {
	for _, v := range m.open {
		ctx := context.WithValue(m.t.Context(), table.SessionKey{}, v.session)
		for key := range m.allowed {
			if err := getters[v.own](ctx, v.table, fmt.Sprint(key)); err != nil {
				m.fatalf("version %d is within its window, and gets: %v", v.number, err)
			}
		}
	}
}

// checkSwept requires that a table with nothing left to sweep holds no removed field,
// unless a change has been undone and its fields are kept.
func (m *chainModel) checkSwept() {
	if len(m.open) > 1 || m.blue != nil || len(m.catalog.Windows())+len(m.catalog.Sweeps(m.green.number)) > 0 || !m.onlyForwards() {
		return
	}
	m.logf("all is swept")
	for _, field := range "PE" {
		for key := range m.allowed {
			if !m.green.own.has(field) && len(m.green.steps) > 0 {
				m.allowed[key][field], m.ever[key][field] = []int{0}, []int{0}
			}
		}
	}
}

// onlyForwards reports whether each version so far converted from the one before, and none made a change twice.
func (m *chainModel) onlyForwards() bool {
	for i := 2; i < len(m.served); i++ {
		if slices.Contains(m.served[:i-1], m.served[i]) && i < len(m.served)-1 {
			return false
		}
	}
	return m.prompt && !m.wentBack
}

// use checks a record as v sees it, and perhaps sets one field, under any policy
// that v has ever had.
func (m *chainModel) use(v *deployed) {
	if m.prompt {
		v.policies = v.policies[len(v.policies)-1:]
	}
	v.session.SetPolicy(v.policies[m.random.IntN(len(v.policies))])
	ctx, key := context.WithValue(m.t.Context(), table.SessionKey{}, v.session), m.random.IntN(len(m.allowed))
	set := rune(v.own[m.random.IntN(len(v.own))])
	m.writes++
	m.logf("version %d sets %c of record %d to %d", v.number, set, key, m.writes)
	before, err := setters[v.own](ctx, v.table, fmt.Sprint(key), set, m.writes)
	if errors.Is(err, table.ErrUnknownSchema) && v == m.blue && m.green.breaking {
		return
	} else if err != nil {
		m.fatalf("%v", err)
	}
	for _, field := range v.own {
		got := int(before.FieldByName(string(field)).Int())
		if !slices.Contains(m.allowed[key][field], got) {
			m.fatalf("%c was %d, and should be among %v", field, got, m.allowed[key][field])
		}
		m.allowed[key][field] = []int{got}
	}
	m.allowed[key][set], m.ever[key][set] = []int{m.writes}, append(m.ever[key][set], m.writes)
	if m.green.breaking {
		m.release()
	}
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
		m.checkSwept()
		m.checkWindows()
	case n < 11 && m.blue != nil:
		m.use(m.blue)
	default:
		m.use(m.green)
	}
}

var chains = flag.Uint64("chains", 1000, "how many chains of schemas to draw")

func TestNoFieldIsLostOverRandomChainsOfSchemas(t *testing.T) {
	for seed := range *chains {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := &chainModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), store: kv.NewMemory(), undone: map[rune]bool{}, prompt: seed%3 == 0}
			for key := range m.allowed {
				m.allowed[key] = map[rune][]int{'N': {0}, 'P': {0}, 'E': {0}}
				m.ever[key] = maps.Clone(m.allowed[key])
			}
			m.deploy(build{own: fieldSets[m.random.IntN(len(fieldSets))]}, 0, false)
			for range 10 + seed%200 {
				m.step()
			}
		})
	}
}
