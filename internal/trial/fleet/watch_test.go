package fleet

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestARunEndsOnceItCanHaveNoVerdict(t *testing.T) {
	now := time.Now()
	long, here := now.Add(-2*silentAfter), map[string]bool{joined: true}
	for _, c := range []struct {
		guest guest
		begun bool
		want  string
	}{
		{guest{role: nodeRole}, false, "<nil>"},
		{guest{role: nodeRole, steps: here, heard: now}, false, "<nil>"},
		{guest{role: nodeRole, steps: here, heard: long}, false, "has been silent"},
		{guest{role: storeRole, steps: here, heard: now, crashes: []string{"it exited"}}, false, "it exited"},
		{guest{role: storeRole, steps: here, heard: long, crashes: []string{"it exited"}}, true, "<nil>"},
		{guest{role: clientRole, steps: here, heard: long}, true, "has been silent"},
	} {
		h := &hub{site: &site{Layout: Layout{Hosts: []string{"h"}}}, guests: []guest{c.guest}}
		if err := h.doomed(now, c.begun); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%+v gave %v", c, err)
		}
	}
}
