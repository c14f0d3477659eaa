package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/outcome"
	"github.com/placewell/placewell/internal/rpc"
)

const (
	// headStart is how long the likeliest manager has to answer before all are asked.
	headStart = 100 * time.Millisecond
	// probeTimeout bounds one connection and question. It allows for a leader
	// that a whole fleet is dialling at once.
	probeTimeout = 5 * time.Second
	// probeEvery is how often a manager that does not lead is asked again.
	probeEvery = 100 * time.Millisecond
)

// DialLeader connects to the target service of the leading manager, and returns
// its address too. It asks hint first, if it is not empty, then every manager
// and whomever they name, until one leads or ctx ends. A silent manager delays
// nobody, and an election is waited out on connections that stay open.
func DialLeader(ctx context.Context, dialer *rpc.Dialer, target rpc.Target, managers []string, hint string) (*rpc.Conn, string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer)
	problems := map[string]error{}
	ask := func(addresses ...string) {
		for _, address := range addresses {
			if _, asked := problems[address]; !asked && address != "" {
				problems[address] = fmt.Errorf("%s: no answer", address)
				go probe(ctx, dialer, target, address, answers)
			}
		}
	}
	if ask(hint); hint == "" {
		ask(managers...)
	}
	everyone := time.After(headStart)
	for {
		select {
		case <-everyone:
			ask(managers...)
		case a := <-answers:
			if a.conn != nil {
				return a.conn, a.address, nil
			}
			problems[a.address] = fmt.Errorf("%s: %w", a.address, a.err)
			ask(a.leader)
		case <-ctx.Done():
			var all []error
			for _, address := range slices.Sorted(maps.Keys(problems)) {
				all = append(all, problems[address])
			}
			return nil, "", outcome.Refused("no manager leads:\n%w", errors.Join(all...))
		}
	}
}

// answer holds a connection to the leader, or the reason for there being none.
type answer struct {
	address, leader string
	conn            *rpc.Conn
	err             error
}

// probe asks one manager again and again whether it leads.
func probe(ctx context.Context, dialer *rpc.Dialer, target rpc.Target, address string, answers chan<- answer) {
	var conn *rpc.Conn
	said := Leadership{Leading: true} // so that the first answer comes at once
	hangUp := func() {
		if conn != nil {
			conn.Close()
			conn = nil
		}
	}
	defer hangUp()
	for {
		a := answer{address: address}
		limited, cancel := context.WithTimeout(ctx, probeTimeout)
		if conn == nil {
			conn, a.err = dialer.Dial(limited, address, target)
		}
		if a.err == nil {
			said, a.err = OpLeader.Call(limited, conn, said)
		}
		cancel()
		switch {
		case ctx.Err() != nil:
			return
		case a.err != nil:
			hangUp()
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
		if a.conn != nil {
			conn = nil // the receiver owns it now
			return
		}
		select {
		case <-time.After(probeEvery):
		case <-ctx.Done():
			return
		}
	}
}
