package auditlog

import (
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

type fillingDisk struct {
	vfs.FS
	used atomic.Uint64
}

const diskSize = 1 << 40

func (d *fillingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: diskSize - d.used.Load(), TotalBytes: diskSize}, nil
}

func TestOnlyAReplacementIsAuditedOnFullDisks(t *testing.T) {
	credential := must.Get(must.Get(pki.NewAuthority()).Issue(pki.Manager, "test"))
	listener, server, dialer := must.Get(net.Listen("tcp", "127.0.0.1:0")), &rpc.Server{Credential: credential}, &rpc.Dialer{Credential: credential}
	members, disk := []string{listener.Addr().String()}, &fillingDisk{FS: vfs.NewMem()}
	group := must.Have(replica.Open(replica.Config{
		Dir: "/log", FS: disk, Address: members[0], Members: members, Role: pki.Manager, Dialer: dialer, Server: server,
		LogBytes: 32 << 10, Logger: slog.New(slog.DiscardHandler),
	}, records.Machine{}))(t)
	go server.Serve(listener) //nolint:errcheck // It ends with Close.
	defer server.Close()
	defer group.Close()
	must.Pass(t, replica.Bootstrap(t.Context(), dialer, pki.Manager, members))
	disk.used.Store(diskSize - 1<<20)
	var status replica.Status
	must.Eventually(t, "the disk is nearly full", func() bool { status, _ = group.Status(); return status.Full })

	for command, want := range map[string]error{"replace a:1 b:1": nil, "deploy .": replica.ErrDiskFull} {
		_, writes, err := Begin(group.State(), admin.AuditEntry{Role: pki.Admin, Command: command})
		must.Pass(t, err)
		if err := records.Commit(t.Context(), group, status.Term, records.Current, writes...); !errors.Is(err, want) {
			t.Errorf("logging %q gave %v", command, err)
		}
	}
}
