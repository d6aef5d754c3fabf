# Bugs

One entry for each: how it showed, its cause, the mend, its test and its cost. The first digit is its class: 0 an unsteady test, 1 lost data, 2 a wrong answer,
3 a crash or a hole, 4 a hang, 5 where a source is. When those hundreds were full, 6, 7, 8 and 9 went on from 1, 2, 3 and 4. Numbers from 1001, and those with a K, have no class. [The README](../../docs/known-issues.md) lists those that are open.

- [001](bug-001-return-refused.md): a return was refused while a stranger had a seat on another node.
- [002](bug-002-generation-drawn-again.md): a restart that drew an earlier generation swallowed packets.
- [C2](bug-C2-a-restore-takes-unreadable-for-none.md): A backup or a restore took what it could not read for nothing.
- [003](bug-003-keys-taken-for-an-outage.md): the time that keys take to make was taken for an outage.
- [004](bug-004-first-view-forgets.md): the first view after a restart could lack a revocation.
- [005](bug-005-tests-of-cells-and-seats.md): four tests of cells and seats each failed once on a busy machine.
- [006](bug-006-hurried-knock.md): the check hurried a change of keys, but not its retry.
- [007](bug-007-judges-excuses.md): the judge excused what hid three bugs, and nothing ran the fuzzers.
- [045](bug-045-a-plant-that-was-not-caught.md): the plant `5-no-probe` was no longer caught.
- [075](bug-075-an-end-that-gave-up-too-soon.md): `wick-connect` failed by chance after a download that had gone well.
- [076](bug-076-an-order-undone-by-a-slow-read.md): a cell that had just been closed took a newcomer.
- [077](bug-077-a-test-that-raced-its-first-words.md): a test raced a conversation's first words against a second beginning.
- [078](bug-078-a-clash-after-a-restore.md): the record's judge called a text never sent, which an editor had sent.
- [079](bug-079-a-row-missing-from-a-shelf.md): a quiet session's blocks did not reach every shelf.
- [085](bug-085-three-plants-that-were-missed.md): three plants were no longer caught.
- [086](bug-086-damage-was-excused-before-there-was-any.md): the check excused talk of damage from before there was any.
- [090](bug-090-slow-answers-read-as-none.md): nodes that answered slowly never started.
- [091](bug-091-a-race-in-a-proxys-dial.md): a dial through a SOCKS proxy that was given up raced with itself.
- [092](bug-092-a-screen-just-before-its-reconnection.md): the record's judge took a new session's screen for the old one's.
- [093](bug-093-an-upload-timed-as-a-hang.md): a browser test gave an upload hardly more time than it is meant to take.
- [094](bug-094-two-tests-and-the-nodes-own-upkeep.md): two tests of the spool forgot the node's own upkeep.
- [095](bug-095-the-trial-of-sectors-reused-a-block.md): the check's trial of unreadable sectors failed by its own fault.
- [096](bug-096-an-old-folder-repeats-an-unknown.md): the check believes an "unknown" that an old copy of a folder repeats.
- [101 and 130](bug-101-codename-and-line.md): a codename came apart from its conversation.
- [102 and 205](bug-102-empty-twins.md): what an opening leaves behind.
- [103](bug-103-a-bad-copy-spread.md): a bad copy was sent to a node that caught up.
- [104](bug-104-forgotten-cell.md): a cell whose desks were all gone was forgotten, and its backup replaced.
- [105](bug-105-salvage-over-backup.md): a salvage replaced the last whole backup.
- [106](bug-106-rotten-parts.md): `move` and `restore` succeeded with parts that were rotten or missing.
- [107](bug-107-move-too-soon.md): `move` ended while a desk still gave receipts into the old bucket.
- [108](bug-108-whose-archive.md): any archive that was ever marked passed for this newsroom's.
- [109](bug-109-late-purge.md): a late purge deleted outside its window.
- [110](bug-110-deleting-a-fresh-tip.md): deleting took a tip that came before the confirmation.
- [111](bug-111-fresh-document-expires.md): a document expired as it got its receipt.
- [112](bug-112-end-after-a-cut.md): `End` gave nil after a restart had dropped most of a stream.
- [113](bug-113-end-with-saved-bytes-dropped.md): `End` gave nil though saved bytes were dropped unread.
- [114](bug-114-serve-drops-a-saved-upload.md): `wick serve` dropped a saved upload once the session had ended.
- [115](bug-115-a-reconnection-given-up.md): a reconnection that was given up lost replies.
- [116](bug-116-salvage-loses-a-head.md): after a salvage that lost a head, sound records were deleted or never listed.
- [117](bug-117-salvage-leaves-a-record-behind.md): after a salvage that left a record behind, messages were skipped, or the desk panicked.
- [118](bug-118-total-below-zero.md): deleting a document after a salvage took the inbox down.
- [119](bug-119-a-hole-in-the-log.md): a hole in the log dropped acknowledged writes in silence.
- [120](bug-120-a-lone-nodes-bad-bit.md): a lone node served some databases with one bad bit as sound.
- [121](bug-121-a-paste-cut-short.md): the terminal cut a paste, and dropped tabs.
- [122](bug-122-a-file-that-changed.md): a file that changed at the question was sent in part.
- [123](bug-123-voiding-overtook-messages.md): voiding overtook messages, and erased them.
- [124](bug-124-a-second-copy.md): after a second copy of the program, a tip was swept away.
- [125](bug-125-acknowledged-from-memory.md): a session with no `Dir` acknowledged bytes that were only in its memory.
- [126](bug-126-root-overwritten.md): `wick key certify` took the root out of its other copy.
- [127](bug-127-two-damaged-disks.md): with two damaged disks, the advice led to the one that was behind.
- [128](bug-128-deleted-from-an-earlier-page.md): a page of earlier messages deleted a tip that it had not shown.
- [130](bug-130-unknown-before-its-line.md): a codename was called unknown while its beginning waited for its line.
- [131](bug-131-a-part-under-two-keys.md): a part that was put under two keys.
- [136](bug-136-moving-back.md): a move back to the old bucket deleted what the new one had lost.
- [140](bug-140-a-page-read-only-once.md): salvage dropped, in silence, a record that it could read only once.
- [141](bug-141-a-salvage-with-a-revoked-key.md): `salvage` took a revoked key for the right one.
- [142](bug-142-a-salvaged-copy-shared-parts.md): deleting a copy that a salvage had listed destroyed the conversation's document.
- [143](bug-143-an-earlier-session-kept-its-id.md): a salvage left an earlier session hidden under its conversation's ID.
- [144](bug-144-a-frozen-session-was-purged.md): after a salvage, the only key to a conversation's history was purged.
- [145](bug-145-a-session-in-a-vault-and-out.md): one lost sector had a packed conversation hidden, and then overwritten.
- [146](bug-146-an-earlier-session-comes-back.md): a salvage brought back a session that a return had taken over from.
- [147](bug-147-half-of-a-split.md): a salvage left sessions in two vaults, and what was deleted later came back.
- [151](bug-151-a-server-that-closed-early.md): `wick-connect` exited with 0 though its upload had been ignored.
- [156](bug-156-a-link-to-the-folder.md): a reconnection that failed removed the link to the source's folder.
- [157](bug-157-refused-bytes-counted-as-saved.md): `Delivery` said "saved", and `End` gave nil, for bytes that never arrived.
- [158](bug-158-making-room-dropped-saved-bytes.md): `OpenStream`'s making room dropped bytes that `WaitSaved` had confirmed.
- [159](bug-159-connections-dropped-at-the-interrupt.md): `wick-connect` exited with 0 after dropping connections that it had not yet taken.
- [160](bug-160-a-paste-cut-by-the-kernel.md): `chat | tee` sent the first 4,095 bytes of a pasted line, and called it saved.
- [161](bug-161-voiding-erased-what-had-not-arrived.md): voiding erased messages that had not arrived, with no warning.
- [162](bug-162-going-back-failed-a-crowded-session.md): going back to the earlier program failed a session that had many streams, for good.
- [165](bug-165-formats-changed-in-place.md): a spool from 2100203 was opened and misread.
- [166](bug-166-erasing-broke-a-claim.md): erasing let a second copy of the program past the first one's claim.
- [170](bug-170-back-moved-the-ticks.md): going back moved the inbox's ticks onto other conversations.
- [171](bug-171-a-cell-retired-with-unread-bytes.md): a cell was retired with bytes that its service had yet to read.
- [172](bug-172-a-last-commit-taken-for-torn.md): damage to a source's last commit dropped it in silence.
- [173](bug-173-a-swap-made-twice.md): a swap was made twice, and a deleted entry came back.
- [174](bug-174-a-late-copy-of-a-call.md): a late copy of a call undid a later change.
- [175](bug-175-a-change-that-was-given-up-undid-a-later-one.md): a change that was given up undid a later one.
- [176](bug-176-a-change-that-was-given-up-at-another-desk.md): a change that was given up can undo a later one that is made through another desk.
- [180](bug-180-a-second-try-let-the-claim-go.md): a second try at beginning let another copy of the program into the folder.
- [181](bug-181-two-copies-held-one-claim.md): two copies of the program could both hold the claim on a folder.
- [182](bug-182-a-row-deleted-another-conversation.md): deleting a row took another conversation under its codename.
- [183](bug-183-a-restored-row-stands-for-another.md): a row that a restore brought back stands for another conversation.
- [185](bug-185-a-move-deleted-the-only-copy.md): a move deleted the only copy of a document.
- [186](bug-186-an-incomplete-backup-was-called-damaged.md): a backup that lacked a cell was called damaged.
- [187](bug-187-an-incomplete-backup-replaced-a-fuller-one.md): a backup that lacked a cell replaced one that had it.
- [188](bug-188-a-cell-took-another-cells-bucket.md): a cell took another cell's bucket for its own.
- [189](bug-189-a-cell-deleted-by-an-old-keep-days.md): a further cell went on deleting by the old `keep_days`.
- [190 and 290](bug-190-an-earlier-session-of-a-voided-conversation.md): a salvage brought back a session from before a return that voided the codename.
- [191](bug-191-a-reserved-bucket-that-a-rehearsal-used.md): the live desks accepted a reserved bucket that a rehearsal had used.
- [192](bug-192-a-restored-desk-named-the-earlier-cluster.md): a restored desk passed for the one that had had its folder.
- [193](bug-193-a-restarted-desk-forgot-the-longer-keep-days.md): a restarted desk forgot another cell's longer `keep_days`.
- [195](bug-195-a-rehearsal-that-moves-before-it-starts.md): a rehearsal that had yet to start could move the live bucket away.
- [196](bug-196-a-cell-emptied-during-a-restore.md): a restore succeeded, and left a cell without some of its documents.
- [201](bug-201-status-of-a-starting-node.md): `wick cluster status` succeeded for a node with no data.
- [202](bug-202-saved-after-a-restore.md): after a restore, what was lost was shown as saved.
- [203](bug-203-not-sent-and-sent.md): the page said that a document was not sent, and sent it.
- [204](bug-204-exit-code-zero.md): the source's program exited 0 with things that never arrived.
- [205](bug-205-own-second-beginning.md): a source that moved back was failed as a second beginning.
- [206 and 207](bug-206-return-given-up.md): which of two returns is the later.
- [207](bug-207-clock-that-was-ahead.md): a clock that was ahead kept returns out.
- [208](bug-208-parked-chunk-rewritten.md): a read fails with "a saved chunk is missing".
- [209](bug-209-download-meets-return.md): a read that met a return called sound things lost.
- [210](bug-210-search-misses-in-silence.md): a search missed tips, and said that it was complete.
- [211](bug-211-missing-shown-as-nothing.md): what was missing was shown as nothing.
- [212](bug-212-a-log-that-waits.md): a follower that crashed while its log waited was called damaged.
- [213](bug-213-unknown-too-soon.md): a codename was called unknown by a node that could not tell.
- [214](bug-214-refused-connection.md): one refused connection made `install.sh` skip a restart.
- [215](bug-215-flood-exempts-itself.md): a flood exempted itself from "All that match".
- [216](bug-216-a-reply-twice-or-merged.md): with no history, a reply showed twice, or two as one.
- [216](bug-216-old-copies-of-a-session.md): old copies of a session.
- [217](bug-217-marked-read-unseen.md): *Mark read* cleared a tip that had never been shown.
- [218](bug-218-search-missed-pasted-words.md): a search missed words that were there, and names were garbled.
- [219](bug-219-one-document-declined.md): a source was told that no more documents are taken, when one had been deleted.
- [220](bug-220-a-second-beginning-while-a-cell-is-lost.md): a second beginning, made while a cell is lost, keeps the codename.
- [221](bug-221-healthy-with-the-last-hop-cut.md): a desk that the last layer could not reach said that all was well.
- [222](bug-222-network-status-and-the-last-hop.md): `wick network status` does not see the last hop.
- [223](bug-223-status-green-with-no-path.md): the status said "serving" while the mix network had no path.
- [226](bug-226-powers-and-inner-quotes.md): `m2` no longer found "m²", and a phrase with curly quotes in it fell apart.
- [227](bug-227-a-page-erased-from-outside.md): the page's program exited with 0 after another program had erased a document that was under way.
- [230](bug-230-a-sound-bucket-blamed.md): a sound bucket was said to give back other bytes.
- [232](bug-232-the-lab-read-too-little.md): the lab called tips lost that it had not looked for.
- [233](bug-233-two-replies-in-one-second.md): with no history, two replies of the same words and second showed as one.
- [234](bug-234-a-restore-displaces-a-live-conversation.md): restoring one cell ended a live conversation in another.
- [235](bug-235-a-sound-bucket-blamed-for-a-document.md): a sound bucket was blamed for a document that two desks had put.
- [236](bug-236-quiet-source-not-told.md): a quiet source was not told that a restore had lost its session.
- [237](bug-237-a-reply-twice-after-a-late-choice.md): a reply showed twice if the history was withheld only after a backup.
- [240](bug-240-a-deleted-one-took-the-codename.md): a deleted conversation that a salvage brought back took the codename from a new one.
- [241](bug-241-a-late-check-shut-an-editor-out.md): after a salvage, a sound conversation was held to its earlier copy's restriction.
- [242](bug-242-an-old-row-marks-a-new-tip-as-read.md): a deleted conversation's row marks a new one's tip as read.
- [243](bug-243-keys-keep-the-program-from-ending.md): `chat | tee` does not end while keys are pressed.
- [244](bug-244-two-conversations-of-one-day-after-a-salvage.md): after a salvage, a deleted conversation takes the codename from a new one of the same day.
- [245](bug-245-a-long-answer-is-still-begun-again.md): a long answer on a slow link is still begun again, and can miss its deadline.
- [246](bug-246-an-export-lacked-a-document.md): an export listed a document as verified, and lacked it.
- [251](bug-251-keys-out-of-order.md): `KeysAfter` skipped a key when one table's name began another's.
- [252](bug-252-a-restart-ended-wick-connect.md): a restart of `serve` failed the whole session, and `wick-connect` exited.
- [253](bug-253-another-tabs-draft.md): another tab's draft was sent in place of a document's message.
- [255](bug-255-read-called-it-saved.md): a folder that was only read showed messages in flight as saved.
- [258](bug-258-a-check-by-root.md): a check by root had the desk call its folder failed.
- [259](bug-259-a-backup-refused-its-own-disk.md): a backup refused a disk of its own.
- [260](bug-260-a-restore-was-silent-on-a-loss.md): a restore did not name what a cell that it left alone had lost.
- [261](bug-261-an-old-folder-founded-an-empty-cluster.md): an old copy of the operator's folder made an empty cluster in a lost one's place.
- [262](bug-262-a-check-gave-the-probes-to-root.md): a check gave the desk's probes to root.
- [263](bug-263-an-old-folder-gave-empty-desks-a-vote.md): an old copy of the operator's folder gave two empty desks a vote.
- [265](bug-265-replies-an-old-source-drops.md): a source's program from 2100203 was sent replies that it drops.
- [266](bug-266-cell-not-found.md): a cell that was listed could not be found.
- [270](bug-270-a-page-without-its-news.md): a page that lacked its news was answered as a success.
- [271](bug-271-an-answer-cut-in-silence.md): `wick-connect` exited with 0 after cutting an answer.
- [272](bug-272-another-document-made-up-for-one.md): another document made up for one that had failed.
- [273](bug-273-erased-with-a-tip-unsent.md): `chat` exited with 0 after erasing a tip that had not left.
- [274](bug-274-healthy-with-no-path.md): `/healthz` was green with no path left.
- [275](bug-275-lost-and-hidden.md): what a restore had lost left the screen, untold.
- [276](bug-276-an-empty-node-in-an-older-cluster.md): an empty node that joined a cluster of a retired level called its sound disk damaged.
- [277](bug-277-status-green-with-no-view.md): the status said "serving" of nodes that could serve no source.
- [278](bug-278-a-late-copy-of-a-method.md): a request between cells that is not to a session can be served late.
- [279](bug-279-a-swap-that-was-given-up-seen-from-another-node.md): another node cannot tell what came of a swap that was given up.
- [280](bug-280-a-cancelled-copy.md): a cancelled copy made up for a lost document.
- [281](bug-281-a-cancelled-document-called-undelivered.md): a document that its source had cancelled was also called undelivered.
- [282](bug-282-a-script-told-to-start-again.md): a script that a slow link stopped was told only to start again, and so sent its tip twice.
- [290](bug-290-an-earlier-copy-is-listed.md): a salvage can list an earlier copy of a voided conversation.
- [291](bug-291-a-view-that-a-reconnection-overtook.md): a source's screen could be empty for a moment, as a reconnection ended.
- [295](bug-295-the-rest-of-a-paste-went-to-the-shell.md): `chat | tee` left the rest of a paste for the shell.
- [301](bug-301-report-of-a-new-stream.md): nine bytes from anyone panic a node.
- [302](bug-302-unfinished-handshake-message.md): a link could make a gateway hold 700 KiB.
- [303](bug-303-mute-session-swells-its-owners.md): one session that no editor can see swelled each of its owners.
- [304](bug-304-dear-packets.md): packets that were dear to read could close the line.
- [305](bug-305-strangers-connections.md): connections with no sign-in held any amount of memory.
- [306](bug-306-export-in-memory.md): an export took up to 40 times its text in memory.
- [307](bug-307-planted-sign-in.md): a planted sign-in outlived a revocation.
- [308](bug-308-theft-not-revoked.md): "After a theft" could end well with nothing revoked.
- [309 and 330](bug-309-keys-after-a-revocation.md): what came after a revocation went to the bucket under a stolen key.
- [310 and 360](bug-310-one-liar-undoes-a-charter.md): one lying authority undid a revocation while another was down.
- [311](bug-311-sign-out-in-one-cell.md): a sign-out was confirmed while another cell still took the sign-in.
- [312](bug-312-unused-grant.md): one unused grant stopped every unanswered source's upload.
- [313](bug-313-one-proof-many-seats.md): one proof of work kept the price up for everybody.
- [314](bug-314-no-inodes-left.md): a disk with no inodes left was called damaged.
- [315](bug-315-the-log-of-a-stalled-sending.md): the leader's log had no bound while a follower stalled.
- [316](bug-316-erased-and-still-shown.md): erasing left a running program showing the conversation.
- [317](bug-317-archive-leftovers.md): what was deleted stayed in the archive, or came back to it.
- [317, on the shelf and in the spool](bug-317-stamps-on-the-shelf.md): what a deleted session left behind.
- [318](bug-318-restore-undoes-removals.md): a restore brings back removed editors and void codenames.
- [319](bug-319-search-words-in-audit.md): the audit log showed the words of a search that found a restricted conversation.
- [320, in part](bug-320-out-of-the-margin.md): the newsroom's words could leave the terminal's margin.
- [320](bug-320-root-by-a-link.md): a root that was named by a link was copied off its stick.
- [321](bug-321-strangers-half-hour.md): a stranger's half-hour (open).
- [322](bug-322-a-stolen-identity-certified-again.md): after a revocation, `init` certified a stolen identity again.
- [323](bug-323-a-retired-cells-desk-stayed-certified.md): the manual kept a stolen desk of a retired cell certified.
- [330](bug-330-upload-under-a-stolen-key.md): the rest of an upload stayed under a stolen key.
- [331](bug-331-scraps-were-shown-to-all.md): a salvage showed scraps of a restricted conversation to every editor.
- [332](bug-332-a-copy-took-other-editors.md): after a salvage, a conversation was given to editors whom it had shut out.
- [333](bug-333-a-place-came-back-too.md): a deleted conversation's document was shown to all, if its place came back too.
- [341](bug-341-a-start-on-a-full-disk.md): a node that started on a full disk crashed in a loop.
- [345](bug-345-charters-of-a-made-up-service.md): one lying authority could flood every source with editions.
- [350](bug-350-a-peer-that-acknowledges-nothing.md): a peer that acknowledged nothing made each of its packets dear.
- [360](bug-360-a-thief-retires-a-cell.md): with no charter elected, a thief's report could retire a cell.
- [361](bug-361-signed-out-and-still-signed-in.md): a browser was told that it was signed out, and kept its sign-in and its drafts.
- [370](bug-370-a-disk-that-failed-during-the-wait.md): a node panicked if its disk failed while it waited to start.
- [371](bug-371-a-panic-as-etcd-opens.md): a disk's error as etcd opened its database was a panic.
- [372](bug-372-one-code-in-two-cells.md): a code that two cells were given at once worked in both.
- [375](bug-375-searches-without-words.md): the audit log lacked the words of any search of several pages.
- [376](bug-376-a-retired-cells-tenancy.md): a new cell with a retired one's number deleted nothing from the bucket.
- [377](bug-377-what-a-killed-backup-left.md): what a killed backup left stayed for good.
- [378](bug-378-a-list-from-before-a-revocation.md): the root kept a stolen identity that its spare had revoked.
- [395](bug-395-a-page-that-cannot-be-read.md): a search's words showed while its restricted page could not be read.
- [396](bug-396-a-copy-of-a-backups-folder.md): a restore from a copy of a backup's folder brought back parts that had been deleted.
- [401](bug-401-flapping-relay.md): one flapping relay kept a dry intake dry.
- [402](bug-402-credentials-used-up.md): a source used up its credentials.
- [403](bug-403-dead-relays-in-the-view.md): dead relays that stay in the view stall replies.
- [404](bug-404-opinions-dated-ahead.md): after the authorities' clocks were put right, a restart froze the view.
- [405](bug-405-large-stock-and-dry-intake.md): a large stock was spent on dead blocks first.
- [406](bug-406-busy-writers.md): busy writers silenced their source.
- [407](bug-407-turns-at-the-seats.md): a slower node never got its turn at the seats.
- [408](bug-408-errors-that-pass.md): a disk whose errors passed cost its node its vote.
- [409](bug-409-an-unreadable-sector.md): one unreadable sector hung a start and `salvage`.
- [410](bug-410-slow-and-refusing-salvage.md): `salvage` took hours for one bad header, and refused sound disks.
- [411](bug-411-sweep-waits-for-a-cell.md): a cell that was down stopped expiry in the others.
- [412](bug-412-cells-cut-apart.md): a return waited for as long as the cells were cut apart.
- [413 and 005](bug-413-neither-in-nor-refused.md): with the seats full, a newcomer was neither let in nor refused.
- [414](bug-414-stream-that-the-service-opened.md): a restart never reset a stream that the service had opened.
- [415](bug-415-backup-stalls.md): the daily backup filled the desk's disk, hung, or stopped at one part.
- [416](bug-416-locked-out-by-a-document.md): a document could lock its source out.
- [417](bug-417-manuals-procedures.md): four of the manual's procedures ended badly.
- [418](bug-418-returns-swell-a-head.md): returns swelled a head.
- [419, in part](bug-419-admission-on-a-slow-disk.md): a node was not admitted on a slow disk.
- [419, in part](bug-419-an-upload-behind-supplies.md): a simulated upload stalled for three hours.
- [419, what is left](bug-419-what-is-still-not-explained.md): an upload that did not finish, and ten seconds' standstill (open).
- [420](bug-420-welcome-on-dead-blocks.md): an opening was welcomed on dead blocks.
- [421](bug-421-no-reminder-and-no-word.md): a desk that started with most authorities down sent no reminder, and did not say so.
- [426](bug-426-two-of-three-wait-for-the-third.md): two sound nodes of three wait for the third.
- [427](bug-427-a-new-cell-could-not-be-installed.md): a new cell could not be installed as the manual says.
- [431](bug-431-a-retired-cell-waited-for.md): a retired cell could be waited for without end.
- [432](bug-432-blank-return-and-a-slow-cell.md): a return to a blank conversation never got past a slow cell.
- [435](bug-435-a-slow-call-begun-again-for-ever.md): a call to a slow cell was begun again for ever.
- [436](bug-436-a-long-answer-begun-again-for-ever.md): a call with a long answer was begun again for ever.
- [440](bug-440-a-salvage-brought-back-an-opening.md): after a salvage, a listed conversation could not be opened.
- [446](bug-446-a-crowd-fills-the-porch.md): a crowd of idle connections kept every newcomer out.
- [461](bug-461-seat-in-a-shard-handed-over.md): a seat that a shard's heir gave could be given again.
- [465](bug-465-purged-and-still-listed.md): purged conversations were still listed after a half-hour's attack.
- [466](bug-466-a-held-source-and-dead-links.md): a source that moved to a faster connection was still told that it was too slow.
- [470](bug-470-install-sent-on-what-had-stopped-a-node.md): `install.sh` gave the next desk what had just stopped the first.
- [471](bug-471-a-second-install-sent-it-on.md): run again, `install.sh` gave the next desk what had stopped the first.
- [472](bug-472-a-renewal-left-no-handshake-key-in-common.md): a renewal left old and new desks with no handshake key in common.
- [476](bug-476-patient-for-ever.md): a quiet source was not told that a restore had lost its session.
- [495](bug-495-a-reserved-tenancy.md): a restore could lock a cell that it left alone out of the bucket.
- [501](bug-501-round-the-proxy.md): on Windows, a certificate went round the proxy.
- [502](bug-502-constant-ignored.md): `chat --constant` was ignored for a conversation in the folder.
- [503](bug-503-the-beat-of-constant-pacing.md): a service found a `constant` source by its beat.
- [503 to 506](bug-503-to-506-where-a-source-is.md): four ways to learn where a source is, still open.
- [504](bug-504-shaking-a-constant-clock.md): a newsroom could shake a `constant` source's clock, or make it hang up.
- [505](bug-505-pinging.md): pinging finds a source on the default pacing.
- [506](bug-506-a-sources-gateways.md): a service could name a source's gateways.
- [507](bug-507-a-return-forgot-the-proxy.md): a return on another computer forgot the proxy.
- [510](bug-510-a-tale-for-one-gateway.md): one authority could give each gateway a view of its own, for good.
- [515](bug-515-padding-before-consent.md): a `constant` source loaded a slow link while it waited for consent.
- [530](bug-530-a-liar-while-another-is-away.md): while one authority is away, a second can set a gateway apart.
- [585](bug-585-marks-that-could-be-counted.md): whoever had the codename could tell that a withheld history had replies.
- [605](bug-605-an-upgraded-desk-deleted-another-conversation.md): during an upgrade, an old row deleted another conversation.
- [615](bug-615-a-version-was-passed-over-during-an-upgrade.md): during an upgrade, a script's version was passed over.
- [620](bug-620-an-ended-session-dropped-given-up-streams.md): an ended session dropped the saved bytes of streams that its source had given up.
- [626](bug-626-a-backup-had-a-part-under-another-key.md): a backup or a restore succeeded with a part that its spool could not open.
- [630](bug-630-an-old-page-cancelled-another-document.md): a page from before a reconnection cancelled another document.
- [635](bug-635-kept-from-the-last-write.md): a conversation could expire up to a day early.
- [636](bug-636-a-daily-backup-took-the-way-back.md): the first backup after an upgrade replaced the only way back.
- [640](bug-640-two-backups-into-one-folder.md): two backups into one folder left one that lacked a document.
- [641](bug-641-the-manual-overwrote-a-backup.md): the manual's own commands overwrote a good backup.
- [642](bug-642-a-rehearsal-spoilt-a-live-document.md): a rehearsal after a revocation spoilt a live document.
- [643](bug-643-a-plain-restore-held-documents-back.md): a restore with no revocation held documents back, and failed `/healthz`.
- [644](bug-644-an-ended-session-was-folded-under-a-stolen-key.md): what was said after a revocation was folded under a stolen key, once its session had ended.
- [645](bug-645-a-waiting-mark-as-read-hid-a-new-tip.md): a mark as read that waited at a restored cell hid a new conversation's tip.
- [646](bug-646-a-first-copy-was-taken-for-a-later-one.md): of three sessions that a salvage left, the first could shut editors out of the others.
- [647](bug-647-a-head-made-afresh-was-open-to-all.md): since the fix for 646, a salvage could show a restricted conversation to every editor.
- [648](bug-648-a-copy-stayed-frozen-in-line.md): after a salvage, an only copy stayed frozen in line before a session that had lost its head.
- [649](bug-649-a-salvage-can-forget-a-restriction.md): a salvage can still show a restricted conversation to other editors.
- [650](bug-650-a-frozen-session-had-the-only-copy.md): after a salvage, a frozen session was purged though it had the only copy.
- [651](bug-651-a-vault-lost-between-two-splits.md): a salvage dropped the only copy of a packed session.
- [655](bug-655-a-node-is-started-on-an-unfinished-copy.md): a node that is started on an unfinished copy of its disk spoils it (a limit).
- [660](bug-660-a-backup-of-a-disk-that-was-put-back.md): the backup of a disk that was put back destroyed a later one.
- [661](bug-661-status-hid-the-longer-log.md): status did not say which survivor had the latest write.
- [665](bug-665-a-waiting-node-spoilt-a-disk-that-was-being-copied.md): a node that waited spoilt a disk that was being copied back.
- [670](bug-670-a-cut-upload-ended-cleanly.md): interrupting `wick-connect` turned a cut upload into a clean end.
- [675](bug-675-a-second-sending-dropped.md): a reconnection dropped a second sending of a document.
- [685](bug-685-a-disputed-clock-deleted.md): a clock that too few could outvote deleted things.
- [686](bug-686-a-desk-that-starts-in-doubt.md): a desk that starts while the time is in doubt can date things early.
- [687](bug-687-a-line-older-than-its-conversation.md): audit lines lost a conversation that had opened while the time was ahead.
- [688](bug-688-one-wrong-clock-dated-ahead.md): the fixes for a clock that is behind dated things a year ahead.
- [689](bug-689-lines-out-of-order.md): audit lines about a conversation that opened ahead came in any order.
- [690](bug-690-an-old-message-passed-for-an-unsent-one.md): a message that never arrived vanished, because an old one had its words.
- [691](bug-691-a-message-taken-for-a-no.md): a message was taken for a "no", and dropped.
- [692](bug-692-a-document-taken-for-a-deleted-one.md): a document that was cut off was taken for a deleted one, and erased.
- [693](bug-693-a-deleted-document-hides-a-lost-one.md): another device's deleted document can hide one that a restore lost.
- [694](bug-694-a-reply-after-the-last-yes.md): a reply that comes after the last yes to voiding is erased unseen.
- [695](bug-695-other-ways-to-purge-an-only-copy.md): a salvage's checks had five more ways to drop the only copy of what a return had copied.
- [696](bug-696-an-only-copy-that-no-entry-names.md): a salvage dropped the only copy of a packed session that no shared entry named.
- [697](bug-697-a-scrap-behind-a-fold.md): after a salvage, a scrap of messages stays unlisted though it has the only copy of some.
- [698](bug-698-a-rescued-copy-kept-a-voided-codename.md): a copy that a salvage's checks had kept could be left with a voided codename.
- [700](bug-700-a-status-that-travels-forgot-cuts.md): a node's status called bytes saved that had been cut off.
- [701](bug-701-a-packed-record-with-no-slash.md): `WatchLarge` missed a packed record whose key had no slash.
- [702](bug-702-a-large-watch-went-back.md): `WatchLarge` gave an earlier value after a later one.
- [703](bug-703-voiding-sent-the-document.md): voiding said that documents were cancelled, and sent them.
- [704](bug-704-green-during-a-voiding.md): the screen was green while a voiding was on its way.
- [705](bug-705-a-new-cell-could-not-go-back.md): a cell that was added during an upgrade could not go back.
- [710](bug-710-a-slow-reader-missed-packed-records.md): a slow reader could miss the last of a session's records, in silence.
- [711](bug-711-a-voiding-outran-its-withdrawals.md): a voiding could leave the newsroom with part of a cancelled document.
- [712](bug-712-an-interrupted-document-counted-in-full.md): an interrupted document counted in full towards its conversation's limit.
- [713](bug-713-a-survey-with-no-majority.md): a desk with no majority gave a survey as if it were current.
- [714](bug-714-another-nodes-damage-was-called-this-nodes.md): a sound node said that its own copy was damaged.
- [725](bug-725-a-document-sent-twice-after-a-given-up-reconnection.md): a document went twice after a reconnection that was given up.
- [727](bug-727-cancelled-after-a-given-up-reconnection.md): a document that a given-up reconnection had delivered is called "Cancelled".
- [730](bug-730-a-document-left-behind-twice.md): a document that went again was also listed as "Not delivered".
- [735](bug-735-a-deleted-document-went-again.md): a document that had arrived, and was deleted, went again by itself.
- [736](bug-736-asked-to-send-a-deleted-document.md): a source was asked to send again a document that had arrived, and was deleted.
- [737](bug-737-a-sealed-document-sent-again.md): a sealed document that was sent again still showed as missing.
- [738](bug-738-typed-again-and-still-undelivered.md): a message that was typed again still showed as "Not delivered".
- [739](bug-739-found-again-and-still-called-lost.md): what the newsroom had got back was still called lost.
- [740](bug-740-a-takeover-called-a-failure.md): a program whose folder was taken over was told that its session had failed.
- [741](bug-741-an-end-that-was-never-saved.md): an end that could not be saved was reported all the same.
- [742](bug-742-a-failure-lost-in-the-last-pass.md): a failure that a session's last pass had saved was not reported.
- [745](bug-745-removed-desks-passed-for-members.md): the status succeeded while removed desks were taken for members.
- [750](bug-750-not-saved-and-then-sent.md): what a source was told could not be saved was sent after all.
- [755](bug-755-one-cell-passed-for-the-whole-newsroom.md): a backup of one cell passed for the whole newsroom.
- [760](bug-760-a-disk-put-back-unseen.md): a node that waited never looked at its disk again.
- [761](bug-761-a-restore-beside-a-serving-cell.md): with one cell, a restore did not leave a serving cell alone.
- [762](bug-762-an-invitation-worked-twice.md): a used invitation worked again after a restore.
- [765](bug-765-a-move-left-a-later-memo-behind.md): a move left a later memo behind.
- [766](bug-766-a-retired-cell-was-taken-for-down-after-a-theft.md): a retired cell was taken for one that is down, after a theft.
- [767](bug-767-a-restore-of-one-cell-of-two-left-out-take-over.md): a restore that reached only its own cell left out the next step.
- [770](bug-770-a-cancellation-after-a-reconnection.md): a document that was cancelled after a reconnection was kept, and called undelivered for good.
- [771](bug-771-a-paste-with-its-words-joined.md): the terminal joined the words of a paste.
- [772](bug-772-two-texts-with-one-checksum.md): another text under the same ID could be taken for a retry.
- [773](bug-773-a-page-past-the-end.md): a page past a conversation's end marked unseen tips as read.
- [775](bug-775-a-cancellation-during-a-reconnection.md): a document that was cancelled during a reconnection went all the same.
- [776](bug-776-a-pipe-that-ends-with-a-cancellation.md): a pipe that ended with `/cancel` left before the newsroom had heard.
- [777](bug-777-a-script-marks-later-tips-as-read.md): a script marked as read the tips that came after it had looked.
- [778](bug-778-a-voiding-elsewhere-called-a-loss.md): after a voiding on another device, the source was told that the newsroom had nothing.
- [780](bug-780-a-sound-node-called-its-copy-damaged.md): a sound node logged that its own copy was damaged.
- [785](bug-785-a-sole-authority-that-is-ahead.md): a sole authority that is ahead dates things ahead.
- [786](bug-786-a-desk-borne-out-by-its-own-lines.md): a desk that is ahead of a sole authority is borne out by its own audit lines (open).
- [790](bug-790-a-recalled-cell-was-not-waited-for.md): a restored cell did not wait for one that it had recalled.
- [791](bug-791-a-reply-erased-unseen.md): a reply that came during the question about voiding was erased unseen.
- [792](bug-792-a-deleted-document-that-was-never-acknowledged.md): a document that was deleted can go again by itself.
- [793](bug-793-a-document-from-another-device.md): a document from another device can stay marked as missing.
- [794](bug-794-a-deletion-is-told-only-on-a-return.md): a source hears of a deleted document only on a return.
- [795](bug-795-a-reader-skipped-whole-tables.md): a reader skipped whole tables of a session that was being unpacked.
- [805](bug-805-a-spare-could-keep-its-time-of-day.md): after going back, a spare would have kept its time of day.
- [845](bug-845-a-revocation-that-revoked-nothing.md): a revocation from old copies revoked nothing, and succeeded.
- [846](bug-846-an-interrupted-revocation-signed.md): a revocation that was interrupted signed all the same.
- [860](bug-860-a-restore-needs-one-more-command.md): after a restore, deletions wait for one more command.
- [865](bug-865-a-live-page-let-an-editor-back-in.md): a live page let an editor back into a restricted conversation.
- [870](bug-870-a-proxys-answer-was-taken-for-the-stores.md): a proxy's 404 or 200 was taken for the store's answer.
- [875](bug-875-no-key-before-there-was-a-bucket.md): a restore undid the voiding of a conversation that was older than the bucket.
- [885](bug-885-a-terminal-left-raw.md): `chat | head` left the terminal raw.
- [900](bug-900-two-relays-gave-two-paths.md): with two relays a layer, a source's replies took only two paths.
- [905](bug-905-no-move-from-a-bucket-that-takes-no-writes.md): `move` cannot finish from a bucket that takes no writes.
- [910](bug-910-a-purge-outwaited-a-lost-majority.md): a purge waited for an hour if its cell lost its majority midway.
- [920](bug-920-a-crowded-session-kept-a-service-from-going-back.md): a crowded session kept a service from going back.
- [921](bug-921-a-purge-waited-for-a-majority-in-silence.md): a purge waited in silence on a desk with no majority.
- [925](bug-925-a-busy-script-keeps-a-page-from-opening.md): a script that changes a conversation without pause keeps its page from opening.
- [930](bug-930-a-dry-intake-and-sound-relays.md): a dry intake waits for a probe, if the relays were never at fault.
- [940](bug-940-a-removed-node-blamed-its-handler.md): a node that had just been removed said that its handler had failed.
- [945](bug-945-replacing-a-lone-desk.md): the manual's way to replace a desk stopped a line that had only one.
- [950](bug-950-a-step-of-many-small-records.md): a lawful step of very many small records stopped its session.
- [951](bug-951-unread-downloads-starved-the-rest.md): a few downloads that were not read left a session's others 1 KiB a round trip.
- [960](bug-960-a-backup-waited-for-a-frozen-desk.md): a backup waited for ever on a frozen desk.
- [961](bug-961-no-revocation-without-the-bucket.md): a revocation waited for the bucket.
- [962](bug-962-a-cell-added-with-the-spare-root.md): a cell that was added with the spare root could not be renewed.
- [963](bug-963-one-cells-damage-held-up-another.md): damage to one cell's backup kept another from being restored.
- [965](bug-965-three-more-commands-waited-for-a-frozen-desk.md): a purge, a survey and a restore waited for ever on a frozen desk.
- [966](bug-966-a-killed-move-could-not-be-given-up.md): nothing said how to give up a move that was killed.
- [970](bug-970-closed-clients-kept-their-places.md): 32 clients that had closed kept `wick-connect` from taking any more.
- [971](bug-971-a-download-from-a-dead-cell.md): a download from a cell that was down got no answer.
- [975](bug-975-a-batch-of-long-replies.md): a batch of 16 long replies was refused.
- [980](bug-980-loops-that-came-back-early.md): loops that came back early cost a session its whole stock.
- [981](bug-981-loops-that-never-come-back.md): a node that the last layer could not reach waited for loops that never came.
- [982](bug-982-a-reserve-that-the-loops-hurried.md): the loops hurried the reserve, which was gone before the gateways were back.
- [983](bug-983-half-a-stock-kept-for-lost-loops.md): a short reply stopped trying as soon as the loops were lost.
- [984](bug-984-where-the-loops-are-worse-than-none.md): after some pairs of faults, a reply is later than it would be with no loops.
- [995](bug-995-lawful-steps-were-refused.md): the fix for 950 refused steps that the store had always taken.
- [996](bug-996-a-step-of-too-many-records.md): a step of more than some 45,000 small records is refused, though it is under 5 MiB.
- [997](bug-997-room-came-back-unheard.md): a handler that waited to write over 3.75 MiB might not hear that it could.
- [1001](bug-1001-a-new-enrolment-key-goes-back.md): a new enrolment key started from an old list.
- [1002](bug-1002-first-device-overrides-the-team.md): the first device overrode the team that another had settled.
- [1003](bug-1003-an-ended-team-opened-to-all.md): when a team lost its last member, every editor got its conversations.
- [1004](bug-1004-a-teams-conversation-could-not-be-handed-over.md): a team's restricted conversation could never be handed over.
- [1005](bug-1005-leaving-a-team-hid-a-conversation.md): moving an editor out of a team hid their restricted conversations from everyone.
- [1006](bug-1006-second-choice-of-team.md): with no history, a second choice of team reached nobody, or split the conversation.
- [1007](bug-1007-salvaged-could-not-pass-on.md): after a salvage nobody could pass on a restricted or a team's conversation.
- [1008](bug-1008-a-newcomer-opened-a-teams-conversation.md): a team's newcomer who restricted a conversation and lifted that opened it to all, for good.
- [1009](bug-1009-teams-that-differ-by-case.md): a tip went to the wrong team if two names differed only by case.
- [1010](bug-1010-a-cut-off-cell-opened-a-new-team.md): a cell that was cut off showed a new team's tips to all.
- [1011](bug-1011-one-laptop-has-the-only-key.md): after `remove NAME FILE`, one laptop had the only key to new tips.
- [1012](bug-1012-restriction-changed-twice.md): a restore left off a restriction that was changed twice.
- [1013](bug-1013-restore-undoes-a-hand-over.md): a restore undid a hand-over.
- [1014](bug-1014-restriction-dropped-after-145-keys.md): after 145 keys a former editor's restriction was dropped.
- [1015](bug-1015-restriction-lost-after-128-changes.md): after 128 changes of readers, a return sealed to the whole team.
- [1016](bug-1016-a-refused-change-opened-a-conversation.md): a PATCH that was refused had opened a restricted conversation.
- [1017](bug-1017-told-sealed-but-sent-in-the-clear.md): the terminal said that documents are sealed, and sent one in the clear.
- [1018](bug-1018-first-team-while-the-page-is-open.md): a source was not asked if the first team was made while the page was open.
- [1019](bug-1019-ended-team-takes-a-second-send.md): after the chosen team ended, a second Send went to the safe alone.
- [1020](bug-1020-a-teams-tip-was-assigned-to-an-outsider.md): a team's tip could be assigned to someone who could not see it.
- [1021](bug-1021-mending-a-laptop-shut-a-colleague-out.md): with two lost laptops, mending one shut the other editor out.
- [1022](bug-1022-new-recovery-key-forgot-a-hand-over.md): a new recovery key made a source forget the safe's hand-over.
- [1023](bug-1023-the-safe-shut-a-colleague-out.md): `--hand-over` shut colleagues out of conversations that the editor already had.
- [1024](bug-1024-the-safe-withheld-an-editors-own.md): the safe withheld an editor's own conversation as sealed to others.
- [1025](bug-1025-message-needed-the-safe-again.md): after a recovery, the source's next message needed the safe again.
- [1026](bug-1026-an-empty-team-on-offer.md): a new enrolment key left a team with no members on offer.
- [1027](bug-1027-passing-key-not-announced.md): a key that came and went while a program was off was never announced.
- [1028](bug-1028-enrolling-gave-no-past.md): past 40,000 wraps, enrolling with the past succeeded and gave none.
- [1029](bug-1029-expired-list-slandered-a-reply.md): under an expired list a source was told not to trust a sound reply.
- [1030](bug-1030-own-team-is-called-unknown.md): `/to` called the conversation's own team unknown.
- [1031](bug-1031-backup-destroys-a-lost-cell.md): a backup destroyed the only copy of a lost cell.
- [1032](bug-1032-seal-stored-makes-a-loss-final.md): `seal-stored` made a mendable loss permanent.
- [1033](bug-1033-a-deletion-takes-unseen-entries.md): a deletion that names a version destroys what came after it.
- [1034](bug-1034-a-line-after-an-invisible-mark.md): a line that begins with an invisible mark and a space is dropped.
- [1035](bug-1035-a-script-that-voids-loses-its-document.md): a script that sends a document and then voids exits 0, and the document never arrives.
- [1036](bug-1036-cancel-stops-another-document.md): `/cancel` stops the wrong document.
- [1037](bug-1037-a-waiting-document-vanishes.md): a waiting document vanishes if another device sent its bytes under another name.
- [1038](bug-1038-output-that-cannot-be-written.md): a pipe whose output cannot be written exits 0.
- [1039](bug-1039-a-write-before-the-welcome.md): a write just after `Dial` with `Replace` was confirmed and lost.
- [1040](bug-1040-a-detached-session-wrote-its-box.md): after `Detach`, a handler had no box, and deleted from it.
- [1041](bug-1041-open-and-a-power-cut.md): a power cut empties what `open` called whole.
- [1042](bug-1042-an-aborted-session-ended-well.md): `End` succeeded on a session that the service had aborted.
- [1043](bug-1043-a-record-of-anothers-box.md): a session with no box was given a box's record.
- [1044](bug-1044-a-large-memo-was-called-damaged.md): a key store of over 4 MiB was called damaged.
- [1045](bug-1045-a-cut-after-the-last-byte.md): `wick-connect` exited 0 though a restart had cut its connection.
- [1046](bug-1046-lines-after-a-voiding.md): after an unfinished voiding a script's messages are skipped, and it exits 0.
- [1047](bug-1047-run-this-again-sends-twice.md): following "Run this again" sends everything twice.
- [1048](bug-1048-yoyo.md): a right codename is called unknown if `yo-yo` is typed `yoyo`.
- [1049](bug-1049-a-detached-box-called-lost.md): a detached box was said to have lost saved bytes.
- [1050](bug-1050-keys-missed-own-records.md): `Tx.Keys("")` left out an attached session's own records.
- [1051](bug-1051-an-end-before-the-welcome.md): `End` just after `Dial` with `Replace` never returned.
- [1052](bug-1052-quit-does-not-wait-for-replies.md): `/quit` in a pipe does not wait for replies during an upload.
- [1053](bug-1053-a-note-jumps-into-the-reply.md): during a slow send the cursor jumps from the note to the reply.
- [1054](bug-1054-voided-after-a-deletion.md): a codename that was voided after a deletion works again after a restore.
- [1055](bug-1055-restore-gives-withheld-replies.md): a restore gave replies of a withheld history to the codename.
- [1056](bug-1056-a-piped-return-leaves-too-soon.md): a piped return leaves before it acknowledges, so withheld replies come back.
- [1057](bug-1057-restore-revives-an-invitation.md): a restore revived a removed administrator's invitation.
- [1058](bug-1058-two-acts-at-once.md): a sign-out let a restore undo a removal.
- [1059](bug-1059-restore-trusts-a-moved-memo.md): a restore trusted a bucket that a move had begun to fill.
- [1060](bug-1060-all-cells-restored-with-no-archive.md): restoring every cell with no archive undid sign-outs.
- [1061](bug-1061-a-history-stays-plain.md): `seal-stored` called a conversation sealed while its history was in the clear.
- [1062](bug-1062-backup-has-deleted-replies.md): a backup made after a deletion had the waiting replies.
- [1063](bug-1063-a-home-path-beside-punctuation.md): a path in the home folder is sent if anything touches its front.
- [1064](bug-1064-start-while-a-cell-is-down.md): a program that starts while a cell is down keeps what was taken from it.
- [1065](bug-1065-deleted-while-a-cell-is-down.md): while a cell is down, programs keep what is deleted in the others.
- [1066](bug-1066-document-deleted-in-an-outage.md): a document that is deleted in an outage of the bucket stays in the index.
- [1067](bug-1067-replaced-key-keeps-its-index.md): a replaced key's program keeps what is deleted.
- [1068](bug-1068-suspended-versioning-kept-documents.md): with versioning suspended, deleted documents stayed.
- [1069](bug-1069-erased-settings-come-back.md): a power cut brings back an erased conversation's settings.
- [1070](bug-1070-erasing-during-a-send.md): erasing just after a `/send` leaves the document's copy.
- [1071](bug-1071-deleted-parts-come-back.md): a power cut brings a deleted document's parts back to a folder archive.
- [1072](bug-1072-erasing-removes-a-link.md): erasing removes the user's link to the folder.
- [1073](bug-1073-search-misses-a-lost-part.md): a search misses a lost part in silence.
- [1074](bug-1074-closed-document-makes-searches-miss.md): a closed document makes searches miss.
- [1075](bug-1075-search-without-keys-is-complete.md): the API calls a search complete when it lacks the keys.
- [1076](bug-1076-paused-program-says-complete.md): a program that was paused gives old lists as complete.
- [1077](bug-1077-all-that-match-misses-in-silence.md): *All that match* acts on an incomplete list, and reports no miss.
- [1078](bug-1078-export-without-keys-is-whole.md): an export without the keys is called whole.
- [1079](bug-1079-a-fingerprint-does-not-guard-deleting.md): `?fingerprint=` does not guard `PATCH` or `DELETE`.
- [1080](bug-1080-read-reply-is-called-not-seen.md): a reply that was read turns into "Not seen".
- [1081](bug-1081-a-colleagues-note-counts-as-unread.md): a colleague's note or reply counts as unread.
- [1082](bug-1082-second-restore-hides-a-document.md): after a second restore a program calls a document deleted.
- [1083](bug-1083-keys-dropped-during-a-send.md): what an editor types during a send is dropped.
- [1084](bug-1084-audit-log-named-no-keys.md): the audit log did not say whose key was changed.
- [1085](bug-1085-wrong-fingerprint.md): a source is shown under a wrong fingerprint.
- [1086](bug-1086-refused-set-up-made-the-account.md): a set-up that is shown as refused has made the account.
- [1087](bug-1087-green-with-a-document-missing.md): one device's line is green though a document never arrived.
- [1088](bug-1088-a-retired-cell-is-called-full.md): a retired cell's sources are told that the newsroom is full.
- [1089](bug-1089-a-full-disk-hid-a-finished-upgrade.md): on a full disk a finished upgrade was said to be able to go back.
- [1090](bug-1090-safe-misnamed-conversations.md): the safe misnamed conversations from before sealing.
- [1091](bug-1091-closed-parent-is-called-missing.md): an entry is called missing when its parent is only closed.
- [1092](bug-1092-unread-again-with-101-editors.md): a 101st reader makes a conversation unread again.
- [1093](bug-1093-a-sources-own-tar.md): an export calls a source's own `NAME.bundle.tar` damaged.
- [1094](bug-1094-large-clusters.md): `open` takes 84% of a disk with large clusters.
- [1095](bug-1095-a-wrong-clock-was-called-a-bad-connection.md): an editor with a wrong clock was told to check the connection.
- [1096](bug-1096-package-versions-went-back.md): a later package often had an earlier version.
- [1097](bug-1097-escapes-in-names.md): the program's page sends `%22` for a quotation mark.
- [1098](bug-1098-a-code-in-other-digits.md): a right enrolment code in Persian or Arabic digits raises an alarm.
- [1099](bug-1099-a-locked-key-file.md): `open` gives advice that would destroy a locked key file.
- [1100](bug-1100-seaweedfs-was-not-the-store.md): SeaweedFS was refused as not the store.
- [1101](bug-1101-files-on-fat.md): unchanged files on FAT or exFAT are said to have changed.
- [1102](bug-1102-a-gap-cuts-a-download.md): a gap of twelve seconds cuts a download through the editors' program.
- [1103](bug-1103-a-remembered-ca.md): `--ca` cannot be left out once it has been given.
- [1104](bug-1104-lost-and-found.md): the top folder of an ext4 stick cannot be sent.
- [1105](bug-1105-a-local-mail-servers-certificate.md): reminders failed through a local mail server with a self-signed certificate.
- [1106](bug-1106-a-deferred-recipient.md): a recipient whom the mail server put off was never tried again.
- [1107](bug-1107-a-neutral-name.md): the program's own neutral name is taken for the codename.
- [1108](bug-1108-a-disk-with-no-size.md): `open --all-room` refuses a disk that reports no size.
- [1109](bug-1109-the-published-address.md): the editors' program refuses the address as it is published.
- [1110](bug-1110-enter-on-a-team-locks.md): Enter on a team's button locked the conversation.
- [1112](bug-1112-small-faults-of-the-editors-screens.md): several small faults of the editors' screens and manual.
- [1113](bug-1113-one-silent-site-stops-everything.md): with sites named, one site's silent relays stop everything.
- [1114](bug-1114-probation-never-ends.md): relays that have recovered never leave probation while the listed ones are silent.
- [1115](bug-1115-a-broken-link-and-a-restart.md): one broken link and a restart stopped the cell.
- [1116](bug-1116-a-hung-disk-and-a-restart.md): a hung disk and a restart stopped the cell.
- [1117](bug-1117-a-pledge-to-a-removed-witness.md): a desk that was down during a removal never rejoined.
- [1118](bug-1118-the-minute-began-again.md): with one desk long gone, a crash soon after another's restart stopped the cell.
- [1119](bug-1119-a-dead-learner.md): after a desk had died while it rejoined, no other could be restarted.
- [1120](bug-1120-purge-while-a-cell-is-down.md): while a cell is down, many deletions stop new tips.
- [1121](bug-1121-no-catching-up-on-a-slow-link.md): an editor's program never caught up on a slow link.
- [1122](bug-1122-scrubbing-needed-a-second-index.md): an editor's program ended at every start on a crowded disk.
- [1123](bug-1123-a-sick-desk-among-resting-ones.md): a sick desk kept its shards while the sound ones rested.
- [1124](bug-1124-ctrl-c-at-the-passphrase.md): Ctrl-C at the editor's passphrase does nothing.
- [1125](bug-1125-a-full-disk-at-the-first-start.md): a full disk at an editor's first start left the folder unusable.
- [1201](bug-1201-a-script-voids-in-an-outage.md): a script's `/void` in a long outage erases waiting replies unread, and exits 0.
- [1202](bug-1202-earlier-restricted-source-reached-nobody.md): a restricted source from before sealing chose a team, and reached nobody.
- [1203](bug-1203-earlier-sources-document-open-to-all.md): every editor could fetch a document that an earlier source sent to one team.
- [1204](bug-1204-a-restriction-in-an-outage.md): a restriction that is set while the archive is down never binds the source.
- [1205](bug-1205-document-sealed-to-a-removed-key.md): a document chosen offline was sealed to a removed key.
- [1206](bug-1206-keys-page-changed-a-team-unasked.md): the page of keys changed a team's members unasked.
- [1207](bug-1207-no-history-and-an-ended-team.md): with no history, a source whose team has ended writes to all editors.
- [1208](bug-1208-cancelled-document-blocked-replies.md): a team could not answer a source whose only entry was a cancelled document.
- [1209](bug-1209-an-empty-line-answers-for-a-script.md): a script's empty line counts as "no".
- [1210](bug-1210-phrase-misses-part-of-a-compound.md): a phrase or a prefix misses part of a compound.
- [1211](bug-1211-respelling-removes-a-label.md): changing a label's case removes it.
- [1212](bug-1212-a-team-named-by-a-number.md): `/to` calls a team whose name is a number unknown.
- [1213](bug-1213-same-reply-is-dropped.md): after a lost answer, a later reply with the same words is dropped.
- [1221](bug-1221-a-revocation-took-the-masthead-back.md): a revocation from spare copies took the masthead back.
- [1222](bug-1222-a-rehearsal-joined-the-live-newsroom.md): a rehearsal's desk joined the live newsroom.
- [1223](bug-1223-restore-after-revocation-loses-keys.md): a restore after a revocation lost the editors' keys.
- [1224](bug-1224-restore-after-revocation-undoes-a-removal.md): a restore after a revocation undid a removal.
- [1225](bug-1225-a-backup-by-an-old-view.md): a backup by an old view was called whole.
- [1226](bug-1226-sweep-and-a-stopped-cell.md): `sweep` removes the documents of a retired cell that is only stopped.
- [1227](bug-1227-revoked-desk-admits.md): a desk that knew of its revocation still let editors in.
- [1228](bug-1228-mended-bucket-lacks-voidings.md): a mended bucket never got a voiding's memo again.
- [1229](bug-1229-second-restore-trusts-the-first.md): after the bucket was lost, a second restore trusted the first one's memo.
- [1230](bug-1230-an-incomplete-backup-stayed-for-good.md): an incomplete backup kept deleted conversations for good.
- [1231](bug-1231-a-replaced-desk-confirmed-replies.md): a desk that a restore had replaced went on confirming replies.
- [1232](bug-1232-a-sweep-for-a-cell-that-had-not-taken-over.md): a sweep deleted for a restored cell that had not taken over.
- [1233](bug-1233-a-rehearsal-asked-the-live-cells.md): a rehearsal called parts of a sound backup lost.
- [1234](bug-1234-a-backup-into-the-live-folder.md): a backup took the live folder for its own.
- [1241](bug-1241-a-repeated-deletion-takes-another-document.md): a repeated deletion takes another document.
- [1242](bug-1242-spam-takes-an-unseen-tip.md): *Mark as spam* takes a first tip that nobody was shown.
- [1243](bug-1243-an-undelivered-reply-turned-saved.md): a reply that never arrived turned from *failed* to *saved*.
- [1244](bug-1244-an-error-rested-on-an-unsaved-step.md): an error from `Call` rested on a step that a crash then lost.
- [1245](bug-1245-attach-took-a-running-session.md): `Attach` gave away a running session's records.
- [1246](bug-1246-a-full-spool-hardly-drained.md): a spool full of uploads hardly drained if the service answered them.
- [1247](bug-1247-a-deaf-desk-and-a-restart.md): with one desk behind a firewall, another that restarted was never let back in.
- [1248](bug-1248-export-of-lost-entries-is-whole.md): an export of lost entries is called whole.
- [1249](bug-1249-a-readers-records-were-dropped.md): a reader's `Update` succeeded, and its records were dropped.
- [1250](bug-1250-many-entries-stopped-the-session.md): a step with very many shared entries reset its session's streams.
- [1251](bug-1251-a-box-for-an-ended-session.md): `Attach` gave a box to a session that had ended.
- [1252](bug-1252-a-saved-message-turned-failed.md): a saved message turned *failed* when its session was aborted.
- [1253](bug-1253-accounts-merge-whole.md): cells that met again brought back a passphrase or a role.
- [1254](bug-1254-a-good-end-called-lost-data.md): a session that the service ended well was reported as lost data.
- [1261](bug-1261-a-history-withheld-before-the-upgrade.md): a history that was withheld before the upgrade leaves no decision.
- [1262](bug-1262-a-choice-misses-a-cells-ratchet.md): a choice is sealed before another cell's ratchet is known.
- [1263](bug-1263-a-404-after-a-restore.md): after a restore, another cell's desks give a 404 for good.
- [1264](bug-1264-scattered-ids-make-a-step-too-large.md): scattered IDs make a step that fails for ever.
- [1265](bug-1265-one-failing-fold-holds-up-the-rest.md): one fold that always fails holds up the others.
- [1266](bug-1266-a-gaps-notice-ends-too-soon.md): a reconnection takes away the notice of a gap before it has filled that.
- [1267](bug-1267-empty-keys-leave-messages-unsealed.md): a masthead whose keys are empty is signed as unsealed.
- [1268](bug-1268-a-start-waits-for-etcds-write.md): a new node is slow to serve among faults.
- [1269](bug-1269-a-taken-folder-is-called-a-full-disk.md): a folder that another copy has taken is called a full disk.
- [1270](bug-1270-a-deleted-conversation-returns-under-a-new-id.md): an earlier release's backup brings a conversation back under a new ID.
- [1271](bug-1271-a-reply-waits-after-two-restarts.md): a reply waits most of a minute after every gateway and then every desk restarts.
- [1272](bug-1272-a-restarted-gateways-memory.md): a restarted gateway passes its limit on memory.
- [1273](bug-1273-a-gateway-parks-too-few-replies.md): a restarted gateway parks too few replies.
- [1274](bug-1274-an-intakes-memory-still-rises.md): an intake node's memory still rises after an hour.
- [1275](bug-1275-the-lone-shapes-cannot-start.md): the record's lone shapes cannot start under /tmp.
- [1276](bug-1276-a-fuzzer-fails-on-its-own-seed.md): `FuzzSavedBooks` fails on its own seed.
- [1277](bug-1277-an-attack-mistimes-its-upload.md): the attack `upload` starts its clock late.
- [1278](bug-1278-one-503-keeps-an-attack-from-its-purge.md): one 503 keeps the half-hour's attack from its purge.
- [1279](bug-1279-the-record-hurries-a-left-device.md): the record calls a left device untold too soon.
- [1280](bug-1280-the-record-forgets-an-erasing.md): the record expects a message on a device that a voiding has erased.
- [1281](bug-1281-the-record-forgets-a-left-device.md): the record does not expect a left device to take its conversation back.
- [1282](bug-1282-the-record-counts-a-restriction-as-a-message.md): the record wants a sealed conversation with only a restriction in the inbox.
- [1283](bug-1283-the-judges-blame-a-denied-session.md): the judges blame faults for the end of a denied session.
- [1301](bug-1301-a-retired-cell-was-left-out.md): `seal-stored` and a first backup passed over a stopped cell that the root had retired.
- [1302](bug-1302-mending-passed-over-a-retired-cell.md): `restore --archive-only` passed over a stopped cell that the root had retired.
- [1303](bug-1303-sealing-trusted-an-earlier-mark.md): `seal-stored` trusted an earlier release's word that all was sealed.
- [1304](bug-1304-backup-has-an-ended-sessions-text.md): after `seal-stored`, a backup had the plain text of an ended session.
- [1305](bug-1305-pledges-never-held-at-once.md): a witness could vouch for a log that lacked a write.
- [1306](bug-1306-an-heir-out-of-reach.md): a link that failed one way, and a restart, kept a node out or stopped the cell.
- [1307](bug-1307-team-numbers-and-wraps.md): a team's number could be used again, and a list published before its wraps.
- [1308](bug-1308-commands-that-only-printed.md): `seal-stored` and `move` succeeded with work undone.
- [1311](bug-1311-waiting-document-jams-the-device.md): a waiting document jammed a device that had to ask for the team.
- [1312](bug-1312-voiding-erases-a-held-message.md): a voiding erased a message that awaited its team.
- [1313](bug-1313-upgrade-reopens-the-team.md): the upgrade reopened a settled team.
- [1314](bug-1314-choosing-begins-a-conversation.md): choosing a team began a conversation.
- [1315](bug-1315-a-link-taken-for-the-home-folder.md): a link is taken for the home folder.
- [1316](bug-1316-a-voiding-drops-a-kept-document.md): after a deletion, a script's voiding drops its document and exits 0.
- [1317](bug-1317-second-choice-after-all-editors.md): with no history, a conversation of all the editors took a team.
- [1321](bug-1321-desks-of-two-releases-refuse-each-others-versions.md): desks of two releases refuse each other's versions.
- [1322](bug-1322-typing-on-sends-a-reply-twice.md): typing on sends a reply twice.
- [1323](bug-1323-a-change-with-a-length-spins.md): a change with a length spins.
- [1324](bug-1324-a-change-with-a-length-is-half-done.md): a change with a length is half done.
- [1325](bug-1325-an-earlier-page-deletes-an-unseen-note.md): an earlier page deletes an unseen note.
- [1326](bug-1326-a-second-restore-repeats-a-version.md): a second restore repeats a version.
- [1327](bug-1327-a-late-opening-lifts-a-later-restriction.md): a late opening lifted a later restriction.
- [1328](bug-1328-a-length-overrides-a-stale-version.md): a length overrides a stale version.
- [1329](bug-1329-all-that-match-misses-a-moved-row.md): all that match misses a moved row.
- [1331](bug-1331-rolling-upgrade-opens-teams.md): during a rolling upgrade, other teams' tips were open.
- [1332](bug-1332-lifting-shuts-out-earlier-editors.md): in a converted newsroom, restricting and lifting shut out the earlier editors.
- [1333](bug-1333-exposed-conversation-stays-open.md): the repair of 1008 was lost if programs were upgraded before the desks.
- [1334](bug-1334-upgraded-program-hides-assignees.md): with earlier desks, an upgraded program hid the assignee of every team's tip.
- [1335](bug-1335-old-restriction-outlives-the-team.md): a restriction that 34c37f7a stored for the wrong team outlived membership.
- [1336](bug-1336-dormant-team-blocks-enrolment.md): a dormant team could block a new laptop's enrolment.
- [1341](bug-1341-a-program-keeps-to-an-old-desk.md): during an upgrade, an editor's program keeps to a desk that cannot serve it.
- [1351](bug-1351-a-crash-during-end.md): a crash during `End` failed a session that had lost nothing.
- [1352](bug-1352-a-last-word-called-undelivered.md): a last write and `Detach` in one step left the box reporting a loss.
- [1353](bug-1353-a-second-box-after-a-restart.md): a second `NewBox` succeeded after a restart.
- [1361](bug-1361-voiding-over-a-message.md): a script's `/void` erases a message that waits to be sent again.
- [1362](bug-1362-a-length-skips-the-restore.md): a `PATCH` with `read`, `length` and `spam` marks an unseen tip as read after a restore.
- [1363](bug-1363-old-device-kept-writing-to-all.md): a device that 34c37f7a had left writing to all editors went on until it reconnected.
- [1401](bug-1401-newcomer-changed-readers-unheard.md): after a newcomer changed the readers, the source's tips reached nobody.
- [1402](bug-1402-the-ticked-team-is-dropped.md): with a file attached, the page drops the ticked team and writes to all editors.
- [1403](bug-1403-corrected-reply-is-split.md): a failed reply that is corrected goes in two pieces.
- [1404](bug-1404-lifting-an-unsigned-restriction.md): lifting a restriction from before sealing showed a tip that its editor had not seen.
- [1405](bug-1405-earlier-source-wrote-to-all.md): a source from before sealing, whose team had ended, wrote to all editors unasked.
- [1406](bug-1406-choice-of-team-lifts-a-restriction.md): a source's choice of team lifts a restriction.
- [1407](bug-1407-a-script-voided-over-a-hidden-reply.md): a script voided over a hidden reply.
- [1408](bug-1408-a-failed-voiding-stayed-asked-for.md): a script's failed voiding stayed asked for.
- [1409](bug-1409-no-history-blocked-reconnecting.md): `--no-history` kept an ended session from reconnecting.
- [1421](bug-1421-a-purge-during-the-upgrade.md): during the upgrade, a purge deleted a team's unread tip.
- [1422](bug-1422-an-outsiders-spam-mark.md): an outsider's spam mark let a purge delete a team's tip.
- [1423](bug-1423-no-return-to-a-retired-cell-that-runs.md): a codename cannot return to a cell that the root has retired and that still runs.
- [1424](bug-1424-salvage-loses-the-ratchet.md): after a salvage had lost the ratchets, a restore undid a voiding.
- [1441](bug-1441-a-document-comes-whole-unseen.md): a deletion takes a document that came whole after its maker looked.
- [1442](bug-1442-readers-that-never-were.md): a reading names readers that a conversation never had.
- [1451](bug-1451-a-large-step-cost-its-node-its-shards.md): on a starved host, a large step cost its node its shards.
- [1452](bug-1452-a-cell-added-unheard.md): a desk that was cut from the authorities never heard of a new cell.
- [1457](bug-1457-a-restriction-confirmed-with-no-memo.md): a sealed restriction or a hand-over was confirmed with no memo.
- [1458](bug-1458-a-first-restriction-gives-a-newcomer-no-past.md): a first restriction gives a newcomer no keys to earlier entries.
- [1461](bug-1461-a-cut-end-is-confirmed.md): `wick-connect` succeeds though a restart cut the end of an upload.
- [1501](bug-1501-a-replayed-deletion-took-a-new-tip.md): a deletion that was made again took a new tip.
- [1502](bug-1502-an-undone-deletion-struck-again.md): a deletion that was undone struck at the next restore.
- [1503](bug-1503-a-doubt-was-told-as-a-voiding.md): sealed editors were told of a voiding that nobody made.
- [1504](bug-1504-restore-to-a-bucket-moved-from.md): a restore trusts the bucket that `move --read-only` left.
- [1505](bug-1505-withheld-before-the-backup.md): a restore gives back a reply of a history that was withheld before the backup.
- [1521](bug-1521-touched-draft-sent-twice.md): a draft that is only touched after a lost answer is sent twice.
- [1522](bug-1522-open-source-seals-to-the-safe.md): an open source seals to the safe alone after its editor is enrolled.
- [1523](bug-1523-third-holder-keeps-the-seconds-key.md): a removed second holder's key stays if a third has taken the name.
- [1524](bug-1524-heir-loses-a-teams-document.md): a team's document is lost to all once its heir lifts the restriction.
- [1541](bug-1541-a-key-from-a-pipe.md): `open --key` from a pipe calls the right key wrong.
- [1542](bug-1542-an-earlier-node-overlooked-a-loss.md): an earlier node called a session wholly delivered that had lost a reply.
- [1543](bug-1543-a-long-path.md): one long path keeps a whole bundle from opening.
- [1561](bug-1561-an-empty-memo-hides-for-good.md): an empty memo hides a conversation at every restore.
- [1562](bug-1562-a-deletion-with-no-memo.md): in a cell of two releases, a restore brings back a deleted document.
- [1571](bug-1571-slow-syncs-hold-replies.md): while syncs are slow, at times no reply is saved.
- [1601](bug-1601-a-paste-answers-questions.md): a paste answered the terminal's questions.
- [1602](bug-1602-a-reconnection-repeats-documents.md): a reconnection sent again what another device had sent.
- [1603](bug-1603-history-stays-away-after-an-outage.md): history that a return had missed stayed away.
- [1604](bug-1604-serve-resets-too-soon.md): `wick serve` reset a connection before its patience was up.
- [1605](bug-1605-search-and-grouped-numbers.md): a search went by how a number is grouped.
- [1606](bug-1606-a-script-that-erases-exits-0.md): a script that ends with `/erase` exits 0 with a reply unprinted.
- [1621](bug-1621-sealing-thrice.md): after three runs of `seal-stored`, a restore undid deletions and restrictions.
- [1622](bug-1622-sealing-cut-records.md): `seal-stored` cut records short.
- [1623](bug-1623-a-hand-marked-bucket.md): a salvage onto a bucket that was marked by hand took no safe side.
- [1624](bug-1624-begun-after-a-restore.md): a source who began after a doubted restore lost its history.
- [1625](bug-1625-undoing-a-deletion.md): the manual's way to undo a deletion deleted again.
- [1626](bug-1626-purging-again.md): "Purge again" deleted a tip that editors had rescued.
- [1627](bug-1627-two-releases-lose-a-restriction.md): a cell of two releases confirmed a restriction that a restore undid.
- [1641](bug-1641-the-safe-was-asked-in-an-outage.md): a request for the safe that was made while the bucket was down broke the conversation.
- [1642](bug-1642-the-safe-forgot-the-team.md): the safe made a team's conversation all editors', if its only document was deleted.
- [1643](bug-1643-a-newcomers-restriction-started-no-key.md): a newcomer's confirmed restriction started no new key.
- [1644](bug-1644-a-second-answer-undid-a-restriction.md): a second answer from the safe undid a later restriction at the desks.
- [1645](bug-1645-a-newcomer-kept-a-replaced-audience.md): after a recovery, a newcomer's program kept an audience that had been replaced.
- [1651](bug-1651-a-delivered-reply-called-failed.md): after a restore, a reply that its source had was called failed.
- [1652](bug-1652-the-record-and-an-erased-device.md): the record looked for messages on a device that a voiding had erased.
- [1661](bug-1661-replies-out-of-order-after-a-gap.md): after a gap, a return could show replies out of order.
- [1671](bug-1671-a-pledge-to-a-sick-desk.md): a sick desk took a pledge and died, and the sound two stopped.
- [1672](bug-1672-a-restart-just-after-a-disk-hangs.md): a clean restart just after another desk's disk hangs stops the cell.
- [1681](bug-1681-kept-notes-go-with-their-editor.md): notes that are kept from a chosen team are closed for good once their editor leaves.
- [1682](bug-1682-the-safe-revives-a-lifted-restriction.md): the safe revives a restriction that a choice of team had lifted.
- [1683](bug-1683-a-lost-memo-is-listed-as-deleted.md): a backup takes a memo that the bucket has lost for deleted.
- [1701](bug-1701-four-voters-in-two-pairs.md): four voters stop after two broken links and a restart.
- [1703](bug-1703-a-starved-desk-dials-a-gateway.md): a starved desk connected to a gateway.
- [1704](bug-1704-a-reply-after-a-restore-follows-a-missing-one.md): after a restore, a reply is marked as following a missing entry.
- [1801](bug-1801-a-codename-in-a-tar.md): a codename in a Word file in a `.tar.gz` was sent.
- [1802](bug-1802-a-page-marks-what-it-leaves-out.md): a page marked as read the messages that it left out.
- [1821](bug-1821-a-first-archive-lets-a-restore-undo-deletions.md): a first archive lets a restore undo deletions.
- [1841](bug-1841-a-deleted-conversation-restored-with-waiting-replies.md): replies that waited at a backup never went after its restore.
- [1842](bug-1842-enrolled-after-a-restricted-source-wrote.md): an editor enrolled after a restricted source wrote cannot open those messages.
- [1843](bug-1843-a-return-did-not-end-the-first-device.md): a return did not end the conversation on the first device.
- [1844](bug-1844-a-replacement-stalls-under-short-faults.md): a replacement stalled under short faults.
- [1845](bug-1845-a-new-laptop-does-not-apply-again.md): a new laptop does not apply again after a restore.
- [1930](bug-1930-an-unticked-row-was-deleted.md): a row that was unticked was deleted.
- [1931](bug-1931-a-label-was-dropped.md): a label or an assignment was dropped without a word.
- [1932](bug-1932-documents-records-stay-after-a-purge.md): a flood's documents keep their records in the spool after a purge.
- [1952](bug-1952-texts-outlasted-their-sealing.md): texts and names outlasted `seal-stored`.
- [1960 to 1963](../told.md): a device turned green, showed no sign of another, dropped a notice, or called discarded words mistyped.
- [1964](bug-1964-a-first-reply-is-called-unknown.md): a reply to a conversation that had just begun was called unknown.
- [1970](bug-1970-last-words-before-a-reset.md): what a side said before its reset was thrown away.
- [1971](bug-1971-a-bucket-took-no-large-memo.md): a bucket took no memo of over 16 MiB, and nobody was told.
- [1980 and 1981](bug-1980-aid-dropped-in-a-handover.md): first aid was dropped when a shard changed its owner.
- [2001](bug-2001-a-replaced-desk-served-again.md): a replaced desk served again whenever its successor was down.
- [2002](../refusing-old-disks.md#the-outside-test): old disks that are refused late get the later disks refused too.
- [2011 to 2014](bug-2011-a-converted-disk-passes-for-a-fork.md): a converted disk that comes late passes for another history, and three smaller faults of the converter.
- [2021](../second-reading-level-7.md#2021-a-view-that-still-showed-an-outage-stalled-replies): a view that still showed an outage stalled replies.
- [2031 to 2034](bug-2031-what-an-upgrade-left-to-editors.md): after an upgrade, the safe and a converted folder leave entries closed, and a desk served an earlier program; two devices differed in order.
- [2125 to 2128](bug-2125-what-outages-showed.md): the log trails when the leader is cut off or the archives are slow, and a second restore passed for stale.
- [2205 to 2207](bug-2205-what-seven-mends-left.md): documents wait with nobody told, lists pass over a wrongly retired cell, and a late disk's last write is set aside.
- [2105 to 2110](bug-2105-what-the-barrier-missed.md): a withheld history was confirmed before the archives had it, and five more about restores.
- [2145](bug-626-a-backup-had-a-part-under-another-key.md#2145-it-came-back): a backup replaced a part that an earlier spool in its folder needs.
- [2165](bug-2165-memory-when-a-site-is-lost.md): an intake node went over its memory when a site was lost.
- [2320](bug-2320-a-slow-leader-starves-a-sound-desk.md): while two desks have very slow disks, the third's writes are not saved.
- [2841](bug-2841-an-upload-after-an-outage.md): a 5 MB upload does not end within a scenario's time after an outage.
- [2480](bug-2480-a-name-that-changed-hands-under-level-2.md): a name that changed hands under level 1 or 2 keeps its conversations.
- [2540](bug-2540-two-old-disks-start-without-the-third.md): two old disks start without the third, which has later writes.
- [2541](bug-2541-a-desk-and-the-archives-at-once.md): a desk and the archives, lost at once, stop the cell.
- [2544](bug-2544-a-converted-disk-called-damaged.md): a converted disk was called damaged.
- [2546](bug-2546-a-restored-cell-waits-for-removed-nodes.md): a restored cell waited for nodes that had been removed.
- [2547](bug-2547-two-cells-stood-still.md): two runs of two cells stood still.
- [2762 and 2763](bug-2762-what-a-large-conversion-showed.md): a last desk that never caught up, and a count that ignored `incomplete`.
- [2594 and 2595](bug-2594-what-files-for-sources-left.md): an agreement that cannot be taken back, and an editor's file that starts again.
- [2630 and 2631](bug-2630-two-leaks-in-recovery.md): a renewal shows whose two gateways left the view, and an outage tells a reader's opening from a source's.
- [2801](bug-2801-a-sound-session-called-damaged.md): a node that had lost its shards called a sound session damaged.
- [K2](bug-K2-a-cut-document-counts-twice.md): a document that starts again still counts what had come before.
- [K3](bug-K3-a-restart-dropped-acknowledged-bytes.md): a restart behind `Accept` dropped bytes that it had acknowledged.
- [K4](bug-K4-a-purge-deletes-a-teams-tip.md): a purge deletes a tip that its administrator cannot see.
- [K8](bug-K8-a-lost-session-ended-well.md): a session that the service had lost ended in good order.
- [K11](bug-K11-a-sound-disk-told-of-no-loss.md): the salvage of a sound disk that was behind told of no loss.
- [K18](bug-K18-search-misses-while-catching-up.md): a new editor's search missed a note.
- [K19](bug-K19-connected-before-the-last-reply.md): a return says that it is connected before its last reply has come.
- [K20](bug-K20-new-conversation-keeps-old-readers.md): a conversation that was begun again kept the old one's readers.
- [K21](bug-K21-a-program-lists-what-is-closed.md): an editor's program lists what is deleted or closed to them.
- [K22](bug-K22-a-new-note-shows-as-no-key.md): a colleague's new note shows as `no_key`.
- [K23](bug-K23-silence-taken-for-fetched.md): a pipe took silence for "no more replies".
- [K25](bug-K25-half-a-batch-is-logged-as-done.md): half a batch is logged as done.
- [K26](bug-K26-an-export-is-logged-as-downloads.md): an export through the editors' program is logged as downloads.
- [K27](bug-K27-numbers-in-fours.md): a search misses an IBAN, and a short word with a footnote.
- [K28](bug-K28-repeated-reply-is-a-clash.md): a repeated reply is called a clash.
- [K29](bug-K29-a-declined-document-shows-on-one-device.md): a declined document showed only on the device that sent it.
- [K30](bug-K30-check-missed-the-clusters-port.md): `check` passed a file that used the cluster's port twice.
- [K31](bug-K31-status-succeeded-while-paused.md): `status` succeeded while the service was paused.
- [K34](bug-K34-searches-are-incomplete-with-no-fault.md): two searches call themselves incomplete with no fault.
- [K36](bug-K36-a-voided-conversation-is-taken-for-a-copy.md): a voided conversation from before level 5 is taken for a copy.
- [K37](bug-K37-a-converted-reply-shows-twice.md): with no history, a reply shows twice after the conversion.
- [K39](bug-K39-retiring-the-wrong-cell.md): the root retired a cell that still served.
- [K43](bug-K43-a-gateways-clock-was-blamed-on-the-source.md): a gateway's wrong clock was blamed on the source.
- [K47](bug-K47-unsigned-restriction.md): a restriction from before sealing did not bind its source.
- [K49](bug-K49-removed-account-kept-its-key.md): an account that was removed at a desk kept its key in the list.
- [K51](bug-K51-who-else-can-read-a-chosen-team.md): the safe and the enrolling administrator can read every conversation.
- [K52](bug-K52-an-invitation-takes-over-an-account.md): an administrator can take over an account.
- [K53](bug-K53-a-temporary-file-stays-in-the-archive.md): a temporary file stays in the archive's folder.
- [K54](bug-K54-restore-undoes-deletions.md): a restore undid deletions and restrictions.
- [K55](bug-K55-deleted-conversations-in-an-index.md): a deleted conversation stayed in an editor's index.
- [K58](bug-K58-a-codename-deep-in-a-document.md): a codename deep in a file, or in a Word document, went to the newsroom.
- [K65](bug-K65-a-document-passed-for-an-export.md): a source's document could pass for an export.
- [K66](bug-K66-an-earlier-backup-undoes-a-choice.md): a backup from before level 5 undoes a later choice.
- [K74](bug-K74-the-safe-could-be-shown-a-false-audience.md): the safe could be made to take a conversation from its readers.
- [K78](bug-K78-a-withheld-revocation.md): two gateways can hide a revocation for a day.
- [K81](bug-K81-a-liar-evicts-while-another-is-down.md): one lying authority can evict any node while another is down.
- [K85](bug-K85-a-lost-burst.md): after a lost burst, a reply could take over twenty round trips.
- [K86](bug-K86-a-burst-takes-the-whole-stock.md): a burst or an outage took every block that the intake could have asked with.
- [K88](bug-K88-a-slow-start-dropped-every-block.md): a restarted cell dropped every block if a relay had not answered in 3 s.
- [K89](bug-K89-the-grace-period.md): a quiet source waits up to 31 s before it hurries a refill.
- [K91](bug-K91-the-list-ran-out-with-no-sign-in.md): the key list ran out unless its administrator was signed in.
- [K92](bug-K92-entries-that-only-the-safe-opens.md): some entries can be opened only at the safe.
- [K94](bug-K94-a-desk-that-swallows-its-share.md): a desk that the last layer could not reach swallowed its share of the packets.
- [K95](bug-K95-a-silent-gateway.md): a silent gateway stayed in use, and paused uploads.
- [K104](bug-K104-live-keys-on-a-starved-host.md): a starved host dropped live keys, and did not recover.
- [K110](bug-K110-no-charter-while-an-authority-is-down.md): a service waited while one authority was down and two differed.
- [K114](bug-K114-a-strangers-cell.md): a stranger on the roster gave a service a cell that was always down.
- [K130](bug-K130-an-authority-and-a-relay.md): one authority and one relay could split the view.
- [K154](bug-K154-documents-promised-what-bugs-break.md): documents promised flatly what open bugs break.
- [K166](bug-K166-ports-picked-and-bound-later.md): tests picked a port, closed it, and bound it later.
- [K174](bug-K174-a-mark-took-any-failure.md): a marked test took any failure for its bug.
- [2741](bug-2741-a-million-misses-its-p99.md): `crowd-dozing` misses its p99 when a desk dies in the surge.
- [2781](bug-2781-gone-is-not-jammed.md): a reply to many who had just left held other replies back.
- [1456](bug-1456-a-log-that-was-put-back-passed-for-whole.md): archives that were put back passed for whole on a wrong `--died`.
- [2127](bug-2127-health-passed-now-and-then.md): With every archive slow, /healthz passed now and then.
- [2249](bug-2249-a-long-reply-with-no-script.md): with no script, a long reply opens at its end.
- [2250](bug-2250-a-greeting-hides-the-advice.md): a long greeting can hide the advice under it.
- [2923](bug-2923-a-rejected-connection-passed-for-a-stopped-authority.md): a restore took an authority that rejected its connection for stopped.
- [2943](bug-2943-a-first-message-under-an-unnoted-codename.md): A tab that closed before the codename was noted dropped the first message without a word.
- [2944](bug-2944-a-return-opens-at-the-last-reply.md): A return to several unread replies opened at the last.
- [2962](bug-2962-keys-offered-just-before-the-end.md): a session that ended in good order failed at its source, which had just taken new keys.
- [2981](bug-2981-a-replaced-cell-woke-and-confirmed.md): a replaced cell that woke with no archive in reach confirmed chat.
- [2982](bug-2982-going-back-withheld-everything.md): going back withheld every history and reply, though the log had every choice.
- [3001](bug-3001-a-replaced-desk-confirmed-by-its-own-folder.md): a replaced desk went on confirming while it reached any one archive.
- [3002](bug-3002-a-failed-disk-stops-the-log.md): One desk with a failed disk stopped the log, under a green /healthz.
- [3003](bug-3003-delete-markers-stall-the-log.md): Delete markers piled up, and their listing stopped the log each minute.
- [3004](bug-3004-one-failed-disk-stopped-all-chat.md): one failed disk stopped all chat, if the archives were slow.
- [3004](bug-3004-a-failed-disk-stops-chat.md): One desk with a failed disk stopped all chat, if the archives took a second.
- [3005](bug-3005-a-failed-disk-stops-receipts.md): One desk with a failed disk stopped receipts and deletions.
- [3006](bug-3006-the-log-never-catches-up.md): On a narrow link the log never caught up after an outage.
- [3007](bug-3007-a-restore-on-a-slow-link.md): A restore could not finish over 4 Mbit/s.
- [3008](bug-3008-a-repeated-deletion.md): A store that gives 404 for a repeated deletion failed /healthz.
- [3009](bug-3009-a-wrong-clock-and-the-archives.md): A wrong clock cut a desk from both archives.
- [3010](bug-3010-a-second-upgrade-never-served.md): After going back, a second upgrade never served.
- [3011](bug-3011-sweep-emptied-another-newsrooms-bucket.md): `sweep` emptied another newsroom's bucket.
- [3012](bug-3012-a-later-salvaged-disk-was-passed-over.md): `restore` passed over a salvaged disk that was ahead of the log.
- [3013](bug-3013-an-archive-that-came-back-passed-for-filled.md): An archive that came back passed for filled.
- [3014](bug-3014-a-later-backup-was-passed-over.md): `restore --stale` passed over a later backup.
- [3015](bug-3015-converted-backup-undid-a-voiding.md): a converted backup undid a voiding.
- [3016](bug-3016-cold-storage-was-called-lost.md): Documents in cold storage were called lost.
- [3017](bug-3017-restore-called-a-sound-document-lost.md): `restore` called a sound document lost, and marked an archive as filled.
- [3018](bug-3018-a-rehearsal-called-a-deleted-document-lost.md): A rehearsal called a deleted document lost.
- [3019](bug-3019-status-passed-an-emptied-archive.md): `status` succeeded though an archive had lost all that it had.
- [3020](bug-3020-a-foreign-object-failed-every-backup.md): Every backup failed, for something in the bucket that was not the newsroom's.
- [3021](bug-3021-two-clusters-left-no-cluster.md): The manual's "Two clusters" left no cluster.
- [3022](bug-3022-expired-marks-stopped-downloads.md): Downloads and receipts stopped after a provider's rule had run.
- [3023](bug-3023-the-converter-made-a-folder-for-root.md): The converter made the new mirror's folder for root, and `check` passed.
- [3024](bug-3024-a-desk-wrote-to-another-newsrooms-bucket.md): A desk wrote to another newsroom's bucket.
- [3025](bug-3025-earlier-program-sealed-to-the-safe.md): only the safe opened a tip that was typed in the earlier program.
- [3026](bug-3026-damage-read-by-another-cell-was-not-mended.md): Damage that a desk of another cell read was neither reported nor mended.
- [3027](bug-3027-a-return-gave-a-receipt-that-no-archive-backed.md): a return gave a receipt that no archive backed.
- [3028](bug-3028-a-repeated-restriction-got-a-204.md): a repeated restriction got a 204 while a restore could undo it.
- [3029](bug-3029-a-second-device-confirmed-no-history.md): a second device confirmed "no history" while the archives were down.
- [3030](bug-3030-a-greeting-passes-for-a-receipt.md): "The newsroom has your message" was shown when nothing had been sent.
- [3031](bug-3031-a-second-tab-destroys-the-codename.md): A second tab in the first minute destroyed the draft and the codename.
- [3032](bug-3032-add-documents-replaces.md): *Add documents* dropped those that were added before.
- [3033](bug-3033-a-moved-file-goes-empty.md): A file that was moved after it was chosen went as an empty one, with a receipt.
- [3034](bug-3034-end-returned-nil-for-a-message-that-never-arrived.md): `End` and `WaitSent` returned nil for a message that never arrived.
- [3035](bug-3035-a-closed-upload-was-cut-by-later-ones.md): an upload was cut after its client had closed, because others began.
- [3036](bug-3036-no-history-loses-an-offer.md): With no history, an editor's unfetched file was lost at a return, and nobody was told.
- [3037](bug-3037-an-unconfirmed-choice-is-dropped.md): An unconfirmed voiding or "no history" was dropped with no warning.
- [3038](bug-3038-a-stop-of-serve-showed-empty-uploads.md): a stop of `wick serve` showed its server empty uploads that ended cleanly.
- [3039](bug-3039-a-cut-socks-upload-looked-like-a-clean-end.md): through SOCKS5, an upload that was cut looked like a clean end.
- [3040](bug-3040-a-socks-client-that-gave-up-looked-like-an-empty-upload.md): a SOCKS5 client that gave up looked like an empty upload.
- [3041](bug-3041-a-failed-fetch-exits-0.md): A piped `/fetch` that failed exited with 0, and `/save` then gave an older file.
- [3042](bug-3042-a-killed-save-leaves-a-short-file.md): A kill during `/save` left a short file under the real name.
- [3049](bug-3049-a-leader-committed-its-own-removal.md): a short cut during `wick cluster remove` stopped the cell for good.
- [3050](bug-3050-a-full-disk-and-a-restart-stopped-the-cell.md): a nearly full disk, and then a restart of another desk, stopped the cell.
- [3051](bug-3051-dropping-a-dead-archive-stopped-the-cell.md): dropping a dead first archive by the manual stopped the cell.
- [3052](bug-3052-a-returned-desk-was-never-admitted.md): a desk that was lost with the archives was never let back in.
- [3054](bug-3054-held-up-file-stops-replies.md): A file that was held up stopped all its editor's writing in that conversation.
- [3055](bug-3055-program-stays-with-a-sick-desk.md): The editors' program stayed with a desk that had lost the archives.
- [3056](bug-3056-a-file-never-came-through-a-small-spool.md): an editor's file never started to come if the spool was small, or nearly full.
- [3057](bug-3057-a-download-outlives-its-conversation.md): A script never ended if its file's conversation was deleted.
- [3058](bug-3058-ports-that-take-turns.md): connections that took turns between two ports were cut, far below the limit.
- [3059](bug-3059-a-phone-hid-a-former-editors-reply.md): After an editor got a new laptop, a phone never showed that editor's replies.
- [3060](bug-3060-a-phone-called-part-of-a-history-whole.md): A phone got an empty history while the archives were down, and called it whole.
- [3061](bug-3061-a-phone-showed-another-order.md): A phone showed a reply under the wrong question.
- [3062](bug-3062-a-mistyped-codename-held-the-folder.md): A phone called the right codename wrong.
- [3063](bug-3063-a-phone-accused-an-honest-newsroom.md): A phone accused an honest newsroom of tampering.
- [3064](bug-3064-a-phone-called-a-resent-message-missing.md): A phone called a message missing for ever, though it was sent again.
- [3065](bug-3065-a-phone-could-not-name-its-readers.md): In a newsroom with a team, a phone could be left unable to send.
- [3066](bug-3066-a-phone-could-not-reconnect-after-a-full-disk.md): After a full disk, a phone's `reconnect` never worked.
- [3067](bug-3067-not-delivered-after-a-voiding.md): What editors could read was called "Not delivered" after a voiding.
- [3068](bug-3068-a-former-editors-file-was-not-named.md): A file from a replaced key was said not to be hidden.
- [3069](bug-3069-a-wait-is-blamed-on-the-quota.md): An ordinary wait was blamed on the newsroom's quota.
- [3070](bug-3070-a-held-message-cannot-be-cleared.md): A held-back message could be cleared only by sending it twice.
- [3071](bug-3071-the-whole-conversation-drops-the-draft.md): *Show the whole conversation* threw away the draft.
- [3072](bug-3072-a-deleted-file-hides-another.md): A deleted file kept an earlier one of its name from being fetched.
- [3073](bug-3073-five-faults-of-the-pages.md): Five smaller faults of the source's pages.
- [3074](bug-3074-next-unread-marks-an-unshown-tip.md): *Next unread*, pressed twice, marked a tip as read that was never shown.
- [3075](bug-3075-all-that-match-takes-unshown-tips.md): *All that match* showed an old count, and took tips that the page never showed.
- [3076](bug-3076-all-that-match-ticks-unticked-rows.md): Ticking *All that match* ticked again the rows that had been unticked.
- [3077](bug-3077-marking-as-read-swallows-a-note.md): Marking as read swallowed a later note or assignment.
- [3078](bug-3078-reply-to-many-calls-live-conversations-deleted.md): A reply to many called live conversations deleted, and never sent to them.
- [3079](bug-3079-reply-to-many-counts-a-void-source.md): A reply to many counted a source who had voided the codename as sent.
- [3080](bug-3080-file-on-its-way-is-called-gone.md): A file that was on its way was called gone, so it went twice, or after *Do not send it*.
- [3081](bug-3081-read-reply-is-called-not-seen.md): A reply that the source had read with `/show` was called "Not seen".
- [3082](bug-3082-not-seen-after-a-voiding-that-waited.md): A reply that the source had read was called "Not seen", after a voiding that waited.
- [3083](bug-3083-shown-reply-is-called-hidden.md): A reply that the source was shown was called "Hidden from the source".
- [3084](bug-3084-deleted-file-hides-a-document.md): Deleting an editor's file hid the source's document from *With documents*.
- [3085](bug-3085-note-alerts-nobody.md): A note alerted nobody once the assignee had been removed.
- [3086](bug-3086-search-says-nothing-of-set-aside.md): A search with a match in the inbox said nothing of those in *Set aside*.
- [3087](bug-3087-stopping-the-program-loses-drafts.md): Stopping the program lost drafts, and the page said that it had not.
- [3088](bug-3088-audit-lines-mislead.md): Three kinds of line in the audit log misled.
- [3089](bug-3089-export-with-an-age-file.md): A whole export was called unopened if an editor's file ended in `.age`.
- [3091](bug-3091-document-deleted-without-a-version.md): A document was deleted with no version.
- [3092](bug-3092-purge-takes-what-was-downloaded.md): A purge set aside a tip that an editor had read, downloaded and exported.
- [3093](bug-3093-stop-sending-needs-a-desk.md): *Stop sending* did not work while no desk answered.
- [3094](bug-3094-large-reply-to-many-is-lost.md): The text of a large reply to many was lost if the desk was away.
- [3095](bug-3095-smaller-faults-of-the-screens.md): Six smaller faults of the editors' screens.
- [3096](bug-3096-enter-sends-a-file-with-hidden-details.md): Enter sent a file with hidden details, though *Do not send it* was highlighted.
- [3097](bug-3097-an-interrupted-rehearsal-left-a-spool.md): An interrupted rehearsal left a readable spool.
- [3098](bug-3098-survey-counts-a-teams-conversation.md): A survey told an outsider when a team's conversation opened.
- [3099](bug-3099-markers-give-a-documents-size.md): A deleted document left its size and its date in delete markers.
- [3100](bug-3100-copies-of-wick-connect-drew-different-gateways.md): copies of `wick-connect` that first started together showed their address to more gateways.
- [3101](bug-3101-a-large-document-leaves-slowly.md): A large document took minutes to leave the archives.
- [3201](bug-3201-a-hole-after-a-failed-sync.md): after a failed sync a desk served on a log with a hole, and the next reboot found it damaged.
- [3202](bug-3202-a-sent-spool-loses-its-name.md): a power cut just after a desk was sent the spool left it unable to serve again.
- [3203](bug-3203-two-histories-after-a-second-cut.md): a second power cut stopped all three desks with a false "Two histories".
- [3204](bug-3204-a-folder-archive-that-hangs.md): one folder archive whose disk hung stopped all chat.
- [3205](bug-3205-damage-beneath-the-cache.md): damage on the disk was not found while the kernel had the pages.
- [3221](bug-3221-export-with-a-large-file-never-works.md): A conversation with a large file from an editor could never be exported.
- [3222](bug-3222-editors-file-is-cut-while-it-moves.md): The download of an editor's file was cut after two minutes, while its bytes were coming.
- [3223](bug-3223-a-constant-script-left-before-its-fetch.md): With constant pacing, a script's `/fetch` of an older file exited 0 without it.
- [3224](bug-3224-a-script-voided-though-its-document-failed.md): A script's `/void` went through though its document had not arrived.
- [3225](bug-3225-narrowing-undoes-a-widening.md): Narrowing a conversation's editors with no version undid a colleague's later widening.
- [3226](bug-3226-search-finds-other-amounts.md): A search for an amount found other amounts.
- [3227](bug-3227-a-fetched-file-was-never-called-fetched.md): Editors were never told that a source had their file, if the last acknowledgement was lost and the session replaced.
- [3241](bug-3241-status-called-a-waiting-cell-serving.md): `status` called a restored cell "serving" while it served nobody.
- [3242](bug-3242-restore-left-roots-files.md): a plain service never served after `wick cluster restore`.
- [3243](bug-3243-backup-on-a-disk-that-ignores-case.md): a backup that had been on an exFAT disk did not restore its documents.
- [3244](bug-3244-failed-restore-outranked-its-rerun.md): a restore that had failed outranked its rerun.
- [3245](bug-3245-restore-blocked-by-a-dead-archive.md): the manual's restore could not begin on a clean machine while an archive was down.
- [3246](bug-3246-killed-restore-kept-the-cell-down.md): a restore that was killed on one desk kept the cell down.
- [3247](bug-3247-replaced-archive-missed-a-cell.md): a replaced archive got nothing of a second cell's, and every check passed.
- [3248](bug-3248-backup-dropped-a-lost-cells-documents.md): the next backup deleted a lost cell's last copy of its documents.
- [3261](bug-3261-a-bucket-that-went-back-with-the-disks.md): disks that have all gone back pass a cold start, if the only bucket that answers went back with them.
- [3271](bug-3271-an-archive-taken-out-of-the-file-got-no-claim.md): an archive that was taken out of the desk's file got no claim, and nobody was asked.
- [3281](bug-3281-minio-hides-its-markers.md): On MinIO with versioning suspended, a deleted part kept its old version, and `check` passed.
- [3301](bug-3301-a-moved-file-loses-the-message.md): In the program's page, a file that was moved after it was chosen lost the message.
- [3302](bug-3302-another-tab-displaces-a-document.md): In the program's page, a second tab dropped the first tab's document without a word.
- [3304](bug-3304-a-start-held-up-every-step.md): a desk's start held up every step while it waited for a commit.
- [3311](bug-3311-an-export-says-nothing-of-a-restore.md): an export's transcript said nothing of a restore that had cut its conversation off.
- [3312](bug-3312-an-amount-with-spaces-is-found-by-a-part.md): an amount that is grouped with plain spaces is found by some of its groups.
- [3321](bug-3321-an-unmounted-disk-and-an-old-one-share-a-term.md): after a start beside an unmounted disk, two leaders can share a term.
- [3322](bug-3322-a-node-that-was-sent-the-spool-waited-for-a-write.md): a node that had been sent the spool waited for another's write.
- [3361](bug-3361-a-refused-password-was-blamed-on-the-network.md): an HTTP proxy that refused a password with 401 was said not to get through to the network.
- [3371](bug-3371-a-pause-that-no-clock-shows.md): desks that are paused with all their clocks confirm until they next hear the authorities.
- [3372](bug-3372-a-forced-restore-and-a-short-stall.md): a forced restore could end while the cell stood still for less than a break.
- [3401](bug-3401-a-new-folder-passes-for-the-old.md): a restore asked for no word, though the old desk's folder got no claim.
- [3402](bug-3402-suspended-desks-see-no-break.md): desks that were suspended saw no break, and confirmed after a restore.
- [3403](bug-3403-proceed-outlives-a-restore.md): a true `wick cluster proceed` cleared the lease again after a later restore.
- [3404](bug-3404-an-archive-that-knows-nothing-vouches.md): an archive that knew nothing passed for a cold start's witness.
- [3441](bug-3441-a-rehearsal-deleted-its-backup.md): A rehearsal deleted the backup that it was given.
- [K6](bug-K6-a-service-had-no-archive-by-default.md): by default, a service served on a snapshot and did not know.
- [K14](bug-K14-an-old-disk-started-with-no-archive.md): an old disk started without the nodes that had joined since.
- [K17](bug-K17-no-spare-key.md): a masthead was signed with one key for documents.
- [K27](bug-K27-a-silent-e-is-taken-for-a-plural.md): without quotes `cares` found "car", and *All that match* acted on such matches.
- [K139](bug-K139-a-reply-that-timed-out-had-no-line.md): a reply whose request timed out had a line in the audit log only if it was saved.
- [K147](bug-K147-a-distant-link-was-called-slow.md): a fast link that was distant, and used BBR, was called too slow.
- [U1](bug-U1-a-cell-confirmed-after-it-was-called-silent.md): a cell went on confirming after the authorities had called it silent.
- [U2](bug-U2-proceed-left-no-note.md): after `proceed`, one old disk lost confirmed writes.
- [U3](bug-U3-a-unix-socket-has-no-reset.md): a server on a Unix socket took a cut upload for a clean end.
- [U4](bug-U4-a-log-is-called-a-backup.md): after a restore from the log, both ends read "from a backup".
- [U8](bug-U8-two-seconds-were-not-always-true.md): The manual promised two seconds, and 2.17 were lost when a leader died first.
- [3422](bug-3422-an-earlier-program-calls-a-waiting-document-cut.md): an earlier program calls a document that awaits its receipt cut.
- [3381](bug-3381-scrolled-back-from-the-button.md): a phone's page scrolled back from its button after a screen that had a way back.
- [3421](bug-3421-firefox-cuts-a-grown-file.md): Firefox sent a file that had grown cut short, with a receipt.
- [3423](bug-3423-firefox-sends-unchecked-bytes.md): Firefox sent bytes that the review had never seen.
- [3424](bug-3424-purge-without-the-archives.md): a purge was answered as done for deletions that no archive had.
- [3425](bug-3425-repeated-hand-over.md): a repeated hand-over was answered as done while an archive was down.
- [3426](bug-3426-second-tab-during-a-review.md): a second tab destroyed a message that was under review.
- [3442](bug-3442-the-recipe-restored-the-mistake.md): The recipe for two clusters restored the mistake.
- [3443](bug-3443-an-unread-part-was-called-lost.md): A restore called a part lost that its archive only failed on.
- [3444](bug-3444-a-rotten-mark-passed-for-ours.md): A neighbour's bucket with a rotten mark was taken over.
- [3445](bug-3445-an-old-copy-under-the-mount-point.md): An unmounted folder passed if an old copy lay under the mount point.
- [3446](bug-3446-a-rotten-mark-was-not-mended.md): One rotten mark of two was not mended.
- [3447](bug-3447-a-backup-made-the-mirror-for-root.md): A backup made a new mirror's folder for root.
- [3448](bug-3448-the-converter-waited-in-silence.md): The converter waited 80 s for each silent archive.
- [3461](bug-3461-search-misses-numbers-with-dots.md): A search no longer found numbers that are written with dots.
- [3462](bug-3462-all-that-match-swallows-a-note.md): *All that match* swallowed a later note, and replied in spite of it.
- [3463](bug-3463-ended-sign-in-works-with-no-desk.md): A removed editor's sign-in worked again at her program while no desk answered.
- [3464](bug-3464-reply-to-many-ignores-a-change.md): On a slow link a reply to many went to a conversation that had changed.
- [3465](bug-3465-shown-message-stays-unread.md): A message that was shown stayed unread if its receipt failed once.
- [3466](bug-3466-hidden-tab-marks-a-tip-as-read.md): A hidden tab marked a tip as read.
- [3467](bug-3467-all-that-match-marks-a-rescued-tip.md): *All that match* marked as read a tip that it had neither shown nor counted.
- [3481](bug-3481-a-second-going-back-undeletes.md): a second going back undid deletions and voidings that nobody named.
- [3482](bug-3482-going-back-revives-a-session.md): going back revived a session that was replaced, and showed it a withheld reply.
- [3483](bug-3483-a-slow-link-restarts-a-desk.md): a desk on a slow link is sent many times what it lacks, and restarts.
- [3501](bug-3501-a-dead-mount-holds-up-a-desk.md): a folder archive whose mount is dead holds up chat, and the desk can neither stop nor start.
- [3502](bug-3502-damage-in-a-log-that-is-not-cached.md): damage in the log's files is not found while the kernel does not cache that block.
- [3503](bug-3503-a-start-beside-a-frozen-folder.md): a desk that started while a folder archive took no writes froze altogether.
- [3504](bug-3504-a-moved-database-was-not-overwritten.md): the database that a lone desk had moved off a bad sector was not overwritten.
- [3521](bug-3521-reconnect-on-a-full-disk.md): One `reconnect` on a full disk, after a session had ended, and it never worked again.
- [3522](bug-3522-voiding-made-the-lost-saved.md): After a voiding elsewhere, a phone called `saved` a message that it knew to be lost.
- [3523](bug-3523-phone-not-told-of-a-voiding.md): A phone was never told that its codename is void.
- [3524](bug-3524-phone-silent-on-a-lost-file.md): A phone did not say that an editor's file is lost.
- [3541](bug-3541-a-restore-goes-by-the-last-snapshot.md): a restore knows the cell's archives only as of the log's last snapshot.
- [3542](bug-3542-a-running-proceed-outlives-a-restore.md): a `proceed` that is still running vouches for a cell that has been replaced meanwhile.
- [3543](bug-3543-a-forced-restore-with-no-authority.md): a forced restore that could not reach the authorities waited only 4.5 s.
- [3544](bug-3544-one-of-two-folders-vouches.md): with two folders, the one that went back with the machine vouches while the other is unmounted.
- [3545](bug-3545-a-folder-that-is-away-is-forgotten.md): a folder that is away when the desk starts drops out of the record, so its copy passes for it.
- [3546](bug-3546-an-emptied-bucket-clears-the-lease.md): an emptied bucket clears a replaced desk's lease.
- [3547](bug-3547-proceed-cannot-be-run-again.md): once a desk has started, `proceed` cannot clear its lease.
- [3548](bug-3548-proceed-comes-before-the-desks-wait.md): `proceed` says that no node waits while the desks are still starting.
- [3551](bug-3551-a-stop-that-waits-is-dropped.md): a reply to many goes after its editor was told that it would stop.
- [3552](bug-3552-a-second-tab-chooses-a-held-back-file-again.md): a second tab chooses again a file that the source had held back.
- [3561](bug-3561-going-back-deletes-a-tip.md): going back deleted a tip that nobody had deleted.
- [3562](bug-3562-a-deleted-document-comes-back.md): going back too far and then less far brought a deleted document back.
- [3563](bug-3563-going-back-lets-a-reader-in.md): going back let in an editor whom the backup shuts out.
- [3564](bug-3564-restore-without-a-failed-folder.md): `restore --without` cannot leave out a folder whose disk has failed.
- [3565](bug-3565-going-back-deletes-a-resent-document.md): going back deleted a whole document because its source had sent it again.
- [3571](bug-3571-the-control-of-alone-failed-by-chance.md): a control of the attack `alone` failed by chance.
- [3581](bug-3581-the-advice-of-going-back-lifts-a-restriction.md): the advice of a refused going back lifts a restriction that the log still has.
- [1981](bug-1981-aid-lost-with-no-notice.md): a desk that lost its sessions with no notice dropped their first aid.
- [2422](bug-2422-bystanders-of-an-outage.md): when a dead layer came back, the authorities evicted sound gateways.
- [2503](bug-2503-a-restart-with-no-archive-stopped-the-cell.md): with no archive, a restart stopped a cell that had one node down.
- [2901](bug-2901-a-starved-desk-called-a-cell-silent.md): short of processors, a desk took a sound cell for silent.
- [2961](bug-2961-shelves-that-went-back.md): after a takeover onto shelves that had gone back, replies waited over 100 s.
- [3043](bug-3043-three-uploads-stop-the-cell.md): on narrow links, three uploads stopped all chat for minutes.
- [3044](bug-3044-work-that-waits-had-no-bound.md): after two surges, starved desks delivered next to nothing for 40 s with no new load.
- [3045](bug-3045-a-leader-on-a-narrow-link.md): a leader on a narrow link stopped the cell, and could not pass the lead.
- [3046](bug-3046-a-starved-desk-kept-its-sessions.md): a desk that was short of processors kept its sessions, and made newcomers work for 100 s.
- [3047](bug-3047-pushing-back-outlasted-a-slow-spell.md): pushing back went on for most of a minute after a slow spell, on idle processors.
- [3048](bug-3048-one-conversation-was-never-pushed-back.md): a flood of replies to one conversation was never pushed back.
- [3053](bug-3053-a-late-shelf.md): a hand-over lost a whole stock if the shelf's copy was late.
- [3262](bug-3262-a-leader-committed-its-own-removal.md): a leader committed its own removal, and a cell of two stopped for good.
- [3282](bug-3282-an-archive-loses-the-logs-earlier-objects.md): if an archive loses the log's earlier objects, `/healthz` passes for up to a minute.
- [3621](bug-3621-a-restore-from-archives-that-the-cell-has-left.md): a restore from archives that the cell has all left does not fence it.
- [3641](bug-3641-a-queued-segment-was-copied.md): a segment that was only queued was sent again, up to 30 times, on the same link.
- [3642](bug-3642-a-full-link-delays-the-log.md): while uploads fill a narrow link, the archives' log is often late.
- [3661](bug-3661-a-saved-reply-could-be-refused.md): a reply that was saved could be refused as busy.
- [3662](bug-3662-the-lead-goes-round-in-a-full-cell.md): while every desk is overloaded, the lead goes round.
- [3663](bug-3663-other-calls-have-no-cap.md): calls other than replies are bounded only by their deadlines.
- [3681](bug-3681-a-desk-that-almost-copes-stays.md): a desk that is only a little short of processors can keep its sessions for up to a minute.
- [3701](bug-3701-a-late-audit-line-dies-with-its-desk.md): the audit line of a reply that was cut short is lost if its desk stops first.
- [3742](bug-3742-a-snapshot-ahead-of-its-copy.md): a source could be shown a whole stock that no other desk had yet.
- [K90](bug-K90-a-loss-shown-late.md): a source did nothing if the view was late to show that the cell had lost its blocks.
- [K93](bug-K93-a-hung-desk-in-a-busy-cell.md): in a busy cell, a desk that hung but answered its peers kept its sessions for 20 s.
- [K105](bug-K105-replies-refused-by-idle-desks.md): on a starved host one reply in 100 waited over 20 s, most of it refused.
- [K138](bug-K138-a-reply-got-dearer-as-a-flood-went-on.md): at three times its capacity a cell delivered two thirds of its peak, and a reply got dearer as the flood went on.
- [U9](bug-U9-desks-kept-taking-each-other-for-dead.md): desks kept taking each other for slow or dead, five minutes after the last fault.
- [3741](bug-3741-no-view-shows-the-lost-blocks.md): a quiet source's reply waits for minutes if no view shows that its blocks were lost.
- [3781](bug-3781-proceed-refuses-under-a-new-leader.md): `proceed` refuses when a listed desk is lost and a leader is elected afterwards.
- [3782](bug-3782-an-earlier-releases-leader-is-never-admitted.md): in a rolling upgrade, an earlier release's leader that crashes is never admitted again.
- [3783](bug-3783-an-upgrade-waits-for-an-earlier-releases-leader.md): in a rolling upgrade, the cell waits for an earlier release's leader that has died.
- [3784](bug-3784-an-order-fails-in-an-election.md): `wick cluster add` and `remove` fail if an election drops their write.
- [3801](bug-3801-a-withdrawn-desk-never-came-back.md): a desk that was a little slower or farther than the others never came back once it had withdrawn.
- [3802](bug-3802-uploads-crawled-after-a-stall.md): after one stall, uploads crawled for as long as commits stayed slow.
- [3821](bug-3821-a-new-editors-program-at-an-old-desk.md): a new editors' program is refused now and then by a desk of 84cdfc99.
- [3841](bug-3841-dropping-an-archive-starts-old-disks.md): Dropping an archive that was down let old disks serve.
- [3842](bug-3842-a-dead-archive-uses-up-a-quick-restart.md): Beside a dead archive, a quick restart had 15 s, and not 20.
- [3843](bug-3843-two-desks-crash-beside-a-dead-archive.md): With an archive down, two desks that crash together wait for an operator, though the third runs.
- [3844](bug-3844-a-forced-restore-fits-into-a-short-break.md): A restore that does not wait 30 s fits into a short break, or into the life of an operator's word.
- [3861](bug-3861-a-steps-page-too-crowded-to-seal.md): a page that one step had filled with tiny messages could be too large to seal.
- [3862](bug-3862-a-late-line-in-another-bundle.md): a reply can show twice in the audit log, once its lines have lost their time.
- [3881](bug-3881-a-row-sought-for-ever.md): desks looked for a lost row for ever, even after its blocks had expired.
- [3882](bug-3882-a-needless-packet-for-the-heir.md): an owner that lost its shard sent the heir shelved blocks, and could so cost it the rest.
- [3883](bug-3883-an-empty-supply-ended-the-wait.md): a supply that brought no block ended the wait for a late row.
- [3884](bug-3884-a-late-row-in-an-old-view.md): a late row was judged by an old view, and lost its newest blocks.
- [3901](bug-3901-dropping-an-archive-ends-a-running-cells-wait.md): Dropping a dead archive in a running cell lets replaced desks confirm writes.
- [3902](bug-3902-an-old-leader-admits-no-upgraded-desk.md): In an upgrade, an old leader never admits an upgraded desk that is on the list.
- [3903](bug-3903-proceed-fails-after-a-mixed-cold-start.md): After a cold start of desks of two releases, `proceed` fails.
- [3904](bug-3904-whole-passes-before-an-old-desk-is-listed.md): `whole` passes while a desk that went back to 84cdfc99 is still off the list.
- [3911](bug-3911-a-second-starved-leader.md): a starved leader keeps the lead for a minute, if the one before it was starved too.
- [3912](bug-3912-a-far-desk-gets-no-shards.md): a sound desk that is far from the others is never given shards again.
- [3913](bug-3913-uploads-on-slow-disks-and-narrow-links.md): on narrow links with slow disks, uploads hold chat up twice as long as they need.
