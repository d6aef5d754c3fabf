/*
 * The guard of internal/service/store/replica (guard.go and rules.go) while the members change, for spin.
 *
 * The log is a fixed script of changes, and every entry of it counts as an acknowledged write.
 * A disk is a prefix of that log. Nodes stop and start at any time, any of them may be out of
 * reach, and a stopped node's disk may be emptied, or go back to any moment of its past. Raft is
 * trusted: an entry commits in one step on a majority, and an election follows raft's rule, with
 * the majority counted as the candidate's own disk counts it.
 *
 * Two things are asserted: nobody is elected who lacks an entry that some disk still has, and
 * a cluster whose disks are all good never waits for an operator.
 *
 * Sets of nodes are bit masks. Each BUG_ name plants a fault that the check must find;
 * guard_test.go runs them all. journal/changing-members.md says what is left out.
 */

#ifndef FAULTS
#define FAULTS 3 /* disks emptied or put back */
#endif

/*
 * The scripts. Each table gives a set of nodes as of each entry. Entry 0 is that of a disk with
 * no log yet, and entry 1 founds the cluster. The last entry changes nothing.
 */
#if defined(GROW) /* one node becomes three: invite, add and promote, twice */
#define N   3
#define END 8
hidden byte voters[END+1]   = { 0, 1, 1, 1, 3, 3, 3, 7, 7 };
hidden byte learners[END+1] = { 0, 0, 0, 2, 0, 0, 4, 0, 0 };
hidden byte invited[END+1]  = { 0, 0, 2, 2, 2, 6, 6, 6, 6 };
hidden byte removed[END+1];
hidden byte reborn[END+1];
#elif defined(FIVE) /* three become five: invite both, then add and promote each */
#define N   5
#define END 7
hidden byte voters[END+1]   = { 0, 7,  7,  7, 15, 15, 31, 31 };
hidden byte learners[END+1] = { 0, 0,  0,  8,  0, 16,  0,  0 };
hidden byte invited[END+1]  = { 0, 0, 24, 24, 24, 24, 24, 24 };
hidden byte removed[END+1];
hidden byte reborn[END+1];
#elif defined(SHRINK) /* three become one: strike off the roll and remove, twice */
#define N   3
#define END 6
hidden byte voters[END+1]   = { 0, 7, 7, 3, 3, 1, 1 };
hidden byte learners[END+1];
hidden byte invited[END+1];
hidden byte removed[END+1]  = { 0, 0, 4, 4, 6, 6, 6 };
hidden byte reborn[END+1];
#elif defined(REJOIN) /* node 2 comes back empty: invite, remove, add under a new ID, promote */
#define N   3
#define END 6
hidden byte voters[END+1]   = { 0, 7, 7, 3, 3, 7, 7 };
hidden byte learners[END+1] = { 0, 0, 0, 0, 4, 0, 0 };
hidden byte invited[END+1]  = { 0, 0, 4, 4, 4, 4, 4 };
hidden byte removed[END+1];
hidden byte reborn[END+1]   = { 0, 0, 0, 0, 4, 4, 4 };
#else /* node 3 replaces node 2: invite, strike off the roll, remove, add, promote */
#define N   4
#define END 7
hidden byte voters[END+1]   = { 0, 7, 7, 7, 3, 3, 11, 11 };
hidden byte learners[END+1] = { 0, 0, 0, 0, 0, 8,  0,  0 };
hidden byte invited[END+1]  = { 0, 0, 8, 8, 8, 8,  8,  8 };
hidden byte removed[END+1]  = { 0, 0, 0, 4, 4, 4,  4,  4 };
hidden byte reborn[END+1];
#endif

#define ALL         ((1 << N) - 1)
#define NOBODY      N
#define one(n)      (1 << (n))
#define has(set, n) (((set) >> (n)) & 1)
#define count(set)  (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define each(n)     for (n : 0 .. N-1)

#define members(at)        (voters[at] | learners[at])
#define majority(set, at)  (2 * count((set) & voters[at]) > count(voters[at]))
/* The nodes whose disks have the IDs that the members have at an entry. */
#define rightID(at)        (laid & ~(second ^ reborn[at]))

/* The disks. A node's commit is its last entry, or the one before if it is unsure. */
byte laid, second; /* has a disk at all; under its address's second ID */
byte last[N], unsure;
#define commit(n) (last[n] - has(unsure, n))

/* The processes. */
byte running, belowFloor, bar[N];
byte leader = NOBODY;
#define behind(n) (has(belowFloor, n) || last[n] < bar[n])

byte top = 1; /* the last entry that was committed */
byte faults;
bit  over;

/* The choices of one step, and its scratch. */
byte n, chosen;
hidden byte i, latest, best, heard, named, peers, forgotten, granted, round, shown, needsOperator;

inline copyLog(to, sure) {
	last[to] = top;
	if :: sure -> unsure = unsure & ~one(to) :: else -> unsure = unsure | one(to) fi;
	belowFloor = belowFloor & ~one(to);
	bar[to] = 0
}

/* The leader commits an entry, or a write that changes nothing, on the chosen nodes. */
inline commitOn(step) {
	top = top + step;
	each(i) {
		if :: has(chosen, i) -> copyLog(i, (i == leader || step == 0)) :: else fi
	}
}

/* report.named. A node knows of an invitation as soon as its log has it. */
#if defined(BUG_ONLY_VOTERS_AWAITED)
#define namedBy(n) voters[commit(n)]
#elif defined(BUG_INVITED_NOT_AWAITED)
#define namedBy(n) members(commit(n))
#else
#define namedBy(n) (members(commit(n)) | invited[last[n]])
#endif

#define electable(n) has(voters[latest] & rightID(latest) & voters[commit(n)], n)
#ifdef BUG_A_LEARNER_WINS_A_TIE
#define winsTie(n) true
#else
#define winsTie(n) electable(n)
#endif

/* survey. The chosen nodes are up and in reach, and those that nobody names call. */
inline survey() {
#ifdef BUG_CALLERS_IGNORED
	heard = one(n);
	each(round) {
		each(i) {
			if :: has(heard, i) -> heard = heard | (chosen & (namedBy(i) | peers)) :: else fi
		}
	}
#else
	heard = chosen;
#endif
	latest = 0;
	named = 0;
	each(i) {
		if :: has(heard, i) && commit(i) > latest -> latest = commit(i) :: else fi;
		if :: has(heard, i) -> named = named | namedBy(i) :: else fi
	}
	shown = heard & laid;
#ifdef BUG_ONLY_MEMBERS_LOGS_COUNT
	shown = shown & members(latest) & rightID(latest);
#endif
#ifdef BUG_RUNNING_LOGS_UNSEEN
	shown = shown & ~running;
#endif
	best = n;
	each(i) {
		if
		:: has(shown, i) && (last[i] > last[best] || last[i] == last[best] && winsTie(i)) -> best = i
		:: else
		fi
	}
}

/*
 * What no guard could know: a node is out of reach, no list of peers names it, and no disk in reach
 * has its invitation. Such a start is left out. In the program, it ends in "two histories".
 */
inline findForgotten() {
	forgotten = laid & ~chosen & ~peers & ~voters[1];
	each(i) {
		if :: has(chosen, i) -> forgotten = forgotten & ~invited[last[i]] :: else fi
	}
}

/* awaitColdStart, and then guard.tryToStart. */
inline coldStart(listed) {
	peers = listed;
	findForgotten();
	survey();
#ifndef BUG_PEERS_IGNORED
	named = named | peers;
#endif
	named = members(latest) | named & ~removed[latest];
	if
	:: forgotten != 0 || leader != NOBODY && has(heard, leader) -> skip
	:: else ->
		if
		:: named & ~heard -> skip
		:: else ->
			needsOperator = !majority(rightID(latest), latest) || !electable(best);
			if
			:: !has(voters[latest] & rightID(latest), n) -> skip
			:: else ->
				assert(faults > 0 || !needsOperator);
				if
				:: needsOperator -> skip
				:: else ->
					running = running | one(n);
#ifndef BUG_NO_BAR
					bar[n] = (last[n] < last[best] -> last[best] : 0)
#endif
				fi
			fi
		fi
	fi
}

/* Raft's election, through each node's abstainer. */
inline elect() {
	granted = 0;
	each(i) {
		if
		:: has(running & ~belowFloor, i) && last[i] <= last[n] && bar[i] <= last[n] -> granted = granted | one(i)
		:: else
		fi
	}
	if
	:: majority(granted & rightID(commit(n)), commit(n)) ->
		each(i) {
			assert(last[i] <= last[n])
		}
		leader = n;
		over = last[n] < top /* every disk that had those entries has lost them */
	:: else
	fi
}

inline stop() {
	running = running & ~one(n);
	belowFloor = belowFloor & ~one(n);
	bar[n] = 0;
	if :: leader == n -> leader = NOBODY :: else fi
}

#define following (running & members(top) & rightID(top))
#define canCommit (leader != NOBODY && has(chosen, leader) && (chosen & ~following) == 0 && majority(chosen, top))

active proctype world() {
	d_step {
		laid = voters[1];
		each(i) {
			last[i] = has(laid, i)
		}
	}
end:	do
	:: atomic {
		!over;
		if
		:: n = 0
		:: n = 1
		:: n = 2
		:: N > 3 -> n = 3
		:: N > 4 -> n = 4
		fi;
		if
		/* Faults. */
		:: d_step { has(running, n) -> stop() }
		:: d_step { leader == n -> leader = NOBODY }
		:: d_step {
			has(laid & ~running, n) && faults < FAULTS ->
			faults++;
			laid = laid & ~one(n);
			second = second & ~one(n);
			unsure = unsure & ~one(n);
			last[n] = 0
		}
		:: has(laid & ~running, n) && last[n] > 1 && faults < FAULTS ->
			faults++;
			select (chosen : 1 .. last[n] - 1);
			last[n] = chosen;
			if
			:: chosen > 1 -> unsure = unsure | one(n)
			:: unsure = unsure & ~one(n)
			fi;
			if
			:: !has(reborn[chosen], n) -> second = second & ~one(n)
			:: else
			fi

		/* Raft. */
		:: d_step { has(running, n) && !behind(n) && has(voters[commit(n)], n) -> elect() }
		:: d_step { leader != NOBODY && has(following, n) -> copyLog(n, true) }
		:: leader == n && top < END ->
			select (chosen : 1 .. ALL);
			skip; /* spin cannot leave a select straight into a d_step */
			d_step {
				/* A learner is promoted only at its own request, once it has caught up. */
				if
				:: canCommit && (voters[top+1] & ~voters[top] & ~chosen) == 0 ->
					commitOn(1);
					if :: !has(voters[top], leader) -> leader = NOBODY :: else fi
				:: else
				fi
			}

		/* Admission: of a learner, whose disk is set aside, and of a voter. */
		:: d_step {
			leader != NOBODY && has(learners[top] & ~running, n) ->
			laid = laid | one(n);
			second = second & ~one(n) | reborn[top] & one(n);
			unsure = unsure & ~one(n);
			last[n] = 0;
			running = running | one(n)
		}
		:: leader != NOBODY && has(voters[top] & rightID(top) & ~running, n) ->
			select (chosen : 1 .. ALL);
			skip; /* spin cannot leave a select straight into a d_step */
			d_step {
				if
				:: canCommit ->
					commitOn(0);
					running = running | one(n);
#ifndef BUG_NO_FLOOR
					belowFloor = belowFloor | one(n)
#endif
				:: else
				fi
			}

		/* A cold start, with the lists of peers as they were at the founding, or as they are at the end. */
		:: has(laid & ~running, n) ->
			select (chosen : 1 .. ALL);
			if
			:: d_step { has(chosen, n) -> coldStart(voters[1]) }
			:: d_step { has(chosen, n) -> coldStart(voters[END]) }
			:: else
			fi
		:: else
		fi;
		n = 0;
		chosen = 0
	}
	od
}
