// Package profiling lets an operator take Go runtime profiles of any member of a
// cluster, or of a user's process, over the port and credential that it already
// has. It costs nothing until one is asked for.
//
// It does not use net/http/pprof, which would put its pages on the
// http.DefaultServeMux of every user's binary.
package profiling

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"runtime/pprof"
	"runtime/trace"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	service = "profile"
	// MaxDuration bounds a profile that takes time.
	MaxDuration = 5 * time.Minute
	// One in mutexFraction contentions is sampled, and one wait for each blockRate.
	mutexFraction = 10
	blockRate     = 10 * time.Microsecond
)

// Kinds lists what can be asked for. The first four take time. A trace is for
// "go tool trace", stacks are text, and the rest are for "go tool pprof".
var Kinds = []string{"cpu", "trace", "mutex", "block", "heap", "goroutine", "stacks"}

// Request asks for one profile.
type Request struct {
	Kind     string
	Duration time.Duration
}

// Check says what is wrong with the request, if anything.
func (r Request) Check() error {
	if !slices.Contains(Kinds, r.Kind) {
		return fmt.Errorf("there is no profile %q; there are %s", r.Kind, strings.Join(Kinds, ", "))
	}
	if r.Duration <= 0 || r.Duration > MaxDuration {
		return fmt.Errorf("a profile's duration must be above 0 and at most %v", MaxDuration)
	}
	return nil
}

var take = rpc.Op[Request, struct{}](1)

// sampling is held while a profile takes time, since the runtime's settings are
// the whole process's.
var sampling sync.Mutex

// Serve offers this process's profiles to operators. When stopping ends, one that
// is under way is cut short and delivered, so that it holds up no shutdown.
func Serve(stopping context.Context, server *rpc.Server) {
	mux := rpc.NewMux()
	take.Handle(mux, func(ctx context.Context, r Request) (none struct{}, err error) {
		out := rpc.StreamOf(ctx)
		if out == nil {
			return none, errors.New("a profile needs a stream")
		}
		if err := r.Check(); err != nil {
			return none, err
		}
		return none, write(out, r.Kind, func() {
			select {
			case <-time.After(r.Duration):
			case <-ctx.Done():
			case <-stopping.Done():
			}
		})
	})
	server.Handle(service, []pki.Role{pki.Admin}, mux.Accept)
}

func write(out io.Writer, kind string, wait func()) error {
	switch kind {
	case "heap", "goroutine":
		return pprof.Lookup(kind).WriteTo(out, 0)
	case "stacks":
		return pprof.Lookup("goroutine").WriteTo(out, 2)
	}
	if !sampling.TryLock() {
		return errors.New("another profile of this process is under way")
	}
	defer sampling.Unlock()
	switch kind {
	case "cpu":
		return during(out, pprof.StartCPUProfile, wait, pprof.StopCPUProfile)
	case "trace":
		return during(out, trace.Start, wait, trace.Stop)
	case "mutex":
		defer runtime.SetMutexProfileFraction(runtime.SetMutexProfileFraction(mutexFraction))
	case "block":
		runtime.SetBlockProfileRate(int(blockRate))
		defer runtime.SetBlockProfileRate(0)
	}
	wait()
	return pprof.Lookup(kind).WriteTo(out, 0)
}

func during(out io.Writer, start func(io.Writer) error, wait, stop func()) error {
	if err := start(out); err != nil {
		return err
	}
	defer stop()
	wait()
	return nil
}

// A Subject is the server of which a profile is wanted.
type Subject struct {
	Role    pki.Role
	Address string
	// Machine, if set, must be the name in its certificate. The address of a machine that is down may have gone to another.
	Machine string
}

// Fetch writes a profile to out.
func Fetch(ctx context.Context, dialer *rpc.Dialer, of Subject, r Request, out io.Writer) error {
	conn, err := dialer.Dial(ctx, of.Address, rpc.Target{Role: of.Role, Service: service})
	if err != nil {
		return err
	}
	defer conn.Close()
	if reached := conn.Server().Name; of.Machine != "" && reached != of.Machine {
		return fmt.Errorf("the machine at %s is %s, not %s", of.Address, reached, of.Machine)
	}
	stream, err := take.Open(ctx, conn, r)
	if err != nil {
		return err
	}
	defer stream.Close()
	_, err = io.Copy(out, stream)
	return err
}
