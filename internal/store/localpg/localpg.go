// Package localpg runs throwaway PostgreSQL servers and poolers on loopback, for tests
// and benchmarks, from the binaries on this machine. They keep fsync on.
package localpg

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
)

// ErrNotInstalled means that a server's binaries were not found.
var ErrNotInstalled = errors.New("not installed")

// startTimeout is how long a server may take to answer, recovery included.
const startTimeout = time.Minute

// Server is one server and its data.
type Server struct {
	Address string
	// Name is the cluster_name of its next start. Each standby has its own, and any other server has none.
	Name string

	bin, dir, password string
	owner              *syscall.Credential // PostgreSQL refuses to run as root
	process            *exec.Cmd
	pooler             bool
}

// New creates and starts a primary. Settings are lines of its configuration.
func New(settings ...string) (*Server, error) {
	initdb, err := exec.LookPath("initdb")
	if err != nil {
		found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb") // The pattern is valid.
		if len(found) == 0 {
			return nil, fmt.Errorf("PostgreSQL is %w: there is no initdb on PATH or in /usr/lib/postgresql (try apt-get install postgresql)", ErrNotInstalled)
		}
		initdb = found[len(found)-1]
	}
	if initdb, err = filepath.EvalSymlinks(initdb); err != nil {
		return nil, err
	}
	s := &Server{bin: filepath.Dir(initdb), password: rand.Text()}
	return s, s.create(func() error {
		secret := filepath.Join(s.dir, "password")
		if err := os.WriteFile(secret, []byte(s.password), 0o644); err != nil { // in a private directory
			return err
		}
		if err := s.run("initdb", "--username=placewell", "--auth=password", "--pwfile="+secret, "--no-sync", "--no-locale"); err != nil {
			return err
		}
		return s.configure(append([]string{"unix_socket_directories = ''"}, settings...)...)
	})
}

// NewStandby starts a standby of s, and returns once s waits for it at each commit.
func (s *Server) NewStandby() (*Server, error) {
	return s.newStandby("standby_"+strings.ToLower(rand.Text()), func() error {
		return errors.Join(s.Set("synchronous_standby_names", "*"),
			s.Await("SELECT count(*) = 1 FROM pg_stat_replication WHERE sync_state = 'sync' AND replay_lsn IS NOT NULL"))
	})
}

// NewFollower starts a standby of s with the given name, which may be empty, and changes no setting of s.
func (s *Server) NewFollower(name string) (*Server, error) { return s.newStandby(name) }

func (s *Server) newStandby(name string, then ...func() error) (*Server, error) {
	standby := &Server{bin: s.bin, password: s.password, Name: name}
	return standby, standby.create(func() error {
		return standby.run("pg_basebackup", "--dbname="+s.URL(s.Address), "--pgdata="+standby.data(),
			"--write-recovery-conf", "--checkpoint=fast", "--no-sync")
	}, then...)
}

// NewCopy starts a primary from a base backup of s.
func (s *Server) NewCopy() (*Server, error) {
	copied := &Server{bin: s.bin, password: s.password}
	return copied, copied.create(func() error {
		return copied.run("pg_basebackup", "--dbname="+s.URL(s.Address), "--pgdata="+copied.data(), "--checkpoint=fast", "--no-sync")
	})
}

// Load fills an empty server with a pg_dump of another's database.
func (s *Server) Load(from *Server) error {
	dump := filepath.Join(s.dir, "dump")
	if err := s.run("pg_dump", "--dbname="+from.URL(from.Address), "--file="+dump); err != nil {
		return err
	}
	return s.run("psql", "--dbname="+s.URL(s.Address), "--file="+dump, "--single-transaction", "--set=ON_ERROR_STOP=1")
}

// Promote makes a standby the primary, and returns a new standby of it.
func (s *Server) Promote() (*Server, error) {
	if err := s.Exec("SELECT pg_promote()"); err != nil {
		return nil, err
	}
	return s.NewStandby()
}

// create makes a directory, fills it, starts the server and runs the other steps.
func (s *Server) create(fill func() error, then ...func() error) error {
	for _, step := range append([]func() error{s.prepare, fill, s.Start}, then...) {
		if err := step(); err != nil {
			return errors.Join(err, s.Close())
		}
	}
	return nil
}

func (s *Server) prepare() (err error) {
	// A port from the kernel could go to someone else before the server has bound
	// it, or while it is down. So each server has a loopback address of its own.
	host := make([]byte, 3)
	rand.Read(host)
	free, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 128|host[0]&63, host[1], host[2]), Port: 15432})
	if err != nil {
		return err
	}
	s.Address = free.Addr().String()
	free.Close()
	if s.dir, err = os.MkdirTemp("", "placewell-pg-"); err != nil || os.Geteuid() != 0 {
		return err
	}
	nobody, err := user.Lookup("nobody")
	if err != nil {
		return err
	}
	uid, _ := strconv.Atoi(nobody.Uid) // They are numbers on Linux.
	gid, _ := strconv.Atoi(nobody.Gid)
	s.owner = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
	return os.Chown(s.dir, uid, gid)
}

func (s *Server) data() string { return filepath.Join(s.dir, "data") }

func (s *Server) configure(lines ...string) error {
	return os.WriteFile(filepath.Join(s.data(), "postgresql.auto.conf"), []byte(strings.Join(lines, "\n")+"\n"), 0o600)
}

func (s *Server) command(name string, args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(s.bin, name), args...)
	cmd.Dir, cmd.Env = s.dir, []string{"PGDATA=" + s.data(), "PATH=" + os.Getenv("PATH")}
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: s.owner, Pdeathsig: syscall.SIGQUIT}
	return cmd
}

func (s *Server) run(name string, args ...string) error {
	if output, err := s.command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", name, err, output)
	}
	return nil
}

// URL returns a connection string with the server's credentials and the given hosts.
func (s *Server) URL(addresses ...string) string {
	return fmt.Sprintf("postgres://placewell:%s@%s/postgres?sslmode=disable", s.password, strings.Join(addresses, ","))
}

// Start starts a server that is not running.
func (s *Server) Start() error {
	log, err := os.Create(filepath.Join(s.dir, "log"))
	if err != nil {
		return err
	}
	defer log.Close()
	host, port, _ := strings.Cut(s.Address, ":")
	cmd := s.command("postgres", "-h", host, "-p", port, "-c", "cluster_name="+s.Name)
	if s.pooler {
		cmd = s.command("pgbouncer", poolerConfig)
	}
	cmd.Stderr = log
	if err := cmd.Start(); err != nil {
		return err
	}
	s.process = cmd
	if err := s.Await("SELECT true"); err != nil {
		text, _ := os.ReadFile(log.Name())
		return fmt.Errorf("%w\n%s", err, text)
	}
	return nil
}

// StartAsPrimary starts a standby that is not running as a primary, with no promotion.
func (s *Server) StartAsPrimary() error {
	return errors.Join(os.Remove(filepath.Join(s.data(), "standby.signal")), s.Start())
}

// PID returns the id of the running server's first process.
func (s *Server) PID() int { return s.process.Process.Pid }

// Crash stops every process of the server at once, with no checkpoint.
func (s *Server) Crash() {
	if s.process != nil {
		_ = s.process.Process.Signal(syscall.SIGQUIT) // It may have exited already.
		_ = s.process.Wait()
		s.process = nil
	}
}

// Close stops the server and removes its data.
func (s *Server) Close() error {
	s.Crash()
	return os.RemoveAll(s.dir)
}

func (s *Server) connected(use func(context.Context, *pgx.Conn) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	options := "&synchronous_commit=local"
	if s.pooler { // It refuses that parameter, and may not keep a prepared statement.
		options = "&default_query_exec_mode=exec"
	}
	conn, err := pgx.Connect(ctx, s.URL(s.Address)+options)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return use(ctx, conn)
}

// Exec runs a statement, and does not wait for a standby.
func (s *Server) Exec(statement string) error {
	return s.connected(func(ctx context.Context, conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, statement)
		return err
	})
}

// Scan runs a query that gives one row.
func (s *Server) Scan(query string, into ...any) error {
	return s.connected(func(ctx context.Context, conn *pgx.Conn) error { return conn.QueryRow(ctx, query).Scan(into...) })
}

// Set changes a setting of the running server, and returns once new sessions have it.
func (s *Server) Set(name, value string) error {
	if err := errors.Join(s.Exec(fmt.Sprintf("ALTER SYSTEM SET %s = '%s'", name, value)), s.Exec("SELECT pg_reload_conf()")); err != nil {
		return err
	}
	return s.Await(fmt.Sprintf("SELECT current_setting('%s') = '%s'", name, value))
}

// Await repeats a query until it gives true.
func (s *Server) Await(query string) error {
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(20 * time.Millisecond) {
		var holds bool
		err := s.Scan(query, &holds)
		if err == nil && holds {
			return nil
		}
		if time.Now().After(deadline) {
			return errors.Join(fmt.Errorf("%q is still not true after %v", query, startTimeout), err)
		}
	}
}
