package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/blob"
	"github.com/placewell/placewell/internal/manager/finder"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// ErrDropped marks a rollout that ended without a cut. The old version serves on.
var ErrDropped = errors.New("dropped")

// ErrBad marks a version that was cut to, and judged bad.
var ErrBad = errors.New("judged bad")

// undoneDrain is how long a deploy waits for its bad version to finish its requests, after the rollback's cut.
const undoneDrain = 10 * time.Second

// Deploy uploads the binary at path, whose Program and Config the caller has put
// in d.Release, and follows the rollout to its end, and any rollback that the
// managers make of it. Progress, if not nil, is called with each change. If ctx ends, the rollout goes on.
func (c *Client) Deploy(ctx context.Context, path string, d Deploy, progress func(Rollout)) (Rollout, error) {
	return c.roll(ctx, d, progress, func(ctx context.Context, leader string) (string, error) {
		if d.DryRun {
			return "", nil
		}
		hash, err := blob.Upload(ctx, c.dialer(), leader, path)
		if err != nil {
			err = fmt.Errorf("uploading %s: %w", path, err)
		}
		return hash, err
	})
}

// Rollback is Deploy for the build of version d.To, or else the one before that which
// serves. If another rollback does that already, it follows that one, which has another ID.
func (c *Client) Rollback(ctx context.Context, d Deploy, progress func(Rollout)) (Rollout, error) {
	d.Rollback = true
	return c.roll(ctx, d, progress, func(context.Context, string) (string, error) { return "", nil })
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
	ctx context.Context, d Deploy, progress func(Rollout), upload func(ctx context.Context, leader string) (string, error),
) (r Rollout, err error) {
	d.ID = cmp.Or(d.ID, rand.Text())
	op := OpDeploy
	if d.To != 0 {
		op = OpRollbackTo
	}
	err = c.withLeader(ctx, func(conn *rpc.Conn, leader string) error {
		if err := d.understoodBy(leader, conn.Release()); err != nil {
			return err
		}
		return whileLeading(ctx, conn, func(ctx context.Context) error {
			if d.Release.Binary, err = upload(ctx, leader); err == nil {
				r, err = op.Call(ctx, conn, d)
			}
			return err
		})
	})
	if err != nil || d.DryRun {
		return r, err
	}
	if r, err = c.await(ctx, r, progress); err != nil || r.Verdict != Bad {
		return r, err
	}
	if r.Undone == 0 {
		return r, fmt.Errorf("version %d was %w, and STILL SERVES: %s", r.Version, ErrBad, r.Evidence)
	}
	back, err := call(ctx, c, OpAwait, Rollout{Version: r.Undone})
	if err == nil {
		back, err = c.awaitUndoing(ctx, back, progress)
	}
	for err == nil && back.Verdict == Bad && back.Undone != 0 {
		if back, err = call(ctx, c, OpAwait, Rollout{Version: back.Undone}); err == nil {
			back, err = c.awaitUndoing(ctx, back, progress)
		}
	}
	bad := fmt.Errorf("version %d was %w: %s", r.Version, ErrBad, r.Evidence)
	if back.KeepsSettings() && (err != nil || back.Verdict == Doubtful) {
		bad = fmt.Errorf("%w\nif its settings are the cause, run `placewell rollback %d --with-settings`", bad, back.Restores)
	}
	if err != nil {
		return r, fmt.Errorf("%w\nits rollback has not succeeded: %w", bad, err)
	}
	if back.Verdict == Bad {
		return r, fmt.Errorf("%w\nversion %d, which has its settings and the build of version %d, is bad too and STILL SERVES: %s", bad, back.Version, back.Restores, back.Evidence)
	}
	return r, fmt.Errorf("%w\nit was rolled back: version %d runs the build of version %d\nsettings: %s",
		bad, back.Version, back.Restores, cmp.Or(back.Settings, "no change"))
}

// KeepsSettings reports whether a rollback keeps some of the serving settings in place of its target's.
func (r Rollout) KeepsSettings() bool { return strings.HasPrefix(r.Settings, NotRestored) }

// whileLeading runs do, and ends its context if the manager at conn stops leading. One
// that has given way because its disk has stalled would never finish storing a binary.
func whileLeading(ctx context.Context, conn *rpc.Conn, do func(context.Context) error) error {
	deposed := outcome.Unknown("the manager has stopped leading")
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for sleep.For(ctx, time.Second) {
			if said, err := finder.OpLeader.Call(ctx, conn, finder.Leadership{}); err == nil && !said.Leading {
				cancel(deposed)
			}
		}
	}()
	err := do(ctx)
	if err != nil && errors.Is(context.Cause(ctx), deposed) {
		return deposed
	}
	return err
}

// awaitUndoing follows the rollback of a bad version, but not to the end of a long drain. That version's
// requests may hang until their timeout, and the pipeline should hear of the failure before then.
func (c *Client) awaitUndoing(ctx context.Context, back Rollout, progress func(Rollout)) (Rollout, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	back, err := c.await(ctx, back, func(r Rollout) {
		if r.State == Draining && (!r.KeepsSettings() || r.Verdict != "") {
			time.AfterFunc(undoneDrain, func() { cancel(ErrBad) })
		}
		if progress != nil {
			progress(r)
		}
	})
	if errors.Is(context.Cause(ctx), ErrBad) {
		return back, nil
	}
	return back, err
}

// await follows a rollout to its end.
func (c *Client) await(ctx context.Context, r Rollout, progress func(Rollout)) (_ Rollout, err error) {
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

// Author says who asked for a rollout: the credential's name, and then whom its holder named.
func (r Rollout) Author() string {
	if r.Credential == "" || r.By == "" {
		return cmp.Or(r.Credential, r.By)
	}
	return r.Credential + " for " + r.By
}
