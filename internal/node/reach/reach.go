// Package reach lets a node find out whether the other machines can call it.
//
// A node's link to the manager proves nothing of that, since the node dialled it. Its name may resolve
// only on its own host, its processes' ports may not be published, or it may have no IP family in common
// with its peers. So it asks a few other nodes, its witnesses, to call it back on a port of its processes.
// The verdict travels in its status, and so outlasts a change of leader.
package reach

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	service = "reach"
	// dialTime bounds each dial. A lookup that takes longer goes on, and serves the next round.
	dialTime = 3 * time.Second
	// headStart is how long the first witness is asked alone.
	headStart = 250 * time.Millisecond
	// Rounds are checkEvery apart, and retryEvery after a failure.
	checkEvery, retryEvery = 5 * time.Second, time.Second
	// failedRounds in a row make a node unreachable, so that a short cut or a slow name server moves no work.
	failedRounds = 3
)

// opCallBack has a witness dial the given node. It returns what went wrong, or "".
const opCallBack = rpc.Op[control.Contact, string](1)

// Serve lets other nodes use this one as a witness. The server must have the node's incarnation.
func Serve(server *rpc.Server, dialer *rpc.Dialer) {
	mux := rpc.NewMux()
	opCallBack.Handle(mux, func(ctx context.Context, caller control.Contact) (string, error) {
		conn, err := dial(ctx, dialer, caller)
		if conn != nil {
			conn.Close()
		}
		if err != nil {
			return err.Error(), nil
		}
		return "", nil
	})
	server.Handle(service, []pki.Role{pki.Node}, mux.Accept)
}

// dial returns an error only if the network does not lead to the node. It returns neither
// that nor a connection if the node's kernel accepts and the node is too busy to greet.
func dial(ctx context.Context, dialer *rpc.Dialer, to control.Contact) (*rpc.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTime)
	defer cancel()
	reached, err := dialer.Reach(ctx, to.Address)
	if err != nil {
		return nil, err
	}
	conn, err := dialer.Connect(ctx, reached, rpc.Target{Role: pki.Node, Service: service, Incarnation: to.Incarnation})
	if ctx.Err() != nil {
		return conn, nil
	}
	return conn, err
}

// A Checker keeps a node's verdict on itself.
type Checker struct {
	Dialer *rpc.Dialer
	// Server is the one that was given to Serve.
	Server *rpc.Server
	// Listen opens the port that the node's next process would get, and returns its advertised address.
	Listen func() (net.Listener, string, error)
	// Changed is called when Problem has changed. It must not block.
	Changed func(problem string)

	mu       sync.Mutex
	failures int
	problem  string
}

// Problem says why the node is unreachable, or returns "".
func (c *Checker) Problem() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.problem
}

// Run checks again and again until ctx ends. The verdict stands while no witnesses can be named.
func (c *Checker) Run(ctx context.Context, witnesses func(context.Context) ([]control.Contact, error)) {
	// The first wait is random, so that a fleet that reconnects together checks apart.
	for wait := rand.N(checkEvery); sleep.For(ctx, wait); {
		wait = checkEvery
		named, err := witnesses(ctx)
		if err != nil {
			continue
		}
		problem, err := c.round(ctx, named)
		if err == nil && ctx.Err() == nil && c.note(problem) {
			wait = retryEvery
		}
	}
}

// note takes a round's result, and reports whether the verdict now hangs on the next.
func (c *Checker) note(problem string) (doubtful bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := c.problem
	c.failures++
	if problem == "" {
		c.failures, c.problem = 0, ""
	}
	if c.failures == failedRounds {
		c.problem = problem
	}
	if c.problem != before {
		c.Changed(c.problem)
	}
	return 0 < c.failures && c.failures < failedRounds
}

// A testimony is what came of asking one witness. The zero value says nothing.
type testimony struct {
	calledBack bool
	// failedCall says why the witness could not call back, and unasked why it could not be called itself.
	failedCall, unasked string
}

// round returns "" if any witness calls back, or too little is known. One witness that fails to is
// enough. But one that cannot be asked may itself be at fault, so that takes two that are in good standing.
func (c *Checker) round(ctx context.Context, witnesses []control.Contact) (problem string, _ error) {
	if len(witnesses) == 0 {
		return "", nil
	}
	listener, address, err := c.Listen()
	if err != nil {
		return "", err
	}
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go c.Server.ServeConn(conn)
		}
	}()
	ctx, cancel := context.WithTimeout(ctx, 3*dialTime)
	defer cancel()
	testimonies := make(chan testimony, len(witnesses))
	// Each testimony takes two TLS handshakes, so the other witnesses are asked only if the first is slow or does not call back.
	firstFailed := make(chan struct{})
	go func() {
		t := c.ask(ctx, witnesses[0], address)
		if !t.calledBack {
			close(firstFailed)
		}
		testimonies <- t
	}()
	for _, witness := range witnesses[1:] {
		go func() {
			var t testimony
			if sleep.AtMost(ctx, headStart, firstFailed) {
				t = c.ask(ctx, witness, address)
			}
			testimonies <- t
		}()
	}
	var unasked []string
	for range witnesses {
		t := <-testimonies
		if t.calledBack {
			return "", nil
		}
		if t.unasked != "" {
			unasked = append(unasked, t.unasked)
		}
		problem = cmp.Or(problem, t.failedCall)
	}
	if len(unasked) > 1 {
		problem = cmp.Or(problem, unasked[0])
	}
	return problem, nil
}

func (c *Checker) ask(ctx context.Context, witness control.Contact, own string) testimony {
	conn, err := dial(ctx, c.Dialer, witness)
	if err != nil && !witness.Unreachable {
		return testimony{unasked: fmt.Sprintf("it cannot call %s at %s: %v", witness.Name, witness.Address, err)}
	}
	if conn == nil {
		return testimony{}
	}
	defer conn.Close()
	failure, err := opCallBack.Call(ctx, conn, control.Contact{Address: own, Incarnation: c.Server.Incarnation})
	if failure != "" {
		return testimony{failedCall: fmt.Sprintf("%s cannot call it at %s: %s", witness.Name, own, failure)}
	}
	return testimony{calledBack: err == nil}
}
