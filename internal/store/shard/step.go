package shard

import "github.com/placewell/placewell/internal/store/kv"

// txnFormat is the first with transactions and counters.
const txnFormat = 3

// fetchForSteps reads in one more trip whatever rows the requests' steps will need, if they have any.
func (v *View) fetchForSteps(requests []*kv.Request) {
	var keys []string
	add := func(t kv.Txn, k kv.Key) {
		if k.Space != kv.TxnSpace && v.serves(k.Slot()) {
			keys = appendLineKey(append(keys, recordKey(k), lockKey(k, t)), k)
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
			if step.Defers() {
				keys = append(keys, barKey(step.Riders[i].Key.Slot()))
			}
		}
		if step.Kind == kv.StepFinish {
			keys = append(keys, barKey(step.Txn.Slot))
		}
		for _, k := range step.Keys {
			add(step.Txn, k)
		}
		for i := range step.Writes {
			keys = append(keys, recordKey(step.Writes[i].Key))
		}
		for _, l := range step.Locks {
			if step.Kind == kv.StepAsk || step.Kind == kv.StepDecide {
				keys = append(keys, recordKey(l.Txn.Key()))
			} else {
				add(l.Txn, l.Key)
			}
		}
	}
	v.fetch(keys)
	v.fetchForStaged(requests)
}

// fetchForStaged reads the rows that staged commits name, for the requests that will decide them.
func (v *View) fetchForStaged(requests []*kv.Request) {
	var keys []string
	for _, r := range requests {
		if r.Step == nil || r.Step.Kind != kv.StepDecide {
			continue
		}
		for _, l := range r.Step.Locks {
			key := recordKey(l.Txn.Key())
			d := v.decision(key, v.stored(key))
			for _, w := range d.writes {
				d.keys = append(d.keys, w.Key)
			}
			for _, k := range d.keys {
				if v.serves(k.Slot()) {
					keys = append(keys, recordKey(k), lockKey(k, l.Txn))
				}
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
	case !v.readHolds(t, k, step.Number):
		answer.Status = kv.Lost
	case step.Number == 0:
		answer.Value = v.absenceProof(k)
	}
	return answer
}

// readHolds checks a kv.Read of t.
func (v *View) readHolds(t kv.Txn, k kv.Key, mark uint64) bool {
	if k.IsCounter() {
		return v.stillShort(t, k, mark)
	}
	return v.stillHolds(t, k, mark)
}

// step answers a step that may change something, once its slot, version and holder have passed.
func (b *Batch) step(r *kv.Request, s *session) (answer kv.Answer) {
	if b.head.format < txnFormat || r.Step.Kind >= kv.StepDecide && b.head.format < kv.FinishFormat {
		return kv.Answer{Status: kv.OldFormat}
	}
	b.head.used, b.Transacted = true, true
	if len(r.Step.Riders) > 0 && !r.Step.Defers() {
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
		answer.Status = b.abort(step)
	case kv.StepAsk:
		answer.Value = fates(step.Locks, func(l kv.Lock) kv.Fate { return b.ask(l, step.Number != 0) })
	case kv.StepDecide:
		answer.Value = fates(step.Locks, b.decideStaged)
	case kv.StepApply:
		return b.apply(step)
	case kv.StepFinish:
		return b.finish(step, s)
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
