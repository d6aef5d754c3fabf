/*
 * How a cell that has restarted as a whole knows that it may keep its reply blocks, for spin.
 * The code is internal/hop/watermark, internal/service/store/watermark.go and intake/shelf.go.
 *
 * supply.pml shows that no block is spent twice while the spool never goes back. Here it does go back: every
 * disk can be copied at any moment, and put back to either of two copies, in any order, with any shelf that there
 * has ever been. A power cut leaves the spool as it is, and nothing in memory.
 *
 * A packet can be lost on its link, with its watermark. A relay can restart, which kills the blocks that
 * begin there, or fail to answer. A node can be of an earlier release, and send no watermarks.
 *
 * Asserted: no relay is sent a block that it has had (promise 2), and a power cut alone costs no block.
 * Sets of blocks are bit masks. Each BUG_ name plants a fault that the check must find.
 */

#define BLOCKS  3 /* one through each relay */
#define RELAYS  2
#define TENURES 4 /* one at first, and one after each restart of the cell */

#define lowest(set) ((set) & -(set))
#define through(r)  (1 << r) /* the block whose first hop is r */

typedef Spool { byte bequest; byte commits[TENURES] }
typedef Relay { byte commits[TENURES]; bit unmarked, restarted }

Spool spool, copy[2];
Relay relay[RELAYS];

/* The running cell. */
byte tenure;
byte held = BLOCKS;
byte leased;  /* given up by a commit, and not yet sent */
bit  earlier; /* its program sends no watermarks */
byte lagging; /* the count before the last commit */

/* What only the checker knows. */
byte had;     /* the blocks that have reached their relays */
byte copies;
bit  troubled; /* more has happened than power cuts */

hidden byte i, r, sum, doubt;

inline assign(to, from) {
	to.bequest = from.bequest;
	for (i : 0 .. TENURES - 1) {
		to.commits[i] = from.commits[i]
	}
}

inline commit() {
	leased = leased | lowest(held);
	held = held & ~leased;
	spool.bequest = held;
#ifdef BUG_WATERMARK_LAGS
	lagging = spool.commits[tenure];
#endif
	spool.commits[tenure]++
}

/* Relay number to is sent a reply. Another session's has a block of 0. */
inline arrive(to, block) {
	r = to;
	if
	:: earlier -> relay[r].unmarked = 1
	:: else ->
#ifdef BUG_ONLY_THE_LAST_TENURE
		for (i : 0 .. TENURES - 1) {
			relay[r].commits[i] = 0
		}
#endif
#ifdef BUG_WATERMARK_LAGS
		relay[r].commits[tenure] = lagging /* as if it went with a heartbeat, and not before the packet */
#else
		relay[r].commits[tenure] = spool.commits[tenure]
#endif
	fi;
	assert(!(had & block));
	had = had | block
}

/* Sets doubt if relay r remembers a commit that the spool lacks. */
inline compare() {
#ifdef BUG_COUNT_NAMES_NO_TENURE
	sum = 0;
	for (i : 0 .. TENURES - 1) {
		sum = sum + spool.commits[i]
	}
#endif
	for (i : 0 .. TENURES - 1) {
#ifdef BUG_COUNT_NAMES_NO_TENURE
		doubt = doubt || relay[r].commits[i] > sum
#else
		doubt = doubt || relay[r].commits[i] > spool.commits[i]
#endif
	}
#ifndef BUG_UNMARKED_IGNORED
	doubt = doubt || relay[r].unmarked
#endif
}

/* The cell starts, and the relay numbered silent does not answer. Each shelf has every block. */
inline start(silent) {
	earlier = 0;
	doubt = 0;
	held = spool.bequest;
	for (r : 0 .. RELAYS - 1) {
		if
		:: r == silent ->
#ifndef BUG_SILENT_RELAY_IGNORED
			doubt = 1
#else
			skip
#endif
		:: else -> compare()
		fi;
#ifndef BUG_BLOCKS_OUTLIVE_RELAY
		held = (relay[r].restarted -> held & ~through(r) : held)
#endif
	}
#ifdef BUG_NO_WITNESS
	doubt = 0;
#endif
	assert(troubled || !doubt);
	held = (doubt -> 0 : held);
	tenure++;
	leased = 0;
	lagging = 0
}

inline putBack(c, silent) {
	troubled = 1;
	assign(spool, copy[c]);
	start(silent)
}

inline restartRelay(n) {
	for (i : 0 .. TENURES - 1) {
		relay[n].commits[i] = 0
	}
	relay[n].restarted = 1;
	relay[n].unmarked = 0;
#ifndef BUG_BLOCKS_OUTLIVE_RELAY
	held = held & ~through(n);
	leased = leased & ~through(n)
#endif
}

#define mayStart (tenure < TENURES - 1)

active proctype world() {
	spool.bequest = BLOCKS;
	do
	:: d_step { held != 0 -> commit() }
	:: d_step { held == 0 && spool.commits[tenure] == 0 -> spool.commits[tenure]++ } /* for another session */
	:: d_step { leased & 1 -> leased = leased & ~1; arrive(0, 1) }
	:: d_step { leased & 2 -> leased = leased & ~2; arrive(1, 2) }
	:: d_step { spool.commits[tenure] > 0 -> arrive(0, 0) }
	:: d_step { leased != 0 -> leased = leased & ~lowest(leased) } /* lost on its link */
	:: d_step { copies < 2 -> assign(copy[copies], spool); copies++ }
	:: d_step { !earlier -> troubled = 1; earlier = 1 } /* a node goes back a release, while the others run */
	:: d_step { !relay[0].restarted -> restartRelay(0) }
	:: d_step { mayStart -> start(RELAYS) } /* a power cut */
	:: d_step { mayStart && copies > 0 -> putBack(0, RELAYS) }
	:: d_step { mayStart && copies > 1 -> putBack(1, RELAYS) }
	:: d_step { mayStart && copies > 0 -> putBack(0, 0) }
	:: !mayStart -> break
	od
}
