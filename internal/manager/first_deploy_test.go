package manager_test

import "testing"

// Clients that are refused for want of a version retry, and only its cut ends the load that they make.
func TestAFirstDeployDoesNotWaitForRoom(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 2, shortLease)
		for _, p := range c.puppets {
			p.with(func() { p.overloaded = true })
		}
		c.deploy("b1", build(2, ""))
		if serving := c.status().Serving; serving != 1 {
			t.Errorf("version %d serves", serving)
		}
	})
}
