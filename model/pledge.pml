/*
 * The pledges of internal/service/store/replica/pledge.go, for spin. They let a node start while a minority is
 * away, on the word of a witness that has run all along. guard.pml has the rest of the guard, and the changes of members.
 *
 * Every entry of the log is an acknowledged write, and a disk is a prefix of that log. Nodes stop and start at any
 * time, any of them may be out of reach, and a stopped node's disk may go back to any moment of its past. Any node may
 * take any minority for absent at any time, rightly or not. Raft is trusted, as in guard.pml.
 *
 * One thing is asserted: nobody is elected who lacks an entry that some disk still has. With REACH, it is instead
 * that nobody is elected after a start on a witness's word, which must fail.
 *
 * Sets of nodes are bit masks. Each BUG_ name plants a fault that the check must find; pledge_test.go runs them all.
 */

#ifndef N
#define N 3
#endif
#ifndef END
#define END 4
#endif
#ifndef FAULTS
#define FAULTS 2 /* disks put back */
#endif
#ifndef ASKS
#define ASKS 2 /* times that a node begins to ask for pledges */
#endif

#define ALL         ((1 << N) - 1)
#define NOBODY      N
#define one(n)      (1 << (n))
#define has(set, n) (((set) >> (n)) & 1)
#define count(set)  (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define majority(set) (2 * count(set) > N)
#define each(n)     for (n : 0 .. N-1)

byte last[N], running, belowFloor, bar[N];
byte leader = NOBODY;
byte top = 1, faults, asks;
bit  over;
#define behind(n) (has(belowFloor, n) || last[n] < bar[n])

/* As a witness: whom a node takes for absent, whom it has asked to pledge, and who has. */
byte absent[N], asked[N], pledged[N];
#define vouches(w) (absent[w] != 0 && (pledged[w] | absent[w] | one(w)) == ALL)

/* As a giver: whom it shuns for each witness, which of those have let it go, and the entry that its own write must follow. */
byte shunned[N * N], released[N], mark[N];
#define pledge(n, w) shunned[(n) * N + (w)]

#ifdef REACH
bit startedOnAWord;
#endif

/* The choices of one step, and its scratch. */
byte n, m, chosen;
hidden byte i, j, ours, theirs, linked, best, excused;

inline forget(w) {
	absent[w] = 0;
	asked[w] = 0;
	pledged[w] = 0
}

/* findLinked leaves in linked those of the chosen nodes whose messages pass both ways with n, and n itself. */
inline findLinked() {
	linked = one(n);
	each(i) {
		ours = 0;
		theirs = 0;
#ifndef BUG_NOBODY_SHUNNED
		each(j) {
			ours = ours | pledge(n, j);
			theirs = theirs | pledge(i, j)
		}
#endif
		if :: has(chosen & running, i) && !has(ours, i) && !has(theirs, n) -> linked = linked | one(i) :: else fi
	}
}

/* A witness that hears from an absent node is a witness no more. */
inline hear() {
#ifndef BUG_WITNESS_HEARS_THE_ABSENT
	if :: linked & absent[n] -> forget(n) :: else fi;
	each(i) {
		if :: has(linked, i) && has(absent[i], n) -> forget(i) :: else fi
	}
#else
	skip
#endif
}

/* The leader, n, gives its log to the linked nodes. A giver whose write has come back answers its witnesses. */
inline replicate() {
	hear();
	each(i) {
		if
		:: has(linked, i) ->
			last[i] = top;
			belowFloor = belowFloor & ~one(i);
			bar[i] = 0;
			if
			:: top > mark[i] ->
				mark[i] = 0;
				each(j) {
					if :: has(asked[j], i) -> pledged[j] = pledged[j] | one(i) :: else fi
				}
			:: else
			fi
		:: else
		fi
	}
	skip /* spin cannot end a d_step with a loop */
}

inline elect() {
	each(i) {
		if :: has(belowFloor, i) || last[i] > last[n] || bar[i] > last[n] -> chosen = chosen & ~one(i) :: else fi
	}
	findLinked();
	if
	:: majority(linked) ->
		hear();
		each(i) {
			assert(last[i] <= last[n])
		}
#ifdef REACH
		assert(!startedOnAWord);
#endif
		leader = n;
		over = last[n] < top /* every disk that had those entries has lost them */
	:: else
	fi
}

inline stop() {
	running = running & ~one(n);
	belowFloor = belowFloor & ~one(n);
	bar[n] = 0;
	forget(n);
	released[n] = 0;
	mark[n] = 0;
	each(i) {
		pledge(n, i) = 0;
		asked[i] = asked[i] & (pledged[i] | ~one(n)) /* a call that it has not answered fails */
	}
	if :: leader == n -> leader = NOBODY :: else fi
}

/* The chosen nodes answer n's survey. */
inline coldStart() {
	excused = 0;
	best = n;
	each(i) {
		if :: has(chosen, i) && vouches(i) && !has(absent[i], n) && (chosen | absent[i]) == ALL -> excused = 1 :: else fi;
		if :: has(chosen, i) && last[i] > last[best] -> best = i :: else fi
	}
	if
	:: (chosen == ALL || excused) && (leader == NOBODY || !has(chosen, leader)) ->
		running = running | one(n);
		bar[n] = (last[n] < last[best] -> last[best] : 0);
#ifdef REACH
		startedOnAWord = startedOnAWord || chosen != ALL;
#endif
#ifndef BUG_PLEDGE_NOT_TAKEN_UP
		each(i) {
			if :: has(chosen, i) && !has(absent[i], n) -> pledge(n, i) = absent[i] :: else fi
		}
#endif
		skip
	:: else
	fi
}

active proctype world() {
	d_step {
		running = ALL;
		each(i) {
			last[i] = 1
		}
		skip
	}
end:	do
	:: atomic {
		!over;
		select (n : 0 .. N-1);
		if
		/* Faults. */
		:: d_step { has(running, n) -> stop() }
		:: d_step { leader == n -> leader = NOBODY }
		:: !has(running, n) && last[n] > 1 && faults < FAULTS ->
			faults++;
			select (chosen : 1 .. last[n] - 1);
			last[n] = chosen

		/* Steps that involve a set of nodes. */
		:: true ->
			select (chosen : 1 .. ALL);
			skip;
			if
			:: d_step { has(running, n) && !behind(n) -> elect() }
			:: d_step { leader == n -> findLinked(); replicate() }
			:: d_step {
				leader == n && top < END ->
				findLinked();
				if :: majority(linked) -> top++; replicate() :: else fi
			}
			:: leader == n && running != ALL -> /* the admission of m */
				select (m : 0 .. N-1);
				skip; /* spin cannot leave a select straight into a d_step */
				d_step {
					findLinked();
					if
					:: majority(linked) && !has(running, m) ->
						replicate();
						running = running | one(m);
						belowFloor = belowFloor | one(m)
					:: else
					fi
				}
			:: d_step { !has(running, n) && has(chosen, n) -> coldStart() }
			:: d_step { /* n takes the chosen for absent */
				has(running, n) && !has(chosen, n) && count(ALL & ~chosen) == N / 2 + 1 && asks < ASKS ->
				asks++;
				forget(n);
				absent[n] = chosen
			}
			:: else
			fi

		/* Steps between a giver, n, and a witness, m. */
		:: has(running, n) ->
			select (m : 0 .. N-1);
			skip;
			if
			:: d_step {
				n != m && absent[m] != 0 && !has(absent[m] | asked[m], n) && !behind(n) ->
				pledge(n, m) = pledge(n, m) | absent[m];
				asked[m] = asked[m] | one(n);
				mark[n] = top;
#ifndef BUG_OLD_RELEASE_COUNTS
				released[n] = released[n] & ~one(m);
#endif
#ifdef BUG_NO_WRITE_AFTER_THE_PLEDGE
				pledged[m] = pledged[m] | one(n)
#endif
			}
			:: d_step { /* the witness takes its call */
				pledge(n, m) != 0 ->
#ifndef BUG_WITNESS_NOT_TOLD
				forget(m);
#endif
				released[n] = released[n] | one(m)
			}
			:: d_step { /* and its answer arrives */
				has(released[n], m) ->
				released[n] = released[n] & ~one(m);
				pledge(n, m) = 0
			}
			:: else
			fi
		fi;
		n = 0;
		m = 0;
		chosen = 0
	}
	od
}
