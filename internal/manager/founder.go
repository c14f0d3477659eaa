package manager

import (
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/transport/pki"
)

// founderKey holds the cluster's pki.Cluster.Founder.
const founderKey = records.Key[pki.Identity]("founder")

// nameFounder suits replica.Config.Found.
func nameFounder(founder pki.Identity, first []byte) (_ []byte, err error) {
	var writes []records.Write
	if first != nil {
		if writes, err = records.Decode[[]records.Write](first); err != nil {
			return nil, err
		}
	}
	return records.Command(records.Original, append(writes, founderKey.Set(founder))...)
}
