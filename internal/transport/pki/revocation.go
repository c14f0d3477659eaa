package pki

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"strings"
	"sync"
)

// ErrRevoked marks the rejection of a certificate or a token that an operator has revoked.
var ErrRevoked = errors.New("revoked")

// A Subject is what one revocation applies to: a name, a certificate or a token.
type Subject string

// Named returns the subject for every certificate of a role and a name. A machine's
// processes share the subject of its node, so that one revocation ends both.
func Named(role Role, name string) Subject {
	if role == Process {
		role = Node
	}
	return Subject(string(role) + " " + name)
}

// Numbered returns the subject for the one certificate with a serial number.
func Numbered(serial string) Subject { return Subject("certificate " + serial) }

// TokenSubject returns the subject for a join token. It does not reveal the token.
func TokenSubject(token string) Subject {
	sum := sha256.Sum256([]byte(token))
	return Subject(fmt.Sprintf("token %x", sum[:12]))
}

// IsName reports whether Named made the subject.
func (s Subject) IsName() bool {
	kind, _, _ := strings.Cut(string(s), " ")
	return kind != "certificate" && kind != "token"
}

// IsMember reports whether the subject is the name of a machine or a server, which another may take after its revocation.
func (s Subject) IsMember() bool {
	kind, _, _ := strings.Cut(string(s), " ")
	return s.IsName() && !Role(kind).Operator()
}

// Revocations counts how often each subject has been revoked. A value never changes, and nil is the empty list.
//
// A certificate is valid only while its generation is at least its name's count. A join with a token gets the
// present count, and a renewal keeps the generation that it had. So a new machine may take the name of one that
// was revoked, and no clock decides which of the two is which. Counts only rise, so lists merge in any order.
type Revocations struct {
	Counts map[Subject]uint64
	// Proofs shows, for some subjects, that the cluster's managers gave the count. See Authority.Prove.
	Proofs map[Subject][]byte `cbor:",omitempty" json:",omitempty"`
}

// Count returns how often a subject has been revoked.
func (r *Revocations) Count(subject Subject) uint64 {
	if r == nil {
		return 0
	}
	return r.Counts[subject]
}

// Raised returns a list that, merged with r, revokes all that the subjects hold now.
func (r *Revocations) Raised(subjects ...Subject) *Revocations {
	raised := &Revocations{Counts: map[Subject]uint64{}}
	for _, subject := range subjects {
		raised.Counts[subject] = min(r.Count(subject), math.MaxUint64-1) + 1
	}
	return raised
}

// Merge returns a list that revokes all that either does. It returns r itself if other adds nothing.
func (r *Revocations) Merge(other *Revocations) *Revocations {
	if other == nil {
		return r
	}
	merged := r
	for subject, count := range other.Counts {
		proof := other.Proofs[subject]
		adds := count > r.Count(subject) || count > 0 && count == r.Count(subject) && proof != nil && r.Proofs[subject] == nil
		if !adds {
			continue
		}
		if merged == r {
			merged = &Revocations{Counts: map[Subject]uint64{}, Proofs: map[Subject][]byte{}}
			if r != nil {
				maps.Copy(merged.Counts, r.Counts)
				maps.Copy(merged.Proofs, r.Proofs)
			}
		}
		merged.Counts[subject] = count
		if merged.Proofs[subject] = proof; proof == nil {
			delete(merged.Proofs, subject)
		}
	}
	return merged
}

// Without returns r without the subjects that drop chooses.
func (r *Revocations) Without(drop func(Subject) bool) *Revocations {
	if r == nil {
		return nil
	}
	counts := maps.Clone(r.Counts)
	maps.DeleteFunc(counts, func(s Subject, _ uint64) bool { return drop(s) })
	return new(Revocations).Merge(&Revocations{Counts: counts, Proofs: r.Proofs})
}

// Prove returns r with a proof of every count, or r itself if it has them. Managers that have
// forgotten a revocation can then take it back from a node, which cannot make one up.
func (a *Authority) Prove(r *Revocations) *Revocations {
	if r == nil {
		return nil
	}
	proofs := map[Subject][]byte{}
	for subject, count := range r.Counts {
		if r.Proofs[subject] == nil {
			proofs[subject] = a.proof(subject, count)
		}
	}
	return r.Merge(&Revocations{Counts: r.Counts, Proofs: proofs})
}

// Proven returns the part of r that has the authority's proofs.
func (a *Authority) Proven(r *Revocations) *Revocations {
	if r == nil {
		return nil
	}
	proven := &Revocations{Counts: map[Subject]uint64{}, Proofs: map[Subject][]byte{}}
	for subject, count := range r.Counts {
		if hmac.Equal(r.Proofs[subject], a.proof(subject, count)) {
			proven.Counts[subject], proven.Proofs[subject] = count, r.Proofs[subject]
		}
	}
	return proven
}

// Own returns r without the counts that another authority has proved, whose names mean other holders.
func (a *Authority) Own(r *Revocations) *Revocations {
	if r == nil {
		return nil
	}
	own := a.Proven(r)
	for subject, count := range r.Counts {
		if r.Proofs[subject] == nil {
			own.Counts[subject] = count
		}
	}
	return own
}

// proof begins its claim as no token does.
func (a *Authority) proof(subject Subject, count uint64) []byte {
	const size = 16
	return a.mac(fmt.Sprintf("revoked %d %s", count, subject))[:size]
}

// Check returns an error that matches ErrRevoked if the list revokes an identity.
func (r *Revocations) Check(id Identity) error {
	if id.Generation < r.Count(Named(id.Role, id.Name)) || r.Count(Numbered(id.Serial)) > 0 {
		return fmt.Errorf("the certificate of %s %q has been %w", id.Role, id.Name, ErrRevoked)
	}
	return nil
}

// A guard holds a member's revocations and its open connections.
//
// Invariant: no connection in open has a revoked peer. The list is read when a connection
// opens and when the list grows, so a call on an open connection checks nothing.
type guard struct {
	mu      sync.Mutex
	revoked *Revocations
	open    map[io.Closer]Identity
}

// Revocations returns all that the holder knows to be revoked. The pointer changes only when the list does.
func (g *guard) Revocations() *Revocations {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.revoked
}

// Revoke adds to the holder's list, and closes every connection with a peer that is now revoked.
func (g *guard) Revoke(more *Revocations) {
	var ended []io.Closer
	g.mu.Lock()
	if merged := g.revoked.Merge(more); merged != g.revoked {
		g.revoked = merged
		for conn, peer := range g.open {
			if merged.Check(peer) != nil {
				ended = append(ended, conn)
			}
		}
	}
	g.mu.Unlock()
	for _, conn := range ended {
		conn.Close()
	}
}

// Admit returns an error if a peer is revoked. Otherwise conn is closed if the peer is revoked before Release.
func (g *guard) Admit(conn io.Closer, peer Identity) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if err := g.revoked.Check(peer); err != nil {
		return err
	}
	if g.open == nil {
		g.open = map[io.Closer]Identity{}
	}
	g.open[conn] = peer
	return nil
}

// Release forgets a connection that has ended.
func (g *guard) Release(conn io.Closer) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.open, conn)
}
