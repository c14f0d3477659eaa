package admin

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/replica/statedb"
	"github.com/placewell/placewell/internal/transport/pki"
)

// Home returns what keeps the client to one cluster.
func (c *Client) Home() *enrol.Home {
	c.homeOnce.Do(func() { c.home.Listed = func() []string { return c.Managers } })
	return &c.home
}

// leaveCluster comes before the client founds a cluster. The addresses in its credential may all be
// empty because the cluster that it knows has moved on from them, so it fails if that one still runs.
func (c *Client) leaveCluster(ctx context.Context) error {
	c.Dialer.Credential.SetMembership(pki.Visitor(0))
	for _, s := range c.group(pki.Manager, slices.Concat(c.Managers, c.Remembered.Members)).Statuses(ctx) {
		if !s.Unclaimed() {
			return fmt.Errorf("%w: %s belongs to it", replica.ErrBootstrapped, s.Address)
		}
	}
	c.Home().SetTie(enrol.Tie{})
	return nil
}

// A standing is what restored managers are to the cluster of their backup.
type standing int

const (
	inPlace standing = iota
	beside
	asHeir
)

// checkStopped fails if a manager of the cluster whose state is given may still run. Two clusters would then command one store.
// Silence proves nothing, so the new managers need most of the old ones' addresses, or the operator's word.
func (c *Client) checkStopped(ctx context.Context, state []byte, as standing) error {
	var servers map[string]records.Server
	at, err := statedb.ReadCopy(bytes.NewReader(state), func(key, value []byte) (err error) {
		if string(key) == string(records.Servers) {
			servers, err = records.Decode[map[string]records.Server](value)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrBadBackup, err)
	}
	managers := slices.Clone(at.Roster.Addresses)
	for address, server := range servers {
		if server.Manager && !slices.Contains(managers, address) {
			managers = append(managers, address)
		}
	}
	for _, s := range c.group(pki.Manager, managers).Statuses(ctx) {
		// One that was replaced, or has no state, keeps no cluster alive. A member's address may have a group that was restored since.
		sameGroup, member := s.Group == at.Roster.Group, slices.Contains(at.Roster.Addresses, s.Address)
		if s.Leader != "" && (sameGroup || member) || s.Applied > 0 && sameGroup && member {
			return fmt.Errorf("the manager %s of the backup's cluster still runs; to take that cluster's place and its store, first stop every "+
				"old manager for good; to restore beside it, as in a rehearsal, add --forget-shards", s.Address)
		}
	}
	if as == inPlace && !enrol.HasMostOf(c.Managers, at.Roster.Addresses) {
		return fmt.Errorf("the backup's managers were at other addresses, %s, and may still run; to take their place and their store once they "+
			"are stopped for good, add --take-over; to restore beside them, as in a rehearsal, add --forget-shards", strings.Join(at.Roster.Addresses, ","))
	}
	return nil
}
