package decl

import (
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"unicode/utf8"

	"github.com/placewell/placewell/internal/agent/spans"
	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/agent/task"
	"github.com/placewell/placewell/internal/agent/travel"
	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
)

// A counted repeat of so large a class would take milliseconds to compile.
var moduleName = regexp.MustCompile(`^[\pL\pN_-]+$`)

// Program is a checked program. Its slices have the indexes of Description's.
type Program struct {
	Description control.Program
	Modules     []*Module
	Bindings    []Binding
	Routes      []Route
	// Tracer is nil unless the program asks for traces.
	Tracer spans.Tracer
}

// Compile checks and numbers modules. Its error lists every mistake.
func Compile(modules []*Module) (*Program, error) {
	if len(modules) == 0 || slices.Contains(modules, nil) {
		return nil, errors.New("a program needs at least one module, each made by Define")
	}
	tables, err := table.Declared()
	c := compiler{problems: []error{err, travel.Check()}, owners: map[string]string{}, mux: http.NewServeMux()}
	c.Description = control.Program{Protocol: control.Protocol, Release: release.Current, Tables: tables, Code: codeOf(modules)}
	for _, m := range modules {
		c.add(m)
	}
	c.checkAttemptHeaders()
	c.checkFallbacks()
	c.findKeyModules()
	if err := errors.Join(c.problems...); err != nil {
		return nil, err
	}
	return &c.Program, nil
}

// Unbound returns an error that names each declared method that no module binds.
func (p *Program) Unbound() error {
	bound := map[*Method]bool{}
	for _, b := range p.Bindings {
		bound[b.Contract()] = true
	}
	var problems []error
	for _, m := range Declared() {
		if !bound[m] {
			problems = append(problems, NotBound(m))
		}
	}
	return errors.Join(problems...)
}

// NotBound returns the error for a method that no module binds.
func NotBound(m *Method) error {
	if m == nil {
		return errors.New("this contract was not made by placewell.Method")
	}
	if m.IsTask {
		return fmt.Errorf("task %s is not bound: add placewell.BindTask to a module, and that module to the program", m.Name)
	}
	return fmt.Errorf("method %s is not bound: add placewell.Bind to a module, and that module to the program", m.Name)
}

type compiler struct {
	Program
	problems []error
	// owners has the module that took each name.
	owners map[string]string
	mux    *http.ServeMux
}

// checkFallbacks refuses kinds of task that would replace each other without end.
func (c *compiler) checkFallbacks() {
	fallbacks := map[string]string{}
	for _, m := range c.Modules {
		for _, k := range m.Tasks {
			if k.Fallback == nil || fallbacks[k.Name] != "" {
				continue
			}
			last := k.Fallback.Name
			for fallbacks[last] != "" {
				last = fallbacks[last]
			}
			if last == k.Name {
				c.problems = append(c.problems, fmt.Errorf("task %s: its OnGiveUp leads back to itself; use Retries to try it again", k.Name))
			} else {
				fallbacks[k.Name] = k.Fallback.Name
			}
		}
	}
}

func (c *compiler) add(m *Module) {
	if slices.ContainsFunc(c.Modules, func(other *Module) bool { return other.Name == m.Name }) {
		c.problems = append(c.problems, fmt.Errorf("two modules are named %q", m.Name))
		return
	}
	index := len(c.Modules)
	c.Modules = append(c.Modules, m)
	c.Description.Modules = append(c.Description.Modules, m.Module)
	if m.Resumable {
		c.Description.Resumable = append(c.Description.Resumable, index)
	}

	if m.Contained {
		c.Description.Contained = append(c.Description.Contained, index)
	}
	problems := slices.Clone(m.Problems)
	if !moduleName.MatchString(m.Name) || utf8.RuneCountInString(m.Name) > 64 {
		problems = append(problems, errors.New("a name is 1 to 64 letters, digits, '_' and '-'"))
	}
	for _, b := range m.Bindings {
		name := b.Contract().Name
		problems = append(problems, b.problem(), c.claim("method "+name, m))
		c.Bindings = append(c.Bindings, b)
		method := control.Method{Name: name, Module: index}
		if i := slices.IndexFunc(m.Tasks, func(k *task.Kind) bool { return k.Name == name }); i >= 0 {
			method.Timeout, method.Schedule = m.Tasks[i].Timeout, m.Tasks[i].Schedule.Hash()
		}
		c.Description.Methods = append(c.Description.Methods, method)
	}
	for _, r := range m.Routes {
		r.Module = index
		problems = append(problems, c.checkRoute(r.Route))
		c.Routes = append(c.Routes, r)
		c.Description.Routes = append(c.Description.Routes, r.Route)
	}
	if name := m.CallerHeader; name != "" && name != c.Description.CallerHeader {
		problems = append(problems, c.claim("the caller header", m))
		c.Description.CallerHeader = name
	}
	c.Description.CredentialHeaders = append(c.Description.CredentialHeaders, m.CredentialHeaders...)
	c.Description.AttemptHeaders = append(c.Description.AttemptHeaders, m.AttemptHeaders...)
	c.Description.AttemptCookies = append(c.Description.AttemptCookies, m.AttemptCookies...)
	c.Description.TellCauses = c.Description.TellCauses || m.TellCauses
	if m.Tracer != nil && m.Tracer != c.Tracer {
		problems = append(problems, c.claim("the tracer", m))
		c.Tracer, c.Description.Traced = m.Tracer, true
	}
	for _, t := range m.Background {
		if t.Job != "" {
			problems = append(problems, c.claim("job "+t.Job, m))
		}
	}
	for _, err := range problems {
		if err != nil {
			c.problems = append(c.problems, fmt.Errorf("module %q: %w", m.Name, err))
		}
	}
}

func (c *compiler) claim(what string, m *Module) error {
	if owner, taken := c.owners[what]; taken {
		return fmt.Errorf("%s already belongs to module %q", what, owner)
	}
	c.owners[what] = m.Name
	return nil
}

// findKeyModules comes after all modules are added, since a route may name a later one's method.
func (c *compiler) findKeyModules() {
	for i, r := range c.Routes {
		if !r.HasKeyMethod {
			continue
		}
		if r.KeyMethod == nil || r.KeyParam == "" {
			c.problems = append(c.problems, fmt.Errorf("route %q: KeyParamOf needs a contract that Method made, and a name", r.Pattern))
			continue
		}
		described := &c.Description.Routes[i]
		// A test may leave the method out, or bind it to a fake. The route then has no key.
		method := slices.IndexFunc(c.Description.Methods, func(m control.Method) bool { return m.Name == r.KeyMethod.Name })
		if method < 0 || !c.Modules[c.Description.Methods[method].Module].Keyed {
			described.KeyParam = ""
			continue
		}
		described.KeyModule = c.Modules[c.Description.Methods[method].Module].Name
	}
}

// registeredAt matches the part of ServeMux's complaints that points at this file.
var registeredAt = regexp.MustCompile(` \(registered at .*?\)`)

func (c *compiler) checkRoute(r control.Route) (err error) {
	if r.Timeout <= 0 {
		return fmt.Errorf("route %q: its timeout must be positive", r.Pattern)
	}
	// ServeMux reports a bad or conflicting pattern only by panicking.
	defer func() {
		if reason := recover(); reason != nil {
			err = fmt.Errorf("route %q: %s", r.Pattern, registeredAt.ReplaceAllString(fmt.Sprint(reason), ""))
		}
	}()
	c.mux.Handle(r.Pattern, http.NotFoundHandler())
	return nil
}

// checkAttemptHeaders refuses to let a credential change between retries, since any
// caller could then be given another's answer.
func (c *compiler) checkAttemptHeaders() {
	d := &c.Description
	credentials := append([]string{"Authorization", "Proxy-Authorization", "Cookie", "X-Api-Key"}, d.CredentialHeaders...)
	for _, name := range d.AttemptHeaders {
		if slices.Contains(credentials, name) {
			c.problems = append(c.problems, fmt.Errorf("AttemptHeader(%q) names a credential; to let credentials change between retries, use CallerHeader", name))
		}
	}
}
