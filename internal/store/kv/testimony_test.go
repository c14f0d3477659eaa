package kv

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func TestAWitnessUsesNoServerThatHasGoneBackToThePreviousRelease(t *testing.T) {
	t.Parallel()
	must.Pass(t, readAfterADowngrade(t, nil))
}

func TestANewClientUsesNoServerThatHasGoneBackToThePreviousRelease(t *testing.T) {
	t.Parallel()
	must.Pass(t, readAfterADowngrade(t, (*Client).ExpectUpgraded))
}

// A program that was built with the previous release drops that part of its orders.
func TestAnOlderProgramUsesNoServerThatHasGoneBackToThePreviousRelease(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "snapshot-with-old-binary-serves", readAfterADowngrade(t, func(*Client, []ShardID) {}))
}

// readAfterADowngrade gives an error if a client is served by rows of the previous release. If obey is set, the client is a new one.
func readAfterADowngrade(t *testing.T, obey func(c *Client, upgraded []ShardID)) error {
	credential := must.Have(must.Have(pki.NewAuthority())(t).Issue(pki.Store, "test"))(t)
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	var asked atomic.Int64
	start := func(d Description, answer Answer) []string {
		server, mux := &rpc.Server{Credential: credential}, rpc.NewMux()
		OpAwait.Handle(mux, func(context.Context, struct{}) (Description, error) {
			if d.Stopwatch == 0 && asked.Add(1) == 5 {
				giveUp()
			}
			return d, nil
		})
		mux.Handle(OpGet, func(_ context.Context, _ uint16, _, reply []byte) ([]byte, error) { return answer.Append(reply), nil })
		server.Handle(Service, []pki.Role{pki.Store}, mux.Accept)
		return []string{serveOn(t, server, "tcp", "127.0.0.1:0")}
	}
	client, key := NewClient(&rpc.Dialer{Credential: credential}, 1), Key{Space: "s", Name: "k"}
	defer client.Close()
	confirmed := Answer{Record: Record{Revision: 1}, Mark: Mark{Clock: 1, Time: 1}}
	client.SetMap(&Map{Epoch: 1, Shards: [][]string{start(Description{Stopwatch: Stopwatch()}, confirmed)}})
	must.Have(client.Get(ctx, key))(t)
	if upgraded := []ShardID{client.Map().ID(0)}; obey != nil {
		client = NewClient(client.dialer, 2)
		defer client.Close()
		obey(client, upgraded)
	}
	client.SetMap(&Map{Epoch: 2, Shards: [][]string{start(Description{}, Answer{})}})
	if got, err := client.Get(ctx, key); !errors.Is(err, outcome.ErrRefused) {
		return errors.Join(fmt.Errorf("the old rows gave %+v", got), err)
	}
	return nil
}
