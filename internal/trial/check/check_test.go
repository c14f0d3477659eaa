package check

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/maphash"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/trial/counter"
	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

const file = `{"machine": {"module_memory_mib": 1}, "modules": [{"name": "m", "methods": [
 {"name": "book", "state": {"table": "own", "op": "add", "by": "id"}, "calls": [{"to": "m.take"}]},
 {"name": "take", "state": {"table": "stock", "op": "add", "by": "key"}}]}],
"routes": [{"name": "book", "entry": "m.book", "keyed": true}],
"traffic": {"keys": 1, "phases": [{"seconds": 100, "load": 1, "mix": {"book": 1}}]}}`

const s = time.Second

// scene is an honest run that a test then spoils: a and b are answered by version
// 1, c and d by version 2; r is refused, and u unknown, during a fault.
type scene struct {
	route    *workload.Route
	requests map[string]*history.Request
	log      []string
	final    map[Record]int64
	history.Timeline
}

func newScene(t testing.TB) *scene {
	w, err := workload.Parse([]byte(file))
	if err != nil {
		t.Fatal(err)
	}
	x := &scene{route: w.Routes[0], requests: map[string]*history.Request{}, Timeline: history.Timeline{
		Origin: time.Unix(0, 0), End: 100 * s, FirstVersion: 1,
		Rollouts: []history.Rollout{{
			Do: workload.Rollout, Schema: workload.Same, Build: "b2",
			Version: 2, Given: s, Cut: 70 * s, Exit: 72 * s, Returned: 72 * s,
		}},
		Faults:  []history.Fault{{Start: 5 * s, End: 25 * s}},
		CutOffs: []history.CutOff{{Gateway: "cut", PID: 77, Start: 5 * s, End: 25 * s}},
	}}
	x.done("a", 2*s, 1, 1)
	x.add("r", history.Attempt{Sent: 6 * s, Status: 503, Outcome: history.Refused})
	x.add("u", history.Attempt{Sent: 7 * s, Status: 504, Outcome: history.Unknown, Version: 1})
	x.ran("u", "b1", 7*s, "0", "0.0.0")
	x.done("b", 20*s, 1, 3)
	x.done("c", 71*s, 2, 4)
	x.done("d", 80*s, 2, 5)
	x.final = map[Record]int64{{"stock", "0"}: 5, {"own", "a"}: 1, {"own", "r"}: 0, {"own", "u"}: 1}
	return x
}

func (x *scene) add(id string, a history.Attempt) {
	if x.requests[id] == nil {
		x.requests[id] = &history.Request{ID: id, Route: x.route, Due: a.Sent}
	}
	a.Ended = a.Sent + time.Millisecond
	x.requests[id].Attempts = append(x.requests[id].Attempts, a)
}

func (x *scene) done(id string, at time.Duration, version uint64, stock int64) {
	build := fmt.Sprint("b", version)
	want := x.route.Expect(build, 0, id)
	want.Counts[0].Count, want.Counts[1].Count = 1, stock
	body, _ := json.Marshal(workload.Answer{Build: build, Digest: want.Digest, Price: want.Price, Counts: want.Counts})
	x.add(id, history.Attempt{Sent: at, Status: 200, Outcome: history.Done, Version: version, Body: body})
	x.ran(id, build, at, "0", "0.0.0")
}

func (x *scene) ran(id, build string, at time.Duration, paths ...string) {
	for _, path := range paths {
		x.log = append(x.log, fmt.Sprintln(id, path, build, int64(at)))
	}
}

func (x *scene) first(id string) *history.Attempt { return &x.requests[id].Attempts[0] }

func (x *scene) edit(id, from, to string) {
	x.first(id).Body = bytes.Replace(x.first(id).Body, []byte(from), []byte(to), 1)
}

// replay adds a faithful replay of a, which change may spoil.
func (x *scene) replay(change func(*history.Attempt)) {
	a := *x.first("a")
	a.Sent, a.Version, a.Original, a.Probe = 90*s, 0, 1, true
	change(&a)
	x.add("a", a)
}

// evidence passes through a file, as another host's would.
func (x *scene) evidence(t testing.TB, clockError time.Duration, ids ...string) *Evidence {
	c := NewCollector(true, 1)
	for _, id := range ids {
		c.Add(x.requests[id])
	}
	var saved bytes.Buffer
	if err := c.Finish(clockError, nil).Save(&saved); err != nil {
		t.Fatal(err)
	}
	e, err := Load(&saved)
	if err != nil {
		t.Fatal(err)
	}
	return e
}

func (x *scene) judge(t *testing.T, pid int) Violations {
	e, dir := NewEvidence(), t.TempDir()
	e.Merge(x.evidence(t, 0, slices.Sorted(maps.Keys(x.requests))...))
	for record, count := range x.final {
		e.Records[record] = append(e.Records[record], counter.Op{Kind: counter.Read, Count: count, Start: 200 * s, End: 201 * s})
	}
	if err := os.WriteFile(filepath.Join(dir, "log"),
		fmt.Appendf(nil, "audit 1 %d\n%sa torn li", pid, strings.Join(x.log, "")), 0o600); err != nil {
		t.Fatal(err)
	}
	v := Judge(e, &x.Timeline)
	if _, err := v.Audit(dir, e, &x.Timeline); err != nil {
		t.Fatal(err)
	}
	return v
}

func expect(t *testing.T, v Violations, want string) {
	t.Helper()
	if got := strings.Join(slices.Sorted(maps.Keys(v)), "; "); got != want {
		text, _ := json.Marshal(v)
		t.Errorf("want %q to fail, got %s", want, text)
	}
}

func TestEachCheckCanFail(t *testing.T) {
	failed := history.Attempt{Status: 500, Outcome: history.Failed, Version: 1}
	failAt := func(at time.Duration) func(*scene) {
		return func(x *scene) { a := failed; a.Sent = at; x.add("f", a) }
	}
	refuse := func(mayBeShed bool, why string) func(*scene) {
		return func(x *scene) {
			x.add("f", history.Attempt{Sent: 1 * s, Status: 503, Outcome: history.Refused, Body: []byte(why)})
			x.requests["f"].MayBeShed = mayBeShed
		}
	}
	// release deploys version 3 at 90 s, and has a request fail on purpose at a time.
	overtake := func(given time.Duration, said string) func(*scene) {
		return func(x *scene) {
			x.Rollouts = append(x.Rollouts,
				history.Rollout{Do: workload.Rollout, Version: 3, Given: 90 * s, Cut: 91 * s, Returned: 94 * s, Err: said},
				history.Rollout{Do: workload.Rollback, Version: 4, Given: given, Cut: given + s, Returned: given + 2*s})
		}
	}
	const scant = "version 3 serves, but could not be called good: it has answered 0 requests, and 20 are needed to call it good"
	cutAt := func(cut time.Duration, said string) func(*scene) {
		return func(x *scene) {
			x.Rollouts = append(x.Rollouts, history.Rollout{Do: workload.Rollout, Version: 3, Given: 90 * s, Cut: cut, Returned: cut + 60*s, Err: said})
		}
	}
	release := func(do string, undone, fails time.Duration) func(*scene) {
		return func(x *scene) {
			r := history.Rollout{Do: do, Build: "f1", Version: 3, Given: 90 * s, Cut: 92 * s, Returned: 105 * s, Undone: undone}
			if x.Rollouts = append(x.Rollouts, r); undone != 0 {
				x.Rollouts[len(x.Rollouts)-1].Err = "judged bad"
				x.Rollouts = append(x.Rollouts, history.Rollout{Do: history.AutoRollback, Version: 4, Given: undone - s, Cut: undone})
			}
			if fails != 0 {
				x.add("f", history.Attempt{Sent: fails, Status: 500, Outcome: history.Done, Version: 3, Body: []byte(synth.OnPurpose)})
			}
		}
	}
	for name, c := range map[string]struct {
		spoil func(*scene)
		want  string
	}{
		"an honest run":            {func(*scene) {}, ""},
		"a faithful replay":        {func(x *scene) { x.replay(func(*history.Attempt) {}) }, ""},
		"a failure in a fault":     {failAt(54 * s), ""},
		"shed for a crowd":         {refuse(true, "the service is overloaded"), ""},
		"shed out of its turn":     {refuse(false, "the service is overloaded"), NoFailure},
		"unleased in a crowd":      {refuse(true, "this machine has no lease"), NoFailure},
		"a wrong price":            {func(x *scene) { x.edit("a", `"price":`, `"price":1`) }, NeverWrong},
		"a wrong digest":           {func(x *scene) { x.edit("a", `"digest":"`, `"digest":"0`) }, OneVersion},
		"a call on another build":  {func(x *scene) { x.log[1] = "a 0.0.0 b2 1\n" }, OneVersion},
		"the wrong build deployed": {func(x *scene) { x.Rollouts[0].Build = "b3" }, OneVersion},
		"two builds, one version":  {func(x *scene) { x.first("c").Version = 1 }, OneVersion},
		"going back":               {func(x *scene) { x.done("e", 81*s, 1, 6); x.final[Record{"stock", "0"}]++ }, NoGoingBack},
		"a rollback": {func(x *scene) {
			x.Rollouts = append(x.Rollouts, history.Rollout{Do: workload.Rollback, Version: 3, Cut: 81 * s})
			x.done("e", 82*s, 1, 6)
			x.first("e").Version, x.final[Record{"stock", "0"}] = 3, 6
		}, ""},
		"a version never cut to": {func(x *scene) { x.Rollouts = nil }, NeverWrong},
		"a call run twice":       {func(x *scene) { x.ran("a", "b1", 2*s, "0.0.0") }, AtMostOnce},
		"a key run twice": {func(x *scene) {
			x.replay(func(a *history.Attempt) { a.Version, a.Original, a.Sent = 1, 0, 2*s })
		}, AtMostOnce},
		"its own record twice":     {func(x *scene) { x.edit("c", `"count":1`, `"count":2`) }, AtMostOnce + "; " + Linearizable},
		"a call that never ran":    {func(x *scene) { x.log = x.log[1:] }, NeverWrong},
		"a request nobody sent":    {func(x *scene) { x.ran("z", "b1", s, "0") }, NeverWrong},
		"another's counts":         {func(x *scene) { x.edit("a", `"key":"a"`, `"key":"b"`) }, NeverWrong},
		"a 503 that is no refusal": {func(x *scene) { x.first("u").Status = 503 }, NeverWrong},
		"refused, but ran":         {func(x *scene) { x.ran("r", "b1", 6*s, "0") }, NoEffect},
		"refused, but wrote":       {func(x *scene) { x.final[Record{"own", "r"}] = 1 }, Linearizable},
		"done, then unknown": {func(x *scene) {
			x.replay(func(a *history.Attempt) { a.Outcome, a.Status = history.Unknown, 504 })
		}, NoFlip},
		"a replay that differs": {func(x *scene) {
			x.replay(func(a *history.Attempt) { a.Body = append([]byte(" "), a.Body...) })
		}, NoFlip},
		"a lost update":      {func(x *scene) { x.final[Record{"stock", "0"}] = 4 }, Linearizable},
		"an update too many": {func(x *scene) { x.final[Record{"stock", "0"}] = 6 }, Linearizable},
		"counts out of order": {func(x *scene) {
			x.edit("c", `"count":4`, `"count":5`)
			x.edit("d", `"count":5`, `"count":4`)
		}, Linearizable},
		"serving with no lease":    {func(x *scene) { x.first("b").Gateway = "cut" }, LeaseEnds},
		"a failure before a fault": {failAt(4 * s), NoFailure},
		"a failure long after one": {failAt(56 * s), ComesBack},
		"a breaking change":        {func(x *scene) { failAt(70 * s)(x); x.Rollouts[0].Schema = workload.Breaking }, ""},
		"before a breaking cut":    {func(x *scene) { failAt(56 * s)(x); x.Rollouts[0].Schema = workload.Breaking }, ComesBack},
		"strictly in a fault":      {func(x *scene) { failAt(29 * s)(x); x.Strict = true }, ""},
		"strictly after a fault":   {func(x *scene) { failAt(31 * s)(x); x.Strict = true }, ComesBack},
		"strictly a minority":      {func(x *scene) { x.Strict, x.Faults[0].Tolerated = true, true }, NoFailure},
		"a gateway that stays out": {func(x *scene) { x.Unrecovered = []string{"g"} }, ComesBack},
		"a crash":                  {func(x *scene) { x.Crashes = []string{"m"} }, NoFailure},
		"a deploy that fails": {func(x *scene) {
			x.Rollouts = append(x.Rollouts, history.Rollout{Given: 90 * s, Returned: 91 * s, Err: "no"})
		}, NoFailure},
		"a deploy that a rollback overtakes":      {overtake(92*s, "version 3 was overtaken by a rollback, version 4"), ""},
		"one that says so before the rollback":    {overtake(96*s, "version 3 was overtaken by a rollback, version 4"), NoFailure},
		"one that names another rollback":         {overtake(92*s, "version 3 was overtaken by a rollback, version 5"), NoFailure},
		"one that fails otherwise at that moment": {overtake(92*s, "no"), NoFailure},
		"one with no traffic left to judge it by": {cutAt(101*s, scant), ""},
		"one that says so while traffic goes on":  {cutAt(95*s, scant), NoFailure},
		"one that fails otherwise after it":       {cutAt(101*s, "no"), NoFailure},
		"a bad release undone":                    {release(workload.BadRelease, 95*s, 93*s), ""},
		"a bad release that stays":                {release(workload.BadRelease, 0, 93*s), BadIsUndone},
		"failing after its rollback":              {release(workload.BadRelease, 95*s, 97*s), ComesBack},
		"a good release undone":                   {release(workload.Rollout, 95*s, 0), BadIsUndone},
		"a deploy that hangs":                     {func(x *scene) { x.Rollouts[0].Returned = history.Never }, ComesBack},
		"a bad build let through":                 {func(x *scene) { x.Rollouts = append(x.Rollouts, history.Rollout{Do: workload.BadBuild}) }, NeverWrong},
	} {
		t.Run(name, func(t *testing.T) {
			x := newScene(t)
			c.spoil(x)
			expect(t, x.judge(t, 1), c.want)
		})
	}
	t.Run("running with no lease", func(t *testing.T) { expect(t, newScene(t).judge(t, 77), LeaseEnds) })
}

func TestClockErrorExcusesOnlyWhatItCanExplain(t *testing.T) {
	x := newScene(t)
	x.done("new", 3*s, 2, 2)
	x.done("old", 3*s+10*time.Millisecond, 1, 1)
	for clockError, want := range map[time.Duration]string{
		4 * time.Millisecond: NoGoingBack + "; " + Linearizable, 5 * time.Millisecond: "",
	} {
		e := NewEvidence()
		e.Merge(x.evidence(t, clockError, "new"))
		e.Merge(x.evidence(t, clockError, "old"))
		expect(t, Judge(e, &x.Timeline), want)
	}
	e := NewEvidence()
	e.Merge(x.evidence(t, s, "new", "old"))
	expect(t, Judge(e, &x.Timeline), NoGoingBack) // one host needs no allowance
}

func TestALateGeneratorDoesNotCount(t *testing.T) {
	x := newScene(t)
	if why := x.evidence(t, 0, "a").Behind(); why != "" {
		t.Error(why)
	}
	if x.requests["a"].Due -= s; x.evidence(t, 0, "a").Behind() == "" {
		t.Error("a request sent a second late was not noticed")
	}
}

func TestQuantiles(t *testing.T) {
	h := Histogram{notDone: 2}
	for ms := range 998 {
		h.Add(time.Duration(ms+1) * time.Millisecond)
	}
	if p50, p99 := h.Quantile(0.5), h.Quantile(0.99); math.Abs(p50/500-1) > 0.003 || math.Abs(p99/990-1) > 0.003 ||
		!math.IsInf(h.Quantile(0.999), 1) {
		t.Error(p50, p99, h.Quantile(0.999))
	}
}

func FuzzLoad(f *testing.F) {
	var saved bytes.Buffer
	if err := newScene(f).evidence(f, 0, "a", "r", "u").Save(&saved); err != nil {
		f.Fatal(err)
	}
	f.Add(saved.Bytes())
	f.Fuzz(func(_ *testing.T, data []byte) {
		if part, err := Load(bytes.NewReader(data)); err == nil {
			e := NewEvidence()
			e.Merge(part)
			Judge(e, new(history.Timeline))
		}
	})
}

func FuzzAudit(f *testing.F) {
	f.Add("audit 1 7\na 0.1.2 b1 99\n")
	f.Fuzz(func(t *testing.T, log string) {
		a := auditor{Violations: Violations{}, timeline: new(history.Timeline), seed: maphash.MakeSeed()}
		if _ = a.read(strings.NewReader(log)); int64(a.Total()) != a.total {
			t.Errorf("%d runs that nobody asked for gave %d violations", a.total, a.Total())
		}
	})
}
