package enrol

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// RevocationService is served by every manager and store.
const RevocationService = "revocations"

// Exchange gives a member a list, and returns all that the member then knows.
var Exchange = rpc.Op[*pki.Revocations, *pki.Revocations](1)

// catchUpTime is how long a server waits for a manager's list. A store must be able to start without one.
const catchUpTime = time.Second

// A Blocklist keeps a member's revocations on its disk, so that they hold from the moment of a restart.
type Blocklist struct {
	credential *pki.Credential
	path       string

	mu    sync.Mutex
	saved *pki.Revocations
}

// A savedList names its cluster, since a directory may be used again under other credentials, whose names mean other holders.
type savedList struct {
	Cluster string
	*pki.Revocations
}

// OpenBlocklist makes a credential enforce its cluster's revocations that are saved in dir.
func OpenBlocklist(dir string, credential *pki.Credential) (*Blocklist, error) {
	b := &Blocklist{credential: credential, path: filepath.Join(dir, "revoked.json")}
	text, err := os.ReadFile(b.path)
	if errors.Is(err, fs.ErrNotExist) {
		return b, nil
	}
	list := savedList{Cluster: credential.Cluster()}
	if err == nil {
		err = json.Unmarshal(text, &list)
	}
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", b.path, err)
	}
	if list.Cluster == credential.Cluster() {
		b.saved = list.Revocations
		credential.Revoke(b.saved)
	}
	return b, nil
}

// Add enforces more revocations at once, and then saves them.
func (b *Blocklist) Add(more *pki.Revocations) error {
	b.credential.Revoke(more)
	b.mu.Lock()
	defer b.mu.Unlock()
	all := b.credential.Revocations()
	if all == b.saved {
		return nil
	}
	text, err := json.Marshal(savedList{b.credential.Cluster(), all})
	if err == nil {
		err = replaceFile(b.path, text)
	}
	if err != nil {
		return fmt.Errorf("saving the revocations: %w", err)
	}
	b.saved = all
	return nil
}

// Serve lets a manager add to the list, and a store read it.
func (b *Blocklist) Serve(server *rpc.Server) {
	server.Handle(RevocationService, []pki.Role{pki.Manager, pki.Store}, func(_ context.Context, peer rpc.Peer) rpc.Handler {
		mux := rpc.NewMux()
		Exchange.Handle(mux, func(_ context.Context, theirs *pki.Revocations) (_ *pki.Revocations, err error) {
			if peer.Role == pki.Manager {
				err = b.Add(theirs)
			}
			return b.credential.Revocations(), err
		})
		return mux.Serve
	})
}

// CatchUp adds the list of the first manager that answers, for a store that was down when something
// was revoked. If none answers soon, it leaves that to the leader's next round.
func (b *Blocklist) CatchUp(ctx context.Context, dialer *rpc.Dialer, managers []string) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpTime)
	defer cancel()
	type answer struct {
		list *pki.Revocations
		err  error
	}
	answers := make(chan answer, len(managers))
	for _, address := range managers {
		go func() {
			var a answer
			a.list, a.err = callOnce(ctx, dialer, address, RevocationService, Exchange, nil)
			answers <- a
		}()
	}
	for range managers {
		switch a := <-answers; {
		case a.err == nil:
			return b.Add(a.list)
		case errors.Is(a.err, pki.ErrRevoked):
			return fmt.Errorf("%w; %s", a.err, RejoinAdvice)
		}
	}
	return nil
}

// RejoinAdvice says what to do about a member that has been revoked.
const RejoinAdvice = "to join again, start it with an empty --dir and a valid join token"
