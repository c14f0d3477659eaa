package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// OpCheckZones refuses a group that one zone's loss would stop. Every manager answers it.
	OpCheckZones = rpc.Op[Proposal, struct{}](70)
	// OpFormShards takes one step toward a store of so many shards.
	OpFormShards = rpc.Op[int, Forming](71)
	// OpManagers lists the managers' addresses. A viewer may call it.
	OpManagers = rpc.Op[struct{}, Addresses](72)
	// OpHoldSpare keeps a store server for one seat, for HoldTime. It takes the old member's address and the spare's.
	OpHoldSpare = rpc.Op[[2]string, struct{}](73)
)

// HoldTime is how long a spare is kept for a `replace` that has stopped asking.
const HoldTime = 5 * time.Second

// The states of a server.
const (
	ServerMember = "member"
	ServerSpare  = "spare"
	ServerUnused = "unused" // it has no seat, but was told its group or holds some state
	ServerSilent = "silent"
)

// Server is a manager or a store server, in a group or not.
type Server struct {
	Address string `json:"address"`
	// Role is "manager" or "store".
	Role string `json:"role"`
	Zone string `json:"zone,omitempty"`
	// Group is "managers", a name such as "shard 1", or "" if it has no seat.
	Group string `json:"group,omitempty"`
	State string `json:"state"`
}

// AddZones fills in the zones of replicas.
func (s Status) AddZones(groups ...[]Replica) {
	zones := map[string]string{}
	for _, server := range s.Servers {
		zones[server.Address] = server.Zone
	}
	for _, replicas := range groups {
		for i := range replicas {
			replicas[i].Zone = zones[replicas[i].Address]
		}
	}
}

// Proposal is a group as an operator would have it.
type Proposal struct {
	Managers bool
	// Present is empty for a new group.
	Members, Present []string
}

// Forming is how far the store is from the number of shards that was asked for.
type Forming struct {
	Shards int
	// Waiting is "" once there are enough.
	Waiting string
}

// Addresses holds those of the managers' members and spares.
type Addresses struct{ Members, Spares []string }

// FormShards adds shards of spares, one by one, until the store has at least so many. It calls
// progress when what it waits for changes. Nothing is left to happen once it has returned,
// except that a shard which is being added is completed.
func (c *Client) FormShards(ctx context.Context, shards int, progress func(waiting string)) error {
	for last := ""; ; {
		forming, err := call(ctx, c, OpFormShards, shards)
		if err != nil || forming.Waiting == "" {
			return err
		}
		if forming.Waiting != last {
			last = forming.Waiting
			progress(last)
		}
		if !sleep.For(ctx, askEvery) {
			return context.Cause(ctx)
		}
	}
}

// PresentManagers asks the leader that the last command reached. It returns no addresses if there is none, or it does not say at once.
func (c *Client) PresentManagers(ctx context.Context) (present Addresses) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.link.Conn != nil {
		present, _ = OpManagers.Call(ctx, c.link.Conn, struct{}{})
	}
	return present
}

// members returns the latest list of the managers' group that the client has.
func (c *Client) members() []string {
	if len(c.Remembered.Members) > 0 {
		return c.Remembered.Members
	}
	return c.Managers
}

// everyAddress returns each address at which a manager may be.
func (c *Client) everyAddress() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.Managers, c.Remembered.Members, c.Remembered.Spares))))
}

// checkZones asks the manager at address.
func (c *Client) checkZones(ctx context.Context, address string, p Proposal) error {
	conn, err := c.Dialer.Dial(ctx, address, rpc.Target{Role: pki.Manager, Service: Service})
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = OpCheckZones.Call(ctx, conn, p)
	return err
}

// checkReplacement refuses a replacement that would leave a group more exposed to the loss of a zone.
func (c *Client) checkReplacement(ctx context.Context, role pki.Role, members []string, old, fresh string) error {
	if role == pki.Manager {
		members = c.PresentManagers(ctx).Members // The client's own list may have former ones too.
	}
	at := slices.Index(members, old)
	if at < 0 || slices.Contains(members, fresh) {
		return nil // The seat has moved already, or the group refuses.
	}
	p := Proposal{Managers: role == pki.Manager, Members: slices.Clone(members), Present: members}
	p.Members[at] = fresh
	_, err := call(ctx, c, OpCheckZones, p)
	return err
}

// holdSpare keeps the managers from giving a spare to another shard, until letGo is called.
func (c *Client) holdSpare(ctx context.Context, old, fresh string) (letGo func(), _ error) {
	ask := func(ctx context.Context) error {
		_, err := call(ctx, c, OpHoldSpare, [2]string{old, fresh})
		return err
	}
	if err := ask(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for sleep.For(ctx, HoldTime/5) {
			_ = ask(ctx) // Without a leader nobody gives the spare away, and the group checks that it is empty.
		}
	})
	return func() {
		cancel()
		renewing.Wait()
	}, nil
}
