package store_test

import (
	"bytes"
	"errors"
	"os"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
	"github.com/placewell/placewell/internal/transport/pki"
)

// A backup has the write but not the shard's memory of it. Told that the write had lost
// or was refused, its caller would make the same change again.
func TestAWriteInDoubtIsUnknownAfterARestoreAndKnownAfterARestart(t *testing.T) {
	for _, engine := range []string{"embedded", "postgres"} {
		for _, event := range []string{"restart", "restore"} {
			t.Run(engine+"/"+event, func(t *testing.T) {
				t.Parallel()
				var databases [2]string
				if engine == "postgres" {
					first, second := startPostgres(t), startPostgres(t)
					databases = [2]string{first.URL(first.Address), second.URL(second.Address)}
				}
				c := newCluster(t)
				only, admin := c.addShard(1, databases[0])[0], c.client(pki.Admin)
				var deaf atomic.Bool
				stopped := make(chan struct{})
				c.detours = map[string]string{only.config.Address: proxy(t, only.host(), func() string { return only.config.Address }, func(string) filter {
					return func(data []byte, isReply bool) bool {
						if !deaf.Load() || !isReply && len(data) > 0 {
							return true
						}
						// The connection must outlast the write, though the answer to a probe may come first.
						select {
						case <-stopped:
						case <-t.Context().Done():
						}
						return false
					}
				})}
				writer := c.client(pki.Process)
				c.detours = nil
				w := kv.Write{Key: kv.Key{Space: "counters", Name: "a"}, Value: []byte("1")}
				must.Have(writer.Get(t.Context(), w.Key))(t)

				deaf.Store(true)
				var won bool
				ended := make(chan error, 1)
				go func() {
					var err error
					_, won, err = writer.Swap(t.Context(), w)
					ended <- err
				}()
				must.Eventually(t, "the write is applied", func() bool { return must.Have(admin.Get(t.Context(), w.Key))(t).Revision != 0 })
				var backup bytes.Buffer
				must.Pass(t, admin.Backup(t.Context(), &backup))
				only.stop()
				close(stopped)
				if event == "restore" {
					only.config.Postgres = databases[1]
					must.Pass(t, os.RemoveAll(only.config.Dir))
				}
				if only.start(); event == "restore" {
					must.Pass(t, admin.Restore(t.Context(), bytes.NewReader(backup.Bytes()), c.beginGeneration))
				}
				deaf.Store(false)

				if err := <-ended; event == "restore" && !errors.Is(err, outcome.ErrUnknown) || event == "restart" && !won {
					t.Errorf("the write gave %v, %v", won, err)
				}
				w.If = must.Have(writer.Get(t.Context(), w.Key))(t).Revision
				if _, won, err := writer.Swap(t.Context(), w); !won {
					t.Errorf("the next write lost, or gave %v", err)
				}
			})
		}
	}
}

func TestAServerDatesTicketsByItsShardsClock(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	only := c.serving(c.addShard(1, ""))
	pool := kv.NewPool(c.dialer(pki.Process, clientHost))
	defer pool.Close()
	conn := must.Have(pool.Get(t.Context(), only.config.Address))(t)
	today := must.Have(kv.OpAwait.Call(t.Context(), conn, struct{}{}))(t).Time
	for issued, want := range map[uint64]kv.Status{today: kv.OK, today - uint64(shard.SessionLife.Milliseconds()): kv.Outdated} {
		request := kv.Request{Ticket: kv.Ticket{Client: issued, Issued: issued}, Write: kv.Write{Key: kv.Key{Space: "s"}, Always: true}}
		var answer kv.Answer
		must.Pass(t, answer.Parse(must.Have(conn.Call(t.Context(), kv.OpSwap, request.Append(nil), nil))(t)))
		if today == 0 || answer.Status != want {
			t.Errorf("at %d, a ticket of %d got %+v", today, issued, answer)
		}
	}
}
