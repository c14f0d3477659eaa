package kv

import "github.com/placewell/placewell/internal/transport/pki"

// Cluster returns the one whose managers the client's holder follows.
func (c *Client) Cluster() pki.Cluster { return c.dialer.Credential.Membership().Cluster() }
