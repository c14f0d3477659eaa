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

// cut loses the packets between one side and some peers, in one of directions.
func (r *rig) cut(direction string, side, peers []*local.Member) (heal func()) {
	// An IPv4 header has the source at this offset, and the destination right after it.
	const addressesAt = 12
	var filter nftables.Conn
	table := filter.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: fmt.Sprint("cut", filters.Add(1))})
	chain := filter.AddChain(&nftables.Chain{Table: table, Name: "cut", Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityRaw})
	drop := func(from, to *local.Member) {
		pair := slices.Concat(from.IP.AsSlice(), to.IP.AsSlice())
		filter.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: []expr.Any{
			&expr.Payload{Base: expr.PayloadBaseNetworkHeader, Offset: addressesAt, Len: uint32(len(pair)), DestRegister: 1},
			&expr.Cmp{Register: 1, Data: pair},
			&expr.Verdict{Kind: expr.VerdictDrop},
		}})
	}
	for _, m := range side {
		for _, peer := range peers {
			if direction != "inwards" {
				drop(m, peer)
			}
			if direction != "outwards" {
				drop(peer, m)
			}
		}
	}
	must.Pass(r.t, filter.Flush())
	return func() {
		filter.DelTable(table)
		must.Pass(r.t, filter.Flush())
	}
}
