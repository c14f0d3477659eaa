package route

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// weighedOwners returns usable links, their weights, and the same weights with no bound that would rule a link out.
func weighedOwners(count int) (links []*link, bounded, unbounded ownerWeights) {
	random, byMachine := rand.New(rand.NewPCG(1, 0)), map[string]float32{}
	for i := range count {
		l := &link{peer: control.Peer{Machine: fmt.Sprint("machine", i)}, rank: random.Uint64()}
		l.conn.Store(new(rpc.Conn))
		links, byMachine[l.peer.Machine] = append(links, l), minOwnerWeight+2*random.Float32()
	}
	return links, *newOwnerWeights(byMachine), ownerWeights{byMachine: byMachine, heaviest: math.MaxFloat32}
}

func TestRulingOutOwnersChangesNoKeysOwners(t *testing.T) {
	t.Parallel()
	links, bounded, unbounded := weighedOwners(110)
	for key := range 2000 {
		hash, want := mix(uint64(key)), 1+key%maxOwners
		if !slices.Equal(ranked(links, bounded, hash, want, nil, nil), ranked(links, unbounded, hash, want, nil, nil)) {
			t.Fatalf("key %d has other owners", key)
		}
	}
}

func BenchmarkRankOwners(b *testing.B) {
	links, bounded, unbounded := weighedOwners(110)
	for name, weights := range map[string]ownerWeights{"bounded": bounded, "unbounded": unbounded} {
		b.Run(name, func(b *testing.B) {
			var into [1]*link
			for key := uint64(0); b.Loop(); key++ {
				ranked(links, weights, mix(key), 1, nil, into[:0])
			}
		})
	}
}
