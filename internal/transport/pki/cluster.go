package pki

import (
	"io"
	"maps"
)

// A Cluster is one group of managers, and the members that follow it. Several can share a signing key, as a
// rehearsal of a restore does with the real cluster, so a certificate does not say which one its holder is in.
type Cluster struct {
	// ID is that of the managers' group, which each bootstrap and restore chooses anew.
	// It is 0 if it is not known, as for a member that has yet to reach its managers.
	ID uint64 `cbor:",omitempty" json:"id"`
	// Lineage is shared only with the clusters from which this one was restored with their store. Only a leader names it.
	Lineage uint64 `cbor:",omitempty" json:"lineage"`
	// Heir means that an operator has said that this cluster takes the place of the others of its lineage.
	Heir bool `cbor:",omitempty" json:"heir,omitempty"`
	// Recovery is the last that the leader's log has.
	Recovery Recovery `cbor:",omitzero" json:"recovery,omitzero"`
	// Managers lists the members of the group, and Spares the spare managers.
	Managers []string `cbor:",omitempty" json:"managers"`
	Spares   []string `cbor:",omitempty" json:"-"`
}

// A Recovery is a point at which an operator let the managers go on without some of their disks.
type Recovery struct {
	// Epoch counts those in the managers' log, which may have missed some.
	Epoch uint64 `json:"epoch"`
	// Version is the number above which versions went on. It follows both the date and the log.
	Version uint64 `json:"version"`
	// Commanded is false if the leader that logged it was not the one whom the command elected, and so may only have heard of the epoch.
	Commanded bool `json:"commanded"`
}

// Follows reports whether r is the given recovery, or a later one.
func (r Recovery) Follows(known Recovery) bool {
	return known.Epoch == 0 || r == known || r.Version > known.Version && (r.Commanded || r.Epoch > known.Epoch)
}

// A Membership is a credential holder's tie to one Cluster.
type Membership interface {
	// Cluster returns what the holder says of itself when it opens a connection.
	Cluster() Cluster
	// Admit may refuse a connection from a caller that names its cluster.
	Admit(caller Role, theirs Cluster) error
}

// A Screener is a Membership that may refuse a peer which is not known to be revoked.
type Screener interface{ Screen(peer Identity) error }

// Admit returns an error if a peer is revoked or screened out. Otherwise conn is closed if the peer is revoked before Release.
func (c *Credential) Admit(conn io.Closer, peer Identity) error {
	if err := c.screen(peer); err != nil {
		return err
	}
	return c.guard.Admit(conn, peer)
}

// Rescreen closes each connection whose peer is now screened out.
func (c *Credential) Rescreen() {
	c.mu.Lock()
	open := maps.Clone(c.open)
	c.mu.Unlock()
	for conn, peer := range open {
		if c.screen(peer) != nil {
			conn.Close()
		}
	}
}

func (c *Credential) screen(peer Identity) error {
	if screener, ok := c.Membership().(Screener); ok {
		return screener.Screen(peer)
	}
	return nil
}

// SetMembership applies to the connections that are opened from now on.
func (c *Credential) SetMembership(m Membership) { c.membership.Store(&m) }

// Membership returns the one that was set, or else one that names no cluster and admits every caller.
func (c *Credential) Membership() Membership {
	if c != nil {
		if m := c.membership.Load(); m != nil {
			return *m
		}
	}
	return Visitor(0)
}

// A Visitor is the Membership of a holder that only calls, such as an operator's command. Its value is a Cluster's ID.
type Visitor uint64

// Cluster implements Membership.
func (v Visitor) Cluster() Cluster { return Cluster{ID: uint64(v)} }

// Admit implements Membership.
func (Visitor) Admit(Role, Cluster) error { return nil }
