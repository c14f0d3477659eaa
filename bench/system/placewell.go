package system

import (
	"context"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/operator"
	"github.com/placewell/placewell/internal/trial/program"
)

// Operator gives commands to a Placewell cluster.
type Operator = operator.Operator

var serving = regexp.MustCompile(`credential: (.*)\nbinaries: (.*)\ngateways: (.*)\n`)

// Placewell is a whole cluster with default settings, as "trial --serve" starts it:
// the managers, a store of three replicas, and that many machines.
func Placewell(machines int) Starter {
	return func(ctx context.Context, s *System) error {
		trial, err := s.host.build(ctx, "..", "./cmd/trial")
		if err != nil {
			return err
		}
		if err := s.spawn(trial, s.path("workload.json"), "--serve", "--rate=1", "--machines", strconv.Itoa(machines)); err != nil {
			return err
		}
		if err := s.await(ctx, func() bool { return serving.MatchString(s.log()) }); err != nil {
			return err
		}
		said := serving.FindStringSubmatch(s.log())
		credential, binaries := said[1], said[2]
		s.Operator = &Operator{Binaries: binaries, Run: func(ctx context.Context, args ...string) ([]byte, error) {
			return local.Operate(ctx, filepath.Join(binaries, program.Command), credential, args...)
		}}
		for i := range s.Gateways {
			s.Gateways[i] = strings.Fields(said[3])
		}
		return nil
	}
}
