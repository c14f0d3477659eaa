package replica

import (
	"context"
	"fmt"
	"slices"
)

// CheckLost returns those of the lost members that do not answer. It fails if one has a state.
func (o Operator) CheckLost(ctx context.Context, lost []string) (dead []string, err error) {
	for _, address := range lost {
		if d := o.describe(ctx, address); d.Status.Unreachable {
			dead = append(dead, address)
		} else if d.Status.Applied > 0 {
			return nil, fmt.Errorf("%s is not dead: it answers, and has a state", address)
		}
	}
	return dead, nil
}

// Serves reports whether the group has a leader and a trusted majority, and so needs no recovery.
func (o Operator) Serves(ctx context.Context) bool {
	leader, err := o.leader(ctx)
	untrusted := func(s Status) bool { return !s.Trusted }
	return err == nil && 2*len(slices.DeleteFunc(o.Statuses(ctx), untrusted)) > len(leader.Members)
}

// survivors returns the members that the best disk lists, and the former ones that only others do. The
// operator's list may be older than a replacement, and empty replicas list nobody.
// So it also asks whoever they know or have heard.
// It fails if a replica that was replaced still runs, since the empty ones could follow that,
// and if the best disk may have missed a replacement, whose successor is silent.
func (o Operator) survivors(ctx context.Context, lost []string) (members, former []string, err error) {
	all := o.describeAll(ctx)
	var groups []uint64
	var others []string
	for _, d := range all {
		groups, others = append(groups, d.Status.Group), slices.Concat(others, d.Configured, d.Heard, addresses(d.Status.Members))
	}
	others = slices.DeleteFunc(slices.Compact(sorted(others)), func(a string) bool { return slices.Contains(o.Members, a) })
	described := (Operator{o.Dialer, o.Role, others}).describeAll(ctx)
	for _, d := range described {
		// An address may since have gone to a member of another group.
		if d.Status.Group != 0 && slices.Contains(groups, d.Status.Group) {
			all = append(all, d)
		}
	}
	var best Status
	for _, d := range all {
		if d.Status.Applied > best.Applied {
			best = d.Status
		}
	}
	members = addresses(best.Members)
	for _, d := range all {
		if s := d.Status; s.Applied > 0 && !slices.Contains(members, s.Address) {
			return nil, nil, fmt.Errorf("%s was replaced, and still runs with an old disk; stop it for good, so that the group goes on from %s", s.Address, best.Address)
		}
	}
	if members == nil {
		return o.Members, nil, nil
	}
	former = slices.DeleteFunc(o.listedBeside(all), func(a string) bool { return slices.Contains(members, a) })
	for _, address := range former {
		// One that has become a spare, or has joined another group, has no disk to wait for.
		answers := slices.ContainsFunc(slices.Concat(all, described), func(d description) bool { return d.Status.Address == address && !d.Status.Unreachable })
		if !answers && !slices.Contains(lost, address) {
			return nil, nil, fmt.Errorf("%s does not answer, and may have taken a seat since %s last heard; wait for it, or name it as lost too if it was itself replaced", address, best.Address)
		}
	}
	return members, former, nil
}

// listedBeside returns the members by the lists that may be later than the best disk's: those
// with which the empty replicas were started, and the operator's.
func (o Operator) listedBeside(all []description) []string {
	listed := slices.Clone(o.Members)
	for _, d := range all {
		if d.Status.Applied == 0 {
			listed = append(listed, d.Configured...)
		}
	}
	return listed
}

func addresses(members []Member) (list []string) {
	for _, m := range members {
		list = append(list, m.Address)
	}
	return list
}
