package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
)

const (
	labelName = "placewell"
	// labelStart is followed by the cluster's name, and by a line with the store's number.
	labelStart = "placewell continuous backup 5\n"
	// unorderedLabelStart is that of v0.8.0, whose command would offer instants at which the shards' order is not known.
	unorderedLabelStart = "placewell continuous backup 4\n"
	// formerLabelStart is that of v0.7.0, whose labels name only the cluster.
	formerLabelStart = "placewell continuous backup 3\n"
)

// An Owner is the one store that may write to a target. A rehearsal of a restore has the real
// cluster's name, and a store that was forgotten may run on, but each has a number of its own.
type Owner struct {
	Cluster string
	Store   uint64
}

func (o Owner) label() string { return fmt.Sprintf("%s%s\n%d", labelStart, o.Cluster, o.Store) }

// mayOwn reports whether a label is the one that this release, or an earlier one, gives the store's target.
func (o Owner) mayOwn(label string) bool {
	return strings.Replace(label, unorderedLabelStart, labelStart, 1) == o.label() || label == formerLabelStart+o.Cluster
}

// Claim labels the target as a store's, unless it is another's.
func (a *Archive) Claim(ctx context.Context, owner Owner) error {
	label, err := a.label(ctx)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil || label == owner.label():
		return err
	case !owner.mayOwn(label):
		return a.takenFrom(owner, label)
	case label == formerLabelStart+owner.Cluster:
		catalog, err := a.Catalog(ctx, EveryShard)
		if err != nil {
			return err
		}
		if len(catalog) > 0 && catalog.lastStore() != owner.Store {
			return a.takenFrom(owner, label)
		}
	}
	return a.upload(ctx, labelName, strings.NewReader(owner.label()), int64(len(owner.label())))
}

// CheckClaim fails unless the target has the store's label. A directory that is not mounted has none.
func (a *Archive) CheckClaim(ctx context.Context, owner Owner) error {
	label, err := a.label(ctx)
	if err == nil && !owner.mayOwn(label) {
		return a.takenFrom(owner, label)
	}
	return err
}

func (a *Archive) takenFrom(owner Owner, label string) error {
	whose := "another cluster"
	if strings.Split(label, "\n")[1] == owner.Cluster {
		whose = "another store, such as the one that this was restored from"
	}
	return fmt.Errorf("%s holds the backup of %s; give `placewell backup start` an empty target", a.location, whose)
}

func (a *Archive) label(ctx context.Context) (string, error) {
	content, err := call(ctx, a, patience, reading(a, labelName, io.ReadAll))
	if errors.Is(err, errBrokeOff) {
		content, err = insist(ctx, a, reading(a, labelName, io.ReadAll))
	}
	if err != nil {
		return "", fmt.Errorf("no backup can be read at %s: %w", a.location, err)
	}
	label := string(content)
	begins := func(start string) bool { return strings.HasPrefix(label, start) }
	if !begins(labelStart) && !begins(unorderedLabelStart) && !begins(formerLabelStart) {
		return "", fmt.Errorf("%w, or is from a later release: its label does not start with %q", ErrDamaged, labelStart)
	}
	return label, nil
}
