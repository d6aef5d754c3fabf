/*
 * The fence of internal/service/store/commit.go, with several groups in flight (window.go), for spin.
 *
 * A tenure forms groups 1, 2, ... and group g is saved only if the fence's version is g. The log is trusted to apply
 * one write at a time. But any copy of a group that has ever been sent may reach it at any time, or never, and any
 * answer may be lost. The other nodes may delete the fence at any time, and any group may hand a shard over.
 *
 * Each BUG_ name plants a fault that the check must find; fence_test.go runs them all.
 */

#ifndef GROUPS
#define GROUPS 5
#endif
#ifndef WINDOW
#define WINDOW 3
#endif

/* The spool. */
byte fence = 1; /* its version, or zero once it is deleted */
byte applied;   /* the last group that was saved */
bit  heirWrote; /* the shard's next owner has saved something */
bit  fenceLate; /* and did so before the fence's last write */

/* The tenure. Its window has the groups from reported + 1 to formed, of which those up to flying are in flight. */
byte reported, flying, formed;
byte handOver; /* the group that gives the shard away, or zero */
bit  ended;

/* The answer to each group's latest try. */
bit  answered[GROUPS + 1], late[GROUPS + 1];
byte version[GROUPS + 1];

byte g;
hidden byte i;

#if defined(BUG_ANY_LATER_GROUP_PASSES)
#define admits(g) (fence != 0 && fence <= g)
#elif defined(BUG_AN_OLD_COPY_PASSES)
#define admits(g) (fence >= g)
#elif defined(BUG_A_FALLEN_FENCE_PASSES)
#define admits(g) (fence == g || fence == 0 && applied + 1 == g)
#else
#define admits(g) (fence == g)
#endif

#ifdef BUG_A_REFUSAL_COUNTS_AS_SAVED
#define showsSaved(g) (version[g] != 0)
#else
#define showsSaved(g) (version[g] > g)
#endif

#ifdef BUG_A_GROUP_FOLLOWS_A_HAND_OVER
#define mayForm 1
#else
#define mayForm (handOver <= reported)
#endif

#define moved  (fence == 0 || handOver != 0 && applied >= handOver)
#define forShard(g) (handOver == 0 || g <= handOver)

inline apply() {
	if
	:: admits(g) ->
		assert(g == applied + 1);             /* once, in order, and with no gap */
		assert(!(forShard(g) && heirWrote));  /* never after the next owner */
		applied = g;
		fence = g + 1;
		fenceLate = heirWrote
	:: else
	fi
}

inline forgetAnswers(last) {
	for (i : 1 .. last) {
		answered[i] = 0;
		late[i] = 0;
		version[i] = 0
	}
	skip
}

active proctype world() {
end:	do
	:: atomic {
		if
		:: fence = 0
		:: moved -> heirWrote = 1

		/* A copy reaches the log. Only the latest try's answer is read. */
		:: formed > 0 ->
			select (g : 1 .. formed);
			apply();
			if
			:: g > reported && g <= flying && !answered[g] ->
				answered[g] = 1;
				version[g] = fence;
				late[g] = fenceLate
			:: skip
			fi

		:: !ended && flying < formed -> flying++
		:: !ended && flying == formed && formed < GROUPS && formed - reported < WINDOW && mayForm ->
			formed++;
			flying++;
			if :: handOver == 0 -> handOver = formed :: skip fi

		/* The oldest group's try times out, or is answered. */
		:: !ended && flying > reported ->
			g = reported + 1;
			if
			:: answered[g] && showsSaved(g) ->
				assert(applied >= g);              /* promise 4 */
				assert(!(forShard(g) && late[g])); /* its shard is read at that revision */
				reported = g;
				forgetAnswers(g)
			:: answered[g] && version[g] == 0 -> ended = 1
			:: else ->
				flying = reported;
				forgetAnswers(GROUPS)
			fi
		fi;
		g = 0;
#ifdef REACH
		assert(reported < GROUPS)
#endif
	}
	:: ended -> break
	od
}
