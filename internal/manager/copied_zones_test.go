package manager

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

// The leading manager may be lost with the zone, so the others have only the orders that they had.
func TestEveryCopyHasASourceAfterTheLossOfAnyZone(t *testing.T) {
	nodes, zoneOf := copyingNodes(12), map[string]string{}
	for i, n := range nodes { // Each zone has a subnet.
		n.Machine.Zone, n.Machine.Address = fmt.Sprint("zone", i/4), fmt.Sprintf("10.0.%d.%d:7000", i/4, i%4)
		zoneOf[n.Machine.Address] = n.Machine.Zone
	}
	var tree copyTree
	tree.update(time.Now(), 1, []*placer{copying(1, "rates")}, nodes, 1)
	var wrong error
	for _, lost := range []string{"zone0", "zone1", "zone2"} {
		var fed func(address string) bool
		fed = func(address string) bool {
			return address == control.TheStore || zoneOf[address] != lost && slices.ContainsFunc(tree.orders(address).Sources, fed)
		}
		for _, n := range nodes {
			if address := n.Machine.Address; zoneOf[address] != lost && !fed(address) {
				wrong = fmt.Errorf("without %s, none of the sources %v of %s leads to the store", lost, tree.orders(address).Sources, address)
			}
		}
	}
	knownbug.Expect(t, "lost-zone-ages-every-copy", wrong)
}
