package settings

import (
	"fmt"
	"math/big"
	"net/netip"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
)

type tariff struct {
	Discounts map[string]int
	Regional  struct{ Discounts map[string]int }
	Tiers     []struct{ Name string }
	Limit     big.Rat
	Ratio     float64
}

func (t *tariff) Defaults() {
	t.Discounts, t.Regional.Discounts = map[string]int{"launch": 50}, map[string]int{"north": 1}
	t.Tiers = []struct{ Name string }{{"gold"}}
}

func takes[C any]() []*decl.Module {
	return []*decl.Module{{Module: control.Module{Name: "m"}, NewConfig: func() any { return new(C) }}}
}

func TestAModuleGetsWhatTheFileSaysOrTheFileIsRefused(t *testing.T) {
	for line, want := range map[string]string{
		`discounts = {}`:                       "map[] map[north:1] 0.00",
		`discounts = {autumn = 5}`:             "map[autumn:5] map[north:1] 0.00",
		`discounts.autumn = 5`:                 "map[autumn:5 launch:50] map[north:1] 0.00",
		"[m.discounts]\nautumn = 5":            "map[autumn:5 launch:50] map[north:1] 0.00",
		`regional = {discounts = {south = 2}}`: "map[launch:50] map[south:2] 0.00",
		`limit = 12.34`:                        "map[launch:50] map[north:1] 12.34",
		`ratio = 3.14159265358979323846`:       "map[launch:50] map[north:1] 0.00",
		`limit = 12345678901234567.89`:         "put it in quotes",
		`tiers = {name = "bronze"}`:            "must be a list",
	} {
		values, err := Parse([]byte("[m]\n"+line), takes[tariff]())
		got := fmt.Sprint(err)
		if err == nil {
			c := must.Get(values.For(0)).(*tariff)
			got = fmt.Sprintf("%v %v %s", c.Discounts, c.Regional.Discounts, c.Limit.FloatString(2))
		}
		if !strings.Contains(got, want) {
			t.Errorf("%s gave %s", line, got)
		}
	}
}

func TestSettingsCannotBeTakenAsAPointer(t *testing.T) {
	if _, err := Parse(nil, takes[*tariff]()); err == nil || !strings.Contains(err.Error(), "not as a pointer") {
		t.Errorf("got %v", err)
	}
}

type tenants struct {
	Tenants map[string]struct{ Discounts map[string]int }
}

func (t *tenants) Defaults() {
	t.Tenants = map[string]struct{ Discounts map[string]int }{"acme": {map[string]int{"launch": 50}}}
}

func TestBracesReplaceAMapWithinAMapsEntry(t *testing.T) {
	values := must.Get(Parse([]byte("[m.tenants.acme]\ndiscounts = {autumn = 5}"), takes[tenants]()))
	if got := fmt.Sprint(must.Get(values.For(0))); got != "&{map[acme:{map[autumn:5]}]}" {
		t.Error(got)
	}
}

type zones struct {
	ByNumber  map[int]map[string]int
	ByAddress map[netip.Addr]struct{ Discounts map[string]int }
	Loose     any
}

func (z *zones) Defaults() {
	z.ByNumber = map[int]map[string]int{1: {"launch": 50}}
	z.ByAddress = map[netip.Addr]struct{ Discounts map[string]int }{netip.IPv6Loopback(): {map[string]int{"launch": 50}}}
	z.Loose = map[string]any{"inner": map[string]any{"launch": 50}}
}

func TestBracesReplaceAMapWhereverItLies(t *testing.T) {
	for _, file := range []string{
		"[m.bynumber]\n1 = {autumn = 5}",
		"[m.byaddress.'::1']\ndiscounts = {autumn = 5}",
		"[m.loose]\ninner = {autumn = 5}",
		"[m]\nloose = {autumn = 5}",
		"m = {bynumber.1.autumn = 5}",
	} {
		got := fmt.Sprint(must.Get(must.Get(Parse([]byte(file), takes[zones]())).For(0)))
		if !strings.Contains(got, "map[autumn:5]") || strings.Count(got, "launch") != 2 {
			t.Errorf("%q gave %s", file, got)
		}
	}
}
