package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/trial/local"
)

func listening(address string) bool {
	conn, err := net.Dial("tcp", address)
	return err == nil && conn.Close() == nil
}

// Clients that watch no health check keep sending to the last instant. Each request
// must be answered or fail to connect, since anything else may have run.
func TestStoppingNodeBreaksNoRequest(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{NodeFlags: []string{"--stop-notice", "1s"}})
	var answered, broken atomic.Int64
	var senders sync.WaitGroup
	for i := range 8 {
		transport := &http.Transport{Protocols: new(http.Protocols)}
		transport.Protocols.SetHTTP1(i > 0)
		transport.Protocols.SetUnencryptedHTTP2(i == 0)
		senders.Go(func() {
			for t.Context().Err() == nil {
				// Go's transport never resends a POST that it has written.
				switch a := send(&http.Client{Transport: transport}, http.MethodPost, c.Machines[0].Gateway+"/nowhere"); {
				case a.outcome == "done":
					answered.Add(1)
				case a.err != nil && strings.Contains(a.err.Error(), syscall.ECONNREFUSED.Error()):
					return
				default:
					t.Log(a)
					broken.Add(1)
				}
			}
		})
	}
	must.Eventually(t, "requests flow", func() bool { return answered.Load() > 100 })
	must.Pass(t, c.Machines[0].Stop())
	senders.Wait()
	if broken.Load() > 0 {
		t.Errorf("%d requests were answered, and %d broken", answered.Load(), broken.Load())
	}
	contains(t, logOf(c.Machines[0]), "other_machines=false")
}

func TestTwoNodesWithOneName(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{NodeFlags: []string{"--stop-notice", "0"}})
	first := c.Machines[0]
	contains(t, c.fails("drain", first.Name), "no other machine")
	finish := load(t, fresh, always(first.Gateway))
	twin := c.addNode("twin", first.Name)
	must.Eventually(t, "the second says why it waits", func() bool {
		return strings.Contains(logOf(twin), "another node, at "+first.Address)
	})
	finish()
	if healthy(twin.Gateway) || strings.Count(logOf(twin), "another node") > 2 {
		t.Errorf("the second serves, or floods its log:\n%s", logOf(twin))
	}
	must.Pass(t, first.Stop())
	awaitGreeting(t, twin.Gateway, "one")
}

func TestCertificatesRenewThemselves(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{NodeFlags: []string{"--stop-notice", "0"}})
	node, store := c.Machines[0], c.Shards[0][0]
	must.Pass(t, node.Stop())
	must.Pass(t, store.Stop())
	// A member that is getting old needs no token; one that has expired does.
	c.ok("credential", "node", "stale.json", "--token-life", "1ns", "--credential", filepath.Join(c.Dir, "manager.json"))
	node.AddFlags("--credential", filepath.Join(c.dir, "stale.json"))
	left := map[string]time.Duration{
		filepath.Join(node.Dir, "node.pem"):    24 * time.Hour,
		filepath.Join(node.Dir, "process.pem"): 24 * time.Hour,
		filepath.Join(store.Dir, "store.pem"):  -time.Hour,
	}
	for path, life := range left {
		c.shorten(path, life)
	}
	must.Pass(t, node.Start())
	must.Pass(t, store.Start())
	for path := range left {
		must.Eventually(t, path+" is renewed", func() bool {
			return time.Until(must.Get(pki.Decode(must.Get(os.ReadFile(path)))).Expires()) > pki.Life-time.Hour
		})
	}
	expect(t, node.Gateway+"/count/a", "0")
	c.awaitSettled()

	late := c.addNode("late", "late", "--credential", filepath.Join(c.dir, "stale.json"))
	must.Eventually(t, "a node with an old token gives up", func() bool { return late.Err() != nil })
	contains(t, logOf(late), "expired")
}

// shorten signs a member's certificate again, with less life left.
func (c cluster) shorten(path string, life time.Duration) {
	signer := []byte(must.Get(enrol.Load(filepath.Join(c.Dir, "manager.json"), pki.Manager)).PEM)
	root := must.Get(tls.X509KeyPair(signer, signer))
	var rewritten []byte
	for block, rest := pem.Decode(must.Get(os.ReadFile(path))); block != nil; block, rest = pem.Decode(rest) {
		if leaf, err := x509.ParseCertificate(block.Bytes); err == nil && !leaf.IsCA {
			leaf.NotAfter = time.Now().Add(life)
			block.Bytes = must.Get(x509.CreateCertificate(nil, leaf, root.Leaf, leaf.PublicKey, root.PrivateKey))
		}
		rewritten = append(rewritten, pem.EncodeToMemory(block)...)
	}
	must.Pass(c.t, os.WriteFile(path, rewritten, 0o600))
}
