package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
)

// Bootstrap founds the cluster. Every manager must be running and empty. If it
// exists already, the error is replica.ErrBootstrapped.
func (c *Client) Bootstrap(ctx context.Context) error { return c.bootstrap(ctx) }

// BootstrapAgain is Bootstrap for a cluster whose managers were lost. It is a restore from a backup that holds nothing.
func (c *Client) BootstrapAgain(ctx context.Context) error {
	return c.bootstrap(ctx, records.Restorer.Set(c.Dialer.Credential.Identity().Serial), records.Restored.Set(&records.Restore{}))
}

func (c *Client) bootstrap(ctx context.Context, writes ...records.Write) error {
	if err := c.leaveCluster(ctx); err != nil {
		return err
	}
	if err := c.group(pki.Manager, c.Managers).AwaitEmpty(ctx); err != nil {
		return err
	}
	if err := c.checkZones(ctx, c.Managers[0], Proposal{Managers: true, Members: c.Managers}); err != nil {
		return err
	}
	first, err := c.firstCommand(writes...)
	if err != nil {
		return err
	}
	return c.group(pki.Manager, c.Managers).Found(ctx, first)
}

// firstCommand returns the command that founds the managers' log with some writes.
func (c *Client) firstCommand(writes ...records.Write) ([]byte, error) {
	if c.SigningKey != nil { // The managers refuse a command that has no proof.
		writes = append(writes, records.FoundingProof.Set(c.SigningKey.FoundingProof(c.Dialer.Credential.Identity())))
	}
	return records.Command(records.Original, writes...)
}

// Replicas asks each manager for its own state. It needs no leader.
func (c *Client) Replicas(ctx context.Context) []Replica {
	return Describe(c.group(pki.Manager, c.members()).Statuses(ctx))
}

// Healthy gives the verdict of replica.Status.Healthy. A server on PostgreSQL is healthy if it reaches its shard's database.
func (r Replica) Healthy() bool {
	return r.Waiting == "" && slices.Contains([]string{"leader", "follower", Reachable}, r.State)
}

// Describe summarizes the states of a group's members.
func Describe(statuses []replica.Status) []Replica {
	var replicas []Replica
	for _, s := range statuses {
		r := Replica{Address: s.Address, State: "follower", Release: s.Release.String(), Waiting: s.Waiting}
		switch {
		case s.Leading:
			r.State = "leader"
		case s.Unreachable:
			r.State, r.Release = "unreachable", ""
		case !s.Bootstrapped:
			r.State = "empty"
		case !s.Trusted || s.Waiting == replica.Behind:
			r.State = "catching up"
		}
		replicas = append(replicas, r)
	}
	return replicas
}

// Replace gives the seat of the manager or store replica at old to an empty one
// that runs at fresh. Nodes learn the new address by themselves.
func (c *Client) Replace(ctx context.Context, old, fresh string) error {
	role, members, err := c.groupOf(ctx, old, fresh)
	if err != nil {
		return err
	}
	// Finding the leader also finds a path to it. If there is none, the group says why.
	const patience = 3 * time.Second
	if _, _, err := c.connect(ctx, patience); err == nil {
		if err := c.checkReplacement(ctx, role, members, old, fresh); err != nil {
			return err
		}
	}
	if role == pki.Manager {
		return c.group(role, members).Replace(ctx, old, fresh)
	}
	if err := c.replaceInShard(ctx, members, old, fresh); err != nil {
		return err
	}
	_, err = call(ctx, c, OpMoveStore, [2]string{old, fresh})
	return err
}

func (c *Client) replaceInShard(ctx context.Context, members []string, old, fresh string) error {
	store := manage.NewClient(c.dialer(), 0)
	defer store.Close()
	group := c.group(pki.Store, members)
	letGo, err := c.holdSpare(ctx, old, fresh)
	if err != nil {
		return err
	}
	defer letGo()
	if seatless, err := store.SharesDatabase(ctx, members, fresh); err != nil || seatless {
		return err // A PostgreSQL shard's servers form no group.
	}
	return group.Replace(ctx, old, fresh)
}

// Recover ends a group's wait for members that are dead for good, all of which
// belong to the managers or to one shard. Writes that only they held are lost.
func (c *Client) Recover(ctx context.Context, dead []string) error {
	if len(dead) == 0 {
		return errors.New("name the members that are dead")
	}
	role, members, err := c.groupOf(ctx, dead[0])
	if err != nil {
		return err
	}
	if role == pki.Store {
		return c.recoverShard(ctx, members, dead)
	}
	return c.group(role, members).Recover(ctx, dead)
}

// groupOf finds the group with a member at address, or the shard in which that has
// already given its seat to a successor. For a manager it needs no leader.
func (c *Client) groupOf(ctx context.Context, address string, successors ...string) (pki.Role, []string, error) {
	managers := slices.Clone(c.members())
	for _, s := range c.group(pki.Manager, c.members()).Statuses(ctx) {
		for _, member := range s.Members {
			if !slices.Contains(managers, member.Address) {
				managers = append(managers, member.Address)
			}
		}
	}
	if slices.Contains(managers, address) {
		return pki.Manager, managers, nil
	}
	stores, err := c.Stores(ctx)
	if err != nil {
		return "", nil, err
	}
	for _, sought := range append([]string{address}, successors...) {
		for _, servers := range cmp.Or(stores, &kv.Map{}).Shards {
			if slices.Contains(servers, sought) {
				return pki.Store, servers, nil
			}
		}
	}
	return "", nil, fmt.Errorf("%s is neither a manager nor a store server", address)
}

func (c *Client) group(role pki.Role, members []string) replica.Operator {
	return replica.Operator{Dialer: c.dialer(), Role: role, Members: members}
}
