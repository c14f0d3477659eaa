package manager

import (
	"errors"
	"slices"

	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/transport/pki"
)

// Empty managers cannot know which admins have been revoked. Only the signing key is never revoked,
// so founding a cluster on them takes that key.
var errNoSigningKey = errors.New("founding or restoring the managers takes their signing key, and a placewell command of their release")

// checkFounder suits replica.Config.Found. It returns the first command without its proof.
func (m *manager) checkFounder(founder pki.Identity, first []byte) ([]byte, error) {
	writes, err := records.Decode[[]records.Write](first)
	at := slices.IndexFunc(writes, func(w records.Write) bool { return w.Key == string(records.FoundingProof) })
	if err != nil || at < 0 {
		return nil, errNoSigningKey
	}
	if proof, err := records.Decode[[]byte](writes[at].Value); err != nil || !m.Authority.MayFound(founder, proof) {
		return nil, errNoSigningKey
	}
	return records.Command(records.Format(first[0]), slices.Delete(writes, at, at+1)...)
}
