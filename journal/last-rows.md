# The last rows that lost data or gave wrong answers

Someone who wrote none of it read the changed fault tests, built what could be built, and tried [the lease's arguments](one-cluster-confirms.md).

## The tests that changed

| test | verdict |
| --- | --- |
| `record`, P57 | The judge was wrong: the second deletion did nothing, and its line says so. But any failed line could then stand in for it, a refusal's too. Now only that line can. The kept record has no reasons, so it does not try this. |
| `record`, P28 | The judge was wrong. But it then also excused a reply that the restore had lost, and that was confirmed again in the same position. Now it does not. Both kept records hold. |
| `record`, `failed` to `unknown` | As strict: one state is demanded, as before. `unknown` is the true one (limit 3). |
| 119, in `cmd/wick` | Weaker. The old test crashed its node. The new one stopped it in order, which could flush the log, and took any error for a refusal. It now uses the log as it stood at the confirmation, and wants each refusal's words. |
| the lab's resumption | As strict for every stream that it covered. A file to a source is recorded only when whole, so the lab cannot tell when one resumes. It only counts one that never arrives. |

## Names that changed hands (2480, K42)

The converter now reads the audit log, bundles too. A removal before an account's last invitation shows an earlier holder. That holder's lines get an ID of their own, which desks show as a removed editor's.
A bundle with such a line is unfolded into the spool, so the archive is still only read. With 2100203's programs, the second `lena` now gets 404.

- **With several cells** only one has the line. It removes the account, and the cells spread that. Lines are then parted at the last invitation, so some of the present holder's may be credited to the earlier one.
- *Give the present holder a new ID* lost. All her own replies would be credited to a removed editor, and in a sealed newsroom her key would go.
- *Refuse to convert while the archive is down* was built first, and lost. A spool's conversion needs no network. It now says what it could not read.

## Not built

| row | the design | why not |
| --- | --- | --- |
| 1401 | The source seals only to those whom both its audience and the desk name. | The desk would need code for this old state alone. And that can only take readers away, while the row is about the new reader, who still could not open the tips. Only a signature that the source believes adds one, and [each way to get that unasked](old-data.md#repairs-after-the-second-challenge) can be abused by a desk. |
| K36 | Editors' programs send the old ID on. | A program's address is new at each start, so no link to it lasts. It can match the two IDs only by a source's key, which a conversation from before sealing may lack. And the links that do last are to desks, where whatever answers the old ID answers the void codename. |

## The arguments for limits

| row | verdict | why |
| --- | --- | --- |
| 2108 | **Refuted in part** | "No message can tell either side of the other" was wrong: the cell confirms only while it hears the authorities, and they then list it. `restore` now reads the view through the gateways before its claim, and refuses if the cell stays listed for 10 s. That shows a lone desk too. A view that froze as the cell died makes it refuse wrongly for up to 12 minutes, and `--force` passes that. |
| what is left of 2108, and a cell that stalls again and again | Stands, by limits 3 and 4 | The cell is silent to all while `restore` asks, or `restore` reaches no gateway, and it then cannot reach the archives. If the authorities kept the claim, that would end only the minutes until the new desk starts, and not when they are down. `restore` says so as it ends. |
| 2127 | Stands, by limits 1 and 3 | The write was on three disks. To wait for a slow archive would hold every reply up, and the cell must still go on once it takes that archive for down. `/healthz` fails meanwhile, and `restore` says when the log ends. |
| K6 | Stands, by limit 2 | A log of its own would go back with the cell's disks, so three nodes gain nothing by one. Wick knows of no other disk. Relays could keep their watermarks on disk, which was not built: it would leave the writes that no packet followed, and those older than three key lifetimes. A node with no archive now warns at each start. Its test wants that warning, where it wanted a new era that no witness could justify. |

## Two verdicts taken back

- **2108.** Reading the view had `restore` dial gateways from a desk's machine, which no desk may do, and the test of dialling failed. It is reverted (8d0f3c61), and the row is back.
  The view could come from the authorities, or from the operator's machine, as the root key does. Neither was built.
- **K6.** A second reader found that its new test wanted only a warning which every such start prints. A warning is no fix for a default, so the row and its marked test are back.
