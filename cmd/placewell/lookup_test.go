package main

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
)

func TestLookupPromisesNoReplayThatAGatewayWithholds(t *testing.T) {
	const answer = "0a5365742d436f6f6b6965011873657373696f6e3d7365637265743b20487474704f6e6c7900736563726574"
	for release, entry := range map[string]string{
		"v0.4.0": "01039408a36547235ee2d70653c835f50520adaa88fa0100000000000000010000c80101",
		"v0.5.0": "01031f199e94060330fd95e3a5bd3233ce2c883cb1d40200000000000000010000c8010218506c61636577656c6c2d00e319a272fa67c7b413fd59f20000",
	} {
		store, key := memory.New(), ledger.Key("", "k")
		_, _, err := store.Swap(t.Context(), kv.Write{Key: key, Value: must.Get(hex.DecodeString(entry + answer))})
		must.Pass(t, err)
		s := storyOfChain(must.Get(ledger.Inspect(t.Context(), store, key)))
		if s.Outcome != "done" || s.Body != "secret" || !strings.Contains(s.Meaning, "told unknown") || !strings.Contains(s.Meaning, release) {
			t.Errorf("for a key of %s, it says %+v", release, s)
		}
	}
}
