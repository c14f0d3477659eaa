package rpc

import (
	"context"
	"errors"

	"github.com/placewell/placewell/internal/base/release"
)

// AskRelease returns the release that a server runs, even if that is refused. It only greets the server,
// and names no cluster, so neither side records anything.
func (d *Dialer) AskRelease(ctx context.Context, address string, target Target) (release.Number, error) {
	target.AnyCluster = true
	conn, err := d.Dial(ctx, address, target)
	if retired, is := errors.AsType[release.MemberError](err); is {
		return retired.Runs, nil
	}
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	return conn.Release(), nil
}

// oldestRelease returns the first that a peer may run.
func oldestRelease(isProcess bool) release.Number {
	if isProcess {
		return release.OldestBuild
	}
	return release.Previous
}
