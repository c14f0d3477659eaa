package enrol

import (
	"context"
	"net"
	"slices"
	"time"
)

// lookUpTime bounds all the look-ups for one question.
const lookUpTime = time.Second

// correctedFor reports whether a credential file's list was changed to lead to some managers. It may know them by other names.
func correctedFor(managers, before, listed []string) bool {
	if slices.Equal(listed, before) {
		return false
	}
	leads := func(before, listed []string) bool {
		return HasMostOf(managers, listed) || 2*(shared(managers, listed)-shared(managers, before)) > len(managers)
	}
	ctx, cancel := context.WithTimeout(context.Background(), lookUpTime)
	defer cancel()
	if leads(before, listed) {
		return true
	}
	listed = namedAs(ctx, managers, listed) // It goes first, since the former names may no longer resolve.
	return leads(namedAs(ctx, managers, before), listed)
}

// namedAs returns a list in which each address that resolves as some manager's does is replaced by that.
func namedAs(ctx context.Context, managers, list []string) []string {
	var own [][]string
	for _, manager := range managers {
		own = append(own, resolve(ctx, manager))
	}
	list = slices.Clone(list)
	for i, address := range list {
		resolved := resolve(ctx, address)
		if at := slices.IndexFunc(own, func(theirs []string) bool { return shared(theirs, resolved) > 0 }); at >= 0 {
			list[i] = managers[at]
		}
	}
	return list
}

// resolve returns nothing for an address that is malformed or unknown.
func resolve(ctx context.Context, address string) (resolved []string) {
	host, port, _ := net.SplitHostPort(address)
	hosts, _ := net.DefaultResolver.LookupHost(ctx, host)
	for _, host := range hosts {
		resolved = append(resolved, net.JoinHostPort(host, port))
	}
	return resolved
}
