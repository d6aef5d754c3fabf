/*
 * The waits of internal/service/store/replica, for spin: the guard, admission and pledges together, while members
 * change, links break one way or both, and disks hang. One set of steps is searched in two ways.
 *
 * Safety, by default. The steps come in any order, any set of nodes is in reach at each, any node may be taken for
 * absent, and a stopped node's disk may go back. Nobody may be elected who lacks a confirmed entry that a disk still has.
 *
 * Progress, with EVENTS. So many faults, repairs and changes of members come one at a time, and each lasts. After each
 * the nodes take turns at every step, judging each other as the code does. A sound, connected majority must then
 * serve: see judge().
 *
 * With no other name defined, the rules are the code's. RULES is another set of rules, EARLIER a set of nodes whose release
 * has none of them, and each TRY_ name a rule that fails. Raft is trusted, and has no terms here. Sets of nodes are bit masks.
 * journal/cell-waits.md has the results, and what is left out.
 */

/* The code's rules. */
#define NO_WAIT_FOR_ELECTION 1   /* awaitColdStart goes on, though a majority runs */
#define SICK_IS_ABSENT       2   /* a node is present only if calls pass both ways, and its disk works */
#define REMOVAL_RELEASES     4   /* a pledge ends with its witness's membership */
#define TWO_ROUNDS           8   /* all pledge first; then each writes, and answers if it still has that pledge and those voters */
#define ONE_MINUTE           16  /* a node that has shunned the absent since its start asks for pledges at once */
#define NONE_NEED_BE_ABSENT  32  /* two voters are a bare majority */
#define NO_HEIR              64  /* to admit a voter, the leader wins a new term itself */
#define WITNESS_SHUNS        128 /* the witness shuns the absent while it testifies, and no message of raft's ends a pledge or a testimony */
#define CODE                 255
/* Two that the code does without. */
#define FOLLOWER_ADMITS      256 /* a node that cannot call the leader asks a follower, which takes the lead and admits it */
#define EITHER_END_RELEASES  512 /* a witness that finds an absent node present also calls the givers, and lets them go */
#ifndef RULES
#define RULES CODE
#endif
#ifndef EARLIER
#define EARLIER 0
#endif
#define rule(r)      (((RULES) & (r)) != 0)
#define keeps(n, r)  (rule(r) && !has(EARLIER, n))

#ifndef N
#define N 3
#endif
#define ALL         ((1 << N) - 1)
#define NOBODY      N
#define one(n)      (1 << (n))
#define has(set, n) (((set) >> (n)) & 1)
#define count(set)  (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define within(a, b) (((a) & ~(b)) == 0)
#define each(n)     for (n : 0 .. N-1)

/* The scripts give the voters and the members after so many changes. A member with no vote is a learner. */
#if defined(JOIN) /* the last node is promoted */
#define CHANGES 1
#define votersAfter(c)  (ALL >> (1 - (c)))
#define membersAfter(c) ALL
#elif defined(REPLACE) /* the last node is promoted, and the first removed */
#define CHANGES 2
#define votersAfter(c)  ((ALL >> ((c) == 0)) - ((c) == 2))
#define membersAfter(c) (ALL - ((c) == 2))
#elif defined(SHRINK) /* the first nodes are removed, down to three */
#define CHANGES (N - 3)
#define votersAfter(c)  (ALL & (ALL << (c)))
#define membersAfter(c) votersAfter(c)
#else
#define CHANGES 0
#define votersAfter(c)  ALL
#define membersAfter(c) ALL
#endif

#ifdef EVENTS
#define WRITES EVENTS
#endif
#ifndef WRITES
#define WRITES 1
#endif
#define END (1 + CHANGES + WRITES)

/* The log. A disk has the confirmed entries up to last. changes counts the changes of members up to each entry. */
byte top = 1, changes[END + 2], last[N];
#define voters(at)        votersAfter(changes[at])
#define members(at)       membersAfter(changes[at])
#define quorum(at)        (count(voters(at)) / 2 + 1)
#define majority(set, at) (count((set) & voters(at)) >= quorum(at))

/* The entry after top, while it is under way: who has acknowledged it, and whose disk still holds it. */
byte acked, holds;

byte running, belowFloor, bar[N], leader = NOBODY;
bit  over;
#define behind(n) (has(belowFloor, n) || last[n] < bar[n])
#define voting(n) (has(running, n) && !behind(n) && has(voters(last[n]), n))

/* A testimony: its voters, or none if there is no testimony; the absent; who has been asked; and who has answered. */
byte among[N], absent[N], asked[N], pledged[N];
#define complete(w) (among[w] != 0 && (pledged[w] | absent[w]) == among[w])
#define vouches(w)  (complete(w) && among[w] == voters(last[w]) && among[w] == voters(last[w] + has(holds, w)))

/* Whom each node shuns for each witness. */
byte shunned[N * N];
#define pledge(n, w) shunned[(n) * N + (w)]

/* The choices of one step, and its scratch. */
byte n, m, chosen;
hidden byte i, j, ours, theirs, linked, heard, ready, best, excused, heir, wrote;

#ifdef EVENTS
/* A hung disk gives no report. A slow one does, but votes and acknowledges too late. Both send signs of life. */
byte blocked[N], off, hung, slow;
#define calls(a, b)   (!has(blocked[a] | off, b))
#define sound(n)      (!has(off | hung | slow, n))
#define reports(a, b) (calls(a, b) && !has(hung, b))
/* Raft needs only that one of two nodes can call the other, unless etcd goes on writing to a stream that is dead. */
bit deadStreams;
#define joined(a, b)  (deadStreams -> calls(a, b) && calls(b, a) : calls(a, b) || calls(b, a))
#else
#define joined(a, b)  calls(a, b)
#define calls(a, b)   (has(chosen, a) && has(chosen, b))
#define sound(n)      true
#define reports(a, b) calls(a, b)
#endif

#define wired(a, b) (has(running, b) && sound(a) && sound(b) && joined(a, b))

inline forget(w) {
	pledge(w, w) = 0;
	among[w] = 0;
	absent[w] = 0;
	asked[w] = 0;
	pledged[w] = 0
}

inline findShunned(by, set) {
	set = 0;
	each(j) {
		set = set | pledge(by, j)
	}
}

/* pledges.filter. It leaves in linked the node, and those with which it exchanges raft's messages. */
inline exchange(a) {
	linked = one(a);
	findShunned(a, ours);
	each(i) {
		if
		:: i != a && wired(a, i) && has(members(last[a]), i) ->
			findShunned(i, theirs);
			if :: !has(ours, i) && !has(theirs, a) -> linked = linked | one(i) :: else fi;
#ifndef TRY_WITNESS_IGNORES_THE_ABSENT
			if :: !keeps(a, WITNESS_SHUNS) && has(absent[a], i) -> forget(a) :: else fi;
			if :: !keeps(i, WITNESS_SHUNS) && has(absent[i], a) -> forget(i) :: else fi
#endif
		:: else
		fi
	}
}

/* A change of members ends a testimony. */
inline catchUp(a) {
	if :: changes[last[a]] != changes[top] && keeps(a, WITNESS_SHUNS) -> forget(a) :: else fi;
	last[a] = top
}

inline replicate() {
	exchange(leader);
	each(i) {
		if :: has(linked, i) -> catchUp(i); bar[i] = 0 :: else fi
	}
	belowFloor = belowFloor & ~linked
}

/* testWrite, which needs no entry of its own here. */
inline testWrite(by) {
	wrote = false;
	if
	:: leader != NOBODY && acked == 0 ->
		replicate();
		wrote = has(linked, by) && majority(linked, top)
	:: else
	fi
}

#define mayWrite  (top - changes[top] <= WRITES)
/* A learner asks for its own promotion, once it has caught up. */
#define promotes  (!within(votersAfter(changes[top] + 1), voters(top)))
#define mayChange (changes[top] < CHANGES && (!promotes || has(running, N-1) && last[N-1] == top))

inline propose(change) {
	changes[top + 1] = changes[top] + change;
	acked = one(leader);
	holds = acked
}

inline acknowledge() {
	replicate();
	holds = holds | linked & ~acked; /* a leader does not send again what has been acknowledged */
	acked = acked | linked
}

inline dropProposal() {
	changes[top + 1] = 0;
	acked = 0;
	holds = 0
}

inline lead(next) {
	dropProposal();
	leader = next
}

inline confirm() {
	top++;
	each(i) {
		if :: has(holds, i) -> catchUp(i) :: else fi
	}
	dropProposal();
	if :: !has(voters(top), leader) -> leader = NOBODY :: else fi
}

/* Raft's election, through each node's abstainer. */
inline elect() {
	exchange(n);
	each(i) {
		if
		:: has(belowFloor, i) || last[i] + has(holds, i) > last[n] + has(holds, n) || bar[i] > last[n] -> linked = linked & ~one(i)
		:: else
		fi
	}
	if
	:: majority(linked, last[n]) ->
		each(i) {
			assert(last[i] <= last[n])
		}
		lead(n);
		over = last[n] < top /* every disk that had those entries has lost them */
	:: else
	fi
}

/* A witness gives up if n, which it has asked, will not answer. */
inline failCall(w) {
	if :: has(asked[w] & ~pledged[w], n) -> forget(w) :: else fi
}

inline stop() {
	running = running & ~one(n);
	belowFloor = belowFloor & ~one(n);
	bar[n] = 0;
	forget(n);
	each(i) {
		pledge(n, i) = 0;
		failCall(i)
	}
	if :: leader == n -> lead(NOBODY) :: else fi
}

/* tryToAdmit, of n. For a voter, the lead must pass to heir. */
#ifdef TRY_HEIR_NOT_CALLED
#define mayInherit(h) (h != leader && voting(h))
#else
#define mayInherit(h) (keeps(leader, NO_HEIR) -> h == leader : h != leader && voting(h) && reports(leader, h))
#endif
inline admit() {
	testWrite(leader);
	if
	:: wrote && has(voters(top), n) ->
		if
		:: heir != NOBODY && has(linked, heir) ->
			lead(heir);
			testWrite(leader)
		:: else -> wrote = false
		fi
	:: else
	fi;
	if
	:: wrote && has(members(top), n) ->
		running = running | one(n);
		belowFloor = belowFloor | one(n)
	:: else
	fi
}

/* survey, awaitColdStart and takeUpPledges, by n, which has found no leader. */
inline coldStart() {
	heard = 0;
	ready = 0;
	best = n;
	each(i) {
		if
		:: reports(n, i) ->
			heard = heard | one(i);
			if :: has(running, i) && !behind(i) -> ready = ready | one(i) :: else fi;
			if :: last[i] > last[best] || last[i] == last[best] && has(voters(last[i]), i) -> best = i :: else fi
		:: else
		fi
	}
#if defined(TRY_LEARNERS_NOT_AWAITED)
	excused = within(voters(last[best]), heard);
#elif defined(TRY_RUNNING_MAJORITY_VOUCHES)
	excused = within(members(last[best]), heard) || majority(ready, last[best]);
#else
	excused = within(members(last[best]), heard);
#endif
	each(i) {
		if :: has(heard, i) && vouches(i) && has(pledged[i], n) && within(pledged[i], heard) -> excused = true :: else fi
	}
	if :: !keeps(n, NO_WAIT_FOR_ELECTION) && majority(ready, last[best]) -> excused = false :: else fi;
	if
	:: excused && within(one(n) | one(best), voters(last[best])) ->
		running = running | one(n);
		bar[n] = (last[n] < last[best] -> last[best] : 0);
		each(i) {
			if :: has(heard, i) && !has(absent[i], n) -> pledge(n, i) = absent[i] :: else fi
		}
		skip /* spin cannot end a d_step with a loop */
	:: else
	fi
}

/* bareMajority, as n sees it. */
#define bare(away) (count(voters(last[n]) & ~(away)) == quorum(last[n]) && ((away) != 0 || keeps(n, NONE_NEED_BE_ABSENT)))

#ifdef TRY_ONLY_THE_WITNESS_WRITES
#define witnessWrites true
#else
#define witnessWrites false
#endif

/* gatherPledges begins, at n. */
inline beginAsking(away) {
	among[n] = voters(last[n]);
	absent[n] = away;
	asked[n] = one(n);
	pledged[n] = (witnessWrites -> 0 : one(n));
	if :: keeps(n, WITNESS_SHUNS) -> pledge(n, n) = away :: else fi
}

/* Replica.pledge, at m, for the witness n, */
#define mayBeAsked (has(among[n] & ~absent[n] & ~asked[n], m) && voting(m))
inline give() {
	pledge(m, n) = pledge(m, n) | absent[n];
	asked[n] = asked[n] | one(m);
	if :: witnessWrites -> pledged[n] = pledged[n] | one(m) :: else fi
}

/* and Replica.uphold. With witnessWrites, m is the witness itself. */
#define twoRounds (keeps(n, TWO_ROUNDS) && keeps(m, TWO_ROUNDS))
#define owesWrite (has(asked[n] & ~pledged[n], m) && (m != n && !twoRounds || (asked[n] | absent[n]) == among[n]))
inline writeAfterPledge() {
	testWrite(m);
	if :: wrote && among[n] != 0 && (among[n] == voters(last[m]) || !twoRounds) -> pledged[n] = pledged[n] | one(m) :: else fi
}

/* Replica.release, by n, whose witness m takes the call. pledge.pml has its two halves apart. */
inline release() {
	forget(m);
	pledge(n, m) = 0
}

#ifdef TRY_SILENCE_RELEASES
#define lapsed (n != m && !calls(n, m))
#else
#define lapsed (keeps(n, REMOVAL_RELEASES) && !has(members(last[n]), m))
#endif

inline lapse() {
	pledge(n, m) = 0;
	if :: rule(TWO_ROUNDS) -> failCall(m) :: else fi
}

inline found() {
	running = ALL;
	each(i) {
		last[i] = 1
	}
	skip
}

#ifndef EVENTS

#ifndef FAULTS
#define FAULTS 1 /* disks put back */
#endif
#ifndef ASKS
#define ASKS 1 /* times that a node begins to ask for pledges */
#endif
byte faults, asks;

/* With no script all nodes are alike, so the first witness may as well be node 0, and miss the last nodes. */
#define distinct (CHANGES > 0 || asks > 0 || n == 0 && chosen == (ALL & (ALL << quorum(1))))

#define maybe(node) if :: node < N && node != n -> chosen = chosen | one(node) :: true fi
inline choose() {
	chosen = one(n);
	maybe(0);
	maybe(1);
	maybe(2);
	maybe(3);
	maybe(4);
	skip
}

active proctype world() {
	d_step { found() }
end:	do
	:: atomic {
		!over;
		select (n : 0 .. N-1);
		if
		:: d_step { has(running, n) -> printf("%d stops\n", n); stop() }
		:: d_step { leader == n -> printf("%d steps down\n", n); lead(NOBODY) }
		:: d_step { among[n] != 0 -> printf("%d drops its testimony\n", n); forget(n) }
		:: !has(running, n) && last[n] + has(holds, n) > 1 && faults < FAULTS ->
			faults++;
			select (chosen : 1 .. last[n] + has(holds, n) - 1);
			printf("%d goes back to entry %d\n", n, chosen);
			last[n] = chosen;
			holds = holds & ~one(n)
		:: d_step { leader == n && acked == 0 && mayWrite -> printf("%d proposes a write\n", n); propose(0) }
		:: d_step { leader == n && acked == 0 && mayChange -> printf("%d proposes a change\n", n); propose(1) }
		:: d_step { leader == n && majority(acked, top) -> printf("%d confirms it\n", n); confirm() }

		/* Steps with the chosen nodes in reach. */
		:: voting(n) && leader != n ->
			choose();
			d_step { printf("%d stands among %d\n", n, chosen); elect() }
		:: leader == n ->
			choose();
			if
			:: d_step { printf("%d replicates among %d\n", n, chosen); replicate() }
			:: d_step { acked != 0 -> printf("%d sends its proposal among %d\n", n, chosen); acknowledge() }
			fi
		:: !has(running, n) ->
			choose();
			if :: d_step { !has(chosen, leader) -> printf("%d surveys %d\n", n, chosen); coldStart() } :: else fi
		:: !has(running, n) && leader != NOBODY && acked == 0 ->
			select (m : 0 .. N-1);
			choose();
			d_step {
				printf("%d asks for admission among %d, with heir %d\n", n, chosen, m);
				heir = (mayInherit(m) || rule(FOLLOWER_ADMITS) && voting(m) -> m : NOBODY);
				admit()
			}
		:: voting(n) && asks < ASKS ->
			choose();
			chosen = voters(last[n]) & ~chosen;
			if :: d_step { bare(chosen) && distinct -> printf("%d asks for pledges against %d\n", n, chosen); asks++; beginAsking(chosen) } :: else fi

		/* Steps between n and m. */
		:: has(running, n) && asks > 0 ->
			select (m : 0 .. N-1);
			skip; /* spin cannot leave a select straight into a d_step */
			if
			:: d_step { mayBeAsked -> printf("%d pledges to %d\n", m, n); give() }
			:: d_step { pledge(n, m) != 0 -> printf("%d is released by %d\n", n, m); release() }
			:: d_step { pledge(n, m) != 0 && lapsed -> printf("%d drops its pledge to %d\n", n, m); lapse() }
			:: owesWrite && leader != NOBODY && acked == 0 ->
				choose();
				d_step { printf("%d writes among %d, for witness %d\n", m, chosen, n); writeAfterPledge() }
			:: else
			fi
		fi;
		n = 0;
		m = 0;
		chosen = 0
	}
	od
}

#else

/* The kinds of event. KINDS is the set of those that may happen. */
#define RESTART 1   /* a crash, and a start at once or after some seconds */
#define DIE     2
#define HANG    4
#define SLOW    8
#define LINK    16  /* two nodes cannot call each other */
#define ONE_WAY 32  /* one node cannot call another */
#define DEAF    64  /* nobody can call it */
#define MUTE    128 /* it can call nobody */
#define CUT_OFF 256
#define REPAIR  512 /* of all that is wrong with one node and its links */
#define CHANGE  1024
#ifndef KINDS
#define KINDS 2047
#endif
#define may(kind) (((KINDS) & (kind)) != 0)

/* Rounds before a minute passes, and again after it. Too few could only report a stall that is none. */
#define ROUNDS 4

byte events, round, first;
byte waited; /* has seen a bare majority for a minute */
byte givenUp[N]; /* whom each node has shunned since its start */
byte refusing; /* is between a crash and a start, so that its machine refuses connections */
byte served; /* who served before the last event */
bit  brief;  /* the next event need not wait for a minute */
hidden byte turn, k, away, serving, whole, answered, stalled, keptOut;

#define tells(a, b)    (keeps(a, SICK_IS_ABSENT) && keeps(b, SICK_IS_ABSENT))
#define bothWays(a, b) (has(running, b) && calls(a, b) && (calls(b, a) || !tells(a, b)))
#if defined(TRY_PRESENT_IF_ACKNOWLEDGING)
#define present(a, b) (leader != NOBODY && wired(leader, b))
#else
#define present(a, b) (bothWays(a, b) && (sound(b) || !tells(a, b)))
#endif

inline findAbsent(by, set) {
	set = 0;
	each(k) {
		if :: k != by && has(voters(last[by]), k) && !present(by, k) -> set = set | one(k) :: else fi
	}
}

/* Replica.roll, at n. */
inline roll() {
	findAbsent(n, away);
	if
	:: !majority(ALL & ~away, last[n]) ->
		each(k) {
			if :: bothWays(n, k) -> away = away & ~one(k) :: else fi
		}
	:: else
	fi
}

/* findWhole says whether a node and each of a set can call each other. */
inline findWhole(a, set) {
	whole = true;
	each(k) {
		if :: has(set, k) && !(calls(a, k) && calls(k, a)) -> whole = false :: else fi
	}
}

/* A leader with no majority steps down, and health.Machine.Heir moves the lead to a node that has all its links. */
inline turnToLead() {
	if
	:: leader != NOBODY ->
		testWrite(n);
		if
		:: !majority(linked, top) -> lead(NOBODY)
		:: else ->
			findWhole(leader, running);
			if
			:: !whole && wrote && voting(n) ->
				findWhole(n, running);
				if :: whole -> lead(n) :: else fi
			:: else
			fi
		fi
	:: else
	fi;
	if :: leader == NOBODY && voting(n) -> elect() :: else fi
}

/* tryToStart, and awaitLog, which begins again if the leader is lost. */
inline turnToStart() {
	if :: has(belowFloor, n) && (leader == NOBODY || !reports(n, leader)) -> stop() :: else fi;
	if
	:: has(running | off | hung | refusing, n)
	:: else ->
		if
		:: leader != NOBODY && reports(n, leader) ->
			exchange(leader);
			heir = NOBODY;
			each(k) {
				m = (first + k) % N;
				if :: mayInherit(m) && has(linked, m) -> heir = m :: else fi
			}
			admit()
		:: else ->
			heir = NOBODY;
			if
			:: rule(FOLLOWER_ADMITS) && leader != NOBODY ->
				exchange(leader);
				each(k) {
					m = (first + k) % N;
					if :: voting(m) && has(linked, m) && reports(n, m) -> heir = m :: else fi
				}
			:: else
			fi;
			if :: heir != NOBODY -> admit() :: else -> coldStart() fi
		fi;
		if :: keeps(n, ONE_MINUTE) -> findShunned(n, givenUp[n]) :: else fi
	fi
}

/* keepWitnessing. */
inline turnToWitness() {
	roll();
	ours = 0;
	each(k) {
		if :: k != n -> ours = ours | pledge(n, k) :: else fi
	}
	givenUp[n] = givenUp[n] & ours;
	if
	:: !voting(n) || !bare(away) -> waited = waited & ~one(n)
	:: else ->
		if
		:: !vouches(n) && (has(waited, n) || within(away, refusing & ~blocked[n] | givenUp[n])) ->
			beginAsking(away);
			each(m) {
				findAbsent(m, theirs);
				if :: mayBeAsked && within(away, theirs) -> give() :: else fi
			}
			each(m) {
				if :: owesWrite -> writeAfterPledge() :: else fi
			}
			if :: !complete(n) -> forget(n) :: else fi
		:: else
		fi
	fi
}

/* keepReleasing. A node that follows a leader sends nothing to the other followers. */
#define knocks(a) (wired(n, a) && (leader == NOBODY || leader == n || leader == a || !wired(leader, a)))
inline turnToRelease() {
	heard = 0;
	each(k) {
		if :: present(n, k) || !keeps(n, WITNESS_SHUNS) && knocks(k) -> heard = heard | one(k) :: else fi
	}
	each(m) {
		if :: (pledge(n, m) & heard) != 0 && calls(n, m) -> release() :: else fi;
		if :: rule(EITHER_END_RELEASES) && has(running, n) && (pledge(m, n) & heard) != 0 && calls(n, m) -> forget(n); pledge(m, n) = 0 :: else fi;
		if :: lapsed -> lapse() :: else fi
	}
}

#define inTurn(step) each(turn) { n = (first + turn) % N; step } n = 0; m = 0

inline findServing() {
	testWrite(leader);
	serving = (wrote -> linked : 0)
}

inline commit(change) {
	propose(change);
	acknowledge();
	confirm()
}

/*
 * Take any majority of sound voters that can all call each other. Each of them must serve if they all served before
 * the last event, or if every member answers them all. That leaves out the waits which docs/deploy.md gives under
 * "A second fault", where a silent node may have the only copy of a write. And in a cell that serves, raft cannot
 * reach a node that has no link to the leader.
 */
inline judge() {
	findServing();
	stalled = 0;
	for (away : 1 .. ALL) {
		if
		:: !within(away, serving) && within(away, voters(top) & ~(off | hung | slow)) && majority(away, top) ->
			ready = true;
			answered = true;
			each(i) {
				if
				:: has(away, i) ->
					ready = ready && (blocked[i] & away) == 0;
					answered = answered && ((blocked[i] | off | hung) & members(top)) == 0
				:: else
				fi
			}
			if :: ready && (answered || within(away, served)) -> stalled = away & ~serving :: else fi
		:: else
		fi
	}
	each(i) {
		if :: serving != 0 && !joined(i, leader) -> stalled = stalled & ~one(i) :: else fi
	}
	printf("serving %d, running %d, leader %d\n", serving, running, leader);
	assert(stalled == 0 || serving != 0);
	keptOut = stalled;
#ifndef ONLY_THE_CELL
	assert(keptOut == 0)
#endif
}

inline block(from, to) {
	each(i) {
		if :: has(from, i) -> blocked[i] = blocked[i] | (to) & ~one(i) :: else fi
	}
	skip
}

inline happen() {
	select (n : 0 .. N-1);
	skip;
	if
	:: d_step { may(RESTART) && has(running, n) -> printf("%d restarts\n", n); stop(); brief = true }
	:: may(RESTART) && has(running, n) ->
		d_step { printf("%d restarts after some seconds\n", n); stop(); brief = true; refusing = one(n) }
	:: d_step { may(DIE) && !has(off, n) -> printf("%d dies\n", n); stop(); off = off | one(n) }
	:: d_step { may(HANG) && sound(n) -> printf("%d hangs\n", n); hung = hung | one(n) }
	:: d_step { may(SLOW) && sound(n) -> printf("%d is slow\n", n); slow = slow | one(n) }
	:: d_step { may(DEAF) -> printf("%d is deaf\n", n); block(ALL, one(n)) }
	:: d_step { may(MUTE) -> printf("%d is mute\n", n); block(one(n), ALL) }
	:: d_step { may(CUT_OFF) -> printf("%d is cut off\n", n); block(ALL, one(n)); block(one(n), ALL) }
	:: may(LINK | ONE_WAY) ->
		select (m : 0 .. N-1);
		skip;
		if
		:: d_step { may(LINK) && n < m -> printf("%d and %d are parted\n", n, m); block(one(n) | one(m), one(n) | one(m)) }
		:: d_step { may(ONE_WAY) && n != m -> printf("%d cannot call %d\n", n, m); block(one(n), one(m)) }
		:: else
		fi
	:: d_step {
		may(REPAIR) && has(members(top), n) ->
		printf("%d is repaired\n", n);
		each(i) {
			blocked[i] = (i == n -> 0 : blocked[i] & ~one(n))
		}
		off = off & ~one(n);
		hung = hung & ~one(n);
		slow = slow & ~one(n)
	}
	:: d_step { /* checkMajorityWithout */
		may(CHANGE) && mayChange && 2 * count(served & votersAfter(changes[top] + 1)) > count(votersAfter(changes[top] + 1)) ->
		printf("the members change\n");
		commit(1);
		each(n) {
			if :: !has(members(top), n) -> stop(); off = off | one(n) :: else fi
		}
		skip
	}
	:: else
	fi;
	waited = waited & running;
	n = 0;
	m = 0
}

/* A write, which those that do not serve will lack, and then the next event. */
inline goOn() {
	d_step {
		findServing();
		served = serving;
		if :: served != 0 && !within(members(top), served) -> commit(0) :: else fi;
		brief = false;
		round = 0;
		events++
	}
	happen()
}

active proctype world() {
	d_step { found() }
	if :: deadStreams = true; printf("the streams stay dead\n") :: true fi;
end:	do
	:: atomic {
		round < 2 * ROUNDS ->
		select (first : 0 .. N-1);
		skip;
		d_step { inTurn(turnToLead()) }
		d_step { inTurn(turnToStart()) }
		d_step { inTurn(turnToLead()) }
		d_step {
			if :: round == ROUNDS -> waited = running; brief = false :: else fi;
			inTurn(turnToWitness())
		}
		d_step { inTurn(turnToRelease()) }
		refusing = 0;
		first = 0;
		round++
	}
	:: atomic { round == ROUNDS && brief && events < EVENTS -> goOn() }
	:: d_step { round == 2 * ROUNDS -> judge(); round++ }
	:: atomic { round > 2 * ROUNDS && events < EVENTS -> goOn() }
	od
}

#endif
