package gateway

import (
	"net/http"
	"slices"

	"github.com/placewell/placewell/internal/cluster/control"
)

// looselyCompared are the headers of which a retry need not repeat every byte.
var looselyCompared = slices.Concat([]string{"User-Agent"}, baggageHeaders, validators)

// headerRoles is what a program declares of its headers, whose names are canonical, and of its cookies.
type headerRoles struct {
	caller         string
	credentials    []string
	perAttempt     []string
	attemptCookies []string
}

func rolesOf(program *control.Program) headerRoles {
	return headerRoles{
		caller:         http.CanonicalHeaderKey(program.CallerHeader),
		credentials:    canonical(program.CredentialHeaders),
		perAttempt:     canonical(program.AttemptHeaders),
		attemptCookies: program.AttemptCookies,
	}
}

func canonical(names []string) []string {
	names = slices.Clone(names)
	for i, name := range names {
		names[i] = http.CanonicalHeaderKey(name)
	}
	return names
}

// compared reports whether a retry must repeat a header or trailer.
func (h *headerRoles) compared(name string) bool {
	return slices.Contains(h.credentials, name) || !isAttemptHeader(name) && !slices.Contains(h.perAttempt, name)
}

// isCredential reports whether a header is known to say who the caller is. A cookie or
// an unknown header may be the same for every client, so neither counts unless it is declared.
// To declare one that may normally change is only to have it compared exactly.
func (h *headerRoles) isCredential(name string) bool {
	return name == "Authorization" || slices.Contains(h.credentials, name) && !isAttemptHeader(name) && !slices.Contains(looselyCompared, name)
}

// comparesCookie reports whether a retry must repeat a cookie.
func (h *headerRoles) comparesCookie(name string) bool {
	return !isAttemptCookie(name) && !slices.Contains(h.attemptCookies, name)
}
