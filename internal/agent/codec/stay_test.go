package codec

import "testing"

// storeDeeply writes through stay below the given number of frames, and returns what the variable then holds.
func storeDeeply(depth int) int {
	if depth > 0 {
		return storeDeeply(depth - 1)
	}
	var value int
	*(*int)(stay(&value)) = 1
	return value
}

// Some depth leaves just too little room for a check that the race detector adds, so the stack moves there.
func TestAValueIsReachedWhereverItsStackMoves(t *testing.T) {
	t.Parallel()
	for depth := range 2000 {
		got := make(chan int)
		go func() { got <- storeDeeply(depth) }()
		if <-got != 1 {
			t.Fatalf("at depth %d, the write went to the old stack", depth)
		}
	}
}
