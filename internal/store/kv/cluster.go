package kv

import "github.com/placewell/placewell/internal/transport/pki"

// Cluster returns the one whose managers the client's holder follows.
func (c *Client) Cluster() pki.Cluster { return c.dialer.Credential.Membership().Cluster() }

// Revocations returns what the client's owner knows to be revoked. The pointer changes only when the list does.
func (c *Client) Revocations() *pki.Revocations { return c.dialer.Credential.Revocations() }
