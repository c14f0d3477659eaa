package system

import (
	"context"
	"fmt"
	"strconv"

	"github.com/placewell/placewell/bench/peer"
)

// Monolith is one net/http process with direct calls. It ignores every limit on placement.
func Monolith(ctx context.Context, s *System) error {
	binary, err := s.host.build(ctx, ".", "./peer/monolith")
	if err != nil {
		return err
	}
	address := peer.Address(s.ip, 0)
	for i := range s.Gateways {
		s.Gateways[i] = []string{"http://" + address}
	}
	s.Layout = "one process"
	return s.spawn(binary, address)
}

// GRPC is one process for each module. Clients go straight to a route's entry module.
func GRPC(ctx context.Context, s *System) error {
	binary, err := s.host.build(ctx, ".", "./peer/services")
	if err != nil {
		return err
	}
	for i, r := range s.Workload.Routes {
		_, address := peer.ServiceAddresses(s.ip, s.Workload, r.Method.Module)
		s.Gateways[i] = []string{"http://" + address}
	}
	s.Layout, s.env = fmt.Sprintf("%d processes", len(s.Workload.Modules)), append(s.env, s.host.peerProcs())
	for _, m := range s.Workload.Modules {
		if err := s.spawn(binary, s.ip, m.Name); err != nil {
			return err
		}
	}
	return nil
}

// peerProcs is a setting for the environment. Go ignores it if it is 0.
func (h *Host) peerProcs() string { return "GOMAXPROCS=" + strconv.Itoa(h.PeerProcs) }
