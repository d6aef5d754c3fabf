# Bug 1002: the first device overrode the team that another had settled

**Found by** the outside test of the clients, and that of the source's pages.

**How it showed.** A source began on a laptop, and wrote to one team from a phone. After a reconnection the laptop sealed to all the editors, for good.

**Cause.** Three defaults passed for a choice. Writing set `Chosen`, which then outranked the history. Every button of the page posted the pre-ticked "All the editors". And the device that had begun a conversation never doubted its team.

**Fix.** `lanternpost/internal/device/team.go` has the rule: the team is that of the first entry that the newsroom has. Any device that returns without having seen such an entry takes the team from the history, or asks. Nothing is sealed until the history is opened. What was written for all the editors may go to a team. What was written for a team is held back if the conversation has other readers, and the person must name those. The page ticks nothing, and only sending chooses. A folder of version 4 that writes to all the editors, in a team's conversation, asks at its next return ([1313](bug-1313-upgrade-reopens-the-team.md)).

**Test.** `lanternpost/internal/device/team_test.go`, `TestOnlySendingChoosesATeam`, and "only sending chooses who reads" in `lanternpost/browsertest/readers.test.js`. The last assertion of `TestANewDeviceNeverAssumesTheTeam` required the bug, and is reversed.

**Cost.** The source's folder is at version 5. A waiting message leaves only once a return's history is opened. A copy of a document is given up if the conversation's team has other keys for documents, and the file is asked for again. A device that has not heard that its session has ended still writes to that session, sealed to the team on its screen. An honest desk files none of it.
