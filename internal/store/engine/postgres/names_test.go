package postgres

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/localpg"
)

// primaryWith returns a primary with the given synchronous_standby_names, once the named standbys follow it.
func primaryWith(t *testing.T, setting string, names ...string) (primary *localpg.Server, standbys []*localpg.Server) {
	primary = newPrimary(t)
	for _, name := range names {
		standbys = append(standbys, started(primary.NewFollower(name))(t))
	}
	must.Pass(t, errors.Join(primary.Set("synchronous_standby_names", setting), primary.Await(fmt.Sprintf(
		"SELECT count(*) = %d FROM pg_stat_replication WHERE sync_state <> 'async' AND replay_lsn IS NOT NULL AND state = 'streaming'", len(names)))))
	return primary, standbys
}

func readingOf(t *testing.T, e *Engine) (reading engine.Reading) {
	must.Pass(t, e.View(t.Context(), func(r engine.Reader) error {
		_, err := counterIn(r)
		reading = r.(engine.ClockReader).Clock()
		return err
	}))
	return reading
}

func TestTheSynchronousStandbysMustBeWellDefined(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		setting         string
		names, recorded []string
		refusal         string
	}{
		{"*", []string{""}, nil, ""},
		{"b, a", []string{"a", "b"}, []string{"b"}, ""},
		{"ANY 2 (a, b)", []string{"b", "a"}, []string{"a", "b"}, ""},
		{"ANY 1 (a, b)", []string{"a", "b"}, nil, "write FIRST in place of ANY"},
		{"*", []string{"", ""}, nil, "a cluster_name of its own"},
		{"a", []string{"a", "A"}, nil, "a cluster_name of its own"},
	} {
		t.Run(fmt.Sprintf("%s of %q", test.setting, test.names), func(t *testing.T) {
			t.Parallel()
			primary, _ := primaryWith(t, test.setting, test.names...)
			e := open(t, primary.URL(primary.Address), false)
			if test.refusal != "" {
				wantRefusal(t, e, test.refusal)
			} else if got := readingOf(t, e).Replication; !slices.Equal(got.Standbys, test.recorded) || got.Nameless != (test.recorded == nil) {
				t.Errorf("the reading has %+v", got)
			}
		})
	}
}

// Debian gives every server the same cluster_name, which a standby then uses as its name.
func TestAStandbyWithThePrimarysNameHasNone(t *testing.T) {
	standby := report{Name: "15/main"}
	if got := distinctName(standby, []report{standby}, "15/main"); got != "" {
		t.Errorf("its name is %q", got)
	}
}

func TestAPromotedStandbyKnowsTheNameThatItsPrimarySaw(t *testing.T) {
	t.Parallel()
	for setting, want := range map[string]string{"": "plain", "application_name=other": "other", "application_name = 'two words'": "two words"} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			primary, standbys := primaryWith(t, "*", "plain")
			standby := standbys[0]
			if setting != "" { // The standby then connects again, under its new name.
				var statement string
				must.Pass(t, standby.Scan("SELECT format('ALTER SYSTEM SET primary_conninfo = %L', current_setting('primary_conninfo') || $$ "+setting+"$$)", &statement))
				must.Pass(t, errors.Join(standby.Exec(statement), standby.Exec("SELECT pg_reload_conf()")))
			}
			must.Pass(t, primary.Await("SELECT count(*) = 1 AND bool_and(sync_state = 'sync' AND replay_lsn IS NOT NULL AND application_name = '"+want+"') FROM pg_stat_replication"))
			before := readingOf(t, open(t, primary.URL(primary.Address), false))
			primary.Crash()
			started(standby.Promote())(t)
			after := readingOf(t, open(t, standby.URL(standby.Address), false))
			if !slices.Equal(before.Replication.Standbys, []string{want}) || after.Replication.Primary != want {
				t.Errorf("the primary saw %q, and the standby calls itself %q", before.Replication.Standbys, after.Replication.Primary)
			}
			if after.Replication.Timeline <= before.Replication.Timeline || after.Cluster != before.Cluster || after.Cluster == 0 {
				t.Errorf("the promotion led from %+v to %+v", before, after)
			}
		})
	}
}

func TestACommitIsNotConfirmedByAnotherStandbyThanItBeganWith(t *testing.T) {
	t.Parallel()
	primary, standbys := primaryWith(t, "near, far", "near", "far")
	e := open(t, primary.URL(primary.Address), false)
	must.Pass(t, increment(t.Context(), e))
	silence(t, standbys[0])
	ended := stuckWrite(t, e, primary)
	must.Pass(t, primary.Set("synchronous_standby_names", "far"))
	if err := <-ended; !errors.Is(err, outcome.ErrUnknown) {
		t.Errorf("a write that the recorded standby lacks gave %v", err)
	}
}
