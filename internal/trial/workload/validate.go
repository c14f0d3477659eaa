package workload

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
)

// The limits of the format.
const (
	maxSeconds = 7 * 24 * 3600
	maxPayload = 1 << 30
	maxKeys    = 1 << 53
	// MaxCalls bounds the calls that one request can make.
	MaxCalls = 1_000_000
)

var (
	moduleName = regexp.MustCompile(`^[a-z0-9_]{1,64}$`)
	otherName  = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]{0,63}$`)
)

// check validates the file and fills in the fields that are derived from it.
func (w *Workload) check() error {
	w.Machine.Cores = cmp.Or(w.Machine.Cores, 1)
	for _, step := range []func() error{w.checkModules, w.link, w.checkTraffic, w.checkEvents} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (w *Workload) checkModules() error {
	switch {
	case len(w.Modules) == 0:
		return errors.New("modules is missing or empty")
	case w.Machine.ModuleMemoryMiB <= 0:
		return errors.New("machine.module_memory_mib must be given, and above 0")
	case w.Machine.Cores < 1:
		return errors.New("machine.cores must be at least 1")
	}
	seen := map[string]bool{}
	for i, m := range w.Modules {
		if m == nil || !moduleName.MatchString(m.Name) {
			return fmt.Errorf("modules[%d] needs a name of 1 to 64 lower-case letters, digits and _", i)
		}
		if seen[m.Name] {
			return fmt.Errorf("two modules are named %s", m.Name)
		}
		seen[m.Name] = true
		if err := w.checkModule(m); err != nil {
			return fmt.Errorf("module %s: %w", m.Name, err)
		}
	}
	return nil
}

func (w *Workload) checkModule(m *Module) error {
	if m.MemoryMiB > w.Machine.ModuleMemoryMiB {
		return fmt.Errorf("its %v MiB fit no machine, which has %v", m.MemoryMiB, w.Machine.ModuleMemoryMiB)
	}
	if m.MaxShare != nil && (*m.MaxShare < 0 || *m.MaxShare > 1) {
		return within("max_share", *m.MaxShare, 0, 1)
	}
	if err := cmp.Or(within("memory_mib", m.MemoryMiB, 0, 1<<30), within("start_ms", m.StartMS, 0, maxSeconds*1000)); err != nil {
		return err
	}
	for i, f := range m.Methods {
		if f == nil {
			return fmt.Errorf("methods[%d] is null", i)
		}
		if err := w.checkMethod(f); err != nil {
			return fmt.Errorf("method %q: %w", f.Name, err)
		}
		f.Module, f.FullName, f.Index = m, m.Name+"."+f.Name, len(w.Methods)
		w.Methods = append(w.Methods, f)
	}
	return nil
}

func (w *Workload) checkMethod(f *Method) error {
	err := cmp.Or(
		named("name", f.Name),
		within("cpu_us", f.CPUMicros, 0, 1e9),
		within("wait_ms", f.WaitMS, 0, 3600*1000), within("miss_ms", f.MissMS, 0, 3600*1000),
		within("request_bytes", f.RequestBytes, 0, maxPayload),
		within("response_bytes", f.ResponseBytes, 0, maxPayload),
	)
	if s := f.State; s != nil {
		err = cmp.Or(err, w.addState(s))
	}
	for i, c := range f.Calls {
		if c == nil {
			return fmt.Errorf("calls[%d] is null", i)
		}
		c.Times, c.Percent = *cmp.Or(c.GivenTimes, new(1)), *cmp.Or(c.GivenPercent, new(100))
		err = cmp.Or(err, within("times", c.Times, 0, MaxCalls), within("percent", c.Percent, 0, 100))
	}
	return err
}

// link resolves the names in calls and routes, and rejects cycles.
func (w *Workload) link() error {
	g := graph{methods: map[string]*Method{}, sizes: map[*Method]size{}}
	for _, f := range w.Methods {
		if g.methods[f.FullName] != nil {
			return fmt.Errorf("two methods are named %s", f.FullName)
		}
		g.methods[f.FullName] = f
	}
	for _, f := range w.Methods {
		if _, err := g.measure(f, nil); err != nil {
			return err
		}
	}
	if len(w.Routes) == 0 {
		return errors.New("routes is missing or empty")
	}
	for i, r := range w.Routes {
		if r == nil {
			return fmt.Errorf("routes[%d] is null", i)
		}
		if err := named("name", r.Name); err != nil {
			return fmt.Errorf("routes[%d]: %w", i, err)
		}
		if w.Route(r.Name) != r {
			return fmt.Errorf("two routes are named %s", r.Name)
		}
		if r.Method = g.methods[r.Entry]; r.Method == nil {
			return fmt.Errorf("route %s enters at %q, but there is no such method", r.Name, r.Entry)
		}
		if r.Priority != "" && r.Priority != Critical && r.Priority != Sheddable {
			return fmt.Errorf("route %s has the priority %q, which is neither %s nor %s", r.Name, r.Priority, Critical, Sheddable)
		}
		r.Index, r.Wait = i, Millis(min(g.sizes[r.Method].waitMS, float64(24*time.Hour/time.Millisecond)))
	}
	return nil
}

// addState checks an operation, and lists its table.
func (w *Workload) addState(s *State) error {
	counts := s.Op == "give" || s.Op == "most"
	if !slices.Contains(w.Tables, s.Table) {
		w.Tables = append(w.Tables, s.Table)
		if counts {
			w.Counters = append(w.Counters, s.Table)
		}
	}
	switch err := cmp.Or(named("state.table", s.Table), oneOf("state.op", s.Op, "read", "add", "put", "recent", "give", "most"), oneOf("state.by", s.By, "key", "id")); {
	case err != nil:
		return err
	case counts != slices.Contains(w.Counters, s.Table):
		return fmt.Errorf("%s cannot have both give or most, and another state.op", s.Table)
	case s.Op == "put" && s.By != "id":
		return errors.New("a put sets its count to 1, so it must be by id")
	case s.Op == "recent" && (s.By != "key" || w.MaxAgeS[s.Table] < 1):
		return fmt.Errorf("a recent read must be by key, and max_age_s must give %s at least 1", s.Table)
	case s.Op == "recent":
		s.MaxAge = Seconds(w.MaxAgeS[s.Table])
	}
	return nil
}

type graph struct {
	methods map[string]*Method
	sizes   map[*Method]size
}

// size is the most that one run of a method can do, its calls included.
type size struct{ calls, waitMS float64 }

func (g graph) measure(f *Method, above []string) (size, error) {
	if s, ok := g.sizes[f]; ok {
		return s, nil
	}
	if i := slices.Index(above, f.FullName); i >= 0 {
		return size{}, fmt.Errorf("methods form a cycle: %s calls %s", strings.Join(above[i:], " calls "), f.FullName)
	}
	total := size{waitMS: f.WaitMS + f.MissMS}
	for _, c := range f.Calls {
		if c.Method = g.methods[c.To]; c.Method == nil {
			return size{}, fmt.Errorf("%s calls %q, but there is no such method", f.FullName, c.To)
		}
		s, err := g.measure(c.Method, append(above, f.FullName))
		if err != nil {
			return size{}, err
		}
		total.calls += float64(c.Times) * (1 + s.calls) * float64(c.Percent) / 100
		if c.Parallel {
			total.waitMS += s.waitMS
		} else {
			total.waitMS += float64(c.Times) * s.waitMS
		}
	}
	if total.calls > MaxCalls {
		return size{}, fmt.Errorf("%s makes %.0f calls; the limit is %d", f.FullName, total.calls, MaxCalls)
	}
	g.sizes[f] = total
	return total, nil
}

func (w *Workload) checkTraffic() error {
	t := w.Traffic
	if len(t.Phases) == 0 {
		return errors.New("traffic.phases is missing or empty")
	}
	if err := cmp.Or(
		within("traffic.peak_per_machine", t.PeakPerMachine, 0, 1e9),
		within("traffic.keys", t.Keys, 1, maxKeys),
		within("traffic.customers", t.Customers, 0, maxKeys),
		within("traffic.zipf", t.Zipf, 0, 100),
	); err != nil {
		return err
	}
	for i, p := range t.Phases {
		if err := w.checkPhase(p); err != nil {
			return fmt.Errorf("traffic.phases[%d]: %w", i, err)
		}
	}
	return nil
}

func (w *Workload) checkPhase(p Phase) error {
	var sum float64
	for _, name := range slices.Sorted(maps.Keys(p.Mix)) {
		if w.Route(name) == nil {
			return fmt.Errorf("mix names %q, but there is no such route", name)
		}
		if err := within("mix."+name, p.Mix[name], 0, 1e12); err != nil {
			return err
		}
		sum += p.Mix[name]
	}
	if p.Load > 0 && sum == 0 {
		return errors.New("mix gives no route a weight")
	}
	return cmp.Or(
		within("seconds", p.Seconds, 0.001, maxSeconds),
		within("load", p.Load, 0, 1e6),
		within("hot_offset", p.HotOffset, -maxKeys, maxKeys),
		w.checkCrowd(p),
	)
}

func within[N int | int64 | float64](field string, v, lo, hi N) error {
	if v < lo || v > hi {
		return fmt.Errorf("%s is %v, but must be from %v to %v", field, v, lo, hi)
	}
	return nil
}

func oneOf(field, v string, allowed ...string) error {
	if !slices.Contains(allowed, v) {
		return fmt.Errorf("%s is %q, but must be one of %s", field, v, strings.Join(allowed, ", "))
	}
	return nil
}

func named(field, v string) error {
	if !otherName.MatchString(v) {
		return fmt.Errorf("%s is %q, but must be 1 to 64 letters, digits, _, . and -", field, v)
	}
	return nil
}
