//go:build scenarios

package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/trial/check"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

var relayedCount = regexp.MustCompile(`(?m)^placewell_store_relayed_total (\S+)$`)

// relayedBy returns how many writes a store server has answered as a follower, as text.
func relayedBy(ctx context.Context, m *local.Member) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+m.Metrics+"/metrics", nil)
	if err != nil {
		return "", err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	return string(relayedCount.Find(page)), err
}

// wipe kills m for d, and empties its disk, which stays mounted.
func (p *mains) wipe(ctx context.Context, d time.Duration, m *local.Member) error {
	return p.Blame(workload.Kill, []*local.Member{m}, func() error {
		entries, err := os.ReadDir(m.Dir)
		for _, entry := range entries {
			err = errors.Join(err, os.RemoveAll(filepath.Join(m.Dir, entry.Name())))
		}
		return errors.Join(err, synth.Sleep(ctx, d))
	})
}

// A follower answers a write that is on its own disk and the leader's, and the third
// replica is kept from it. Then one of the two loses its power and the other its disk,
// so the write lasts only if the first had synced it before the answer.
func TestPowerLossAtOneHolderOfARelayedWriteAndAWipeOfTheOther(t *testing.T) {
	l := newTrial(t, 75)
	l.Rate = 900
	judgeOnMains(t, l, func(ctx context.Context, p *mains) error {
		shard := p.Cluster.Shards[0]
		for round := range 6 {
			leader, err := p.Leader(ctx, shard)
			if err = errors.Join(err, synth.Sleep(ctx, 5*time.Second)); err != nil {
				return err
			}
			followers := without(shard, leader)
			holders := []*local.Member{leader, followers[0]}
			err = p.Blame(workload.Partition, followers[1:], func() error {
				before, err := relayedBy(ctx, followers[0])
				time.Sleep(300 * time.Millisecond)
				if after, failure := relayedBy(ctx, followers[0]); after == before {
					return errors.Join(fmt.Errorf("%s relays nothing", followers[0].Name), err, failure)
				}
				var both errgroup.Group
				both.Go(func() error { return p.cut(ctx, time.Second, holders[round%2]) })
				time.Sleep(200 * time.Millisecond)
				return errors.Join(p.wipe(ctx, time.Second, holders[1-round%2]), both.Wait())
			})
			if err = errors.Join(err, p.AwaitReplicas(ctx, check.Recovery)); err != nil {
				return err
			}
		}
		return nil
	})
}
