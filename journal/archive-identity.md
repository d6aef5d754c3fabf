# Each archive is known by itself

**The problem.** `archive.Mirror` made two archives look like one, and so one mark stood for both. A desk wrote to a neighbour's bucket (3024), `sweep` emptied one (3011),
an archive that came back passed for filled (3013), and two that lost only their marks were refused (3022).

There are three questions, and each now has its own evidence.

| question | evidence | tried or weighed, and why not |
| --- | --- | --- |
| May this be written to? | Its own mark names no other newsroom. `Guard` wraps each archive, the log's side too. | A check in each caller: there are seven, and the log's writer knows nothing of marks. |
| Is it filled? | Its marks, and the findings' list, from which a desk that starts strikes any that it goes without, or that is new to it. | Removing the signature of one that comes back: two addresses changed at once would leave none signed. Trusting the marks while the list is empty: a mirror from an abandoned upgrade has them. |
| Is it ours, with no mark? | It has every part that the spool needs. | Only rewriting the marks, which mends no archive that has lost them already. |

**A wrong guess.** The first guard failed every request while the mark could not be read. A cold start needs the log, so one unreadable object then kept a desk from starting, and
`TestAnAcknowledgedDocumentOutlivesItsSession` hung. Now an archive that has passed before, by `archives-known`, stands until a mark says otherwise.

**Another.** The list was first amended only by the scrub's follower. A test that restarted a desk at once still saw green, so a desk now does it before it serves, and before its first put.

**A third.** Each desk at first compared the list's names with its own, every few seconds. In the recorder's storm each desk reaches the buckets by its own address, so they struck each other's lists off for ever,
and health never passed. Now only the list's length is compared, and a desk goes by its own `archives-known` to see what has changed.

**Mount points, and not devices.** A device's number changes between boots on NFS and btrfs. The table of mounts would not do either, since the desk's unit binds every folder in place, mounted or not.

**Left.** While a rolling restart has desks with different archives, one may list an archive that another has just missed. The next pass finds that. A neighbour's bucket that has no mark yet looks new.
