package gateway

import (
	"encoding/hex"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
)

func (r *rig) restore(key kv.Key, entry string) {
	_, _, err := r.store.Swap(r.t.Context(), kv.Write{Key: key, Value: must.Get(hex.DecodeString(entry))})
	must.Pass(r.t, err)
}

// The entries are those that v0.4.0 stored for POST /only with the body "order", the rig's
// program and the handler private. It did not record which other headers a request had.
func TestAKeyOfV04NeverRunsAgainAndIsReplayedToNobody(t *testing.T) {
	const versionAndAnswer = "0100000000000000010000c801010a5365742d436f6f6b6965011873657373696f6e3d7365637265743b20487474704f6e6c7900736563726574"
	r := newRig(t, private)
	for key, c := range map[string]struct {
		headers []string
		head    string
	}{
		"bearer":     {[]string{"Authorization", "alice"}, "01039408a36547235ee2d70653c835f50520adaa88fa"},
		"declared":   {[]string{"X-Token", "alice"}, "01032a23302e5d8e50924e4458ae0c4b5f7a32e1b0f3"},
		"undeclared": {[]string{"X-Auth-Token", "alice"}, "0103de81b819bff5d72b1cf366210f3be05fd4ed3ad9"},
		"shared":     {[]string{"X-Api-Key", "app", "X-Auth-Token", "alice"}, "01032f555168735390f6de79b46483f7e3355c33c9d6"},
	} {
		r.restore(ledger.Key("", key), c.head+versionAndAnswer)
		for _, headers := range [][]string{c.headers, nil, {"X-Auth-Token", "bob"}, {"X-Api-Key", "app"}} {
			r.expect(r.post("http://10.0.0.1/only", "order", append(slices.Clone(headers), keyHeader, key)...), 504, "unknown", "Set-Cookie", "")
		}
		if v := must.Get(ledger.Inspect(t.Context(), r.store, ledger.Key("", key)))[0]; v.Standing != ledger.Answered || v.Version != 1 {
			t.Errorf("an operator sees %+v", v)
		}
	}
	r.expectRuns(0)
}

// The entries are those that v0.5.0 stored for alice's POST of "order" to each URL.
func TestAKeyOfV05NeverRunsAgainAndIsReplayedOnlyToItsProvedCaller(t *testing.T) {
	r := undeclaredRig(t, private)
	for key, c := range map[string]struct {
		url, entry string
		status     int
	}{
		"done": {"http://10.0.0.1/only", "0103c0262e213b2090526e62c313370e841d8c9d681e0200000000000000010000c8010218506c61636577656c6c2d00" +
			"23c42b2d4d9965064f320c8e00000a5365742d436f6f6b6965011873657373696f6e3d7365637265743b20487474704f6e6c7900736563726574", 200},
		// It does not say which host it was for.
		"named": {"http://acme.example/only", "01031f199e94060330fd95e3a5bd3233ce2c883cb1d40200000000000000010000c8010218506c61636577656c6c2d00" +
			"e319a272fa67c7b413fd59f200000a5365742d436f6f6b6965011873657373696f6e3d7365637265743b20487474704f6e6c7900736563726574", 504},
		"unknown": {"http://10.0.0.1/only?unknown", "01039f5de35e0185ff8dd33b45b0010a9b46339127c40200000000000000010200000118506c61636577656c6c2d00" +
			"8a7518084521ff47f3a2ed07000000", 504},
		// It redirects to itself.
		"loop": {"http://10.0.0.1/only?loop", "010362d658417edd56495b9a1f3ac6394ead06c68aea0200000000000000010000b3020224506c61636577656c6c2d00" +
			"974512239b8205aae1f3b80d011f52d685c733f86e8a64207d00084c6f636174696f6e010a2f6f6e6c793f6c6f6f7000", 307},
	} {
		r.restore(ledger.Key("", key), c.entry)
		if w := r.post(c.url, "order", keyHeader, key, "Authorization", "alice"); w.Code != c.status {
			t.Errorf("the retry of %s got %d %s", key, w.Code, w.Body)
		}
		for _, headers := range [][]string{{"bob"}, {"alice", "X-Forwarded-Host", "globex.example"}, {"alice", "Baggage", "tenant=globex"}} {
			w := r.post(c.url, "order", append([]string{keyHeader, key, "Authorization"}, headers...)...)
			if r.expect(w, 504, "unknown", "Set-Cookie", ""); strings.Contains(w.Body.String(), "secret") {
				t.Errorf("with %v, the key %s gave %s", headers, key, w.Body)
			}
		}
	}
	r.expectRuns(0)
}

func TestAKeyThatCannotBeReadIsNotTakenForClosed(t *testing.T) {
	store := memory.New()
	_, _, err := store.Swap(t.Context(), kv.Write{Key: kv.Key{Space: ledger.Space, Name: string(make([]byte, 16))}, Value: []byte("a later format")})
	must.Pass(t, err)
	if settlement, err := ledger.SettleLater(t.Context(), store, ledger.Token{}, 1, nil); err == nil {
		t.Errorf("it gave %v", settlement)
	}
}
