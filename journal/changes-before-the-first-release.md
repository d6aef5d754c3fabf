# Changes before the first release

The changelog's entries as they stood at b2a2f602, one for each fix, newest first within each part. [CHANGELOG.md](../CHANGELOG.md) keeps what a user would notice, and every upgrade step.

### For sources

- A choice of no history is confirmed only once no restore could undo it. In Go, `WithholdHistory` waits for that, and `BeginWithholding` does not.
- Replies and openings stay quick through a loss that the authorities have yet to measure, and a relay or gateway that drops most packets leaves the view within a minute.
- A source whose gateways have all left the network file is told so, and how to go on (`wick.ErrGatewaysGone`).
- The pages say less before the first message, with the rest one tap away, and each button fits a phone's screen. A new reply opens at its start, or is announced. The line that says who reads now begins "Encrypted for", in the terminal too.
- A document goes on from where it stopped, even after its session has ended. Editors see it as `unfinished` and `paused` meanwhile, and see one that was `declined`.
- What waited on one device is held back if you may have sent it from another. Every device shows the newsroom's order, and can cancel a document that has failed.
- With no history, a device is told when another has sent or fetched something.
- "Connected", and a script's exit code 0, rest on the newsroom's word that no reply is waiting. **Upgrade:** a script that gives `/erase` before that exits with 3; accept that code, or give `/reconnect` first.
- A conversation takes any number of runs of a script. In a terminal that does not mark pastes, a paste's control characters are kept, and it waits for your Enter.
- A browser that loses its storage no longer loses a reply that it had yet to show. The newsroom therefore learns that a source uses the page, and when a reply is first in sight.
- A codename is found in an office document, or another compressed file, inside a tar archive.
- A source's codename is looked for in all of a text file, and in office documents and archives. The page for browsers asks before a return, as the program does.
- After a restore, a source is not shown as connected, and `Status.Heard` is zero, until the restored cell has answered. A source's commit takes two syncs, so that damage after a power cut is reported.
- A reconnection fetches the history that an outage had left out.
- A burst of replies that is lost with a site or with the gateways no longer takes all of a quiet source's reply blocks, and a stock lasts longer through an outage.
- A source leaves a silent gateway within 35 s, and its upload goes on by the other after 2 s.
- A script's `/show` waits for the replies. Its `/void` fails, and asks for nothing, if the session has ended or a hidden reply would be erased unprinted. **Upgrade:** a script that voids should give `/reconnect` and `/show` first.
- `--no-history` no longer keeps an ended session from reconnecting.
- In a terminal that marks pastes, a paste is sent as it is, and an answer, or any command but `/send` and `/bundle`, needs your own Enter. The rest of a paste is dropped when the program ends, and is not left for the shell.
- A source is told that what could not be saved may still go, and that the wrong clock may be the network's.
- A codename's hyphens no longer count. Erasing outlasts a power cut, leaves no copy of a document, and leaves your own link to the folder.
- Files on FAT and exFAT sticks, and the top folder of an ext4 one, can be sent. The page keeps a name's quotation marks, and holds a document to the team that you ticked.
- A waiting document is no longer given up for the same bytes under another name.
- A source of a retired cell is told that its conversation is gone, and can return to one that still runs. A script's `/void` voids nothing if a message that it gave was not delivered.
- The notice of a gap in the history stays until a return has filled it. A folder that another copy has taken is no longer called a full disk.
- In a newsroom that [seals messages](../docs/source.md), its servers cannot read what you write or the names of your documents, and cannot answer as an editor. You are told of anything that is forged, repeated, moved or left out. If it does not seal them, a line under the conversation says so.
- [Many files, or a folder](../docs/source.md), go as one bundle under neutral names, with one review and one receipt. A script's `/send` still sends each file that it names apart.
- A document may be up to 16 GB. Its review says how long it will take, and what a long upload gives away.
- You can choose a team or one journalist, if the newsroom offers that. The terminal has `/to` and `/show`.
  The choice is made once, for all your devices. The page ticks nothing for you, and `/to` refuses a name that could mean two teams.
  **Where there are teams, begin each run of a script with `/to`** (`/to 0` for all editors): a device that reconnects, and finds nothing of yours, sends nothing until it is told.
- A voiding that follows a deletion outlasts a restore. It is confirmed only by an upgraded desk.
- In the terminal, a line that begins with an invisible mark is sent, `/cancel` stops only the document that it names, and a path in your home folder is held back whatever touches it.
- A script fails if it cannot write its output, or a voiding leaves lines unsent. Its `/quit`, and a run that returns by codename, wait for the replies.
  **A script's `/void` waits for its documents and replies, and otherwise voids nothing:** first `/cancel` what is not to go. **An empty line no longer answers a question:** write `no`.
- A conversation that you begin again after a deletion does not keep the old one's readers.
- A document that you were told would be sealed is refused if the newsroom has stopped sealing. In Go, that is `Conversation.UploadSealed`.
- A slow device that is asked for a proof of work asks again as it works, and so gets in as soon as the price has fallen.
- A reconnection asks the newsroom what it has. What was on its way goes on by itself, once, and what was lost waits for *Send it again* or `/resend`. A deleted document never comes again, and you are told of its deletion at once.
- A voiding, or a withheld history, also holds for an earlier conversation of the codename that a restore brings back. In Go, a `newsroom.Archive` needs the method `Numbers`.
- Every device is told of a restore, and of its day. You are told when the newsroom has not heard of a cancellation, and how a voiding ended that you had stopped waiting for.
- Reconnecting no longer begins a conversation again. If the newsroom has none you are told, and the next thing that you send begins one, unless the codename is void.
- In Go, `lanternpost.Secret.ID` is no longer the ID that editors see: **call `Conversation.ID` once `WaitReady` has returned.** `Conversation.Reconnect` and `BeginAgain` replace `HandOver`, `Tally` and `Count`, and `Irreplaceable` now says only whether.
  A session that fails before its hello is answered also gives `lanternpost.ErrNotTaken`. After a folder's conversion, call `Conversation.Resend` for what was still on its way.
  `Open` with no `Return` takes up the secret's conversation if it has one, and waits for every cell to say. **Upgrade:** set `Config.Fresh` for a secret that has just been drawn, or a cell that is down holds it up. **Begin with `source.Entrance.Draw`:** a codename that you supply is first looked for in every cell.
  New in package `wick` are `Config.Replace`, `Config.Shard`, `Config.CellOrder` and `WriteRecords`.
- A message or a text file that gives your codename away is held back. So is a file's path that is dragged into the terminal without `/send`. Text that is not UTF-8 is refused. You are asked about a message with invisible marks.
  **A script's are now taken out: give it `--invisible keep` to send them as before.**
- A piped `lanternpost chat` prints the replies that were waiting before it exits 0 (`wick.Status.CaughtUp`). [The dialogue](../docs/source.md) is documented.
- Choices of safety survive a change of screen or language. A double click approves one thing, a tab of an erased conversation can do nothing in the next, and Back goes back a step. A proposed name keeps only a known extension.
- With `--web`, you are told when a gateway's certificate is out of date or not trusted (`wick.ErrCertificateDate`, `wick.ErrCertificate`).
- A codename, a link and a dragged file's path are read however they were pasted. A proxy has two minutes to connect.
- Authors are found in old Office files, RTF, web pages and sound, and invisible marks in office documents and UTF-16.
- Documents can be sealed to age's post-quantum and hardware keys. Every TOML file may begin with a byte-order mark, and a stray no-break space or curly quote in one is named.
- Send documents to a newsroom and talk with its editors, from `lanternpost` or from a link in a browser, with nothing installed.
- A codename brings a conversation back on any computer, whichever other cells go down or are cut off meanwhile (`wick.Status.NextCell`). It can be voided, or set to bring back no history.
- Documents are sealed on your computer to the newsroom's own keys, if it has published any. You are warned of metadata that names you,
  and get a receipt for each document.
- A reply that was held up by an outage or a jam, or by several together, follows within [a stated bound](../docs/resumption.md). Some [known stalls](../docs/known-issues.md) last minutes or hours.
- If a restore from a backup has lost anything of yours, even a document that was received in full, you are told. If it has lost the whole session, a quiet source no longer waits up to an hour to hear so.
- When every desk of a cell has stopped or lost power, it keeps its reply blocks if the first layer of relays shows that no disk was put back. That begins three key lifetimes after those relays and the desks are upgraded.
  Otherwise sources bring new blocks, and learn at once of disks that were put back by hand. No block opens twice, though a first-layer relay that lies can have one sent twice.
- With two relays in each layer, replies take all eight paths, where they took two.
- A burst of replies that is lost no longer leaves the next waiting for minutes. An upload at constant pacing no longer stalls when the network reports a very high loss.
- A reply follows within seconds of an outage of the relays alone that no authority noticed, where it could wait for minutes. A desk sends 2 to 16 packets a second to itself while its replies go unanswered.
- The screens always show what is still unsent, and a browser asks before its tab is closed. The first screen fits a phone.
- Nothing is dialled before there is a codename, and a conversation that began through a proxy never goes without one.
- With constant pacing, the connections outlast a session that is refused, moved or ended (`wick.Links`).
- Constant pacing has no beat for pings to find, at the cost of a quarter of a second each way. Its way down needs the gateways to be upgraded too. Its links outlast a save that fails, and its page shows the older replies only when asked.
- Over a connection that sends less than about 3 Mbit/s, nothing goes to the newsroom until you agree. A script agrees with `--slow-link` (`wick.Config.SlowLink`). One that is stopped is told if what it gave is kept. Until you agree, constant pacing fetches no padding.
- Documents go at about 5 MB a minute, and replies are capped, so that a newsroom cannot fill your connection to find it. Long runs of packets go in small pieces, both ways. *Send documents faster* (`wick.Fast`) lifts both.
- A line that a terminal has cut is not sent, wherever the output goes. A mistake is then told on the terminal, and does not end the program. Another tab cannot change the message that waits for a document. Voiding warns of what has not arrived. A script's lines wait until its link has been judged.
- A cell that is slow for a moment no longer has you told that the newsroom is full.
- If your conversation's cell was retired while you were away, you are told.
- A slow phone opens in about 15 s. The page needs the link to unlock, and has no constant pacing; the program has.
- A codename is not called unknown while its first tip is being filed or a desk is starting, nor taken because of a beginning that you gave up, a deletion or a crash. A desk's wrong clock keeps no return out.
- Cancelling a document also deletes what was sent of it before a reconnection. A desk from before this change keeps that, and shows a damaged document with no name.
- Voiding waits up to a minute for the newsroom to hear that your documents are cancelled. An interrupted document counts towards the 16 GiB only as far as it arrived.
- A document can be cancelled while a reconnection runs, and a pipe waits until the newsroom has heard of a cancellation. A reconnection no longer drops a second sending of a document.
- Cancelling a document that a given-up reconnection had begun to send says that the newsroom may have it. One that was cut off and went again is not also listed as not delivered.
- A message that never arrived is not taken for an old one of the same words. What you have sent again, or the newsroom has got back, is no longer called missing. A document that your device knew to have arrived, and that was deleted, keeps its name there, and does not go again.
- The terminal takes only a no or an empty line for a no: a pipe that gives other words fails. A reply that comes while you decide on voiding is shown first.
- A return that you give up loses no reply. One that a crash cut short brings, at the next try, the replies that came meanwhile. If part of your history is lost or unavailable at the newsroom, you are told.
- With no history, a reconnection that is stopped, crashes or finds the disk full keeps the replies that it had taken, and after a restore nothing is shown as saved that may be lost (`wick.Status.Forgotten`).
- With no history, a reply that comes again after a reconnection or a restore shows once, and two of the same words stay two, however often you have reconnected since.
- The terminal keeps tabs and the breaks of lines and pages in a paste (so Ctrl-K and Ctrl-L no longer edit), and refuses a line that it would have cut. A file that changes after its check is refused, and so is one that would leave the folder no room to work. A folder that has no room to open offers to drop its documents.
- What could not be saved, as in a browser whose storage is full, is not sent by a later reconnection.
- Damage to the last thing that a folder saved is reported. A session's folder is version 2; version 1 is still read.
- Voiding waits for your messages. *Do not send it* stops a document that is being copied. The exit code is 0 only if all has arrived.
- `lanternpost erase` locks a program that is running, and so do another copy's changes to the folder. While one copy is connecting, another is refused the folder.
- What the newsroom has lost stays on the screen until it is itself sent again. A document goes again after a reconnection, though another name has the same bytes.
- `chat --constant` holds for a conversation that is already in the folder. A return with no proxy asks first, so a script must answer `yes` or give `--proxy none`.
- On Windows and macOS a gateway's certificate is checked against roots that the program carries, since the system's check could go round a proxy.
- The screens are in English, Spanish, French and Arabic.
- Connect through Tor or another proxy, or by WebSocket inside ordinary HTTPS.

### For editors

- Ctrl+Shift+Enter sends a reply and opens the next unread conversation. A send shows that it is under way, and goes on if you leave its page.
- The editors' program has [saved replies, and one reply to many](../docs/editor.md). News of keys can be acknowledged.
- A colleague's note or assignment marks a conversation unread for whoever it concerns, so the API's `unread` can be 1 with nothing new from the source.
- A conversation whose source keeps writing can be marked as spam, and *All that match* has a count under a search.
- **In a sealed newsroom, a note or a restriction gets a 409 until the source has sent a message or a document,** and no choice of team lifts a restriction. **To upgrade:** a script waits for that entry. If an earlier restriction keeps out the team that its source then chooses, an administrator hands it over.
- **A restriction names accounts.** A new laptop writes at once, and sources seal to it. Programs share by themselves what a reader lacks, and the safe changes readers only with `--hand-over`. **To upgrade:** replace `lanternpost-editor` everywhere, and have the enrolling administrator sign in, which publishes the new key list.
- A `PATCH` that sets `editors` is one commit, and gives them every earlier key. The audit log tells sharing, and the safe's answer, from restricting.
- A reply whose writer's key has gone is marked as hidden from the source (`hidden`). The pages say why a row has no text, and that a restriction has dropped the assignee.
- A reply that a browser has shown is *Delivered* (`handed`), since it may be on no disk. One that was on its way when the session ended is *Not confirmed* (`unknown`). **To upgrade:** a script that waits for `saved` should take `handed` too, and one that looks for `failed` should look for `unknown` too.
- **A purge and *All that match* no longer delete a conversation that has anything from its source.** They move it to the new view *Set aside*, and a return brings it back. A script that must destroy those deletes each from `view=aside`. A purge's answer has `aside` in place of `spared`.
- **A `PATCH` with no version gets a 428 if it could undo another change,** as when it takes off a label or replaces an assignee. Have scripts read the conversation, and add `?version=`.
- A search finds a long number however it is grouped, and a Latin word after "ー". An editor's program rewrites its index for that at its first start.
- Labels and assignments are saved without leaving the page, so neither drops the other.
- A desk that is cut off from the mix network calls its lists incomplete.
- *All that match* spares the page's rows that have no tick, and says what it spared and why.
- A page marks nothing as read if later notes and replies have pushed an unread message off it.
- With over 100 unread messages, the last page marks none as read and cannot delete them. It links to where they begin.
- After a restore, a recent reply that the returning device already has shows as saved, and not as failed.
- The editors' program catches up over a slow link, runs on a crowded disk, and clears what is deleted from its index at once. It says why it has no view, as for a wrong clock: `WatchCard` now calls `OnTrouble`.
- The enrolling program renews the key list with no sign-in, once the desks are upgraded.
- A source's choice of team no longer opens notes that were restricted. This holds once every desk is upgraded.
- A removed editor's key leaves the list even if a third person has taken the name.
- `lanternpost-editor open` does not take a downloaded document for an export.
- Sealing what is stored no longer damages a conversation's records of restrictions and withheld replies.
- Neither the safe nor an editors' program signs or files an audience from a history that it has only in part. A request for the safe fails while the archive is down, and an answer is refused for a conversation whose readers have changed since. A newcomer needs the team's earlier keys before writing where there has been a restriction.
- A restriction from before sealing binds its source at once, and such a source cannot choose a team. Both the desks and the source's program must be upgraded.
- The desks give a document that a source from before sealing sends to a team to that team alone.
- A document that waits is sealed again if the masthead's recipients change before it starts to leave. Its `Size` and `Hash` then change.
- The forms under *Keys* are refused if the team or key has changed since the page was shown, or if a new team's name is in use.
- The enrolling program removes the key of an account that was removed elsewhere. Enrolling says so if it could not give the past.
- After a new enrolment key, new teams' numbers jump by 64.
- Sources keep a former editor's restriction after 144 keys, and the safe's hand-over after a new recovery key. Under an expired list they are told that a reply cannot be checked yet (`Readers.Expired`).
- A team can answer a source whose only entry was cancelled. The safe names earlier conversations as the inbox does.
- The audit log names whoever is enrolled, removed, moved or given the past, and inboxes tell of a key that came and went.
- An editor who can open nothing of a source's can no longer change its readers, since the source would not be told. Lifting a restriction from before sealing is held to its version.
- Upgrade step: a script that widens a restriction through the editors' program must now send `?version=`, as at a desk. Without it, the answer is a 428.
- A search in the editors' program is `incomplete` if it passed over closed or lost entries, and the API's new field `gaps` says why. What the operator restores is fetched again. A list waits up to a second for the latest changes, even after a pause.
- While a cell is down, the editors' program follows the other cells' deletions, restrictions and new tips. A replaced key's program empties its index.
- `lanternpost-editor open` exits with 1, and says what is lacking, if an export has lost, closed or forged entries.
- Searches find an IBAN with or without its spaces, part of a compound in a phrase, and `US` in "US²". After the upgrade each editor's program indexes its conversations once more, and an unsealed desk makes its sketches again.
- A reply that is corrected or typed again after a failed send goes whole. One that a script repeats through another folder is no longer a 409.
- A deletion takes a search's words off all its pages in the audit log.
- After a voiding, a reply is *Not seen* only if that is sure. Otherwise it is *Perhaps seen*, or `sent` in the API. One `PATCH` can change a label's case.
- A conversation has a new `version` once a document has come whole, and after each restore.
- What `open` calls whole outlasts a power cut. It counts a disk's large clusters, and with `--all-room` takes a disk that reports no size.
- The program takes the address as it is published, `--ca none`, and an enrolment code in any digits. A download outlasts a gap of two minutes, and Ctrl-C ends the prompt for the passphrase.
- A team stays closed when it ends, and a new laptop gets its account's teams even if the old key was removed first. What nobody can read is counted under *People*, and can be handed over.
  **Until this upgrade, every editor could list an ended team's conversations, and download their documents.** *People* now shows how many each such team has.
- A team's newcomer cannot open its conversation to all. A member's program closes any that was, and names it in the inbox. A team's tip can be assigned only to a member.
- A new enrolment key keeps every team and key of the latest list, even if its folder was out of date, and offers no team without a member. `recover --hand-over` opens tips whose key an earlier release had dropped, while the desks still have its record.
- A key list that an authority publishes in the desks' place has new tips sealed to the safe alone, until the desks take it. They were sealed to a key that only one laptop had.
- Deleting, marking as spam and letting more editors in are refused if anyone has added to the conversation since it was shown. Marking as read leaves unread just what the source has sent since.
  **To upgrade a script,** have it read a conversation and pass its `version` as `?version=` to `DELETE`, or to widen `editors`: [with none it gets a 428](../docs/desk.md). A `version` now changes with each entry.
  **Upgrade the desks first, and then each `lanternpost-editor`:** an earlier one reads and replies, but does not file or delete.
- A document's deletion is refused if its version is from before a restore. A reply that got no answer is sent again by itself, ahead of what was typed after it.
- `lanternpost-editor` lists no conversation that is deleted or closed to you, and names a cell that does not answer in place of its rows. An export through it has one line in the audit log.
  It lists only with upgraded desks, and exports only with those of its own release.
- `purge --unread` keeps what was sent to a team, until a member marks it as spam.
- *All that match* says when more may match than it has reached, and `?fingerprint=` guards `PATCH` and `DELETE` too.
- During a slow send the cursor stays where it is, and nothing that is typed is dropped.
- [`lanternpost-editor`](../docs/editor.md), for Linux, macOS and Windows, holds an editor's keys and serves the desk's pages and API on their own computer.
- [`lanternpost-editor open`](../docs/editor.md) opens a whole bundle or export into a folder, and checks it.
- [A sealed desk](../docs/desk.md) files and deletes, and sends editors and their scripts to `lanternpost-editor` for the rest. One that is not sealed works as it did, and says so in its inbox.
- A long conversation is exported and searched three times as fast, if its history is in a bucket.
- A conversation's ID is random, and never passes to another. It stays when its codename is voided. Those from before this release keep theirs, until they are voided.
  **A script can no longer work a new conversation's ID out from its codename.** An act on one that is gone is a 404. With `?version=`, a change that was given up undoes no later one.
- After a restore the inbox and each conversation say so (`restored`). A reply that its source was not shown before a voiding says so (`unseen`).
- A second beginning under a codename goes to the first's conversation. A deleted one that a cell's restore brings back is set apart, if its source has since begun again in another cell.
- A message's `id` is a 409 for another text even while the archive is down. A script that keeps changing a conversation no longer keeps its page from opening.
- In Go, `newsroom.Card.Box` and `View.Box` name a conversation's records, `Newsroom.Find` looks a codename up, and the types that editors' programs share are in `lanternpost/filing`.
  Copying, moving and checking an archive are now in `lanternpost/archive`, with `Part` and `Bucket`, under the same names but for `archive.Check`. `Keep`, `Fetch` and `Remove` are methods of `Newsroom.Archive()`.
  `newsroom.ErrHeldBack`, `CheckShown` and `Overdue` are gone. New in `intake` are [boxes](../docs/services.md).
- `lanternpost-desk` has an inbox, search, replies, an audit log, and an HTTP API.
- A conversation's page that cannot show what is new, since the archive is down, has the status 503. It still shows the rest, and takes replies.
- Restrict a conversation to named editors, export one sealed, or delete one document. What is deleted is overwritten on every node.
- Search takes quotes as a phrase, and `brib*` as a word's beginning. It knows plurals, and no other endings: `plan` does not find "plane". It says when it has not covered everything.
- An entry whose record is damaged shows as lost, and costs only itself. While the bucket is down, older entries say so, and chat goes on.
- A cell's editors work whatever has become of the other cells. A removal, a sign-out or a new passphrase names the cells that did not hear of it, and reaches them when the link heals.
- What sources say after a revocation goes to the bucket under new keys. Heads and documents' records have fields for them.
- A cell that is taken off the roster before it is retired counts as down, so its codenames are not called unknown.
- The root's charter lists the cells, so no codename is called unknown while its cell is down and off the roster, even after a restore (`wick key cells`, `intake.ListCells`, `intake.Node.CellList`, `wick.Session.Charter`).
  **To upgrade,** [sign the first list](../docs/keys.md), even for one cell: a desk does not start without it. With a new root, list each cell but 0 before its nodes start; `wick network join --root` does that.
  `wick key cells --retire` replaces `wick cluster forget`, and is the last step of a retirement. A cell's number is never used again. `intake.Node.Recall` is gone.
- A return takes over from a session that is still open only once its own source has answered, which takes a round trip more. So one that was given up ends no session, whatever the clocks say.
- `intake.Node.CatchUp` waits for a watch to catch up. A desk does so before it tells an editor or another cell that it lacks a conversation.
- The API takes a batch of the longest replies, and with `length` marks as read only what a script was given.
- One address cannot keep editors from signing in elsewhere.
- Each document downloads under a name of its own. *All that match* never marks or deletes a conversation that editors are working on.
- A search says when it met a lost entry, or a tip moved between its pages, and finds words in Lao, Khmer and Burmese. Each node makes its sketches again. The audit log withholds the words on every page of a search, however far apart, if one has found a restricted conversation or may have.
- A tip that could not be shown stays unread, and a lost segment hides no document. An export takes little memory, and so do connections with no sign-in. A sign-in with no account is refused.
- Deleting from a page keeps a conversation that has changed since it was shown. A purge of days that have lost their times takes whole days, or is refused. A document that has just arrived does not expire.
- An export's text, its list and its documents agree about one that finishes while it is written.
- A desk that wakes from a pause puts back no line of a closed cell's audit log that has been redacted.
- An open page follows another editor's restriction or assignment, so its *Restrict* no longer lets back in an editor who was taken off.
- Reminders by mail or webhook come at fixed times, so that they do not show when a source wrote.
- An editor is a person, and not a name: a removed editor's conversations are unassigned or handed over, and the next holder of the name, or of the tab, inherits nothing.
- An invitation stops working once its maker is removed, or is no longer an administrator. Make a new one for anyone who was waiting.
- The browser asks before a draft is lost to a closed tab or a sign-out.
- A new passphrase, a code and a label are the same from any keyboard. The API refuses a body that is not UTF-8, or has a second value, which it used to garble or drop.
- Inviting an administrator again keeps the role. To lower one, use *People*, which also lists and cancels invitations, and settles a change that got no answer.
- Every line of the audit log has an outcome, and the log can be filtered. An action on several conversations says which it missed, and why.
- A download or an export that cannot begin says why. Deleted documents are no longer counted. An inbox that stands still says so.
- A search's words are kept from administrators whom its editor's restricted conversations shut out. The desk's pages turn off the browser's translation and spell-checking, and show invisible marks.
- Search finds labels, parts of nicknames, compounds, grouped numbers, and digits and letters from other keyboards. After the upgrade each node makes its search index again, and searches slowly for some minutes.
- Two editors' changes to different things both hold. Labels that differ only in case are one. A message of only spaces is refused.
- An export can be read as a stream. Reminders greet a mail server with the desk's `host`, and sign in with LOGIN where there is no PLAIN.

### For administrators

- Once the spool or its index is a quarter full, a source whom no editor has answered sends 16 documents in a session, and the rest wait. A bundle counts as one.
- While a cell that the root has retired, and that was never emptied, is down and still on the roster, no codename is called unknown. **To upgrade:** take a lost cell off the roster.
- The guide makes a spare key for documents. **To upgrade:** if your masthead has one recipient, add another.
- Replies flow again within seconds when a site that was cut off returns, or when all gateways or a whole layer [pass packets again](../docs/resumption.md).
- `keep_days` and the audit log's year count only time that a desk of the cell saw pass. No wrong clock hastens a deletion, and an outage of the whole cell delays deletions by its length.
- A cell whose disks have all been put back to a copy, or made anew, [refuses to serve](../docs/deploy.md) if a relay remembers a later write. It used to serve in silence. The library reports that as `intake.ErrWentBack`.
- After a restore, a label or a restriction no longer lets a purge delete a tip that was spam at the backup. Only a new mark of spam does.
- A cell of four or five desks can no longer lose a confirmed write through a restart or a removal while its desks agree to do without the absent.
- A desk that is restarted comes back though another has a broken or one-way link, a firewall, or a hung or slow disk, or died while it rejoined. So does one that was down during a removal, or that crashes soon after another's restart.
- A desk with a hung disk, or with one-way links, counts as gone after a minute. If a second desk then dies, the cell waits for that one: see "A second fault" in docs/deploy.md.
- `wick cluster status` names the nodes that a desk waits for, and what to do, and says how far behind a slow one is.
- A lone node saves the sum of its spool before it serves.
- `purge --unread` keeps a conversation whose source has written since `--until`. `lanternpost-desk purge` refuses a desk of an earlier release.
- *All that match* spares what an editor has written in, under Spam too. Tick such rows, or purge them.
- A sealed restriction and a hand-over are a 202 until the archives have them. **Upgrade editors' programs:** an earlier one stops at that 202.
- A desk that reaches no authority, no relay and not its archive answers editors with a 503.
- A cell refuses a marked archive that has no trace of it.
- After a restore, replies that waited at the backup are not sent to any codename whose history is withheld. Editors see them as failed.
- A restore takes the safe side if the archive was marked by hand. It follows any number of runs of `seal-stored`, and leaves the history of a source who began after it.
- A guest's `install.sh` exits with 3, not 0, while its desks wait for the roster. **In scripts** that add a cell, write `sh install.sh --new || [ $? = 3 ]`.
- A desk that is cut from the authorities learns of a new cell, or that it has been replaced, from the first layer of relays. No desk connects to a gateway. A restore gives up on a node that gets no further. A fold that fails holds up no other.
- `purge` leaves any conversation that came back from a backup and is not empty, and says how many, since editors may have rescued it after the backup. To clear such a flood, have editors mark it as spam first. `POST /api/purge` gives the count as `spared`.
- A restore to an empty folder or bucket undoes a mistaken deletion even if a later backup was written to the same folder.
- A desk that the last layer cannot reach shows that within 30 s, and sources then send nearly all their packets by the other desks.
- On nodes that hold the root, a stranger on the roster no longer adds a cell that is down. If one has already, retire its number with `wick key cells --retire`.
- A restarted gateway keeps up to 4,096 replies for its returning sources, which takes up to 18 MB.
- `wick key revoke` names the keys and passwords that are still to be changed.
- A restore deletes a conversation again only if it holds no more than its deletion took. Otherwise it is kept, with a note. A deletion that was undone stays undone.
- A restore now deletes and restricts again what editors had since the backup, and keeps hand-overs. To undo a deletion that was a mistake, restore to an empty folder or bucket. See docs/restore.md.
- A restore with no folder or bucket, or one that was lost since the backup, now also withholds every restored history from its codename, and suspends accounts in every cell.
- A restore no longer revives a removed administrator's invitation, undoes one of two simultaneous removals, or forgets removals and keys after a revocation.
- A desk whose keys are revoked lets nobody in. Cells that were cut apart keep both a new passphrase and a withdrawn role.
- A backup no longer has the unsent replies of a deleted conversation or a replaced session.
- **Upgrade step:** deleting or restricting answers 202, not 204, while the folder or bucket is down. It is done all the same. Have scripts accept both. Take a new backup after `restore --archive-only` has mended an emptied bucket.
- A backup, `sweep` and `seal-stored` fail unless a desk hears most of the authorities, and so knows every cell. They also fail while a cell that the root has retired is down and was never emptied: start it, or take it off the roster.
- `sweep` removes nothing until every restored cell has taken over.
- `restore --rehearse` restores every cell in a temporary folder, calls no live desk, and leaves no spool. Upgrade step: start no desk after a rehearsal; its exit code is the result. Erase any spool that an earlier rehearsal left.
- A desk that a restore has replaced serves no source or editor, once it sees the claim or the new roster. `intake.Node` has `Superseded` and `ConfirmCells`.
- `wick key revoke` from spare copies keeps the published masthead and list of cells (`intake.Order.Published`). With only `--above`, it says that it is not confirmed.
- A backup refuses the live archive's folder, and one that another machine is writing to. A whole backup removes the incomplete ones before it.
- A restore names a cell that is newer than its backup, if the archive has nothing of that cell's.
- `seal-stored` fails while plain text still waits. Upgrade step: let scripts expect that.
- `check` finds the cluster's port used twice.
- A key store of over 4 MiB, SeaweedFS with no region, and a local mail server with a self-signed certificate all work. A recipient whom the mail server defers is tried again.
- With versioning suspended, a deletion removes the hidden versions too. Upgrade step: on such a bucket, let the desk's key list and delete versions.
- A later commit's Debian package has a later version.
- While cells differ in release, `purge` and `survey` fail for those of the other release. A source's choice of a team lifts an earlier spam mark.
- A backup of levels 2 to 4 keeps to what a codename that began again has chosen since the conversion, unless 34c37f7a converted the cell. Other cells' desks find what it brings back.
- `lanternpost-desk masthead` refuses an empty `enrolment` or `recovery`. To stay unsealed, leave both out.
- Authorities find the only path that works, even if it is all in one site, or through relays on probation.
- No backup replaces one that has a retired cell, and `sweep` refuses while the roster has a retired cell that was never emptied.
- `seal-stored` fails if the bucket has lost a part of a history or of the audit log, and leaves that to be restored. It counts a history that its source has yet to save as waiting.
- `backup` and `restore` stop at a folder that they cannot read. `restore --archive-only` fails, after copying, if the desks do not answer: run it again once they serve.
- `lanternpost-desk masthead` signs the keys that seal messages, and `lanternpost-desk seal-stored` seals those from before. An authority publishes a key list that is put in its folder `charters`.
- `make dist` builds [a Debian package](../docs/deploy.md), and with `SIGN=KEY` signs its sums. Each desk has a timer for backups, which you must enable. `--version` names the commit.
- Desks that are short of CPU keep their shards, and work their backlog off. A reply whose request runs out of time is in the audit log only if it was saved.
- With no `admit` set, a machine of ten cores or more has over 100,000 seats, and up to 200,000. Half are free of proofs of work. Set `admit = 100000` to keep the old limit.
- An intake node uses less CPU, and one with many sessions starts sooner.
- Removing a desk that has gone silent no longer stops the cell for some seconds.
- An intake node keeps reply blocks on its shelf alone, and no longer in its own memory too.
- Conversations go on when up to half of the relays are dead and still listed. A `capacity` over 96 now buys quicker replies, with more copies.
- Conversations and openings take fewer packets. Relays that were silent together return together, so sources are sent fewer editions.
- `lanternpost-desk sweep` removes from the folder or bucket whatever no cell knows of.
- When many relays are lost at once, as with a site, quiet sources replace their reply blocks in place of cover, so waiting replies no longer queue behind them.
- A spool that lacks its database, or the last file of its log, counts as damaged, so a node that is started during a copy no longer spoils it.
- `hosts.toml` can name [sites](../docs/deploy.md) and an operator. Sources then spread their gateways and paths over them, and `wick network init` and `status` warn of what one site's loss would stop.
- A site that was cut off returns in one view, and sources are back sooner after their gateways restart.
- A relay or a gateway sizes its [replay tags](../docs/links.md) by its machine's memory. **In a container with less than that, set `GOMEMLIMIT`.**
  The network file and the roster then have version 2, so upgrade every node first.
- A desk that is slow, half cut off or without its bucket gives up its shards and the lead, and its `/readyz` fails. See "A sick desk" in docs/deploy.md.
- `wick cluster status` fails for every trouble of a node's that `/healthz` reports, such as a full spool or a failing bucket. In a script that only waits for desks to start, add `--serving`. `wick cluster whole` now fails for a desk that is slow or cannot write.
- With one desk of three gone, either of the others can be restarted, and soon can crash, and the cell serves again without the third. See "A second fault" in docs/deploy.md.
- `wick network replace` takes `--root`, so that a lost site's authority and desk can be replaced together. See "Three sites" in docs/deploy.md.
- Desks in different cities confirm a reply in under half the time. The most central one leads.
- A desk that returns fetches the reply blocks that it missed before it takes sessions back.
- A desk that was away for a minute is sent what it missed, and not the whole spool. The others keep up to 256 MiB in memory for that.
- `wick network status` and each desk send packets through the layers, and fail if none comes back. Load the new `alerts.yml`.
- Restarting every gateway while the authorities are away no longer stops the network. If a view does run out, sources are no longer told that their clock is wrong.
- `lanternpost-desk check` fails on a spool, a network file, a folder, an address or a shared port that `run` would refuse, and on a bucket that keeps versions, as `/healthz` does. It and `wick-node check` fail on a certificate that browsers would refuse.
- An alert fires when no whole backup has been made for two days. Load the new `alerts.yml`, and make a backup within a day of the upgrade.
- `wick network init` refuses a folder for documents or a spool in which the desk's service could not write. Files of certificates, keys and credentials may begin with a byte-order mark.
- A TLS certificate that ends within 15 days, or whose issuer's does, is logged, and raises an alert. A desk keeps its old one until both files of a renewal are there.
- `intake.Node` has `WatchTrouble` and `Withdrawn`, and `intake.CheckStart` is new.
- A 404 or a page from a proxy in front of the bucket now means that the bucket is down. It was taken for "no such part", which after a restore let removed editors and void codenames back in.
- By default a lone node leaves twice `memory_mib` of its machine out when it works out `admit`, so one with under 4 GiB has fewer seats. A purge takes less memory, and holds up no upload's way to the archive.
- All gateways publish the same views at the same moments, and write to sources only as a tick starts, so that a service cannot tell their sources apart by either. Keep their clocks and the authorities' set by NTP.
  News of a departure takes up to 0.35 s longer, and a reply up to 20 ms. A revocation counts as soon as one authority has it.
  A lying authority can no longer set apart a gateway that restarts, and what it tells one gateway while another authority is away soon reaches all.
- A backup or a restore succeeds only once it has read every document and segment that the spool refers to.
- No backup or salvage destroys an earlier one that may hold more, and a cell is not forgotten when all its desks are revoked or replaced. A backup leaves the spool's disk a gigabyte, and outlasts a part that stalls or cannot be read.
- A folder or bucket says whose it is (archive mark 2; earlier marks are taken over), so another newsroom's, a backup's and a rehearsal's are refused. A restore brings back no part that was deleted before the backup.
- A node that wakes from a pause no longer repeats an old change over a later one, nor brings back a deleted shared entry. Calls to sessions carry a ticket, which protects them once every node is upgraded.
- `install.sh` stops at the first node that cannot run or be reached, sends no keys from before a revocation, and renews certificates that have run out (`wick cluster whole`). `wick network status` fails until a revocation is published.
- `keep_days` always counts from the end of the last active day. If it was 1, or the desks had been stopped, a conversation could go up to a day early.
- A voiding or a withheld history also survives a restore if the conversation began before there was a folder or bucket.
- A backup of disks that were put back no longer replaces a later one. Each backup leaves a small record in the spool for that, which earlier programs pass over; one from before this change is kept as `.kept-1`. A backup gives up on a frozen desk. A purge says so if its desk has no majority.
- `survey` fails if a cell has no majority, and `purge` gives up on one that loses it for 20 s. A node that passes on another's word of a damaged copy names that node.
- `survey`, `purge` and a restore that is sent to another cell give up on a desk that has answered nothing for a minute.
- A retired cell that is still on the roster stays retired after a revocation.
- A desk that is started while its disk is being copied back, or while another program has one of its files open for writing, waits for that to end.
- A desk that waits notices a disk that is put back under it, and `status` names the survivor with the latest copy. A restore of one cell is refused while a peer runs with data. Damage to a serving cell's backup holds up no other's restore.
- `install.sh` revokes and renews while the bucket or the mail server is down (`lanternpost-desk check --offline`). A new cell's folder needs `service.key`. An invitation that was used just before a restore stays used.
- The manual's commands no longer copy one backup over another. The daily copy keeps the earlier ones until you delete them.
- A backup is refused while another is being written to its folder. The two could leave one that lacked a document.
- A restore that is rehearsed on the live bucket after a revocation no longer spoils a document that was arriving at the backup.
- `wick cluster status`, and so `install.sh`, fails on a removed node, and while one runs that is still in `peers`.
- `wick key revoke` asks the gateways, and refuses a root and a nodes' file that are both from before an earlier revocation. **If it cannot ask, it now fails** unless given `--above N`, the count that `wick key show` gives on a node.
- What a source writes after a revocation is not stored under a stolen key, even if its session ends soon after.
- A backup or a restore fails, and names the part, if what it copies from has it under a key that only another copy of the spool has. So does a backup whose folder has it so: use a new folder.
- `wick cluster replace` refuses a cluster's only node, and changes nothing.
- A backup that lacks a cell can be restored by `lanternpost-desk restore`, and is not replaced by one that lacks another.
- A cell refuses a bucket that only other cells have used: each signs its bucket, in `marked-by-N`. Retiring a cell needs the bucket to be up.
- A backup may have a new disk to itself, and clears away what a killed one left. `check` leaves nothing of root's in the desk's folder.
- While cells differ in `keep_days`, all go by the longest, and `/healthz` says so. A desk that starts while another cell is down, or of an earlier release, lets nothing expire until that has answered. A renewal keeps sources waiting no longer when the root has signed often since the last.
- From a folder that has never started a desk, `install.sh` makes no cluster for a cell that has used its bucket (`lanternpost-desk check --new`), or one of whose desks has a spool.
- `install.sh` makes an empty spool only when it is given `--new`, which the first install of a tip line or a cell now needs.
- No copy of the root certifies a node again that another copy has revoked, however often each has signed. `install.sh` sends a running node nothing that has just stopped the one before it.
- `/healthz` no longer says that the folder or bucket fails when two desks have put the same part there at once.
- A backup's folder that is used again gives up the documents and history that have been deleted, unless it holds a second spool. A restore puts back nothing that a cell which still serves has deleted.
- A backup no longer passes for whole while the desks have yet to get a view, and so cannot say which cells there are.
- `wick key` never writes over a copy of the root, and follows a link to one.
- `/healthz`, the log and `wick cluster status` say when the last layer cannot reach a desk, and the status also fails while a layer has no relay up, or there is no gateway. A node's report has one more field, which earlier programs ignore.
- `Status.Delivery` is right from `Node.Status`, and after a session has ended (`Status.Cuts`). `WatchLarge` misses no packed record, and goes back only around a packing. A record's key may not be empty.
- `wick network status` fails too while the last layer cannot reach a desk.
- After a revocation, `wick network init` certifies no key that is left from an earlier desk of the same name. It stops renewing a desk that left the list in a run with no root.
- `wick network init` sets up every machine from a list of hosts, and `wick network status` says how each is. Alerts and a dashboard come with it.
- A relay or a gateway that is filling up says so at 70%, in its log and as `wick_fill_percent`. A desk's disk is announced six hours ahead.
- A volunteer's relay, gateway or authority needs only `wick-node`, which links eight modules.
- One manual, `docs/deploy.md`, whose every procedure is run by a test. `install.sh` succeeds only once every node runs and every desk serves.
- A node's copy of the spool is proved before it is sent to another. `wick cluster status` fails while a node is still asking to start, is far behind, or has a copy that is disputed.
- A sector that is blank or cannot be read counts as damage, in the log as in the database. `salvage` reads a disk that is mounted read-only. A disk that is short of inodes counts as full.
- A lone node syncs each write to its database as well as its log before it acknowledges it, so that a crash and a bad sector together lose nothing. Its commits take about twice as long.
- Every node keeps `member/sum`. With no other node to check its copy, it sends that only if it adds up to the sum. Nodes have a new call, `wick.sum/1`.
- A lone node checks its spool against a sum of its own, which it keeps in the new file `member/sum`. A disk without one is taken as it is. After a crash it checks its last second against its log.
- A node that starts on a full disk waits for room, and no longer crashes again and again. A garbled `key-check` is written again if the key opens all the data.
- A node proves its copy of the spool against its peers', and replaces a damaged one by itself.
- A sound node no longer logs that its own copy is damaged, when a request that it passed on has met damage at another.
- A disk that gives errors for a while costs its node neither its copy nor its vote. A cell that has stopped starts again sooner, and each node logs where the time went.
- Deleting gives a nearly full disk its room back, and calls between nodes go round a broken link.
- Reply blocks are kept on a shelf beside the spool, about 19 kB for each open session, so a node restarts in far less memory.
- Old messages and audit lines leave the spool for the folder or bucket, so a full line stays open.
- `lanternpost-desk backup` and `restore` cover the whole newsroom, documents included. Another folder or bucket is refused until `lanternpost-desk move` has filled it. All three name damaged parts.
- A revocation outlives any restart of the authorities, which now keep one file. Of two mastheads, the later stands, whichever copy of the root signed it.
- No command replaces a file that is not of its own kind.
- Unanswered sources together get only a part of the seats, memory, spool and time, and answered ones keep a reserve. Each limit has an alert, and a log line that says what to do.
- A service runs on one, three or five nodes, and grows by adding more such clusters. A node may come back with an old or an empty disk.
- The root key can stay offline. A stolen node can be revoked, and an authority replaced, with no change of address.
- Within one level of the spool, a cluster upgrades one node at a time, and can go back.
- Relays, gateways and authorities use less CPU when they are lightly loaded. Every node asks for huge pages, for which the units allow `mincore`, and a gateway keeps less garbage.
- A slow desk no longer waits for the others before it lets a source in, and with the seats full a newcomer is soon told so.
- One lying authority cannot undo a revocation or a masthead while another is down, and a wrong clock that has been put right no longer freezes the view.
- Nothing is deleted early when a sole authority's clock is behind, or when a desk shares a wrong clock with one authority while another is down, or when a desk starts meanwhile. A running desk's dates do not follow a wrong clock. In the Go API, `intake.Node.AgreedTime` and `Clocks` replace `ClockDoubt` and `RecallTime`. Audit lines keep a conversation that opened while the time was ahead, and their order.
- Builds are reproducible and come with checksums. Every program has `--version`.

### For developers

- On macOS and Windows, a `wick-connect` that was given an address fails when it is interrupted, since a connection may have slipped in as its port closed. Its message says whether all else arrived. A script that needs 0 can use it as a SOCKS proxy.
- `hosts.toml` takes `services`, and one host may hold an authority, a gateway and a relay, so [three partners can form a network](../docs/network.md). `wick network plan` sizes the machines, and `wick network expiries` lists what will run out.
- `make dist` also writes [a Go module proxy's folder](../docs/library.md), so that `go get` and `go install` need no `replace`.
- [`lanternpost/mobile`](../docs/mobile.md) can be bound for Android and iOS. `Session.NetworkChanged` has a source dial again at once.
- Any service can keep [a log in archives](../docs/services.md), and be restored to its last second: `archive_dirs`, or `intake.Config.Archives`, `Node.Archived` and `intake.Recover`. Its keys need no change.
- `wick cluster salvage` refuses a damaged database, where it used to piece one together that the service never had. It leaves no entry under `wick-salvaged/`, and `SessionMethod.ServeAny` is gone. **To upgrade:** give a lone node `archive_dirs`, on a second disk.
- `wick serve` no longer passes strangers to a loopback address unasked, since many servers trust those. **To upgrade:** [test your server](../docs/services.md), and add `--local-is-untrusted`. `--to` also maps ports, and takes Unix sockets.
- `wick-connect` with no address is a SOCKS5 proxy for `wick1` names, and is built for macOS and Windows. It carries 256 connections to `wick serve`, and others wait in order. In Go: `intake.Config.Streams`, `Session.OpenPort` and `Stream.Port`.
- `wick-connect` keeps its gateways from run to run (`wick.Config.GatewayDir`). **To upgrade:** where it has no configuration folder to write in, give it `--dir FOLDER`, or `--dir none`.
- A SOCKS5 proxy whose password is optional can be used. **To upgrade:** `Status.Trouble` may be `ErrProxyPassword` or `ErrProxyForbids`, so compare it with `ErrProxy` and `ErrProxyBlocked` by `errors.Is`.
- A delivery ends [saved, handed over, failed or unknown](../docs/services.md). `Stream.Delivery`, `Status.Diskless` and `Config.Volatile` are new, and `WaitSaved` and `End` succeed as before. **To upgrade:** where you poll `Status.Delivery` for `DeliverySaved` or `DeliveryFailed`, use its `Arrived` or `Final`.
- What a server or a client says before it resets a connection arrives before the reset. `wick-connect` resets a client whose bytes were dropped, and exits with 0 only once `serve` has passed on every byte and every end.
- `intake.Config.OldestEdition` is gone, since every earlier program is now told that it is too old. **To upgrade:** delete the line that sets it.
- `/healthz` has a second line, and `wick cluster status` one more, which say when each desk last heard the mix network (`Node.Silence`). **To upgrade:** a monitor that compares the whole body with `ok` should go by the status, or the first line.
- A bucket takes a key store of over 16 MiB, and `/healthz` fails while the archive's copy of that is stale.
- Behind `Accept` without `ResumeStreams`, bytes count as saved only once the service has read them, so a restart drops none that were acknowledged. **To upgrade:** a source must not wait in `WaitSaved` for a service that reads only afterwards.
- What `wick serve` could not pass on to a closed server is no longer called saved. It resets a connection whose session is over once its server has read nothing for ten times `--patience`.
- A full spool drains while its uploads are answered.
- A sick desk gives its shards to desks that are only resting from the same trouble.
- A slow node no longer sends its commits again after one second, loses its shards over one large step, or drops its reply blocks because its own start was slow.
- A return is not refused while a slow node has a silent session to give up.
- A source that was held up for minutes no longer erases the keys of replies that are waiting to be read.
- `Node.Attach` no longer takes a running session's records just after a restart, or gives a box to a session that has ended. A second `NewBox` fails after a restart too, and a last write with `Detach` is not called a loss.
- A reader's records are saved. A step's error, from `Call` or `Update`, comes only once all that the step saw is saved. A step with too many shared entries fails alone: they now count toward its 45,000 or so records.
- `Status.Delivery` of a finished stream no longer changes with an abort, the session's retirement or the next 1,000 cuts. A stream that was never opened is not called saved.
- A source that misses the end of its session, or the answer to its own `End`, is told for up to 30 days that the end was good.
- A piped `chat` succeeds only once the newsroom has said that all it sent has arrived.
- `wick serve` refuses what is said to a server that has closed. On Linux, a connection made while `wick-connect` is being interrupted is carried or refused.
- `WatchLarge` gives no earlier value after a later one around a packing.
- `Tx.Retired` says whether a cell is gone for good. `Summary.Restored` has the time of a restore, and not only its day.
- `Summary.OpenTo` and `Filing.OpenTo`, given an account's teams from `Newsroom.Members`, replace `TeamsAdmit`, `Teams.Admit` and `Newsroom.ClosedTo`.
- `End` succeeds only if the service answers. If the service no longer has the session, it fails with `ErrFailed` and `ErrUnconfirmed`.
- Just after a `Dial` with `Replace`, `OpenStream` and `End` wait for the session to open, and `Tx.Open` gives `ErrNoRoom`: try again after `Changed`. A folder that such a write had left "damaged" opens, and its bytes are sent.
- A step has a box's records exactly when `intake.Box` says so, and `Tx.Keys` lists the session's own too. A detached box has ended, and is not called lost. A second `NewBox` in one session fails its step.
- `wick-connect` reports a cut, and exits with 1, if a restart of `serve` takes only the end of an upload.
- `lanternpost.Open` seals by itself if the masthead says so. `Entry` has `Seal`, `Order` and `Doubted`, `Status` has `Readers`, and `Conversation` has `ChooseTeam`. A reply that is not verified has no `Text`, and is no `Events.Received`.
  A history's positions may then have gaps. If the newsroom offers teams, and a return brings back no message of the source's, `Send` gives `ErrChooseTeam` until you call `ChooseTeam`.
- A root can name [a delegate](../docs/keys.md), whose card reaches every source with no restart. See `wick.Card`, `wick.WatchCard` and `intake.SignCardAndDelegate`.
- An app can keep a [reader](../docs/readers.md) open for every user: a session that looks like a quiet source, and becomes one on the same connections. See `lanternpost.OpenReader` and `wick.Config.Reader`.
  Readers take no seat and no commit. Nodes have a new key, `readers_mib`, and show readers in `wick cluster status` and their metrics. Scenarios have `sessions.readers`.
- `Node.Records` reads all of a session's records, however often it is packed or unpacked meanwhile.
- At the intake a step of more small records than the store can take at once, which is some 45,000, fails alone. Downloads that are not read leave a session's other bulk streams a share of its room.
- `End` fails if the other end has dropped anything that was written to a `Stream` before it was safe there, and `wick-connect` exits with 0 only if `serve` has passed all on to its server and no connection was cut.
  A source with no `Dir` acknowledges only what it has read. The state of a session in either case has version 3, which earlier programs refuse; all others stay at 2. Version 4 is read, and no longer written, so no session keeps a service from going back.
- `Status.Delivery` answers truly for a finished stream, and `End` fails if bytes of a closed stream were refused. `Read` gives saved bytes before `ErrReset`, however long ago the session ended. `Tx.KeysAfter` skips no key.
- A session whose folder another `Dial` has taken over gives `ErrNotSaved`, where it could give `ErrFailed` or `ErrEnded` though the session went on.
- `wick-connect` carries every connection that was made before an interrupt, and outlives a restart of `serve` that cuts one which had ended, or whose client had left.
- A `Call` or a `SessionMethod` with a long answer is not begun again while that arrives, and so gets through a slow link between cells.
- A `capacity` above 192 counts as 192, and the node warns of that when it starts.
- `Stream.WriteTo` releases bytes only once they are written. A panic in a session's step stops only that session, which goes on from its disk.
- `wick.Dial` and `intake.Listen` give ordered, reliable streams that outlive a crash at either end.
- An upload that an interrupt of `wick-connect` cuts is reset at both ends. A connection that one side has closed is let go 10 s later by each program, however little the other side says.
- `wick serve` and `wick-connect` put any TCP server behind Wick, with no code.
- A `wick.Config` with no folder gives a session that lasts one process. Closing an `intake.Node` lets accepted streams finish, as `http.Server.Shutdown` expects.
- Behind `Accept`, dead sessions make way, a source that does not read takes no other's room, and a killed client is noticed in a minute.
- A source's `End` waits up to a minute for a service behind `Accept` to read all that it saved, and fails if it does not, or a crash has taken any.
- `wicktest` runs a whole network inside one test, with loss and crashes to order.
