package manager_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// crowdSize is how many puppets share a process. Each needs a descriptor for every manager.
const crowdSize = 834

// A crowd is a process of puppets, which are of one zone.
type crowd struct {
	ask     io.Writer
	answers *json.Decoder
	process *os.Process
	config  child
}

// health sums up some puppets.
type health struct {
	// Slack is the least lease that any had left since the last question.
	Slack time.Duration
	Blind int
	// Hold is the longest that any was closed at a cut.
	Hold time.Duration
	// Bytes counts all that they sent and received.
	Bytes int64
	// Admits is the oldest version that any admits to.
	Admits control.Version
}

var perfect = health{Slack: time.Hour, Admits: ^control.Version(0)}

func (h health) and(other health) health {
	return health{min(h.Slack, other.Slack), h.Blind + other.Blind, max(h.Hold, other.Hold), h.Bytes + other.Bytes, min(h.Admits, other.Admits)}
}

// spawnCrowds starts puppets in other processes, and waits for them to join.
func (c *cluster) spawnCrowds(machines int) (crowds []crowd) {
	size := min(crowdSize, (machines+2)/3)
	for first := 0; first < machines; first += size {
		crowds = append(crowds, c.spawnCrowd(child{
			Managers: c.addresses, Credential: c.nodeDialer.Credential.Encode(),
			First: first, Puppets: min(size, machines-first), Memory: c.memory, Zone: fmt.Sprint("zone", len(crowds)%3),
		}))
	}
	c.eventually("the machines join", func() bool {
		time.Sleep(time.Duration(machines) * 200 * time.Microsecond) // a status is costly
		return len(c.status().Machines) == machines
	})
	return crowds
}

func (c *cluster) spawnCrowd(config child) crowd {
	process, in, out := c.spawn(config)
	return crowd{in, json.NewDecoder(out), process, config}
}

func (c *cluster) health(crowds []crowd) health {
	all := perfect
	for _, crowd := range crowds {
		var h health
		must(fmt.Fprintln(crowd.ask))(c.T)
		c.ok(crowd.answers.Decode(&h))
		all = all.and(h)
	}
	return all
}

// metered counts the bytes of a connection.
type metered struct {
	net.Conn
	bytes *atomic.Int64
}

func (m metered) Read(b []byte) (int, error) {
	n, err := m.Conn.Read(b)
	m.bytes.Add(int64(n))
	return n, err
}

func (m metered) Write(b []byte) (int, error) {
	m.bytes.Add(int64(len(b)))
	return m.Conn.Write(b)
}

// hangUp is the line that makes every puppet of a crowd lose its connection to the leader.
const hangUp = "hang up"

// runCrowd answers any other line of its standard input with its puppets' health.
func runCrowd(c child, credential *pki.Credential) error {
	var bytes atomic.Int64
	dialer := &rpc.Dialer{Credential: credential, Network: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return metered{conn, &bytes}, err
	}}
	puppets := make([]*puppet, c.Puppets)
	for i := range puppets {
		puppets[i] = newPuppet(fmt.Sprint("n", c.First+i), c.Memory).withKeeper()
		puppets[i].machine.Zone = c.Zone
		go puppets[i].run(context.Background(), dialer, c.Managers)
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		if lines.Text() == hangUp {
			for _, p := range puppets {
				p.with(func() { go p.conn.Close() })
			}
			continue
		}
		all := perfect
		all.Bytes = bytes.Swap(0)
		for _, p := range puppets {
			admits := p.admits()
			p.with(func() {
				p.noteHold(clock.Now())
				all = all.and(health{p.slack, p.blind, p.hold, 0, admits})
				p.slack, p.blind, p.hold = time.Hour, 0, 0
			})
		}
		if err := json.NewEncoder(os.Stdout).Encode(all); err != nil {
			return err
		}
	}
	return nil
}
