package control

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/placewell/placewell/internal/cluster/schema"
)

// CheckAgainst returns an error if p, which is running, declares anything else than
// deployed did. The deploy's checks, the plan and the gateways all rest on deployed.
func (p *Program) CheckAgainst(deployed *Program) error {
	for _, part := range []struct {
		name string
		same bool
	}{
		{"modules, methods or routes", sameList(p.Modules, deployed.Modules) && sameList(p.Methods, deployed.Methods) && sameList(p.Routes, deployed.Routes)},
		{"resumable modules", slices.Equal(p.Resumable, deployed.Resumable)},
		{"tables or schemas", slices.EqualFunc(p.Tables, deployed.Tables, schema.Table.Equal)},
		{"headers of callers, credentials or attempts", p.CallerHeader == deployed.CallerHeader &&
			slices.Equal(p.CredentialHeaders, deployed.CredentialHeaders) && slices.Equal(p.AttemptHeaders, deployed.AttemptHeaders)},
		{"cookies of attempts", slices.Equal(p.AttemptCookies, deployed.AttemptCookies)},
		{"rules for telling clients the causes of failures", p.TellCauses == deployed.TellCauses},
	} {
		if !part.same {
			return fmt.Errorf("the program declares other %s than when it was deployed; they must be the same, and in the same order, in every run", part.name)
		}
	}
	return nil
}

func sameList[T any](a, b []T) bool { return len(a)+len(b) == 0 || reflect.DeepEqual(a, b) }
