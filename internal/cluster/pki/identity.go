// Package pki makes and checks the certificates that protect every link inside
// a cluster. A cluster has one authority, which its managers hold. A
// certificate proves a role and a name, never an address, so members may move.
package pki

import (
	"crypto/tls"
	"crypto/x509"
)

// Role is what the holder of a certificate may do.
type Role string

// The roles. A user's code runs as Process, which can give no orders.
const (
	Manager Role = "manager"
	Store   Role = "store"
	Node    Role = "node"
	Process Role = "process"
	Admin   Role = "admin"
)

// serverName is what a client expects of a server with this role.
func (r Role) serverName() string { return string(r) + ".placewell.internal" }

// Identity is what a certificate proves. It is zero for a peer without one.
type Identity struct {
	Cluster string
	Role    Role
	Name    string
}

// PeerIdentity returns what the other end of a connection has proved.
func PeerIdentity(state tls.ConnectionState) Identity {
	if len(state.VerifiedChains) == 0 {
		return Identity{}
	}
	return identityOf(state.VerifiedChains[0][0])
}

func identityOf(cert *x509.Certificate) Identity {
	s := cert.Subject
	if len(s.Organization) != 1 || len(s.OrganizationalUnit) != 1 {
		return Identity{}
	}
	return Identity{Cluster: s.Organization[0], Role: Role(s.OrganizationalUnit[0]), Name: s.CommonName}
}
