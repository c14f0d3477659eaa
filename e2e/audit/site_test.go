package audit

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/e2e/audit/wire"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

// site is a cluster that runs the second application. Its tests judge each answer as it comes.
type site struct {
	*rig
	transport http.Transport
	configs   atomic.Int32
}

// TestSite is not parallel, so its clusters never take CPU from those whose histories excuse no overload.
func TestSite(t *testing.T) {
	t.Run("RequestsDoNotTouchOneAnother", testRequestsDoNotTouchOneAnother)
	t.Run("StandbyDoesNothingAndRemembersNothing", testStandbyDoesNothingAndRemembersNothing)
	t.Run("RollbackKeepsARotatedKeyAndCanBeUndone", testRollbackKeepsARotatedKeyAndCanBeUndone)
	t.Run("RollbackWhileAModulesDatabaseIsDown", testRollbackWhileAModulesDatabaseIsDown)
	t.Run("RollbackAndFixWaitForNoOlderVersion", testRollbackAndFixWaitForNoOlderVersion)
	t.Run("SecondRollbackDropsADeployThatIsStarting", testSecondRollbackDropsADeployThatIsStarting)
	t.Run("WrongSettingsAreRefusedAndNotQuoted", testWrongSettingsAreRefusedAndNotQuoted)
	t.Run("ProgramsErrorsHoldNoSettingsOrEscapes", testProgramsErrorsHoldNoSettingsOrEscapes)
	t.Run("StoreDoesNotQuoteItsConnectionString", testStoreDoesNotQuoteItsConnectionString)
	t.Run("RemovedMachinesStayOut", testRemovedMachinesStayOut)
	t.Run("RevokedMachineLosesItsOpenLinks", testRevokedMachineLosesItsOpenLinks)
	t.Run("RevokedCredentialsStayOut", testRevokedCredentialsStayOut)
	t.Run("BrokenSitesAreRolledBack", testBrokenSitesAreRolledBack)
	t.Run("SiteThatBreaksLaterIsNotCalledGood", testSiteThatBreaksLaterIsNotCalledGood)
	t.Run("GoodSitesStay", testGoodSitesStay)
}

const firstKey = "first-key"

// startSite deploys the old build on three machines.
func startSite(t *testing.T, flaw wire.Flaw) *site {
	t.Parallel()
	s := &site{rig: newRig(t, local.Options{Machines: 3}), transport: http.Transport{MaxIdleConnsPerHost: 64}}
	t.Cleanup(s.Close)
	s.settle()
	s.do(s.shipping(wire.Old, flaw, firstKey)...)
	return s
}

// config writes a file of settings. Its extra lines end the table of the module front.
func (s *site) config(flaw wire.Flaw, key, extra string) string {
	var text string
	flaky := flaw == wire.FailsAFew
	if flaky {
		flaw = ""
	}
	for _, module := range []string{"prices", "keeper", "vault", "front"} {
		text += fmt.Sprintf("[%s]\nlog = %q\nflaw = %q\nkey = %q\nflaky = %t\n", module, s.file("events.json"), flaw, key, flaky)
	}
	name := s.file(fmt.Sprint("settings", s.configs.Add(1), ".toml"))
	must.Pass(s.t, os.WriteFile(name, []byte(text+extra+"\n"), 0o600))
	return name
}

func (s *site) shipping(build string, flaw wire.Flaw, key string, flags ...string) []string {
	return append([]string{"deploy", binary(build), "--config", s.config(flaw, key, "")}, flags...)
}

// shipUnjudged deploys a build, and keeps it whatever it does.
func (s *site) shipUnjudged(build string, flaw wire.Flaw, key string) {
	s.t.Helper()
	s.do(s.shipping(build, flaw, key, "--judge-for", "0")...)
}

// command runs placewell, and returns all that it printed and its exit status.
func (r *rig) command(args ...string) (output string, status int) {
	ctx, cancel := context.WithTimeout(r.t.Context(), commandPatience)
	defer cancel()
	var printed bytes.Buffer
	cmd := exec.CommandContext(ctx, binary("placewell"), args...)
	cmd.Env = append(os.Environ(), "PLACEWELL_CREDENTIAL="+r.Credential())
	cmd.Stdout, cmd.Stderr = &printed, &printed
	if err := cmd.Run(); cmd.ProcessState == nil {
		return err.Error(), -1
	}
	return printed.String(), cmd.ProcessState.ExitCode()
}

// ask is one request. Its headers are names and values in turn.
type ask struct {
	method, target, body string
	headers              []string
	// gateway and patience have defaults.
	gateway  string
	patience time.Duration
}

// with returns the request with more lines of headers.
func (a ask) with(headers ...string) ask {
	a.headers = slices.Concat(a.headers, headers)
	return a
}

type reply struct {
	status                  int
	outcome, body, location string
}

func (s *site) send(a ask) reply {
	ctx, cancel := context.WithTimeout(s.t.Context(), cmp.Or(a.patience, clientPatience))
	defer cancel()
	request := must.Get(http.NewRequestWithContext(ctx, a.method, cmp.Or(a.gateway, s.Gateway())+a.target, strings.NewReader(a.body)))
	request.GetBody = nil // or the transport would resend a keyed request
	for header := range slices.Chunk(a.headers, 2) {
		request.Header.Add(header[0], header[1])
	}
	request.Host = request.Header.Get("Host")
	response, err := s.transport.RoundTrip(request)
	if err != nil {
		return reply{outcome: broken, body: err.Error()}
	}
	defer response.Body.Close()
	header := response.Header
	got := reply{response.StatusCode, header.Get("Placewell-Outcome"), "", header.Get("Location")}
	body, err := io.ReadAll(response.Body)
	if got.body = string(body); err != nil {
		got.outcome = broken
	}
	return got
}

// expect requires every gateway to answer a request with the given body.
func (s *site) expect(method, target, body string) {
	s.t.Helper()
	for _, gateway := range s.Cluster.Gateways() {
		if got := s.send(ask{method: method, target: target, gateway: gateway}); got.outcome != done || got.body != body {
			s.t.Errorf("%s %s at %s gave %+v, not %q", method, target, gateway, got, body)
		}
	}
}

func (s *site) expectServing(build, key string) {
	s.t.Helper()
	s.expect(http.MethodPost, "/pay/1", build+" "+key)
}

func (s *site) awaitServing(build string) {
	s.t.Helper()
	s.await(build+" serves", func() bool { return s.send(ask{target: "/report"}).body == build })
}

// events returns those of one kind that the site has logged.
func (s *site) events(what string) []wire.Event {
	all, _ := s.logged()
	return slices.DeleteFunc(all, func(e wire.Event) bool { return e.What != what })
}
