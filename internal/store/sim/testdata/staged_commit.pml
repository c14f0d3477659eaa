/*
 * A model of the staged commit of kv/finish.go and shard/finish.go, for the model checker Spin.
 * .ci/model checks it, and checks that each value of MUTANT breaks it:
 *
 *   1  a missing write is not barred              6  the gateway makes a write again without withdrawing the commit
 *   2  a commit is withdrawn after a restore      7  a staged row expires, or can be aborted
 *   3  a late commit may still be staged          8  recovery overlooks a write
 *   4  a staged commit leaves the claim unlocked  9  a bar stays behind when its slot moves
 *   5  the gateway answers before one receipt
 *
 * One transaction has three deferred writes. Write 0 rides with the commit if RIDES is 1, and otherwise
 * is in place from the start. The others are posted to two other shards.
 * Each shard step is atomic. A posted step may be refused, be lost, or land at any later time, and so may each receipt.
 * The gateway and two rounds of recovery may stop at any step. A slot may move, and the whole store may be restored
 * to a state that it was in, which for this protocol is a new generation that refuses every earlier write.
 */
#ifndef MUTANT
#define MUTANT 0
#endif
#ifndef RIDES
#define RIDES 1
#endif
#if RIDES
#define INPLACE 0
#else
#define INPLACE 1
#endif
#define N 3

mtype = { pending, staged, committed, gone, none, done, aborted };

mtype row = pending;   /* the transaction's row */
mtype told = none;     /* what the gateway has told its client */
bool answered;         /* the claim has been replaced by the answer */
bool claimLocked;
byte held[N] = { INPLACE, 0, 0 };       /* how often each write is in its lock */
byte applied[N];
bool barred[N], slotBarred;
bool receipt[N];
bool restored, everCommitted;

inline commit() {
	row = committed; everCommitted = true; claimLocked = false;
	answered = !restored
}

/* StepResolve of one lock that is Staged. */
inline verify(i, found) {
	atomic {
		found = held[i] > 0;
		if
		:: !found && MUTANT != 1 -> barred[i] = true
		:: else
		fi
	}
}

/* StepDecide. It sets open if the transaction is pending afterwards. */
inline decide(all, open) {
	atomic {
		if
		:: row == staged && (all) -> commit()
		:: row == staged && !(all) ->
			claimLocked = false;
			slotBarred = true;
			row = (restored && MUTANT != 2 -> gone : pending)
		:: row == pending && MUTANT != 3 -> slotBarred = true
		:: else
		fi;
		open = row == pending
	}
}

/* StepFinish. */
active proctype Stage() {
end:	atomic {
		row == pending && !restored && !slotBarred && !barred[0] ->
		row = staged; held[0] = held[0] + RIDES; claimLocked = MUTANT != 4
	};
	receipt[0] = true
}

/* StepApply. */
active [2] proctype Beside() {
end:	atomic { !restored && !barred[_pid] -> held[_pid]++ };
	receipt[_pid] = true
}

active proctype Gateway() {
	bool found[N], open;
	byte i;
	if
	:: receipt[0] && receipt[1] && (receipt[2] || MUTANT == 5) -> told = done
	:: true ->
		verify(0, found[0]); verify(1, found[1]); verify(2, found[2]);
		if
		:: MUTANT == 6 -> open = true
		:: else -> decide(found[0] && found[1] && found[2], open)
		fi;
		if
		:: open ->
			for (i : 0 .. N - 1) {
				if
				:: atomic { !found[i] && !restored -> held[i]++ }
				:: found[i]
				:: true -> goto giveUp /* a shortage, or a fault */
				fi
			};
end1:			atomic {
				row != staged ->
				if
				:: row == pending && !restored -> commit(); told = done
				:: else
				fi
			};
			goto learn
		:: else -> goto learn
		fi;
giveUp:		told = aborted; /* Commit's refusals do not wait for the abort. */
learn:		skip;
end2:		atomic {
			row != staged ->
			row = (row == committed -> committed : gone); claimLocked = false
		};
		if
		:: !restored && told == none -> told = (answered -> done : aborted)
		:: else
		fi
	fi
}

active [2] proctype Recovery() {
	bool first, second, open;
end:	row == staged;
	verify(1, first); verify(2, second);
	decide(first && (second || MUTANT == 8), open)
}

/* Whoever meets a lock resolves it once the transaction has ended. The decision is deleted after its last lock. */
active proctype Resolver() {
	byte i;
end:	do
	:: atomic {
		(row == committed || row == gone) && held[0] + held[1] + held[2] > 0 ->
		if
		:: held[0] > 0 -> i = 0
		:: held[1] > 0 -> i = 1
		:: held[2] > 0 -> i = 2
		fi;
		applied[i] = applied[i] + (row == committed -> held[i] : 0);
		held[i] = 0; i = 0
	}
	:: atomic { row == committed && held[0] + held[1] + held[2] == 0 -> row = gone }
	od
}

/* The pending row expires, or a retry aborts it. */
active proctype Expiry() {
end:	atomic { row == pending || row == staged && MUTANT == 7 -> row = gone; claimLocked = false }
}

/* A move takes all the rows of a slot along. */
active proctype Move() {
	if
	:: MUTANT == 9 -> barred[1] = false
	:: else
	fi
}

/* A pending row does not outlast a restore, and a staged one does. */
active proctype Restore() {
	atomic {
		restored = true;
		row = (row == pending -> gone : row)
	}
}

/* A retry that reads the claim, and the invariants of every state. */
active proctype Monitor() {
	atomic {
		assert(told != done || restored || answered || claimLocked);
		assert(told != done || everCommitted || row == staged);
		assert(told != aborted || !everCommitted);
		assert(!restored || row != pending);
		assert(everCommitted || applied[0] + applied[1] + applied[2] == 0);
		assert(applied[0] <= 1 && applied[1] <= 1 && applied[2] <= 1);
		assert(!everCommitted || row == committed || applied[0] + applied[1] + applied[2] == N)
	}
}
