package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/replica/statedb"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const pollEvery = 50 * time.Millisecond

// askLimit is how long a member has to answer an operator. Only tests change it.
var askLimit = 2 * time.Second

// ErrBootstrapped is returned by Bootstrap and Restore if the group exists already.
var ErrBootstrapped = errors.New("the group exists already")

// Operator sends an operator's commands to a group. Each waits for its effect
// until its context ends, and then says what it was waiting for.
type Operator struct {
	Dialer  *rpc.Dialer
	Role    pki.Role // of the members
	Members []string
}

// on runs f on a connection to the member that is named address.
func (o Operator) on(ctx context.Context, address string, f func(*rpc.Conn) error) error {
	return o.at(ctx, address, true, f)
}

// at runs f on a connection to address. Unless byName is set, any member may answer there.
func (o Operator) at(ctx context.Context, address string, byName bool, f func(*rpc.Conn) error) error {
	conn, err := o.Dialer.Dial(ctx, address, rpc.Target{Role: o.Role, Service: operatorService, ByName: byName})
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := f(conn); err != nil {
		return fmt.Errorf("%s: %w", address, err)
	}
	return nil
}

// describe asks a member. If it does not answer, its status is Unreachable.
func (o Operator) describe(ctx context.Context, address string) (d description) {
	o.Dialer.LookUp(ctx, address)
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	// A shard's servers come from its map, which has their names. An operator may know a manager by an alias.
	byName := o.Role == pki.Store && slices.Contains(o.Members, address)
	if err := o.at(ctx, address, byName, func(conn *rpc.Conn) (err error) {
		d, err = opDescribe.Call(ctx, conn, struct{}{})
		return err
	}); err != nil {
		return description{Status: Status{Address: address, Unreachable: true, Waiting: "no answer: " + err.Error()}}
	}
	return d
}

func (o Operator) describeAll(ctx context.Context) []description {
	all := make([]description, len(o.Members))
	var asking sync.WaitGroup
	for i, address := range o.Members {
		asking.Go(func() { all[i] = o.describe(ctx, address) })
	}
	asking.Wait()
	return all
}

// Statuses asks every member; one that does not answer is Unreachable.
func (o Operator) Statuses(ctx context.Context) (statuses []Status) {
	for _, d := range o.describeAll(ctx) {
		statuses = append(statuses, d.Status)
	}
	return statuses
}

// retry runs try until it returns anything but a refusal.
func retry(ctx context.Context, try func() error) error {
	for err := try(); ; {
		if !errors.Is(err, outcome.ErrRefused) {
			return err
		}
		if !sleep.For(ctx, pollEvery) {
			return fmt.Errorf("%w: %s", context.Cause(ctx), strings.TrimPrefix(err.Error(), "refused: "))
		}
		// A try that ran out of time does not know what the wait is for.
		if next := try(); !ended(ctx) || !errors.Is(next, outcome.ErrRefused) {
			err = next
		}
	}
}

// ended also looks at the clock, since a dial fails at ctx's deadline, which is before ctx knows of it.
func ended(ctx context.Context) bool {
	deadline, ok := ctx.Deadline()
	return ctx.Err() != nil || ok && time.Until(deadline) <= 0
}

// leader returns the status of the leader, or a refusal that says why there is none.
func (o Operator) leader(ctx context.Context) (Status, error) {
	var leader Status
	var reasons []string
	statuses := o.Statuses(ctx)
	for _, s := range statuses {
		if !s.Leading && s.Leader != "" && !slices.Contains(o.Members, s.Leader) {
			s = o.describe(ctx, s.Leader).Status
		}
		if s.Leading && s.Term > leader.Term {
			leader = s
		}
		reasons = append(reasons, s.Address+": "+s.Waiting)
	}
	if !leader.Leading {
		return leader, outcome.Refused("no leader (%s)", strings.Join(reasons, "; "))
	}
	return leader, nil
}

// AwaitHealthy waits for a leader, and for the given members to be healthy.
// Call it between the restarts of two members, or the group may lose its majority.
func (o Operator) AwaitHealthy(ctx context.Context, addresses ...string) error {
	return retry(ctx, func() error { return o.checkHealth(ctx, addresses, "") })
}

// checkHealth refuses unless there is a leader, and each of the members is healthy or is waiting only for what is excused.
func (o Operator) checkHealth(ctx context.Context, addresses []string, excused string) error {
	// The leader alone will not do: it may remember a former incarnation.
	for _, s := range (Operator{o.Dialer, o.Role, addresses}).Statuses(ctx) {
		if !s.Healthy() && s.Waiting != excused {
			return outcome.Refused("%s is not healthy: %s", s.Address, s.Waiting)
		}
	}
	leader, err := o.leader(ctx)
	for _, m := range leader.Members {
		if (!m.Trusted || m.Waiting != "" && m.Waiting != excused) && slices.Contains(addresses, m.Address) {
			return outcome.Refused("%s has not caught up", m.Address)
		}
	}
	return err
}

// Bootstrap founds a group. Every member must be running and empty, with the
// same Config.Members. It returns once one leads and all are healthy.
func Bootstrap(ctx context.Context, dialer *rpc.Dialer, role pki.Role, members []string) error {
	return Operator{dialer, role, members}.found(ctx, founding{}, nil, true)
}

// Found is Bootstrap, with a command that is applied before any other.
func (o Operator) Found(ctx context.Context, first []byte) error {
	return o.found(ctx, founding{First: first}, nil, true)
}

// Restore founds a group, like Bootstrap, with the state in a backup. If first
// is not nil, it is applied as a command before any other.
func (o Operator) Restore(ctx context.Context, backup io.Reader, first []byte) error {
	if backup == nil {
		return errors.New("no backup to restore")
	}
	return o.found(ctx, founding{Anew: true, First: first}, backup, true)
}

// Form is Bootstrap for members that may have been started with another list or none, as spares are.
// The caller must be the only source of lists, or two groups could claim one member.
func (o Operator) Form(ctx context.Context) error { return o.found(ctx, founding{}, nil, false) }

// FormFrom is Form, with the state in a backup, which may be nil. Like Restore, it takes
// members that hold nothing even if a replaced replica has given them seats in their former group.
func (o Operator) FormFrom(ctx context.Context, backup io.Reader) error {
	return o.found(ctx, founding{Anew: true}, backup, false)
}

// AwaitEmpty waits until every member runs, and fails unless Bootstrap can found their group.
func (o Operator) AwaitEmpty(ctx context.Context) error { return o.awaitEmpty(ctx, true, false) }

func (o Operator) awaitEmpty(ctx context.Context, listed, anew bool) error {
	if err := consensus.CheckAddresses(o.Members); err != nil {
		return err
	}
	members := sorted(o.Members)
	return retry(ctx, func() (waiting error) {
		for _, d := range o.describeAll(ctx) {
			switch {
			case d.Status.Unreachable:
				waiting = outcome.Refused("every member must be running, and %s gave %s", d.Status.Address, d.Status.Waiting)
			case d.Status.Bootstrapped && (!anew || !d.Status.Unclaimed()):
				return fmt.Errorf("%w: %s belongs to it", ErrBootstrapped, d.Status.Address)
			case listed && !slices.Equal(d.Configured, members):
				return fmt.Errorf("%s was started with the members %v, not %v", d.Status.Address, d.Configured, members)
			}
		}
		return waiting
	})
}

func (o Operator) found(ctx context.Context, f founding, backup io.Reader, listed bool) error {
	if err := o.awaitEmpty(ctx, listed, f.Anew); err != nil {
		return err
	}
	members := sorted(o.Members)
	f.Restore, f.Members = backup != nil, members
	// Always the same member founds, so two attempts at once cannot make two groups.
	if err := o.on(ctx, members[0], func(conn *rpc.Conn) error {
		stream, err := opFound.Open(ctx, conn, f)
		if err != nil {
			return err
		}
		defer stream.Close()
		if backup != nil {
			if _, err := io.Copy(stream, backup); err != nil && !errors.Is(err, io.ErrClosedPipe) {
				return err
			}
		}
		_ = stream.CloseWrite() // Result gives any failure
		_, err = stream.Result()
		return err
	}); err != nil {
		return err
	}
	return o.AwaitHealthy(ctx, members...)
}

// Recover ends the wait of a group that has no trusted majority, by going on
// without the lost members. Those that do not answer must be a minority; the
// rest must have been started again empty. Commits that only they held are lost.
func (o Operator) Recover(ctx context.Context, lost []string) error {
	dead, err := o.CheckLost(ctx, lost)
	if err != nil {
		return err
	}
	members, former, err := o.survivors(ctx, lost)
	if err != nil {
		return err
	}
	dead = slices.DeleteFunc(dead, func(a string) bool { return slices.Contains(former, a) })
	o.Members = slices.DeleteFunc(slices.Clone(members), func(a string) bool { return slices.Contains(dead, a) })
	return retry(ctx, func() error {
		// A member that lags may not know who the members are, so only the
		// verdict of the one that is furthest on counts.
		var verdict error
		var furthest uint64
		var trusted int
		for _, s := range o.Statuses(ctx) {
			if s.Trusted {
				trusted++
			}
			if err := o.on(ctx, s.Address, func(conn *rpc.Conn) error {
				_, err := opRecover.Call(ctx, conn, dead)
				return err
			}); s.Applied >= furthest {
				verdict, furthest = err, s.Applied
			}
		}
		if verdict != nil {
			return verdict
		}
		// The survivor may not have noticed yet that it leads nobody.
		leader, err := o.leader(ctx)
		if err == nil && 2*trusted < len(leader.Members) {
			return outcome.Refused("only %d of %d members are trusted", trusted, len(leader.Members))
		}
		return err
	})
}

// Backup writes the state as of some moment after the call, and checks it on the way.
func (o Operator) Backup(ctx context.Context, w io.Writer) error {
	var leader Status
	if err := retry(ctx, func() (err error) { leader, err = o.leader(ctx); return err }); err != nil {
		return err
	}
	return o.copyFrom(ctx, leader.Address, true, w)
}

// Salvage is Backup from one member of a group that can have no leader. It may
// lack commits.
func (o Operator) Salvage(ctx context.Context, address string, w io.Writer) error {
	return o.copyFrom(ctx, address, false, w)
}

func (o Operator) copyFrom(ctx context.Context, address string, current bool, w io.Writer) error {
	return o.at(ctx, address, current, func(conn *rpc.Conn) error {
		stream, err := opBackup.Open(ctx, conn, current)
		if err != nil {
			return err
		}
		defer stream.Close()
		_, err = statedb.ReadCopy(io.TeeReader(stream, w), func(_, _ []byte) error { return nil })
		return err
	})
}
