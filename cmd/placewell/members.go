package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/base/garbage"
	"github.com/placewell/placewell/internal/base/logqueue"
	"github.com/placewell/placewell/internal/base/metrics"
	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/cluster/presence"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager"
	"github.com/placewell/placewell/internal/manager/auditlog"
	"github.com/placewell/placewell/internal/manager/heal"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/store"
	"github.com/placewell/placewell/internal/transport/datagram"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// member is what the commands that start a server have in common.
type member struct {
	enrol.Member
	listener net.Listener
	// address is the one that other members dial.
	address string
	zone    string
	metrics *metrics.Registry
}

// serve makes cmd one that starts a server with the given role and default port.
func serve(cmd *cobra.Command, role pki.Role, port string, run func(*cobra.Command, member) error) *cobra.Command {
	flags := cmd.Flags()
	credential := flags.String("credential", string(role)+".json", "the `file` from \"placewell init\"")
	dir := flags.String("dir", "", "the `directory` for this server's data (required)")
	listen := flags.String("listen", ":"+port, "the `address` on which to listen for other members")
	advertise := flags.String("advertise", "", "the `address` that they should dial (default: --listen, or this host's name)")
	zone := flags.String("zone", "", "the `name` of the zone that fails with this server; replicas are spread over zones")
	metricsAddress := flags.String("metrics", "",
		"serve Prometheus metrics on this `address`, to anyone who can reach it (default: nowhere)")
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := needLinux(cmd); err != nil {
			return err
		}
		shieldFromLog(cmd)
		defer explainStop(cmd)()
		file, err := enrol.Load(*credential, role)
		if err != nil {
			return err
		}
		lock, err := lockDir(*dir)
		if err != nil {
			return err
		}
		defer lock.Close()
		if err := checkUpgrade(cmd, enrol.Member{File: file, Path: *credential, Dir: *dir}, *listen); err != nil {
			return err
		}
		listener, err := net.Listen("tcp", *listen)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		defer listener.Close()
		m := member{Member: enrol.Member{File: file, Path: *credential, Dir: *dir}, listener: listener, zone: *zone}
		if ip := listener.Addr().(*net.TCPAddr).IP; !ip.IsUnspecified() {
			m.From = ip.String()
		}
		if m.address, err = advertised(*advertise, *listen, listener); err != nil {
			return err
		}
		m.Name = m.address
		if *metricsAddress != "" {
			scrapes, err := net.Listen("tcp", *metricsAddress)
			if err != nil {
				return fmt.Errorf("--metrics: %w", err)
			}
			defer scrapes.Close()
			m.metrics = new(metrics.Registry)
			m.metrics.Add(func(p metrics.Page) {
				p.Gauge("build_info", "Always 1. Its label is the release of Placewell that this server runs.", 1, "release", release.Current.String())
				p.Gauge("zone_info", "Always 1. Its label is this server's --zone.", 1, "zone", *zone)
			})
			go func() {
				if err := m.metrics.Serve(scrapes); err != nil {
					slog.Error("metrics are no longer served", "cause", err)
				}
			}()
		}
		return run(cmd, m)
	}
	return cmd
}

// shieldFromLog lets a server go on when the reader of its log stalls or exits.
func shieldFromLog(cmd *cobra.Command) {
	// Go ends a process whose standard error is a broken pipe, unless it asks for this signal.
	// Ignoring the signal would do too, but the program's processes would inherit that.
	signal.Notify(make(chan os.Signal, 1), unix.SIGPIPE)
	cmd.SetErr(logqueue.New(cmd.ErrOrStderr()))
	log.SetOutput(cmd.ErrOrStderr())
}

func needLinux(cmd *cobra.Command) error {
	if runtime.GOOS != "linux" {
		return fmt.Errorf("`placewell %s` needs Linux; here, `go run .` serves a program by itself, and the operator's commands work",
			cmd.Name())
	}
	return nil
}

// checkSeat explains the usual reason for a replica not finding itself in its group.
func (m member) checkSeat(group []string, flag string) error {
	if len(group) > 0 && !slices.Contains(group, m.address) {
		return fmt.Errorf("this server is known as %s, which is not one of %s; "+
			"pass --advertise with its address as listed, or %s with a list that has it",
			m.address, strings.Join(group, ","), flag)
	}
	return nil
}

// advertised returns the address at which others reach a listener.
func advertised(given, listen string, listener net.Listener) (string, error) {
	if given != "" {
		return given, enrol.CheckAddresses([]string{given})
	}
	bound := listener.Addr().(*net.TCPAddr)
	host, _, err := net.SplitHostPort(listen)
	if bound.IP.IsUnspecified() {
		host, err = os.Hostname()
	}
	return net.JoinHostPort(host, fmt.Sprint(bound.Port)), err
}

// lockDir keeps a second server out of dir for as long as the file is open.
func lockDir(dir string) (*os.File, error) {
	if dir == "" {
		return nil, errors.New("--dir is required")
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		lock.Close()
		return nil, fmt.Errorf("cannot lock %s; is another server using it? (%w)", dir, err)
	}
	return lock, nil
}

func managerCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "manager --dir DIR", Short: "Run one replica of the manager, or a spare if --credential does not list its address"}
	managers := cmd.Flags().StringSlice("managers", nil,
		"the `addresses` of all the managers, if this one is to replace one in --credential")
	length := cmd.Flags().Duration("lease", lease.DefaultLength,
		"how long a node serves without a manager. It is fixed at bootstrap")
	window := cmd.Flags().Duration("rollback-window", schema.RollbackWindow,
		"how long a change of schema can be rolled back; give every manager the same")
	standby := cmd.Flags().Duration("standby", rollout.DefaultStandby,
		"how long the old version is kept warm for a rollback, or 0; give every manager the same")
	healAfter := cmd.Flags().Duration("heal-after", heal.DefaultDelay,
		"how long a manager or store server is silent before a spare takes its seat; give every manager the same")
	formerPath := cmd.Flags().String("former-credential", "",
		"the manager.json `file` under which a backup was taken, if it is restored under new credentials")
	return serve(cmd, pki.Manager, "7400", func(cmd *cobra.Command, m member) error {
		if *healAfter < 2*time.Second {
			return errors.New("--heal-after must be 2s or more")
		}
		if *window <= 0 {
			return errors.New("--rollback-window must be above 0")
		}
		if *standby < 0 {
			return errors.New("--standby cannot be negative")
		}
		if *length < time.Second || *length > 10*time.Minute {
			return errors.New("--lease must be from 1s to 10m")
		}
		if len(*managers) > 0 {
			m.File.Managers, m.Path = *managers, "" // The file may list the managers of another cluster.
		}
		if err := m.checkSeat(*managers, "--managers"); err != nil {
			return err
		}
		authority, err := m.File.Authority()
		if err != nil {
			return err
		}
		former, err := formerAuthority(*formerPath)
		if err != nil {
			return fmt.Errorf("--former-credential: %w", err)
		}
		credential, err := enrol.SelfSigned(cmd.Context(), authority, m.Name)
		if err != nil {
			return err
		}
		if err := m.OpenHome(credential); err != nil {
			return err
		}
		dialer := &rpc.Dialer{Credential: credential, From: m.From}
		return m.runReplica(cmd.Context(), manager.LogDir, m.File.Managers, dialer, func(ctx context.Context, group []string, agent *presence.Agent) error {
			return manager.Run(ctx, manager.Config{
				Dir: m.Dir, Listener: m.listener, Address: m.address, Managers: group, Metrics: m.metrics,
				Lease: *length, RollbackWindow: *window, Standby: *standby, HealAfter: *healAfter, Presence: agent,
				Credential: credential, Dialer: dialer, Authority: authority, Former: former, KeepMark: true,
			})
		})
	})
}

func storeCommand() *cobra.Command {
	const postgresEnv, shardDir = "PLACEWELL_POSTGRES", "shard"
	cmd := &cobra.Command{Use: "store --dir DIR [--replicas A,B,C | --postgres URL]", Short: "Run a store server, which is a spare until it has a shard"}
	replicas := cmd.Flags().StringSlice("replicas", nil, "the `addresses` of all the shard's replicas, this one included; it is then no spare")
	postgres := cmd.Flags().String("postgres", "", "keep the shard in PostgreSQL, at this connection `string` (default $"+postgresEnv+")")
	noFailover := cmd.Flags().Bool("postgres-no-failover", false,
		"promise that no standby is ever promoted in the database's place, so that it may run without a synchronous one")
	cmd.Flags().BoolFunc("prefer-lead", "", func(string) error {
		return errors.New("it has been removed, since the managers now spread the shards' leaders over their hosts; leave it out")
	})
	_ = cmd.Flags().MarkHidden("prefer-lead") // It exists.
	cache := cmd.Flags().Uint32("cache-mib", 256, "the memory for caching an embedded shard's data")
	return serve(cmd, pki.Store, "7410", func(cmd *cobra.Command, m member) error {
		database := strings.TrimSpace(cmp.Or(*postgres, os.Getenv(postgresEnv)))
		if database != "" && len(*replicas) > 0 {
			return errors.New("give either --replicas or --postgres, and not both")
		}
		if *noFailover && database == "" {
			return errors.New("--postgres-no-failover goes with --postgres, not with --replicas")
		}
		if err := m.checkSeat(*replicas, "--replicas"); err != nil {
			return err
		}
		credential, err := m.JoinAt(cmd.Context(), m.listener.(*net.TCPListener))
		if err != nil {
			return err
		}
		m.metrics.Add(func(p metrics.Page) { p.CertificateExpiry(credential.Expires()) })
		blocklist, err := enrol.OpenBlocklist(m.Dir, credential)
		if err != nil {
			return err
		}
		datagrams := datagram.ListenBeside(m.listener)
		defer datagrams.Close()
		dialer := &rpc.Dialer{Credential: credential, From: m.From, Datagrams: datagrams}
		if err := blocklist.CatchUp(cmd.Context(), dialer, m.Managers()); err != nil {
			return err
		}
		witness, err := auditlog.NewWitness(cmd.Context(), slog.Default(), m.Dir, auditlog.ToLeader(dialer, m.Managers))
		if err != nil {
			return err
		}
		register := func(server *rpc.Server) {
			blocklist.Serve(server)
			server.Witness = witness.See
		}
		garbage.LimitStore() // Most of a large shard's heap is its filter of keys, which has no pointers.
		return m.runReplica(cmd.Context(), shardDir, *replicas, dialer, func(ctx context.Context, group []string, agent *presence.Agent) error {
			return store.Run(ctx, store.Config{
				Dir: filepath.Join(m.Dir, shardDir), Listener: m.listener, Address: m.address, Replicas: group, Postgres: database,
				PostgresNoFailover: *noFailover, CacheBytes: int64(*cache) * mib, KeepMark: true, Metrics: m.metrics,
				Credential: credential, Dialer: dialer, Register: register, Announce: agent.Start, Vacate: agent.Vacate,
			})
		})
	})
}
