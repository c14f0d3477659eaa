// Soak runs a local cluster through one rollout after another, under keyed transactions whose keys and
// records expire. It reports whether memory, disk, open files and p99 stay flat, and fails if one grows.
//
//	go -C bench run ./soak -for 1h
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/trial/local"
)

// leastRounds gives each third of a run three rounds.
const leastRounds = 9

type soak struct {
	length, every time.Duration
	rate          int

	dir     string
	cluster *local.Cluster
}

func main() {
	var s soak
	flag.DurationVar(&s.length, "for", time.Hour, "length of the run, of which the first third is a warm-up")
	flag.DurationVar(&s.every, "every", 30*time.Second, "length of a round, which has one rollout")
	flag.IntVar(&s.rate, "rate", 150, "requests a second")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := s.run(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "soak:", err)
		os.Exit(1)
	}
}

func (s *soak) run(ctx context.Context) error {
	if s.rate < 1 || s.every <= 0 || s.length < leastRounds*s.every {
		return fmt.Errorf("-rate and -every must be positive, and -for must have room for %d rounds", leastRounds)
	}
	dir, release, err := local.TempDir("soak-")
	if err != nil {
		return err
	}
	defer release()
	s.dir = dir
	if err := s.start(ctx); err != nil {
		return err
	}
	defer s.cluster.Close()
	if err := errors.Join(s.shrinkCaches(ctx), s.deploy(ctx, 0)); err != nil {
		return err
	}
	traffic := newLoad(s.cluster.Gateways())
	sending, stop := context.WithCancel(ctx)
	defer stop()
	go traffic.run(sending, s.rate)
	return s.watch(ctx, traffic)
}

func (s *soak) start(ctx context.Context) (err error) {
	for _, args := range [][]string{{"build", "-C", "..", "-o", s.dir, "./cmd/placewell"}, {"build", "-o", s.dir, "./soak/program"}} {
		if out, err := exec.CommandContext(ctx, "go", args...).CombinedOutput(); err != nil {
			return fmt.Errorf("building, which must be done from the directory bench: %w\n%s", err, out)
		}
	}
	s.cluster, err = local.Start(ctx, local.Options{
		Binary: filepath.Join(s.dir, "placewell"), Dir: filepath.Join(s.dir, "cluster"), Managers: 3, Machines: 2, ModuleMemoryMiB: 256,
		NodeFlags: []string{"--keep-answers", "20s", "--keep-keys", "1m"},
	})
	return err
}

// shrinkCaches restarts the store's servers with caches that fill in the warm-up. One that still filled would look like a leak.
func (s *soak) shrinkCaches(ctx context.Context) error {
	for _, server := range slices.Concat(s.cluster.Shards...) {
		server.AddFlags("--cache-mib", "16")
		if err := errors.Join(server.Stop(), server.Start()); err != nil {
			return err
		}
		if _, err := s.cluster.Run(ctx, "await", server.Address); err != nil {
			return err
		}
	}
	return nil
}

// deploy rolls out a binary that no earlier round had, so that the members must store it and later delete it.
func (s *soak) deploy(ctx context.Context, round int) error {
	binary, err := os.ReadFile(filepath.Join(s.dir, "program"))
	if err != nil {
		return err
	}
	path := filepath.Join(s.dir, "build")
	if err := os.WriteFile(path, fmt.Append(binary, round), 0o700); err != nil {
		return err
	}
	_, err = s.cluster.Run(ctx, "deploy", path, "--judge-for", "0s")
	return err
}

// watch runs the rounds and judges them. An interrupt ends the run early, with a verdict on the rounds so far.
func (s *soak) watch(ctx context.Context, traffic *load) error {
	var rounds []round
	for began := time.Now(); time.Since(began) < s.length; {
		end := time.Now().Add(s.every)
		err := s.deploy(ctx, len(rounds)+1)
		if !sleep.For(ctx, time.Until(end)) || ctx.Err() != nil {
			break
		}
		for _, member := range s.cluster.Members() {
			err = errors.Join(err, member.Err())
		}
		if err != nil {
			return err
		}
		r := measure(s.cluster, traffic.drain())
		r.print(time.Since(began), len(rounds) == 0)
		rounds = append(rounds, r)
	}
	return errors.Join(judge(os.Stdout, rounds), traffic.verdict())
}
