package admin

import (
	"cmp"
	"fmt"
	"strings"
)

// AdviseWithoutMajority says what to do about a group that cannot serve until its missing members are back.
func AdviseWithoutMajority(missing []string, members int) string {
	list, first := strings.Join(missing, " "), ""
	if 2*len(missing) > members {
		first = "start empty replicas at those addresses, and "
	}
	return fmt.Sprintf("bring back %s, and nothing is lost; only if that is impossible, make sure that nothing runs there with the old disk, %s"+
		"run `placewell recover %s --accept-data-loss`", strings.Join(missing, " and "), cmp.Or(first, "and "), list)
}
