package kv

import "context"

// An Ending is a transaction whose body has returned, as a process or a gateway holds it. The functions are what differs between those.
type Ending struct {
	Decision
	// Failure is why its writes must not be applied, if that is something which it has found, such as a shortage.
	Failure error
	// Finish is Txn.Finish, or has its results.
	Finish func(context.Context, Store, *Decision) (committed bool, missing []Rider, _ error)
	// Make makes deferred writes as ordinary ones, and adds to the Reads whatever a failure rests on.
	Make func(ctx context.Context, d *Decision, missing []Rider) (failure, _ error)
	// Record, if it is set, returns the Writes that take the place of the Decision's after a failure.
	Record func(failure error) []Write
}

// End is the one way in which a body's result comes to stand. If it returns nil, the writes have been applied, unless
// e.Discard is then set. An error is that of Finish, Make or Commit, and overrules any e.Failure.
//
// Invariant: a failure is final only once the reads have been checked, since it may come of reads that never held together.
func (t Txn) End(ctx context.Context, s Store, e *Ending) error {
	d := &e.Decision
	if e.Failure == nil && !d.Discard && d.NeedsFinish(s) {
		committed, missing, err := e.Finish(ctx, s, d)
		if d.Keys, d.Deferred = d.AllKeys(), nil; committed || err != nil {
			return err
		}
		if e.Failure, err = e.Make(ctx, d, missing); err != nil {
			return err
		}
	}
	if e.Failure != nil {
		d.Discard = true
		if e.Record != nil {
			d.Writes = e.Record(e.Failure)
		}
	}
	return t.Commit(ctx, s, *d)
}
