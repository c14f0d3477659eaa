package main

import (
	"errors"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/manager"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// checkUpgrade refuses to start a server in a running cluster whose upgrade may not begin. It comes before the server
// writes to its directory, and before it listens, so that servers which start together do not wait for each other.
func checkUpgrade(cmd *cobra.Command, m enrol.Member, listen string) error {
	if local, err := net.ResolveTCPAddr("tcp", listen); err == nil && local.IP != nil && !local.IP.IsUnspecified() {
		m.From = local.IP.String()
	}
	check := checkMemberUpgrade
	if m.File.Role == pki.Manager {
		check = checkManagerUpgrade
	}
	if err := check(cmd, m); err != nil {
		return fmt.Errorf("this server cannot be upgraded yet, and has changed nothing, so start it with the old binary: %w", err)
	}
	return nil
}

func checkMemberUpgrade(cmd *cobra.Command, m enrol.Member) error {
	anonymous, err := m.File.Credential()
	if err != nil {
		return err
	}
	return m.CheckManagersAreUpgraded(cmd.Context(), anonymous)
}

func checkManagerUpgrade(cmd *cobra.Command, m enrol.Member) error {
	authority, err := m.File.Authority()
	if err != nil {
		return err
	}
	credential, err := authority.Issue(pki.Manager, "a manager that is starting")
	if err != nil {
		return err
	}
	if listed, _ := cmd.Flags().GetStringSlice("managers"); len(listed) > 0 {
		m.File.Managers, m.Path = listed, ""
	}
	err = manager.Preflight(cmd.Context(), m.Dir, m.Managers(), authority, &rpc.Dialer{Credential: credential, From: m.From})
	if !errors.Is(err, manager.ErrNoState) {
		return err
	}
	// A spare knows no more than any other member. A damaged disk is reported when it is opened.
	return m.CheckManagersAreUpgraded(cmd.Context(), authority.Anonymous())
}
