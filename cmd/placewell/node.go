package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"os"
	"runtime"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/base/cores"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/gateway"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/node"
	"github.com/placewell/placewell/internal/node/logbook"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/batchpoll"
	"github.com/placewell/placewell/internal/transport/pki"
)

const mib = 1 << 20

func nodeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "node --dir DIR",
		Short: "Run a machine's gateway and its share of the program",
		Long: `Run a machine's gateway and its share of the program.

The program's processes listen on the 128 ports after --listen, and other machines
dial them at the 128 ports after --advertise. On SIGTERM the node fails its health
check, has its modules moved elsewhere and finishes its requests before it exits.
A second signal ends it at once.`,
		PreRunE: reapIfInit,
	}
	machine := control.Machine{Platform: hostPlatform}
	flags := cmd.Flags()
	flags.StringVar(&machine.Name, "name", "", "the machine's name, unique in the cluster (default: the host's)")
	flags.StringSliceVar(&machine.Labels, "label", nil, "a `label` that modules may require")
	flags.Float64Var(&machine.Cores, "cores", cores.Available(), "the cores that each of its processes may use")
	memory := flags.Float64("module-memory-mib", 0,
		"the live heap that one version's modules may hold (default: what lets two versions fit)")
	// This gives other programs the memory that the node holds for the next version. It is off
	// because the reserve took booking p99 through a rollout from 172 to 74 ms on virtual machines.
	// Turn it on where memory that was freed stays cheap to touch, as on bare metal, and the
	// reserve is unwelcome (journal/warm-memory.md).
	noReserve := flags.Bool("no-memory-reserve", false,
		"leave the next version's memory free between rollouts, which makes them slower on a virtual machine")
	address := flags.String("http", ":8080", "the `address` on which to serve clients")
	certificate := flags.String("tls-cert", "", "serve clients over TLS, with this PEM `file`; it is read again when it changes")
	key := flags.String("tls-key", "", "the PEM `file` with the key of --tls-cert")
	proxies := flags.StringSlice("trusted-proxy", nil,
		"the IP address or `network` of a proxy that adds its client's address to X-Forwarded-For or Forwarded")
	notice := flags.Duration("stop-notice", node.DefaultNotice,
		"how long it serves on after SIGTERM, for load balancers to see its health check fail")
	var retention ledger.Retention
	flags.DurationVar(&retention.Answers, "keep-answers", ledger.DefaultRetention.Answers,
		"how long a retry with the same Idempotency-Key gets the stored answer")
	flags.DurationVar(&retention.Keys, "keep-keys", ledger.DefaultRetention.Keys,
		"how long it is told that there is none, rather than run again")
	return serve(cmd, pki.Node, "7420", func(cmd *cobra.Command, m member) (err error) {
		if !(machine.Cores > 0 && *memory >= 0) {
			return errors.New("--cores and --module-memory-mib must be positive")
		}
		if retention.Answers <= 0 || retention.Keys < retention.Answers || retention.Keys > kv.MaxExpiry/2 {
			return errors.New("--keep-answers must be positive, and --keep-keys from that to five years")
		}
		runtime.GOMAXPROCS(int(math.Ceil(machine.Cores)))
		if machine.ModuleMemory = int64(*memory * mib); *memory == 0 {
			if machine.ModuleMemory, err = moduleMemory(1); err != nil {
				return err
			}
		}
		config := node.Config{Members: m.listener, Retention: retention, Notice: *notice, Metrics: m.metrics, Logs: logbook.New(cmd.ErrOrStderr())}
		config.NoReserve = *noReserve
		if config.Proxies, err = gateway.ParseProxies(*proxies); err != nil {
			return fmt.Errorf("--trusted-proxy: %w", err)
		}
		slog.SetDefault(slog.New(slog.NewTextHandler(config.Logs.Writer(0), nil)))
		scheme := "http://"
		if *certificate != "" || *key != "" {
			scheme = "https://"
			if config.TLS, err = node.ClientTLS(*certificate, *key); err != nil {
				return err
			}
		}
		if config.Clients, err = node.ListenForClients(cmd.Context(), *address); err != nil {
			return fmt.Errorf("--http: %w", err)
		}
		defer config.Clients.Close()
		local := config.Clients.Addr().(*net.TCPAddr)
		host, _, _ := net.SplitHostPort(m.address)
		if !local.IP.IsUnspecified() {
			host = local.IP.String()
		}
		hostname, _ := os.Hostname() // the advertised address names the machine well enough without it
		machine.Name = cmp.Or(machine.Name, hostname, m.address)
		machine.Address, machine.Gateway = m.address, scheme+net.JoinHostPort(host, fmt.Sprint(local.Port))
		m.Name, machine.Zone = machine.Name, m.zone
		config.Machine, config.Member = machine, m.Member
		go batchpoll.Run(cmd.Context())
		return node.Run(cmd.Context(), config)
	})
}

// moduleMemory returns what one version's modules may hold, if that many nodes
// share this host, so that two versions, their garbage and the system all fit.
func moduleMemory(nodes int) (int64, error) {
	total, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	if err != nil {
		return 0, fmt.Errorf("cannot tell how much memory there is; pass --module-memory-mib: %w", err)
	}
	share := int64(total) / int64(nodes)
	return max((share-512*mib)*4/9, share/8), nil
}
