package counter

import (
	"fmt"
	"slices"
	"time"
)

// checkGives is Check for a quantity of a state.Counter. A give has no result, so each reading can only be bounded:
// it covers every give that had ended when it began, and none that began after it had ended.
func checkGives(ops []Op) error {
	var sure, possible, void []time.Duration
	for _, op := range ops {
		switch op.Kind {
		case Give:
			sure, possible = append(sure, op.End), append(possible, op.Start)
		case Maybe:
			possible = append(possible, op.Start)
		case Void:
			void = append(void, op.Start)
		case Add, Read, Most:
		}
	}
	slices.Sort(sure)
	slices.Sort(possible)
	slices.Sort(void)
	before := func(times []time.Duration, t time.Duration) int64 {
		count, _ := slices.BinarySearch(times, t)
		return int64(count)
	}
	for _, op := range ops {
		least, most := before(sure, op.Start), before(possible, op.End)
		if op.Kind == Most {
			most += before(void, op.End)
		}
		if (op.Kind == Read || op.Kind == Most) && (op.Count < least || op.Count > most) {
			return fmt.Errorf("%v should have given from %d to %d", op, least, most)
		}
	}
	return nil
}
