package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/placewell/placewell/internal/blob"
	"github.com/placewell/placewell/internal/rpc"
)

// ErrDropped marks a rollout that ended without a cut. The old version serves on.
var ErrDropped = errors.New("dropped")

// Deploy uploads the binary at path, whose Program and Config the caller has put
// in d.Release, and follows the rollout until the old version is gone. Progress,
// if not nil, is called with each change. If ctx ends, the rollout goes on.
func (c *Client) Deploy(ctx context.Context, path string, d Deploy, progress func(Rollout)) (Rollout, error) {
	return c.roll(ctx, d, progress, func(leader string) (string, error) {
		if d.DryRun {
			return "", nil
		}
		hash, err := blob.Upload(ctx, c.Dialer, leader, path)
		if err != nil {
			err = fmt.Errorf("uploading %s: %w", path, err)
		}
		return hash, err
	})
}

// Rollback is Deploy for the build before the one that serves when its turn
// comes. A second rollback goes one build further back.
func (c *Client) Rollback(ctx context.Context, d Deploy, progress func(Rollout)) (Rollout, error) {
	d.Rollback = true
	return c.roll(ctx, d, progress, func(string) (string, error) { return "", nil })
}

// Abort drops a rollout that has not been cut. Version 0 means the oldest such.
func (c *Client) Abort(ctx context.Context, version uint64) (Rollout, error) {
	if version != 0 {
		return call(ctx, c, OpAbort, version)
	}
	// The version is fixed first, so that a repeat cannot abort a second rollout.
	history, err := c.History(ctx)
	if err != nil {
		return Rollout{}, err
	}
	for _, r := range history {
		if r.State == Queued || r.State == Starting || r.State == Scheduled {
			return call(ctx, c, OpAbort, r.Version)
		}
	}
	return Rollout{}, errors.New("no rollout is waiting for its cut")
}

func (c *Client) roll(
	ctx context.Context, d Deploy, progress func(Rollout), upload func(leader string) (string, error),
) (r Rollout, err error) {
	d.ID = cmp.Or(d.ID, rand.Text())
	err = c.withLeader(ctx, func(conn *rpc.Conn, leader string) error {
		if d.Release.Binary, err = upload(leader); err == nil {
			r, err = OpDeploy.Call(ctx, conn, d)
		}
		return err
	})
	if err != nil || d.DryRun {
		return r, err
	}
	for shown := (Rollout{}); ; {
		if progress != nil && (r.State != shown.State || r.Reason != shown.Reason) {
			progress(r)
		}
		switch shown = r; r.State {
		case Done:
			return r, nil
		case Dropped:
			return r, fmt.Errorf("version %d was %w: %s", r.Version, ErrDropped, r.Reason)
		}
		switch r, err = call(ctx, c, OpAwait, shown); {
		case unanswered(err) && ctx.Err() == nil:
			// The rollout is in the log, and goes on when the managers are back.
			r = shown
			r.Reason = "no manager leads"
		case err != nil:
			return shown, err
		}
	}
}
