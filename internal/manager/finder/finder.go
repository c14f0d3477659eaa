// Package finder connects nodes and operators to the leading manager, directly or through a follower.
package finder

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// widenEvery is how long the managers asked so far have to name a leader.
	widenEvery = 700 * time.Millisecond
	// probeTimeout bounds one connection and question. It allows for a leader
	// that a whole fleet is dialling at once.
	probeTimeout = 10 * time.Second
	// probeEvery is how often a manager that does not lead is asked again.
	probeEvery = 100 * time.Millisecond
)

// OpLeader is answered by every manager, on the services for nodes and for operators. It
// waits a moment for an answer that differs from the one given. From a node,
// it also ends the session that the connection has carried so far.
const OpLeader = rpc.Op[Leadership, Leadership](101)

// Leadership is a manager's word on who leads.
type Leadership struct {
	Leading bool
	// Leader is the leader's address, if one is known, and Waiting why none is.
	Leader, Waiting string
	// Address is the manager's own.
	Address string `cbor:",omitempty"`
	// Cluster is the one that the manager is in.
	Cluster pki.Cluster `cbor:",omitzero"`
}

// Differs reports whether the two disagree on who leads, or on why nobody does.
func (l Leadership) Differs(other Leadership) bool {
	return l.Leading != other.Leading || l.Leader != other.Leader || l.Waiting != other.Waiting
}

// A Finder connects to a service of the leading manager.
type Finder struct {
	Dialer   *rpc.Dialer
	Target   rpc.Target
	Managers func() []string
	// Meet, if set, may refuse a manager's cluster, as enrol.Home.Meet does. Nothing that such a manager says is followed.
	Meet func(theirs pki.Cluster, leads bool) error
}

// A Path is a connection to the leader.
type Path struct {
	Address string
	Conn    *rpc.Conn
	// carrier is the connection to the follower whose tunnel carries Conn, or nil.
	carrier *rpc.Conn
}

// Find returns a path, which the caller must close. It first asks hint, unless that is "".
func (f Finder) Find(ctx context.Context, hint string) (Path, error) {
	managers := newLinks(f)
	found, err := managers.find(ctx, hint, "")
	managers.close(found.conn, found.carrier)
	return Path{found.address, found.conn, found.carrier}, err
}

// Close ends the path's connections, and leaves only its Address.
func (p *Path) Close() {
	for _, conn := range []*rpc.Conn{p.Conn, p.carrier} {
		if conn != nil {
			conn.Close()
		}
	}
	*p = Path{Address: p.Address}
}

// Dialer returns one that reaches the leader as the path does, and all others as d does.
func (p *Path) Dialer(d *rpc.Dialer) *rpc.Dialer {
	if p.carrier == nil {
		return d
	}
	return through(d, p.carrier, p.Address)
}

// find asks hint or a random manager, and whomever that names, until one leads or
// ctx ends. It never asks avoid directly. A leader that does not answer is also tried
// through each follower that names it. Another manager is asked only while nobody names
// a leader that it can reach, so that a fleet's questions do not hold up the election.
func (l *links) find(ctx context.Context, hint, avoid string) (answer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, latest := make(chan answer), map[string]answer{}
	// ask starts to ask the first of addresses that is not being asked.
	ask := func(addresses ...string) {
		for _, address := range addresses {
			if _, asked := latest[address]; !asked && address != "" && address != avoid {
				latest[address] = answer{err: errors.New("no answer")}
				go l.probe(ctx, address, answers)
				return
			}
		}
	}
	managers := slices.Clone(l.Managers())
	rand.Shuffle(len(managers), func(i, j int) { managers[i], managers[j] = managers[j], managers[i] })
	ask(append([]string{hint}, managers...)...)
	widen := time.NewTicker(widenEvery)
	defer widen.Stop()
	// tunnels holds the last error of each pair of a follower and a leader that is being tried.
	tunnels, tunnelFailed := map[[2]string]error{}, false
	for {
		select {
		case a := <-answers:
			if a.conn != nil {
				return a, nil
			}
			if errors.Is(a.err, pki.ErrRevoked) {
				return answer{}, a.err
			}
			if a.via != "" {
				tunnels[[2]string{a.via, a.address}], tunnelFailed = a.err, true
				continue
			}
			if _, tried := tunnels[[2]string{a.address, a.leader}]; !tried && a.leader != "" && a.leader != a.address {
				tunnels[[2]string{a.address, a.leader}] = nil
				go l.probeThrough(ctx, a.address, a.leader, a.leader == avoid, answers)
			}
			first := !latest[a.address].broken
			latest[a.address] = a
			if foreign(managers, latest) {
				return answer{}, fmt.Errorf("%w: %s", ErrOtherCluster, strings.Join(managers, ", "))
			}
			if ask(a.leader); first && a.broken && !named(latest) {
				ask(managers...)
			}
		case <-widen.C:
			if !named(latest) || tunnelFailed {
				ask(managers...)
			}
		case <-ctx.Done():
			var problems []error
			for _, address := range slices.Sorted(maps.Keys(latest)) {
				problems = append(problems, fmt.Errorf("%s: %w", address, latest[address].err), tunnels[[2]string{address, latest[address].leader}])
			}
			return answer{}, outcome.Refused("no manager leads:\n%w", errors.Join(problems...))
		}
	}
}

// ErrOtherCluster means that every manager has a certificate of another authority.
var ErrOtherCluster = errors.New("the credential belongs to another cluster than these managers")

func foreign(managers []string, latest map[string]answer) bool {
	return len(managers) > 0 && !slices.ContainsFunc(managers, func(address string) bool {
		_, unknown := errors.AsType[x509.UnknownAuthorityError](latest[address].err)
		return !unknown
	})
}

// named reports whether some manager knows of a leader.
func named(latest map[string]answer) bool {
	for _, a := range latest {
		if a.leader != "" {
			return true
		}
	}
	return false
}

// answer holds a connection to the leader, or the reason for there being none.
type answer struct {
	address, leader string
	conn            *rpc.Conn
	err             error
	// broken says that the manager could not be asked.
	broken bool
	// via is the follower that was asked for a tunnel, if any, and carrier the connection to it.
	via     string
	carrier *rpc.Conn
}

// probe asks one manager again and again whether it leads.
func (l *links) probe(ctx context.Context, address string, answers chan<- answer) {
	said := Leadership{Leading: true} // so that the first answer comes at once
	var warned *rpc.Conn
	for {
		a := answer{address: address}
		limited, cancel := context.WithTimeout(ctx, probeTimeout)
		conn, err := l.get(limited, address)
		if err == nil {
			said, err = OpLeader.Call(limited, conn, said)
		}
		// Any manager may be asked under any alias. But the leader's own name must lead to the leader,
		// so a connection that a stale name server sent elsewhere is closed, and the name looked up again.
		if err == nil && said.Leader == address && said.Address != address {
			err = fmt.Errorf("the manager there is %s", said.Address)
		}
		if err == nil && said.Cluster.ID == 0 && conn != warned && enrol.Warn(limited, l.Dialer, address) == nil {
			warned = conn
		}
		if err == nil {
			err = l.meet(said)
		}
		cancel()
		switch {
		case ctx.Err() != nil:
			return
		case err != nil:
			a.err, a.broken = err, true
			if conn != nil && !errors.Is(err, enrol.ErrOtherCluster) {
				conn.Close()
			}
		case said.Leading:
			a.conn = conn
		default:
			a.leader, a.err = said.Leader, errors.New(cmp.Or(said.Waiting, "does not lead"))
		}
		select {
		case answers <- a:
		case <-ctx.Done():
			return
		}
		if a.conn != nil || !sleep.For(ctx, probeEvery) {
			return
		}
	}
}

func (f Finder) meet(said Leadership) error {
	if f.Meet == nil {
		return nil
	}
	return f.Meet(said.Cluster, said.Leading)
}
