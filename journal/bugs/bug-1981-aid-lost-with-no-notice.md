# 1981: a desk that lost its sessions with no notice dropped their first aid

**Found by** reading, with [1980](bug-1980-aid-dropped-in-a-handover.md).

**Cause.** A quiet source's first aid waits in its owner's memory for up to 45 s. An owner that withdraws, is taken for dead while the view lists it, or is too busy to commit within the notice, lost it. No view told the source.

**Fix.** The old owner sends the heir its newest twelve blocks, as a supply under the session's own key, with the numbers that it knows to be dead. To the heir that is a late copy of a source's packet, which the model of the supply allows at any time. It needs no commit.
If the old owner's last commit landed and it never shelved the blocks, the heir [awaits](bug-3053-a-late-shelf.md) those numbers, and takes them from this supply or from the source's next.

Not chosen: saving aid as it comes is a commit for every session at the worst moment. Shelving it with no commit lets an owner that was replaced overwrite its heir's places. Keeping the source's packet costs 4 KB a session at the peak of memory.

**Tests.** `TestFirstAidOutlastsATakeoverThatNoViewShows`, and `TestAnHeirIsSentTheAidThatItsOwnerCouldNotSave`.

**Cost.** One packet between desks for each session that has an unsaved supply when it moves, at 200 a second for each shard.

**Left.** The packet is sent once. If it is lost, or the old owner reaches nobody for a minute, the reply waits for the aid that the source keeps up in its quiet slots.
