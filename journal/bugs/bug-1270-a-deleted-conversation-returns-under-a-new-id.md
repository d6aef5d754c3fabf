# 1270: an earlier release's backup brings a conversation back under a new ID

**Found by** record 10026 `cells-upgrade-restore`, in [the refused work](../refused-work.md).

**How it showed.** A deleted conversation came back beside the one that its codename had begun since, under an ID that no editor had seen. That breaks P91.

**The cause.** Before level 5 an ID followed from the codename. The later conversation keeps the codename, so the earlier is set apart and loses its ID, as in K36.

**Not mended.** The refused work only stated it in the manual. The old ID could go on leading editors to the conversation, until the codename is voided.

**The test.** None but the record.
