package manager_test

import (
	"testing"

	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/cluster/notice"
)

func TestANodesNoticesReachTheStatus(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 2, lease.DefaultLength)
		p, subject := c.puppets[1], notice.Subject{Kind: "job_failing", Job: "sweep"}
		p.with(func() { p.notices.Raise(subject, "it fails") })
		c.eventually("it is listed", func() bool { return len(c.status().Notices) == 1 })
		listed := c.status().Notices[0]
		c.equal(listed.Subject, notice.Subject{Kind: "job_failing", Job: "sweep", Machine: "n1"})
		c.equal(listed.Text, "it fails")
		c.equal(listed.Since.Unix(), p.notices.List()[0].Since.Unix())

		p.with(func() { p.notices.Clear(subject) })
		c.eventually("it is gone", func() bool { return len(c.status().Notices) == 0 })
	})
}
