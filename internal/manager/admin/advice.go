package admin

import (
	"fmt"
	"slices"
	"strings"
)

// AdviseWithoutMajority says what to do about a group that cannot serve without some members, which are silent or have lost their disks.
func AdviseWithoutMajority(silent, empty []string, members int) string {
	lost := slices.Concat(silent, empty)
	recovery := fmt.Sprintf("run `placewell recover %s --accept-data-loss`", strings.Join(lost, " "))
	switch {
	case len(lost) == members:
		recovery = "start empty replicas there, and restore a backup, as `placewell restore --help` describes"
	case 2*len(lost) > members && len(silent) > 0:
		recovery = "start empty replicas there, and " + recovery
	}
	if len(silent) == 0 {
		return "only the others' disks are left, so " + recovery
	}
	return fmt.Sprintf("bring back %s; only if that is impossible, make sure that the old disks stay off, then %s", strings.Join(silent, " and "), recovery)
}
