// Package haproxy has a running HAProxy send each route's requests to the machines that the plan runs it on.
//
// Any gateway can take any request, and HAProxy checks their health for itself. So whatever
// this package has told it may be stale or wrong at the cost of a hop, and of nothing else.
package haproxy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/manager/admin"
)

const (
	// marker ends the operator's part of the file, which ends inside its frontend.
	marker = "# `placewell haproxy` replaces everything below this line.\n"
	// patience is how long HAProxy has to answer, or to load its file.
	patience = 10 * time.Second
	// commandsAtOnce keeps a line of commands within HAProxy's smallest usual buffer.
	commandsAtOnce = 20
)

// Proxy is an HAProxy in master-worker mode.
type Proxy struct {
	// File is its configuration, and Socket its master's command line.
	File, Socket string
}

// Update brings the proxy up to date, and says what it changed, if anything. It keeps no state, so HAProxy
// may restart at any time. Only a change of machines or routes reloads it, which ends no request.
func (p Proxy) Update(ctx context.Context, gateways *admin.Gateways) (change string, _ error) {
	backends := backendsOf(gateways)
	if len(backends[0].servers) == 0 {
		return "", errors.New("the cluster lists no gateway")
	}
	weights, err := p.weights(ctx)
	if err != nil {
		return "", err
	}
	commands, enough := reweigh(weights, backends)
	if !enough {
		return fmt.Sprintf("loaded %d gateways and %d routes", len(backends[0].servers), len(backends)-1), p.reload(ctx, backends)
	}
	for some := range slices.Chunk(commands, commandsAtOnce) {
		answer, err := p.ask(ctx, strings.Join(some, "; "))
		if err != nil {
			return "", err
		}
		if answer != "" {
			return "", fmt.Errorf("HAProxy would not set a weight: %s", answer)
		}
	}
	_, err = p.saveHealth(ctx) // The operator may reload too.
	return "", err
}

// reweigh returns the commands that give the servers their weights, and reports whether HAProxy has just those servers.
func reweigh(weights map[string]string, backends []backend) (commands []string, enough bool) {
	for _, b := range backends {
		for _, s := range b.servers {
			weight, listed := weights[b.name+"/"+s.name]
			if !listed {
				return nil, false
			}
			if weight != strconv.Itoa(s.weight) {
				commands = append(commands, fmt.Sprintf("@1 set weight %s/%s %d", b.name, s.name, s.weight))
			}
		}
	}
	// The operator may have other backends. Ours are those with the servers of everyGateway.
	ours := 0
	for name := range weights {
		if _, server, _ := strings.Cut(name, "/"); weights[everyGateway+"/"+server] != "" {
			ours++
		}
	}
	return commands, ours == len(backends)*len(backends[0].servers)
}

// Check returns an error unless the file has a part for this package to write.
func (p Proxy) Check() error {
	_, _, err := p.read()
	return err
}

// read returns the operator's part of the file, and the part that follows the marker.
func (p Proxy) read() (head, tail string, _ error) {
	text, err := os.ReadFile(p.File)
	if err != nil {
		return "", "", err
	}
	head, tail, found := strings.Cut(string(text), marker)
	if !found {
		return "", "", fmt.Errorf("%s lacks the line %q; start from deploy/haproxy.cfg", p.File, strings.TrimSpace(marker))
	}
	return head, tail, nil
}

// swapTail replaces what follows the marker. It reads the rest afresh, since the operator may edit that at any time.
func (p Proxy) swapTail(tail string) (old string, _ error) {
	head, old, err := p.read()
	if err != nil {
		return "", err
	}
	return old, renameio.WriteFile(p.File, []byte(head+marker+tail), 0o644)
}

// reload puts the old backends back if HAProxy does not take the new ones, so that it can still restart.
func (p Proxy) reload(ctx context.Context, backends []backend) error {
	healthFile, err := p.saveHealth(ctx)
	if err != nil {
		return err
	}
	old, err := p.swapTail(render(backends, healthFile))
	if err != nil {
		return err
	}
	_, _ = p.ask(ctx, "reload") // HAProxy 2.6 breaks the connection, so only its servers show the result
	for giveUp := time.Now().Add(patience); time.Now().Before(giveUp) && sleep.For(ctx, 100*time.Millisecond); {
		weights, _ := p.weights(ctx) // it cannot answer while it reloads
		if _, loaded := reweigh(weights, backends); loaded {
			return nil
		}
	}
	_, err = p.swapTail(old)
	return errors.Join(fmt.Errorf("HAProxy did not load %s; see its log", p.File), err)
}

// saveHealth writes down which gateways are down, since a new worker would send them requests until its first check.
func (p Proxy) saveHealth(ctx context.Context) (path string, _ error) {
	state, err := p.serversState(ctx, everyGateway)
	if err == nil {
		path, err = filepath.Abs(p.File + ".state")
	}
	if err != nil {
		return "", err
	}
	return path, renameio.WriteFile(path, []byte(state+"\n"), 0o600)
}

// weights returns the weight of each server that HAProxy has, by "backend/server".
func (p Proxy) weights(ctx context.Context) (map[string]string, error) {
	const backendColumn, serverColumn, weightColumn = 1, 3, 7
	answer, err := p.serversState(ctx, "")
	if err != nil {
		return nil, err
	}
	weights := map[string]string{}
	for line := range strings.Lines(answer) {
		if f := strings.Fields(line); len(f) > weightColumn && f[0] != "#" && f[backendColumn] != loopBack {
			weights[f[backendColumn]+"/"+f[serverColumn]] = f[weightColumn]
		}
	}
	return weights, nil
}

// serversState describes the servers of a backend, or of all for "".
func (p Proxy) serversState(ctx context.Context, backend string) (string, error) {
	answer, err := p.ask(ctx, "@1 show servers state "+backend)
	if err == nil && !strings.HasPrefix(answer+"\n", "1\n") {
		err = fmt.Errorf("%s is not the master socket of an HAProxy that is serving; it answered %.80q", p.Socket, answer)
	}
	return answer, err
}

func (p Proxy) ask(ctx context.Context, command string) (string, error) {
	conn, err := (&net.Dialer{Timeout: patience}).DialContext(ctx, "unix", p.Socket)
	if err != nil {
		return "", fmt.Errorf("cannot reach HAProxy, which must run with -W -S %s: %w", p.Socket, err)
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(patience)) // the write has its error too
	if _, err := fmt.Fprintln(conn, command); err != nil {
		return "", err
	}
	_ = conn.(*net.UnixConn).CloseWrite() // the read has its error too
	answer, err := io.ReadAll(conn)
	return strings.TrimSpace(string(answer)), err
}
