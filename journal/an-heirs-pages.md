# An heir reads only its predecessor's pages: a second reading

The rule (`writers` in `store/posting.go`): if a shard's mark was written while its last owner had it, and during the heir's tenure, only that owner's pages have notes that count. Otherwise all pages are read.

| tried against it | why it holds |
| --- | --- |
| a former owner's group that commits after the move | A takeover or a claim needs its fence gone. A hand-over is in its own queue, behind the shard's last commit, and no later group posts that shard. |
| two owners in a row that never post | The mark is older than the last one's title, so all pages are read. |
| a shard that is released, and later taken | The table keeps the dead tenure's name until the claim. |
| a restore, or a converted disk | A backup has no table. A node has caught up before its tenure begins, so every such mark is older than the tenure. |
| a compacted revision | The read fails, so all pages are read. |
| a mark that is rewritten with no posting | In a running cell only `Post` writes it. |
| an owner of the earlier release | It names its pages the same way. |

The daybook's random model now keeps revisions and a table of owners. Each heir opens by a copy of the rule, and its book must equal the one from all pages. Four planted bugs each fail it: no check of the former's title, no check of the tenure's start, another shard's mark, and a mark's revision one too high. Without the first check in the real rule, `TestANoteOutlastsTwoOwnersThatNeverPostIt` fails.
