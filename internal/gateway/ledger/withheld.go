package ledger

import "errors"

var errWithheld = errors.New("the key has been used, and its answer is withheld, since a shard has lost writes; see `placewell status`")

// WithholdAnswers sets whether stored answers are refused. An answer says that its request's writes were made,
// and does not say in which shards. So none is true once any shard has lost writes.
func (l *Ledger) WithholdAnswers(withhold bool) { l.withholding.Store(withhold) }

// unlessWithheld passes on a verdict or an error.
func (l *Ledger) unlessWithheld(v Verdict, err error) (Verdict, error) {
	if err == nil && l.withholding.Load() && v.Standing != Claimed && v.ForOwner().Standing == Answered {
		return Verdict{}, errWithheld
	}
	return v, err
}
