# Bug 142: deleting a copy that a salvage had listed destroyed the conversation's document

**How it showed.** A lone desk had five conversations, two of them returned to. Sectors, blocks and bits of its database were damaged at random around their records, and it was salvaged.
Each listed conversation was then read and deleted. In 3 of 42 rounds, deleting one destroyed the document of another.

**Cause.** An earlier session came back beside a later one that had another ID, because it was void or made afresh. Both named the same parts. The rules of [146](bug-146-an-earlier-session-comes-back.md) and [190](bug-190-an-earlier-session-of-a-voided-conversation.md) each cover only some ways to that.

**Fix.** After a salvage with losses, once all heads are made, every name in the archive is left to one conversation: that with the most returns (`newsroom/shared.go`).
The others keep their messages, give up those documents and that folded history, and say so in a note. If the codename is void, they leave it.

**Test.** `TestDeletingACopyThatASalvageHasListedHarmsNothingOfTheConversation`. Then 51 more rounds at random had no failure.

**Cost.** A call, `newsroom.disown/1`, and after such a salvage a reading of all heads and documents' records, whose names are held in memory meanwhile. Not measured.

**Limits**, by reading. A head that is made afresh has lost its count of returns, so the earlier copy may be the one that keeps a document, as its own record has it. A deletion that comes before this check is not guarded.

**Found by** a developer who was mending what is left of 116, by damaging a lone desk's database.
