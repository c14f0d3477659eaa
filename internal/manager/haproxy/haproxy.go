// Package haproxy has a running HAProxy send each request to a machine that the plan runs it on, and to its key's owner.
//
// Any gateway can take any request, and HAProxy checks their health for itself. So whatever
// this package has told it may be stale or wrong at the cost of a hop, and of nothing else.
//
// The gateways sit in spare servers of one backend (slots.go), at the addresses that their names have now (addresses.go). The
// choice among them is made by rules of deploy/haproxy.cfg, from a table (table.go). All of that changes through
// HAProxy's socket. Only the patterns of the routes (rules.go) are part of its file (config.go), and need a reload.
package haproxy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/manager/admin"
)

const (
	// patience is how long HAProxy has to answer, or to load its file.
	patience = 10 * time.Second
	// commandsAtOnce keeps a line of commands within HAProxy's smallest usual buffer.
	commandsAtOnce = 150
	// mostEntries bounds the entries that one update sets, which take HAProxy about 55 µs each.
	mostEntries = 50_000
	// ownersTime is how long one update goes on setting the owners of keys. They are only hints, and a new gateway waits behind them.
	ownersTime = 250 * time.Millisecond
)

// Proxy is an HAProxy in master-worker mode. Either it or this program may restart at any time.
type Proxy struct {
	// File is its configuration, and Socket its master's command line.
	File, Socket string
	// LookUp, if set, replaces the system's resolver.
	LookUp func(ctx context.Context, host string) ([]netip.Addr, error)

	known map[string]*located // by URL
	table table
	warm  warmth
	// has holds the entries that HAProxy's table has been given.
	has map[uint32]uint32
}

// A Result says what an update found and did.
type Result struct {
	Reloaded bool
	// Gateways counts those that HAProxy has, and Down names the machines among them that fail its health check.
	Gateways int
	Down     []string
	// Unknown names the machines whose addresses could not be looked up.
	Unknown []string
	// Behind says that some entries were left for the next update, which should come at once.
	Behind bool
}

// Update brings the proxy up to date. Only a change of routes, or a fleet that outgrows its slots, reloads it, which ends no request.
func (p *Proxy) Update(ctx context.Context, gateways *admin.Gateways) (result Result, _ error) {
	slots, loaded, err := p.inspect(ctx)
	if err != nil {
		return result, err
	}
	list := p.locate(ctx, gateways.List, slots)
	if !slices.ContainsFunc(list, func(l located) bool { return l.address.IsValid() }) {
		return result, errors.New("the cluster lists no gateway whose address can be found")
	}
	healthFile, err := filepath.Abs(p.File + ".state")
	if err != nil {
		return result, err
	}
	routing := routingOf(rulesOf(gateways)) + callerRules(gateways)
	commands, enough := seat(slots, list)
	if !enough || !slices.Contains(loaded, stamp(routing, slots)) {
		if slots, err = p.reload(ctx, routing, slots, list, healthFile); err != nil {
			return result, err
		}
		commands, _ = seat(slots, list) // The reload has seated them all.
		result.Reloaded = true
	}
	if _, err := p.run(ctx, commands); err != nil {
		return result, err
	}
	// The operator may reload or restart HAProxy too.
	if _, err := p.swapTail(render(routing, slots, healthFile)); err != nil {
		return result, err
	}
	if err := saveHealth(healthFile, slots); err != nil {
		return result, err
	}
	result.count(slots, list)
	slotOf := byMachine(slots, list)
	p.warm = p.warm.next(gateways.List, slotOf)
	p.table = p.table.next(gateways, slotOf)
	result.Behind, err = p.fill(ctx, len(slots))
	return result, err
}

func (r *Result) count(slots []slot, list []located) {
	for _, s := range slots {
		if s.inUse {
			r.Gateways++
		}
		if s.inUse && !s.up {
			r.Down = append(r.Down, s.machine)
		}
	}
	for _, l := range list {
		if !l.address.IsValid() {
			r.Unknown = append(r.Unknown, l.machine)
		}
	}
}

// inspect returns the running worker's slots, and the names of its backends.
func (p *Proxy) inspect(ctx context.Context) (_ []slot, backends []string, _ error) {
	state, err := p.run(ctx, []string{"show servers state " + backend})
	if err != nil {
		return nil, nil, err
	}
	if !strings.HasPrefix(state+"\n", "1\n") {
		return nil, nil, fmt.Errorf("%s is not the master socket of an HAProxy that is serving; it answered %.80q", p.Socket, state)
	}
	names, err := p.run(ctx, []string{"show backend"})
	if backends = strings.Fields(names); err == nil && !slices.Contains(backends, backend) { // It would be taken for a reason to reload.
		err = fmt.Errorf("HAProxy did not list its backends; it answered %.80q", names)
	}
	return parseSlots(state), backends, err
}

// reload returns the new worker's slots. It puts the old text back if HAProxy does not take the new, so that it can still restart.
func (p *Proxy) reload(ctx context.Context, routing string, slots []slot, list []located, healthFile string) ([]slot, error) {
	if _, enough := seat(slots, list); !enough {
		old := slots
		slots = slotsFor(list)
		if _, enough := seat(slots, list); !enough {
			return nil, fmt.Errorf("HAProxy can be given at most %d gateways", mostSlots)
		}
		keepHealth(slots, old)
	}
	if err := saveHealth(healthFile, slots); err != nil {
		return nil, err
	}
	old, err := p.swapTail(render(routing, slots, healthFile))
	if err != nil {
		return nil, err
	}
	_, _ = p.ask(ctx, "reload") // HAProxy 2.6 breaks the connection, so only its backends show the result
	for giveUp := time.Now().Add(patience); time.Now().Before(giveUp) && sleep.For(ctx, 100*time.Millisecond); {
		if _, loaded, _ := p.inspect(ctx); slices.Contains(loaded, stamp(routing, slots)) { // it cannot answer while it reloads
			slots, _, err := p.inspect(ctx)
			return slots, err
		}
	}
	_, err = p.swapTail(old)
	return nil, errors.Join(fmt.Errorf("HAProxy did not load %s; see its log", p.File), err)
}

// fill sets the entries that HAProxy lacks. A worker starts with none, and until it has them sends each request to any gateway.
func (p *Proxy) fill(ctx context.Context, slots int) (behind bool, _ error) {
	token, err := p.run(ctx, []string{fmt.Sprintf("show table %s key %d", planTable, tokenEntry)})
	if err != nil {
		return false, err
	}
	var commands []string
	if p.has == nil || !strings.HasSuffix(token, fmt.Sprintf(" gpt0=%d", p.has[tokenEntry])) {
		first, err := p.firstCommands(ctx, slots)
		if err != nil {
			return false, err
		}
		p.has = map[uint32]uint32{tokenEntry: rand.Uint32()}
		commands = append(first, setEntry(tokenEntry, p.has[tokenEntry]))
	}
	keys := p.table.changes(p.has)
	owners, _ := slices.BinarySearch(keys, ownersList(0))
	done := min(owners, mostEntries)
	err = p.set(ctx, commands, keys[:done])
	for began := time.Now(); err == nil && owners <= done && done < len(keys); {
		some := keys[done:min(done+commandsAtOnce, len(keys))]
		err, done = p.set(ctx, nil, some), done+len(some)
		if time.Since(began) > ownersTime {
			break
		}
	}
	return done < len(keys), err
}

// set runs the commands, and then sets the entries that have those keys.
func (p *Proxy) set(ctx context.Context, commands []string, keys []uint32) error {
	for _, key := range keys {
		p.has[key] = p.table.entries[key]
		commands = append(commands, setEntry(key, p.has[key]))
	}
	answer, err := p.run(ctx, commands)
	if err == nil && answer != "" {
		err = fmt.Errorf("HAProxy would not fill its table: %.200s", answer)
	}
	if err != nil {
		p.has = nil
	}
	return err
}

func setEntry(key, value uint32) string {
	return fmt.Sprintf("set table %s key %d data.gpt0 %d", planTable, key, value)
}

var maxConn = regexp.MustCompile(`(?m)^Maxconn: (\d+)$`)

// firstCommands returns what a worker is told once.
func (p *Proxy) firstCommands(ctx context.Context, slots int) ([]string, error) {
	info, err := p.run(ctx, []string{"show info"})
	found := maxConn.FindStringSubmatch(info)
	if found == nil {
		return nil, errors.Join(errors.New("HAProxy did not say how many connections it takes"), err)
	}
	most, _ := strconv.Atoi(found[1]) // It is all digits.
	commands := []string{"clear table " + planTable, setEntry(crowdedEntry, uint32(most*7/8))}
	for number := 1; number <= slots; number++ {
		commands = append(commands, fmt.Sprintf("set table %s key %d data.server_id %[2]d", slotsTable, number))
	}
	return commands, nil
}

// run gives commands to the worker, and returns all that it answers.
func (p *Proxy) run(ctx context.Context, commands []string) (answers string, _ error) {
	for some := range slices.Chunk(commands, commandsAtOnce) {
		answer, err := p.ask(ctx, "@1 "+strings.Join(some, "; @1 "))
		if err != nil {
			return "", err
		}
		answers += answer
	}
	return answers, nil
}

func (p *Proxy) ask(ctx context.Context, command string) (string, error) {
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

// saveHealth writes down which gateways are down, since a new worker would send them requests until its first check.
func saveHealth(path string, slots []slot) error {
	lines := []string{"1"} // the format's version
	for _, s := range slots {
		if s.inUse && s.state != "" {
			lines = append(lines, s.state)
		}
	}
	return renameio.WriteFile(path, []byte(strings.Join(lines, "\n")+"\n"), 0o600)
}
