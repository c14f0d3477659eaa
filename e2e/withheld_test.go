package e2e

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/placewell/placewell/client"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/trial/local"
)

func TestNoAnswerIsReplayedWhileAShardLacksItsWrites(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 2})
	key := "key"
	for n := 0; kv.Unlisted(2).Owner(ledger.Key("", key).Slot()) == 0; n++ {
		key = fmt.Sprint("key-", n)
	}
	increment := func(via *http.Client) answer {
		return send(via, http.MethodPost, c.Machines[0].Gateway+"/count/a", client.KeyHeader, key)
	}
	contains(t, increment(retrying).String(), `200 done "1"`)

	for _, m := range c.Shards[0] {
		m.Kill()
		must.Pass(t, os.Rename(m.Dir, m.Dir+".mislaid"))
	}
	c.wipe(c.Shards[0]...)
	must.Eventually(t, "the retry is refused", func() bool { return increment(fresh).outcome == "refused" })
	contains(t, c.status().Store.Fault, "has lost its records")

	for _, m := range c.Shards[0] {
		m.Kill()
		must.Pass(t, os.RemoveAll(m.Dir))
		must.Pass(t, os.Rename(m.Dir+".mislaid", m.Dir))
		must.Pass(t, m.Start())
	}
	must.Eventually(t, "the disks have brought the answer back", func() bool { return strings.HasPrefix(increment(fresh).String(), `200 done "1"`) })
}
