package manager

import (
	"slices"
	"sync"

	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/transport/pki"
)

// Credentials are made without the managers, so all that they know of a name is whether
// it has been used. The log keeps that, so that `revoke` can tell a misspelt name.

func seenKey(subject pki.Subject) records.Key[bool] { return records.Key[bool]("seen/" + subject) }

// sightings holds the names that have reached this manager, and that it has yet to log as leader.
type sightings struct{ sync.Map }

func (s *sightings) note(role pki.Role, name string) { s.Store(pki.Named(role, name), nil) }

// noteMembers notes the machines and store servers that the leader lists.
func (r *leaderState) noteMembers() {
	for _, n := range r.fleet.Snapshot().Nodes {
		r.sightings.note(pki.Node, n.Machine.Name)
	}
	for _, address := range slices.Concat(r.stores.Servers(), r.healer.round.Load().view.Spares(false)) {
		r.sightings.note(pki.Store, address)
	}
}

// logSightings logs the names that the log lacks.
func (r *leaderState) logSightings() error {
	r.noteMembers()
	var noted []pki.Subject
	var writes []records.Write
	for key := range r.sightings.Range {
		subject := key.(pki.Subject)
		logged, err := seenKey(subject).Get(r.group.State())
		if err != nil {
			return err
		}
		noted = append(noted, subject)
		if !logged {
			writes = append(writes, seenKey(subject).Set(true))
		}
	}
	if len(writes) > 0 {
		if err := r.commit(writes...); err != nil {
			return err
		}
	}
	for _, subject := range noted {
		r.sightings.Delete(subject)
	}
	return nil
}

// unseen returns those of the subjects that are names, and that no credential is known to have used.
func (r *leaderState) unseen(subjects []pki.Subject) (unknown []pki.Subject, _ error) {
	r.noteMembers()
	for _, subject := range subjects {
		_, noted := r.sightings.Load(subject)
		logged, err := seenKey(subject).Get(r.group.State())
		if err != nil {
			return nil, err
		}
		if !noted && !logged && subject.IsName() {
			unknown = append(unknown, subject)
		}
	}
	return unknown, nil
}
