/*
 * The supply protocol of internal/protocol/supply and internal/protocol/session, for spin.
 *
 * A run is a storm and then a calm. In the storm, every packet ever sent can arrive at any time,
 * any number of times, or never; timers fire when they like; the source restarts, relays die, and
 * the intake is taken over while its old owner lives on. Promises 1 and 2 are asserted throughout.
 *
 * The disk is the store, which never goes back: guard.pml shows that of wiped and old disks. With
 * BACKUPS the storm can also restore the whole store from a backup, taken at any earlier time.
 *
 * The store has only the numbers of blocks. The blocks are on shelves, which promise nothing: a new
 * owner may find any that were ever shelved, spent or not, and with SHELVES may miss any, as
 * after a power cut.
 *
 * The calm can start in any state of the storm. From then on nothing fails, a message waits at
 * the intake, and the source's timers fire only when nothing else can happen. The message must
 * arrive before they fire a second time: that is promise 5.
 *
 * Sets of block numbers are bit masks. Each BUG_ name plants a fault that the check must find;
 * supply_test.go runs them all. journal/supply-model.md says what is left out.
 */

#define CAPACITY 2
#ifndef SUPPLIES
#define SUPPLIES 2 /* in the storm: two blocks, or a probe of one */
#endif
#ifndef FAULTS
#define FAULTS 3
#endif
#define PACKETS 3 /* no fewer than SUPPLIES */
#define BLOCKS  (2 * PACKETS)

#define lowest(set) ((set) & -(set))
#define rest(set)   ((set) & ((set) - 1))
#define count(set)  (((set) != 0) + (rest(set) != 0) + (rest(rest(set)) != 0)) /* up to three */

typedef Supply { bit life, probe; short blocks, dead }
typedef Reply  { bit life; byte number; short block, held, closed }
typedef Stock  { bit life; byte sent; short held, closed, lease }

/* The network. In the calm, the packets from these places on have yet to arrive. */
Supply supplies[PACKETS];
Reply  replies[BLOCKS];
byte   nSupplies, nReplies, nextSupply, nextReply;

/* The source. Only its life is saved. */
bit   life;
short next = 1;                /* the bit of the next number */
short live;                    /* credentials */
short dead, underWay;
byte  newest;                  /* the number of the snapshot that it believes */
short heardHeld, heardClosed;

/* The intake: its disk, and two nodes' memories. On disk, held is what the next owner may use. */
Stock disk, backup, node[2];
short shelved;                 /* in this life and era; the others do not open */
bit   backedUp;
byte  firstSupply;             /* those before it were for keys that a restore has replaced */
bit   restocked[2];            /* the stock has changed since the last commit, other than by spending */
short picked[2];               /* the block of a reply that waits for its commit */
bit   pickedLife[2], dirty[2];
bit   owner;

/* What only the checker knows. */
short spent[2], opened[2];     /* by life */
byte  faults, waits;
bit   calm, resumed;

hidden short fresh;

/* The source. */

#define wanting (count((heardHeld | underWay) & ~dead) < CAPACITY)

inline issue(size, isProbe) {
	fresh = next * ((1 << size) - 1);
	next = next << size;
	live = live | fresh;
	underWay = underWay | (isProbe -> 0 : fresh);
	supplies[nSupplies].life = life;
	supplies[nSupplies].probe = isProbe;
	supplies[nSupplies].blocks = fresh;
	supplies[nSupplies].dead = dead;
	nSupplies++
}

#define openable(i) (replies[i].life == life && (replies[i].block & live & ~dead) != 0)

inline open(i) {
	assert(!(opened[life] & replies[i].block)); /* promise 2 */
	opened[life] = opened[life] | replies[i].block;
#ifndef BUG_CREDENTIAL_KEPT
	live = live & ~replies[i].block;
#endif
	if
	:: replies[i].number > newest ->
		newest = replies[i].number;
		heardHeld = replies[i].held;
		heardClosed = replies[i].closed;
		underWay = underWay & ~heardClosed
	:: else
	fi;
	resumed = calm
}

/* The source retires these credentials, once the replies already sent have had time to arrive. */
#ifdef BUG_GONE_IF_NOT_HELD
#define gone (newest > 0 -> (next - 1) & ~heardHeld : 0)
#else
#define gone (heardClosed & ~heardHeld)
#endif

inline restart() {
	life = 1; next = 1; live = 0; dead = 0; underWay = 0;
	newest = 0; heardHeld = 0; heardClosed = 0
}

/* The intake. */

inline take(n, i) {
#ifdef BUG_NO_CLOSED_SET
	fresh = supplies[i].blocks & ~node[n].held;
#else
	fresh = supplies[i].blocks & ~node[n].closed;
#endif
	node[n].closed = node[n].closed | supplies[i].blocks;
#ifndef BUG_NO_EVICTION
	do
	:: count(node[n].held) + count(fresh) > CAPACITY -> node[n].held = rest(node[n].held)
	:: else -> break
	od;
#endif
	node[n].held = node[n].held | fresh;
	assert(count(node[n].held) <= CAPACITY); /* promise 1 */
	node[n].lease = node[n].lease & node[n].held;
	restocked[n] = 1
}

inline receive(n, i) {
	if
#ifdef BUG_ANY_LIFE
	:: supplies[i].life != node[n].life ->
#else
	:: supplies[i].life > node[n].life ->
#endif
		node[n].life = supplies[i].life;
		node[n].held = 0;
		node[n].lease = 0;
#ifndef BUG_CLOSED_OUTLIVES_SOURCE
		node[n].closed = 0;
#endif
		dirty[n] = 1
	:: else
	fi;
	if
	:: supplies[i].life == node[n].life ->
		restocked[n] = restocked[n] || (node[n].held & supplies[i].dead) != 0;
		node[n].held = node[n].held & ~supplies[i].dead;
		node[n].lease = node[n].lease & node[n].held;
		if
		:: !supplies[i].probe || count(node[n].held) < CAPACITY -> take(n, i)
		:: else
		fi
	:: else
	fi
}

inline send(n) {
	assert(!(spent[pickedLife[n]] & picked[n])); /* promise 2 */
	/* No live key is thrown away. A former owner can spend only its lease, and that only for a moment
	   after its last commit. So its reply counts as one that was under way at the takeover. */
	assert(pickedLife[n] != life || !(gone & picked[n]) || n != owner);
	spent[pickedLife[n]] = spent[pickedLife[n]] | picked[n];
	replies[nReplies].life = pickedLife[n];
	replies[nReplies].block = picked[n];
	replies[nReplies].number = node[n].sent;
	replies[nReplies].held = node[n].held;
	replies[nReplies].closed = node[n].closed;
	nReplies++;
	picked[n] = 0
}

#define canPick(n) (node[n].held != 0 && picked[n] == 0)

inline takeOut(n, block) {
	picked[n] = block;
	pickedLife[n] = node[n].life;
	node[n].held = node[n].held & ~picked[n];
	node[n].lease = node[n].lease & node[n].held
}

inline pick(n) {
	takeOut(n, lowest(node[n].held));
#ifdef BUG_SEND_BEFORE_COMMIT
	send(n);
#endif
	dirty[n] = 1
}

/* A leased block is spent with no commit, and so with no fence. Its reply takes no new number. */
#ifdef BUG_LEASE_TELLS_THE_UNSAVED
#define canUseLease(n) (node[n].lease != 0 && !dirty[n])
#else
#define canUseLease(n) (node[n].lease != 0 && !dirty[n] && !restocked[n])
#endif

inline useLease(n) {
	takeOut(n, node[n].lease);
	send(n);
	pickedLife[n] = 0
}

inline forget(n) {
	node[n].life = 0; node[n].sent = 0; node[n].held = 0; node[n].closed = 0; node[n].lease = 0;
	picked[n] = 0; pickedLife[n] = 0; dirty[n] = 0; restocked[n] = 0
}

#ifdef BUG_NO_FENCE
#define fence(n) true
#else
#define fence(n) (n == owner)
#endif

/* A crash between the save and the send is no different from losing the reply. leasing is the set of blocks to lease. */
inline commit(n, leasing) {
	if
	:: fence(n) ->
		if
		:: picked[n] != 0 -> node[n].sent++; send(n)
		:: else
		fi;
		node[n].lease = leasing;
#ifdef BACKUPS
		shelved = (disk.life == node[n].life -> shelved : 0) | node[n].held;
#else
		shelved = ~0; /* no less than was shelved, in fewer states */
#endif
		disk.life = node[n].life;
		disk.sent = node[n].sent;
		disk.closed = node[n].closed;
#ifdef BUG_LEASE_INHERITED
		disk.held = node[n].held;
#else
		disk.held = node[n].held & ~node[n].lease;
#endif
		pickedLife[n] = 0;
		dirty[n] = 0;
		restocked[n] = 0
	:: else -> forget(n)
	fi
}

/* The old owner is not told. If it takes no further step, this is a crash. */
inline takeOver(missed) {
	owner = 1 - owner;
	forget(owner);
	node[owner].life = disk.life;
	node[owner].sent = disk.sent;
	node[owner].closed = disk.closed;
#ifdef BUG_SHELF_TRUSTED
	node[owner].held = lowest(shelved & ~(missed));
#else
	node[owner].held = disk.held & shelved & ~(missed);
#endif
	restocked[owner] = node[owner].held != disk.held
}

inline backUp() {
	backedUp = 1;
	backup.life = disk.life;
	backup.closed = disk.closed;
	backup.held = disk.held
}

/* Every node restarts, with new keys. The clock keeps the replies' numbers from going back. */
inline restore() {
	disk.life = backup.life;
	disk.closed = backup.closed;
	disk.held = backup.held;
#ifndef BUG_SHELF_OUTLIVES_RESTORE
	shelved = 0;
#endif
#ifndef BUG_OLD_DISK_SERVES
	firstSupply = nSupplies;
#endif
	forget(owner);
	takeOver(0)
}

/* All that is still in flight is lost: what was to arrive could have done so just before. */
inline becalm() {
	forget(1 - owner);
	for (i : 0 .. PACKETS - 1) {
		supplies[i].life = 0; supplies[i].probe = 0; supplies[i].blocks = 0; supplies[i].dead = 0
	}
	for (i : 0 .. BLOCKS - 1) {
		replies[i].life = 0; replies[i].number = 0; replies[i].block = 0; replies[i].held = 0; replies[i].closed = 0
	}
	backedUp = 0; backup.life = 0; backup.closed = 0; backup.held = 0; firstSupply = 0; shelved = 0;
	i = 0; nSupplies = 0; nReplies = 0; faults = 0; calm = 1
}

inline below(limit) {
	do
	:: i + 1 < limit -> i++
	:: break
	od
}

#define mayIssue (nSupplies < SUPPLIES)
#define gap      lowest(~node[owner].closed) /* a lost supply, which the stock may give up on */
#define mayFail  (faults < FAULTS)

active proctype world() {
	byte i;

	do /* the storm */
	:: d_step { mayIssue -> issue(2, 0) }
	:: d_step { mayIssue -> issue(1, 1) }
	:: atomic { nReplies > 0 -> below(nReplies); d_step { if :: openable(i) -> open(i) :: else fi; i = 0 } }
	:: atomic { nSupplies > firstSupply -> i = firstSupply; below(nSupplies); d_step { receive(owner, i); i = 0 } }
	:: d_step { canPick(owner) -> pick(owner) }
	:: d_step { dirty[owner] || restocked[owner] -> commit(owner, 0) }
	:: d_step { dirty[owner] -> commit(owner, lowest(node[owner].held)) }
	:: d_step { canUseLease(owner) -> useLease(owner) }
	:: d_step { canUseLease(1 - owner) -> useLease(1 - owner) }
	:: d_step { restocked[owner] && gap < node[owner].closed -> node[owner].closed = node[owner].closed | gap }
	:: d_step { canPick(1 - owner) -> pick(1 - owner); commit(1 - owner, 0) } /* the old owner wakes */
	:: d_step { dirty[1 - owner] -> commit(1 - owner, 0) }
	:: d_step { mayFail && life == 0 -> faults++; restart() }
	:: d_step { mayFail -> faults++; takeOver(0) }
#ifdef SHELVES
	:: d_step { mayFail -> faults++; takeOver(lowest(disk.held)) }
	:: d_step { mayFail -> faults++; takeOver(rest(disk.held)) }
	:: d_step { mayFail -> faults++; takeOver(disk.held) }
#endif
	:: d_step { mayFail && dead != next - 1 -> faults++; dead = next - 1 }            /* a whole layer */
	:: d_step { mayFail && next > 1 && !(dead & next >> 1) -> faults++; dead = dead | next >> 1 } /* one relay */
#ifdef BACKUPS
	:: d_step { mayFail && !backedUp -> backUp() }
	:: d_step { mayFail && backedUp -> faults++; restore() }
#endif
	:: d_step { becalm() }; break
	od;

	do /* the calm. The intake has backed off for good, and tries only when it hears the source. */
	:: resumed -> break
	:: d_step { !resumed && !dirty[owner] && nextSupply < nSupplies ->
		receive(owner, nextSupply);
		nextSupply++;
		if
		:: canPick(owner) -> pick(owner)
		:: else
		fi }
	:: d_step { !resumed && dirty[owner] -> commit(owner, 0) }
	:: d_step { !resumed && nextReply < nReplies ->
		if
		:: openable(nextReply) -> open(nextReply)
		:: else
		fi;
		nextReply++ }
	:: d_step { !resumed && nSupplies < PACKETS - 1 && wanting -> issue(2, 0) }
	:: else ->
		d_step {
			assert(waits == 0); /* promise 5 */
			waits++;
			underWay = 0;
#ifndef BUG_SNAPSHOT_TRUSTED
			issue(1, 1)
#endif
		}
	od
}
