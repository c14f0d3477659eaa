package fault

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"net/url"
	"slices"
	"strconv"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/workload"
)

// The offsets of the addresses in an IPv4 header, and of the ports in a TCP or UDP header.
const (
	source, destination         = 12, 16
	sourcePort, destinationPort = 0, 2
)

// dynsetDelete is NFT_DYNSET_OP_DELETE, which package unix lacks.
const dynsetDelete = 2

// loss says which packets to drop.
type loss struct {
	// targets have their addresses to themselves. sharers run on this host beside other members.
	targets []netip.Addr
	sharers []*local.Member
	// peers are at the other end, unless it is anyone, which includes the clients.
	peers   []netip.Addr
	anyone  bool
	way     string
	percent float64
}

func (in *Injector) dropPackets(e workload.Event, v victims) (undo func() error, err error) {
	l := loss{way: e.Way, percent: 100, anyone: e.Do == workload.Loss}
	if l.anyone {
		l.percent = *e.Percent
	}
	for _, m := range v.members {
		if m.Group == 0 {
			l.targets = append(l.targets, m.IP)
		} else if !m.Remote {
			l.sharers = append(l.sharers, m)
		}
	}
	peers := v.leader
	if e.From != workload.Leader {
		peers = Peers(in.Cluster, e.From)
	}
	for _, m := range peers {
		// The members of a zone that is cut off still reach one another.
		if !e.Who.IsZone() || !slices.Contains(v.members, m) {
			l.peers = append(l.peers, m.IP)
		}
	}
	heal := func() error { return nil }
	if len(l.targets)+len(l.sharers) > 0 {
		heal, err = in.Network.drop(l)
	}
	count := func(n int) {
		in.change(v.members, func(s *state) {
			if impairs(e) {
				s.impaired += n
			} else {
				s.cut += n
			}
		})
	}
	count(1)
	return func() error { count(-1); return heal() }, err
}

// Peers returns the members that a partition's "from" names. The leader may be any manager.
func Peers(c *local.Cluster, from string) []*local.Member {
	switch from {
	case workload.Managers, workload.Leader:
		return c.Managers
	case workload.Machines:
		return c.Machines
	case workload.Stores:
		return slices.Concat(c.Shards...)
	}
	return c.Members()
}

// Probe shows whether this host's kernel takes the rules that would cut its members off.
// It drops nothing, since the rules have no peers.
func (n *Network) Probe(members []*local.Member) error {
	l := loss{way: workload.Both, percent: 50, targets: []netip.Addr{netip.IPv4Unspecified()}}
	l.sharers = slices.DeleteFunc(slices.Clone(members), func(m *local.Member) bool { return m.Group == 0 })
	heal, err := n.drop(l)
	if err != nil {
		return err
	}
	return heal()
}

// filter builds the table of one loss.
type filter struct {
	loss
	conn          *nftables.Conn
	table         *nftables.Table
	input, output *nftables.Chain
	peerSet       *nftables.Set
}

// drop starts a loss. Where it can, it drops packets as they arrive, because a sender's
// kernel notices a drop on the way out. So every host must drop those of the targets.
func (n *Network) drop(l loss) (heal func() error, err error) {
	f := &filter{loss: l}
	if f.conn, err = nftables.New(); err != nil {
		return nil, err
	}
	f.table = f.conn.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: fmt.Sprint(n.prefix, n.cuts.Add(1))})
	f.input = f.chain("input", nftables.ChainHookInput, n.spared)
	if len(l.sharers) > 0 {
		f.output = f.chain("output", nftables.ChainHookOutput, n.spared)
	}
	f.peerSet = &nftables.Set{Table: f.table, Name: "peers", KeyType: nftables.TypeIPAddr}
	if err := f.conn.AddSet(f.peerSet, nil); err != nil {
		return nil, err
	}
	// One batch must fit a netlink socket's buffer, so a large cut takes several.
	for some := range slices.Chunk(slices.Compact(slices.SortedFunc(slices.Values(l.peers), netip.Addr.Compare)), 1000) {
		var elements []nftables.SetElement
		for _, peer := range some {
			elements = append(elements, nftables.SetElement{Key: peer.AsSlice()})
		}
		if err := f.conn.SetAddElements(f.peerSet, elements); err != nil {
			return nil, err
		}
	}
	for some := range slices.Chunk(l.targets, 20) {
		for _, target := range some {
			f.dropIf(f.input, workload.Out, address(source, expr.CmpOpEq, target), address(destination, expr.CmpOpNeq, target))
			f.dropIf(f.input, workload.In, address(destination, expr.CmpOpEq, target), address(source, expr.CmpOpNeq, target))
		}
		if err := flush(f.conn); err != nil {
			return nil, err
		}
	}
	for _, m := range l.sharers {
		if err := f.addSharer(m); err != nil {
			return nil, err
		}
	}
	return func() error {
		f.conn.DelTable(f.table)
		return flush(f.conn)
	}, flush(f.conn)
}

func (f *filter) chain(name string, hook *nftables.ChainHook, spared uint16) *nftables.Chain {
	chain := f.conn.AddChain(&nftables.Chain{
		Name: name, Table: f.table, Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: nftables.ChainPriorityFilter,
	})
	if spared != 0 {
		for _, end := range []uint32{sourcePort, destinationPort} {
			f.rule(chain, ports(end, spared, spared+1), []expr.Any{&expr.Verdict{Kind: expr.VerdictAccept}})
		}
	}
	return chain
}

// addSharer knows the member's packets by their group as they leave. Those that arrive it knows by
// the ports on which the member listens, and by those from which it has sent since the loss began.
func (f *filter) addSharer(m *local.Member) error {
	used := &nftables.Set{Table: f.table, Name: m.Name, KeyType: nftables.TypeInetService, Dynamic: true}
	if err := f.conn.AddSet(used, nil); err != nil {
		return err
	}
	var notClients []expr.Any
	if gateway, err := url.Parse(m.Gateway); err == nil && m.Gateway != "" && !f.anyone {
		number, _ := strconv.ParseUint(gateway.Port(), 10, 16) // the trial chose it
		notClients = []expr.Any{port(sourcePort), &expr.Cmp{Op: expr.CmpOpNeq, Register: 1, Data: portBytes(uint16(number))}}
	}
	note := func(operation uint32) []expr.Any {
		return []expr.Any{port(sourcePort), &expr.Dynset{SrcRegKey: 1, SetName: used.Name, SetID: used.ID, Operation: operation}}
	}
	here := address(destination, expr.CmpOpEq, m.IP)
	f.rule(f.output, group(expr.CmpOpEq, m.Group), notClients, note(unix.NFT_DYNSET_OP_ADD))
	f.rule(f.output, group(expr.CmpOpNeq, m.Group), note(dynsetDelete)) // another member now has the port
	f.dropIf(f.output, workload.Out, group(expr.CmpOpEq, m.Group), notClients)
	isUsed := func(invert bool) []expr.Any {
		return []expr.Any{port(destinationPort), &expr.Lookup{SourceRegister: 1, SetName: used.Name, SetID: used.ID, Invert: invert}}
	}
	f.dropIf(f.input, workload.In, here, isUsed(false))
	f.dropIf(f.input, workload.In, here, isUsed(true), ports(destinationPort, m.Ports[0], m.Ports[1]))
	return flush(f.conn)
}

// dropIf drops the loss's share of the packets that match, if they go that way and have a peer at the other end.
func (f *filter) dropIf(chain *nftables.Chain, way string, matches ...[]expr.Any) {
	if f.way != way && (f.way == workload.In || f.way == workload.Out) {
		return
	}
	if !f.anyone {
		peer := map[string]uint32{workload.In: source, workload.Out: destination}[way]
		matches = append(matches, []expr.Any{
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: peer, Len: 4},
			&expr.Lookup{SourceRegister: 1, SetName: f.peerSet.Name, SetID: f.peerSet.ID},
		})
	}
	if f.percent < 100 {
		matches = append(matches, []expr.Any{
			&expr.Numgen{Register: 1, Modulus: 10_000, Type: unix.NFT_NG_RANDOM},
			&expr.Byteorder{SourceRegister: 1, DestRegister: 1, Op: expr.ByteorderHton, Len: 4, Size: 4},
			&expr.Cmp{Op: expr.CmpOpLt, Register: 1, Data: binary.BigEndian.AppendUint32(nil, uint32(math.Round(100*f.percent)))},
		})
	}
	f.rule(chain, append(matches, []expr.Any{&expr.Verdict{Kind: expr.VerdictDrop}})...)
}

func (f *filter) rule(chain *nftables.Chain, parts ...[]expr.Any) {
	f.conn.AddRule(&nftables.Rule{Table: f.table, Chain: chain, Exprs: slices.Concat(parts...)})
}

func address(end uint32, op expr.CmpOp, ip netip.Addr) []expr.Any {
	return []expr.Any{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: end, Len: 4},
		&expr.Cmp{Op: op, Register: 1, Data: ip.AsSlice()},
	}
}

func group(op expr.CmpOp, id uint32) []expr.Any {
	return []expr.Any{
		&expr.Meta{Key: expr.MetaKeySKGID, Register: 1},
		&expr.Cmp{Op: op, Register: 1, Data: binary.NativeEndian.AppendUint32(nil, id)},
	}
}

func port(end uint32) expr.Any {
	return &expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: end, Len: 2}
}

func ports(end uint32, first, last uint16) []expr.Any {
	return []expr.Any{port(end), &expr.Range{Op: expr.CmpOpEq, Register: 1, FromData: portBytes(first), ToData: portBytes(last)}}
}

func portBytes(port uint16) []byte { return binary.BigEndian.AppendUint16(nil, port) }
