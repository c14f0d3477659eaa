package agent

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"

	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/relay"
)

// tokenPrefix numbers the format of a token's text, which programs store.
const tokenPrefix = "k1."

// ErrStillRunning is Settle's error while the request's gateway may yet store an answer.
var ErrStillRunning = errors.New("the request with this key may still be running")

var errSettleInTransaction = errors.New("an answer cannot be taken back, so a transaction cannot give one; " +
	"call Settle after the commit, or from a task that the transaction sends and that is not Atomic")

// SettleToken returns the token of a handler's keyed request, or "".
func SettleToken(r *http.Request) string {
	f := frameOf(r.Context())
	if f == nil || f.scope.request.handler != f || f.scope.request.exchange.Token() == "" || f.scope.txn != nil {
		return ""
	}
	f.scope.request.mayResume.Store(true)
	return tokenPrefix + base64.RawURLEncoding.EncodeToString([]byte(f.scope.request.exchange.Token()))
}

func parseToken(text string) (token ledger.Token, _ error) {
	if len(text) == len(tokenPrefix)+base64.RawURLEncoding.EncodedLen(len(token)) && text[:len(tokenPrefix)] == tokenPrefix {
		if n, err := base64.RawURLEncoding.Decode(token[:], []byte(text[len(tokenPrefix):])); err == nil && n == len(token) {
			return token, nil
		}
	}
	return token, fmt.Errorf("%.60q is not a token from SettleToken", text)
}

// Settle stores an answer for the keyed request of a token, if that has none.
func Settle(ctx context.Context, text string, status int, header http.Header, body []byte) (settled bool, err error) {
	defer func() {
		if err != nil {
			err = txn.NoteError(ctx, fmt.Errorf("settling a key: %w", err))
		}
	}()
	token, err := parseToken(text)
	f := frameOf(ctx)
	switch {
	case err != nil:
		return false, err
	case f == nil:
		return false, errors.New("it needs a context from the runtime: that of a request, method, task or test")
	case txn.Of(ctx) != nil:
		return false, txn.FailWrite(ctx, errSettleInTransaction)
	// A redirect would need its followers, which only the request's gateway can work out.
	case status < http.StatusOK || status > 599 || status/100 == 3:
		return false, fmt.Errorf("the status is %d, and must be of class 2xx, 4xx or 5xx", status)
	case len(body) > 0 && !relay.BodyAllowed(status):
		return false, fmt.Errorf("an answer with status %d can have no body", status)
	}
	if err := txn.CheckContext(ctx, true); err != nil {
		return false, err
	}
	a := f.scope.agent
	f.scope.request.begin()
	defer f.scope.request.end()
	if err := cmp.Or(f.scope.request.admitStep(ctx), a.gate(ctx, true)); err != nil {
		return false, err
	}
	answer := relay.Answer{Status: status, Header: relay.FieldsOf(withoutFraming(header)), Body: body}
	settlement, err := ledger.SettleLater(ctx, holdersStore{a.config.Store, holderOf(ctx)}, token, f.versionState().version, answer.Append(nil))
	if settlement == ledger.StillRunning {
		err = ErrStillRunning
	}
	return settlement == ledger.Settled, f.scope.note(err)
}

// A holdersStore makes its writes those of a run of a job, so that the store refuses them once another run has taken over.
type holdersStore struct {
	kv.Store
	holder uint64
}

func (s holdersStore) Swap(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
	w.Holder = s.holder
	return s.Store.Swap(ctx, w)
}

// withoutFraming leaves it to the gateway to say where the body ends.
func withoutFraming(header http.Header) http.Header {
	kept := http.Header{}
	for name, values := range header {
		if name = http.CanonicalHeaderKey(name); name != "Content-Length" && name != "Transfer-Encoding" && name != "Trailer" {
			kept[name] = append(kept[name], values...)
		}
	}
	return kept
}
