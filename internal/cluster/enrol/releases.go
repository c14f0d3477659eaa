package enrol

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/fanout"
	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// greetingTime is the most that silent managers delay a member's start.
	greetingTime = 2 * time.Second
	// managerStartTime lets a host restart its manager and its other servers together.
	managerStartTime = 5 * time.Second
)

// CheckManagersAreUpgraded refuses to start a member while managers answer, and all of those run an earlier release.
// Only a manager knows the cluster's builds, so only a manager can tell whether the upgrade may begin. It writes nothing.
func (m Member) CheckManagersAreUpgraded(ctx context.Context, anonymous *pki.Credential) error {
	dialer, deadline := &rpc.Dialer{Credential: anonymous, From: m.From}, time.Now().Add(managerStartTime)
	for {
		earlier := earlierManagers(ctx, dialer, m.Managers())
		if len(earlier) == 0 {
			return nil
		}
		if time.Now().Before(deadline) && sleep.For(ctx, managerStartTime/20) {
			continue
		}
		address := slices.Min(slices.Collect(maps.Keys(earlier)))
		if runs := earlier[address]; runs < release.Previous {
			return release.MemberError{Name: "the manager " + address, Runs: runs}
		}
		return fmt.Errorf("the manager %s runs %s, and none runs %s; upgrade the managers first, since they check that the program's builds can go on running",
			address, release.Previous, release.Current)
	}
}

// earlierManagers returns the release of each manager that answers, or nil as soon as one runs this release.
func earlierManagers(ctx context.Context, dialer *rpc.Dialer, managers []string) map[string]release.Number {
	ctx, cancel := context.WithTimeout(ctx, greetingTime)
	defer cancel()
	answers := fanout.Answers(managers, func(address string) (release.Number, error) {
		runs, err := dialer.AskRelease(ctx, address, rpc.Target{Role: pki.Manager, Service: service})
		if err == nil && runs >= release.Current {
			cancel()
		}
		return runs, err
	})
	for _, runs := range answers {
		if runs >= release.Current {
			return nil
		}
	}
	return answers
}
