package audit

import (
	"slices"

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

// isolate loses every packet between one member and the others. Clients and the operator
// still reach it.
func (r *rig) isolate(m *local.Member) (heal func()) {
	// An IPv4 header has the source at this offset, and the destination right after it.
	const addressesAt = 12
	var filter nftables.Conn
	table := filter.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: m.IP.String()})
	chain := filter.AddChain(&nftables.Chain{Table: table, Name: "isolate", Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityRaw})
	for _, peer := range slices.DeleteFunc(r.Members(), func(peer *local.Member) bool { return peer == m }) {
		here, there := m.IP.AsSlice(), peer.IP.AsSlice()
		for _, pair := range [][]byte{slices.Concat(here, there), slices.Concat(there, here)} {
			filter.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: []expr.Any{
				&expr.Payload{Base: expr.PayloadBaseNetworkHeader, Offset: addressesAt, Len: uint32(len(pair)), DestRegister: 1},
				&expr.Cmp{Register: 1, Data: pair},
				&expr.Verdict{Kind: expr.VerdictDrop},
			}})
		}
	}
	must.Pass(r.t, filter.Flush())
	return func() {
		filter.DelTable(table)
		must.Pass(r.t, filter.Flush())
	}
}
