package route

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/placewell/placewell/internal/base/release"
)

// KeyBuckets is how many buckets a module's keys fall into, by their XXH64 modulo this number. A bucket's
// keys share their owners, so that a proxy can find a key's owner with one hash and one table.
const KeyBuckets = 1 << 14

// bucketHash includes the module, so that one hot key does not fall on one machine twice. It goes
// by the module's name, so that a key stays on its machine when a new version renumbers the modules.
func bucketHash(module string, bucket uint64) uint64 { return mix(xxhash.Sum64String(module) + bucket) }

// keyHash returns the hash by which a key's owners are ranked.
func (r *Router) keyHash(module int, key string) uint64 {
	hash := xxhash.Sum64String(key)
	if r.config.Program.Release == release.OldestBuild { // Its processes have no buckets, and its gateways must agree with them.
		return mix(hash + uint64(module))
	}
	return bucketHash(r.config.Program.Modules[module].Name, hash%KeyBuckets)
}

// Owns reports whether a call to a keyed module may stay in this process.
//
// The owner that a key has by weight always keeps its calls, since gateways and proxies send the key's requests there.
// It then sees its own keys far more often than others do, and would take them for hot ones that belong elsewhere.
func (r *Router) Owns(module int, key string) bool {
	var buffer [maxOwners]*link
	t, hash := r.table.Load(), r.keyHash(module, key)
	self := func(l *link) bool { return l.peer.Incarnation == r.config.Self }
	owns := slices.ContainsFunc(ranked(t.holders[module].links, *t.ownerWeights.Load(), hash, 1, nil, buffer[:0]), self) ||
		slices.ContainsFunc(r.owners(t, module, hash, nil, buffer[:0]), self)
	if owns {
		r.keyFrequency[module].count(hash)
	}
	return owns
}

// Owners returns the machines that routers are told of as the owners of a module's keys, with their weights.
func (d *Directory) Owners(module int) map[string]float32 {
	owners := map[string]float32{}
	for _, r := range d.rings {
		if !slices.Contains(r.modules, module) {
			continue
		}
		for _, peer := range r.ready {
			if owners[peer.Machine] = d.owners[peer.Machine]; owners[peer.Machine] == 0 {
				owners[peer.Machine] = 1
			}
		}
	}
	return owners
}

// BucketOwners returns the machine that routers take for the owner of each bucket, given what Directory.Owners returned.
func BucketOwners(module string, owners map[string]float32) []string {
	var machines []string
	var ranks []uint64
	for machine := range owners {
		machines, ranks = append(machines, machine), append(ranks, xxhash.Sum64String(machine))
	}
	weights, byBucket := newOwnerWeights(owners), make([]string, KeyBuckets)
	for bucket := range byBucket {
		hash, best := bucketHash(module, uint64(bucket)), 0.0
		for i, rank := range ranks {
			if draw := drawFor(rank, hash); weights.mayBeat(draw, best) {
				if score := weights.claim(machines[i], draw); score > best {
					best, byBucket[bucket] = score, machines[i]
				}
			}
		}
	}
	return byBucket
}
