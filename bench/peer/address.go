package peer

import (
	"net"
	"slices"
	"strconv"

	"github.com/placewell/placewell/internal/trial/workload"
)

// firstPort is far below the range from which Linux picks source ports.
const firstPort = 7000

// Address is the nth of a deployment that has a loopback IP to itself.
func Address(ip string, n int) string { return net.JoinHostPort(ip, strconv.Itoa(firstPort+n)) }

// ServiceAddresses returns where a module's gRPC service takes calls and requests.
func ServiceAddresses(ip string, w *workload.Workload, m *workload.Module) (calls, requests string) {
	n := 2 * slices.Index(w.Modules, m)
	return Address(ip, n), Address(ip, n+1)
}
