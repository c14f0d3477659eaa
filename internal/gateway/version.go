package gateway

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/base/redact"
	releases "github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/gateway/overload"
	"github.com/placewell/placewell/internal/route"
)

// version is a release as the gateway serves it.
type version struct {
	number control.Version
	// heir is the latest rollback that has adopted its processes, or 0. The gateway's lock guards it.
	heir     control.Version
	inHeader []string // number, as the values of VersionHeader
	router   Router
	mux      *routeTable
	entries  []*entry
	traced   bool
	// overlaps is set if its processes wait for a claim that is under way.
	overlaps bool
	// tellsCauses is as in control.Program.
	tellsCauses bool
	headers     headerRoles
	settings    *redact.Settings
	// former holds the routes of the version that served when this one was added, if any did.
	former *routeTable
	// formerPatterns is set if some of those routes are gone, and says which are not.
	formerPatterns map[string]bool

	// Gateway.mu guards these.
	inFlight int
	maxHold  time.Duration
	// unrouted counts the requests that former had another route for, by its pattern.
	unrouted map[string]*account
}

// entry is one route of a version.
type entry struct {
	control.Route
	index     int
	wildcards []string
	namesHost bool
	usage     *usage

	// Gateway.mu guards these. Versions share the limiter and total of a pattern, so
	// that a cut forgets neither. Traffic is what no profile has had yet.
	limiter *overload.Limiter
	total   *traffic
	traffic traffic
	account account
}

var wildcard = regexp.MustCompile(`\{([^$.{}]+)(?:\.\.\.)?\}`)

// AddVersion lets the gateway serve a release, once its rights allow. It fails
// if the release's routes are invalid or in conflict.
func (g *Gateway) AddVersion(release *control.Release, router Router) error {
	program := &release.Program
	v := &version{
		number: release.Version, router: router, mux: new(routeTable), traced: program.Traced, tellsCauses: program.TellCauses,
		inHeader: []string{strconv.FormatUint(release.Version, 10)},
		headers:  rolesOf(program), unrouted: map[string]*account{}, overlaps: program.Release > releases.OldestBuild,
	}
	v.settings = redact.ParseSettings(release.Config, program.Settings...)
	for _, r := range program.Routes {
		if err := v.addRoute(r); err != nil {
			return fmt.Errorf("route %q of version %d: %w", r.Pattern, v.number, err)
		}
	}
	v.mux.noteFixedPaths(v.entries)
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.versions[v.number] != nil {
		return fmt.Errorf("the gateway has version %d already", v.number)
	}
	for _, other := range g.versions {
		v.shareRoutes(other)
	}
	for _, old := range append(slices.Clip(g.removed), g.versions[release.Adopts]) {
		if old != nil && cmp.Or(old.heir, old.number) == release.Adopts {
			old.heir = v.number
		}
	}
	if serving := g.versions[g.rights.Load().Newer.Version]; serving != nil {
		v.noteFormer(serving)
	}
	g.versions[v.number] = v
	// If managers that began afresh have used the number again, the former counts are not this version's.
	g.unreported = slices.DeleteFunc(g.unreported, func(old *version) bool { return old.number == v.number })
	g.lastPinned.CompareAndSwap(nil, v)
	g.news.Ring()
	return nil
}

// RemoveVersion forgets a version. Its requests in flight go on.
func (g *Gateway) RemoveVersion(number control.Version) {
	g.mu.Lock()
	defer g.mu.Unlock()
	v := g.versions[number]
	if v == nil {
		return
	}
	if v.inFlight > 0 {
		g.removed = append(g.removed, v)
	}
	g.unreported = append(g.unreported, v)
	delete(g.versions, number)
}

func (v *version) addRoute(r control.Route) (err error) {
	if r.Timeout <= 0 {
		return fmt.Errorf("its timeout is %v", r.Timeout)
	}
	defer func() {
		if p := recover(); p != nil { // the only way in which a ServeMux rejects a pattern
			err = fmt.Errorf("%v", p)
		}
	}()
	e := &entry{Route: r, index: len(v.entries), limiter: new(overload.Limiter), usage: &usage{pattern: r.Pattern}, total: new(traffic)}
	before, _, _ := strings.Cut(r.Pattern, "/")
	e.namesHost = before != "" && before == strings.TrimRight(before, " \t")
	for _, found := range wildcard.FindAllStringSubmatch(r.Pattern, -1) {
		e.wildcards = append(e.wildcards, found[1])
	}
	v.mux.HandleFunc(r.Pattern, func(w http.ResponseWriter, _ *http.Request) { w.(*match).entry = e })
	v.entries = append(v.entries, e)
	return nil
}

func (v *version) noteFormer(serving *version) {
	v.former = serving.mux
	kept := map[string]bool{}
	for _, e := range serving.entries {
		kept[e.Pattern] = false
	}
	for _, e := range v.entries {
		if _, had := kept[e.Pattern]; had {
			kept[e.Pattern] = true
		}
	}
	if slices.Contains(slices.Collect(maps.Values(kept)), false) {
		v.formerPatterns = kept
	}
}

func (v *version) shareRoutes(other *version) {
	entries := map[string]*entry{}
	for _, e := range other.entries {
		entries[e.Pattern] = e
	}
	for _, e := range v.entries {
		if same := entries[e.Pattern]; same != nil {
			e.limiter, e.usage, e.total = same.limiter, same.usage, same.total
		}
	}
}

// target says where a request for the route should enter.
func (e *entry) target(r *http.Request) route.Target {
	t := route.Target{Route: e.index, Method: control.Handler, Module: e.Module, Keyed: e.KeyParam != ""}
	if slices.Contains(e.wildcards, e.KeyParam) {
		t.Key = r.PathValue(e.KeyParam)
	} else if t.Keyed {
		t.Key = r.URL.Query().Get(e.KeyParam)
	}
	return t
}
