package route

import (
	"fmt"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/placewell/placewell/internal/cluster/control"
)

func TestAProxyFindsTheOwnerThatRoutersDo(t *testing.T) {
	peers, _ := replicas(t, "owner", 12)
	r := routerFor(t, testRoutes, nil, nil, peers)
	awaitLinks(t, r)
	for _, steered := range []map[string]float32{nil, {peers[0].Machine: minOwnerWeight, peers[1].Machine: 3, peers[2].Machine: 0.75}} {
		r.Steer(&control.Steering{Partners: make([][]control.Partner, 3), Owners: steered})
		d := &Directory{rings: []ring{{modules: []int{1}, ready: peers[:1]}, {modules: []int{2}, ready: peers}}, owners: steered}
		byBucket := BucketOwners("stock", d.Owners(2))
		for i := range 2000 {
			key := fmt.Sprint("key", i)
			owner := ranked(r.table.Load().holders[2].links, *r.table.Load().ownerWeights.Load(), r.keyHash(2, key), 1, nil, nil)[0].peer.Machine
			if guess := byBucket[xxhash.Sum64String(key)%KeyBuckets]; guess != owner {
				t.Fatalf("with weights %v, %s is owned by %s, and a proxy would send it to %s", steered, key, owner, guess)
			}
		}
	}
}

// Behind a proxy, an owner gets only its own keys. Each is then a large part of the calls that it sees.
func TestAnOwnerKeepsTheKeysThatAProxySendsIt(t *testing.T) {
	peers, _ := replicas(t, "owner", 12)
	r := routerFor(t, testRoutes, nil, nil, peers)
	awaitLinks(t, r)
	r.config.Self = peers[0].Incarnation
	steered := map[string]float32{peers[0].Machine: 3}
	r.Steer(&control.Steering{Partners: make([][]control.Partner, 3), Owners: steered})
	byBucket := BucketOwners("stock", (&Directory{rings: []ring{{modules: []int{2}, ready: peers}}, owners: steered}).Owners(2))
	for i := range 200 {
		key := fmt.Sprint("key", i)
		for call := 0; call < 100 && byBucket[xxhash.Sum64String(key)%KeyBuckets] == peers[0].Machine; call++ {
			if !r.Owns(2, key) {
				t.Fatalf("call %d for %s was sent on", call, key)
			}
		}
	}
}

func BenchmarkBucketOwners(b *testing.B) {
	owners := map[string]float32{}
	for i := range 600 {
		owners[fmt.Sprint("machine", i)] = 0.5 + float32(i%16)/16
	}
	for b.Loop() {
		BucketOwners("stock", owners)
	}
}
