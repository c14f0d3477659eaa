// Package pki makes and checks the certificates that protect every link inside
// a cluster. A cluster has one authority, which its managers hold. A
// certificate proves a role and a name, never an address, so members may move.
package pki

import (
	"crypto/tls"
	"crypto/x509"
	"slices"
	"strconv"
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
	// Viewer is an operator who may see the cluster's state, and neither change it nor read its data.
	Viewer Role = "viewer"
	// A Deployer may also release versions, a Scaler drain and remove machines, and a Reader export tables.
	Deployer Role = "deployer"
	Scaler   Role = "scaler"
	Reader   Role = "reader"
)

// Operators returns the roles of people and tools, followed by any others that it is given.
func Operators(and ...Role) []Role {
	return append([]Role{Admin, Viewer, Deployer, Scaler, Reader}, and...)
}

// Operator reports whether the role is a person's or a tool's, and not a member's.
func (r Role) Operator() bool { return slices.Contains(Operators(), r) }

// Limited reports whether the role is an operator's that may call only some of a service's operations.
func (r Role) Limited() bool { return r.Operator() && r != Admin }

// serverName is what a client expects of a server with this role.
func (r Role) serverName() string { return string(r) + ".placewell.internal" }

// Identity is what a certificate proves. It is zero for a peer without one.
type Identity struct {
	Cluster string
	Role    Role
	Name    string
	// Generation tells the holder from earlier ones of the same name; see Revocations.
	Generation uint64
	// Serial is set for an operator, whose certificate is never renewed.
	Serial string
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
	id := Identity{Cluster: s.Organization[0], Role: Role(s.OrganizationalUnit[0]), Name: s.CommonName}
	id.Generation, _ = strconv.ParseUint(s.SerialNumber, 10, 64) // a certificate without one is of generation 0
	if id.Role.Operator() {
		id.Serial = cert.SerialNumber.Text(16)
	}
	return id
}
