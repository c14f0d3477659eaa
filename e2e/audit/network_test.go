package audit

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

func raiseLoopback() error {
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	request := must.Get(unix.NewIfreq("lo"))
	request.SetUint16(unix.IFF_UP | unix.IFF_LOOPBACK)
	return unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
}

// except returns the members of a group but the given ones.
func except(group []*local.Member, left ...*local.Member) []*local.Member {
	return slices.DeleteFunc(slices.Clone(group), func(m *local.Member) bool { return slices.Contains(left, m) })
}

// isolate loses every packet between some members and the others. Clients and the operator
// still reach them.
func (r *rig) isolate(side ...*local.Member) (heal func()) {
	return r.cut("both ways", side, except(r.Members(), side...))
}

var directions = []string{"both ways", "inwards", "outwards"}

// filters numbers the tables of rules, since the tests share one network.
var filters atomic.Int32

// These are offsets in an IPv4 header. The destination follows the source.
const flagsAt, protocolAt, sourceAt, destinationAt = 6, 9, 12, 16

// A rule is the conditions that a packet must meet, and then what is done to it.
type rule = []expr.Any

var drop = rule{&expr.Verdict{Kind: expr.VerdictDrop}}

func headerHas(offset uint32, value ...byte) rule {
	return rule{
		&expr.Payload{Base: expr.PayloadBaseNetworkHeader, Offset: offset, Len: uint32(len(value)), DestRegister: 1},
		&expr.Cmp{Register: 1, Data: value},
	}
}

// chance is met by so many packets in a hundred.
func chance(percent byte) rule {
	return rule{
		&expr.Numgen{Register: 1, Modulus: 100, Type: unix.NFT_NG_RANDOM},
		&expr.Byteorder{SourceRegister: 1, DestRegister: 1, Op: expr.ByteorderHton, Len: 4, Size: 4},
		&expr.Cmp{Op: expr.CmpOpLt, Register: 1, Data: []byte{0, 0, 0, percent}},
	}
}

// between returns the conditions for the packets between one side and some peers, in one of directions.
func between(direction string, side, peers []*local.Member) (paths []rule) {
	for _, m := range side {
		for _, peer := range peers {
			if direction != "inwards" {
				paths = append(paths, headerHas(sourceAt, slices.Concat(m.IP.AsSlice(), peer.IP.AsSlice())...))
			}
			if direction != "outwards" {
				paths = append(paths, headerHas(sourceAt, slices.Concat(peer.IP.AsSlice(), m.IP.AsSlice())...))
			}
		}
	}
	return paths
}

// filter does something to the packets on some paths that meet a condition. Lifting it returns their number.
func (r *rig) filter(paths []rule, condition, action rule) (lift func() (packets uint64)) {
	_, lift = r.countingFilter(paths, condition, action)
	return lift
}

// countingFilter is filter, with a count that can be read meanwhile.
func (r *rig) countingFilter(paths []rule, condition, action rule) (met, lift func() (packets uint64)) {
	var filter nftables.Conn
	table := filter.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: fmt.Sprint("cut", filters.Add(1))})
	chain := filter.AddChain(&nftables.Chain{Table: table, Name: "cut", Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityRaw})
	counter := filter.AddObj(&nftables.CounterObj{Table: table, Name: "met"})
	count := rule{&expr.Objref{Type: int(nftables.ObjTypeCounter), Name: "met"}}
	for _, path := range paths {
		filter.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: slices.Concat(path, condition, count, action)})
	}
	must.Pass(r.t, filter.Flush())
	met = func() uint64 { return must.Have(filter.GetObject(counter))(r.t).(*nftables.CounterObj).Packets }
	return met, func() uint64 {
		packets := met()
		filter.DelTable(table)
		must.Pass(r.t, filter.Flush())
		return packets
	}
}

// cut loses the packets between one side and some peers, in one of directions.
func (r *rig) cut(direction string, side, peers []*local.Member) (heal func()) {
	lift := r.filter(between(direction, side, peers), nil, drop)
	return func() { lift() }
}
