package replica

import (
	"fmt"
	"testing"
)

func TestCommitsSurvivePowerCuts(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			c := newGroup(t, size, nil)
			for round := range 3 {
				c.write(round*500, (round+1)*500)
				c.crash(c.members...)
				for _, m := range c.members {
					c.start(m)
				}
				c.expect((round + 1) * 500)
			}
		})
	}
}
