/*
 * The daybook of internal/service/store/daybook, for spin: one key of one shard.
 *
 * fence.pml shows that groups are saved in order, and only by the shard's owner. So here a group is one step.
 * Any step may find the shard with a new owner, whose pages sort before or after any other tenure's.
 * A sweep reads the mark at one time, and deletes at any later one.
 *
 * Whoever opens the book must read the latest change, and once all is posted no page may be kept.
 * Each BUG_ name plants a fault that the check must find; daybook_test.go runs them all.
 */

#define CHANGES 4
#define OWNERS  4

/* The spool. A value is the number of its change, or zero for none. Change n makes page n, if any. */
byte key, sheet, mark;
bit  kept[CHANGES + 1];
byte pageEpoch[CHANGES + 1], pageValue[CHANGES + 1], pageTenure[CHANGES + 1];

/* The owner. */
byte tenure, epoch, unposted;
bit  open, keyless;

byte sweepsTo; /* the mark, as a sweep has read it */
byte changes, owners, truth;
byte p, read, noted, last;
hidden byte i;

#ifdef BUG_POSTED_NOTES_COUNT
#define counts(n) kept[n]
#else
#define counts(n) (kept[n] && pageEpoch[n] >= mark)
#endif

#ifdef BUG_PAGES_IN_THE_ORDER_OF_THEIR_KEYS
#define place(n) pageTenure[n]
#else
#define place(n) (2 * pageEpoch[n] + pageTenure[n])
#endif

#ifdef BUG_THE_MARKS_OWN_EPOCH_IS_SWEPT
#define sweepable(n, to) (kept[n] && pageEpoch[n] <= to)
#else
#define sweepable(n, to) (kept[n] && pageEpoch[n] < to)
#endif

/* Sets last to the page whose note counts, or zero, noted to what hides the key, and read to the value. */
inline lookUp() {
	last = 0;
	for (i : 1 .. CHANGES) {
		if
		:: counts(i) && (last == 0 || place(i) >= place(last)) -> last = i
		:: else
		fi
	}
	noted = (last != 0 -> pageValue[last] : sheet);
	read = (noted != 0 -> noted : key)
}

inline note(value) {
	kept[changes] = 1;
	pageEpoch[changes] = epoch;
	pageValue[changes] = value;
	pageTenure[changes] = tenure;
	unposted = value;
	open = 1
}

inline changeLazily() {
	changes++;
#ifdef BUG_ANY_NOTE_IS_KEYLESS
	keyless = 1;
#else
	keyless = (unposted != 0 -> keyless : truth == 0);
#endif
	note(changes);
	truth = changes
}

inline changeKey(deleting) {
	changes++;
	truth = (deleting -> 0 : changes);
	key = (deleting && keyless -> key : truth);
	keyless = 0;
	if
#ifdef BUG_NO_NOTE_IS_TAKEN_BACK
	:: unposted != 0 -> unposted = 0
#else
	:: unposted != 0 -> note(0)
#endif
	:: else
	fi
}

inline post(packing) {
	if
	:: packing && unposted != 0 ->
		sheet = unposted;
#ifndef BUG_A_PACKED_VALUE_KEEPS_ITS_KEY
		key = 0;
#endif
		keyless = 1
	:: else ->
#ifndef BUG_A_SHEET_IS_LEFT
		sheet = 0;
#endif
		key = (unposted != 0 -> unposted : key);
		unposted = 0;
		keyless = 0
	fi;
	open = 0;
	epoch++;
	mark = epoch
}

inline takeOver(name) {
	owners++;
	tenure = name;
	lookUp();
	unposted = noted;
	keyless = sheet != 0;
	for (i : 1 .. CHANGES) {
		keyless = keyless && !(counts(i) && pageValue[i] == 0)
	}
#ifdef BUG_AN_EMPTY_BOOK_IS_NOT_POSTED
	open = unposted != 0;
#else
	open = last != 0;
#endif
#ifdef BUG_AN_HEIR_KEEPS_THE_EPOCH
	epoch = (last != 0 -> pageEpoch[last] : mark)
#else
	epoch = (last != 0 -> pageEpoch[last] + 1 : mark)
#endif
}

active proctype world() {
	do
	:: atomic {
		if
		:: d_step { changes < CHANGES -> changeLazily() }
		:: d_step { changes < CHANGES -> changeKey(0) }
		:: d_step { changes < CHANGES -> changeKey(1) }
		:: d_step { open -> post(0) }
		:: d_step { open -> post(1) }
		:: d_step { owners < OWNERS -> takeOver(0) }
		:: d_step { owners < OWNERS -> takeOver(1) }
		:: sweepsTo = mark
		:: select (p : 1 .. CHANGES); kept[p] = kept[p] && !sweepable(p, sweepsTo)
		fi;
		d_step {
			lookUp();
			assert(read == truth);
			assert(open || last == 0 || pageEpoch[last] < mark); /* or that page would never go */
			p = 0; read = 0; noted = 0; last = 0
		}
	}
	:: changes == CHANGES -> break
	od
}
