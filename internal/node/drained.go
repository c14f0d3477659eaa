package node

import (
	"cmp"

	"github.com/placewell/placewell/internal/cluster/control"
)

// noteDrained fills in what the gateway and the supervisor know of a version's last requests and attempts.
func (n *node) noteDrained(v *control.VersionStatus) {
	v.Drained = n.gateway.Drained(v.Version) && !n.supervisor.Attempting(v.Version)
	idle, inherited := n.gateway.Own(v.Version)
	attempt := n.supervisor.OldestAttempt(v.Version)
	if attempt != 0 && attempt < v.Version {
		inherited = min(cmp.Or(inherited, attempt), attempt)
	}
	v.Idle, v.Inherited = idle && inherited == 0 && attempt == 0, inherited
}
