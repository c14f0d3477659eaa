package shard

import "github.com/placewell/placewell/internal/store/kv"

// txnFormat is the first with transactions and counters.
const txnFormat = 3

// fetchForSteps reads in one more trip whatever rows the requests' steps will need, if they have any.
func (v *View) fetchForSteps(requests []*kv.Request) {
	var keys []string
	add := func(t kv.Txn, k kv.Key) {
		if k.Space != kv.TxnSpace && v.serves(k.Slot()) {
			keys = append(keys, recordKey(k), lockKey(k, t))
		}
	}
	addLock := func(t kv.Txn, k kv.Key) {
		switch {
		case k.Space == kv.TxnSpace || !v.serves(k.Slot()):
		case v.hasLocks(k):
			keys = append(keys, lockKey(k, t))
		default:
			v.rows[lockKey(k, t)] = nil
		}
	}
	for _, r := range requests {
		step := r.Step
		if step == nil || step.OnQueue() || step.Kind == kv.StepRange {
			continue
		}
		if step.Kind == kv.StepBegin {
			keys = append(keys, recordKey(step.Txn.Key()))
		} else if len(step.Locks) == 0 {
			addLock(step.Txn, r.Key)
		}
		if step.Kind == kv.StepCheck && step.Number == 0 {
			keys = append(keys, stampKey(r.Key.Slot()))
		}
		for i := range step.Riders {
			addLock(step.Txn, step.Riders[i].Key)
		}
		for _, k := range step.Keys {
			add(step.Txn, k)
		}
		for i := range step.Writes {
			keys = append(keys, recordKey(step.Writes[i].Key))
		}
		for _, l := range step.Locks {
			if step.Kind == kv.StepAsk {
				keys = append(keys, recordKey(l.Txn.Key()))
			} else {
				add(l.Txn, l.Key)
			}
		}
	}
	v.fetch(keys)
}

// hasLocks tells from a key's own row whether it has any in lockSpace, which saves looking for those.
func (v *View) hasLocks(k kv.Key) bool {
	if !k.IsCounter() {
		return v.stored(recordKey(k)).intent != nil
	}
	c := v.counter(recordKey(k))
	return c.taken > 0 || c.given > 0
}

// readStep answers a step that neither changes anything nor waits.
func (v *View) readStep(k kv.Key, step *kv.Step) (answer kv.Answer) {
	switch t := step.Txn; {
	case step.Kind == kv.StepPeek && t.ID != 0 && v.lock(lockKey(k, t)).next != nil:
		answer.Status = kv.Own
	case step.Kind == kv.StepPeek:
		answer.Record = v.record(v.stored(recordKey(k)))
	case step.Kind == kv.StepCount:
		answer.Value = v.count(t, k)
	case step.Kind == kv.StepLocks && inQueue(recordKey(k)) && k.Unpinned() == "":
		answer.Record = v.locksInQueues(k.Space, step.Keys)
	case step.Kind == kv.StepLocks:
		answer.Value = kv.AppendLocks(nil, v.locksOn(k))
	case k.IsCounter() && !v.stillShort(t, k, step.Number), !k.IsCounter() && !v.stillHolds(t, k, step.Number):
		answer.Status = kv.Lost
	case step.Number == 0:
		answer.Value = v.absenceProof(k)
	}
	return answer
}

// step answers a step that may change something, once its slot, version and holder have passed.
func (b *Batch) step(r *kv.Request, s *session) (answer kv.Answer) {
	if b.head.format < txnFormat {
		return kv.Answer{Status: kv.OldFormat}
	}
	b.head.used, b.Transacted = true, true
	if len(r.Step.Riders) > 0 {
		return b.carry(r)
	}
	switch step := r.Step; step.Kind {
	case kv.StepBegin:
		return b.begin(r, s)
	case kv.StepLock, kv.StepSwap:
		return b.intend(r)
	case kv.StepTake, kv.StepGive:
		if r.Delete {
			return b.deleteCounter(r.Key)
		}
		return b.takeOrGive(r.Key, step)
	case kv.StepCommit, kv.StepDiscard:
		return b.commit(step, s)
	case kv.StepEnqueue:
		return b.write(r, s)
	case kv.StepClaim:
		return b.claimQueue(r)
	case kv.StepRename:
		return b.rename(r)
	case kv.StepAbort:
		b.abort(step)
	case kv.StepAsk:
		answer.Value = fates(step.Locks, b.ask)
	default:
		answer.Value = fates(step.Locks, b.obey)
	}
	return answer
}

func fates(locks []kv.Lock, of func(kv.Lock) kv.Fate) []byte {
	all := make([]byte, len(locks))
	for i, l := range locks {
		all[i] = byte(of(l))
	}
	return all
}
