# 1363: a device that 34c37f7a had left writing to all editors went on until it reconnected

**Found by** reading.

**How it showed.** It resumed its session after the upgrade, and so never heard which team had the conversation.

**Cause.** Only a return names the teams.

**Fix.** A converted folder that writes to all editors returns before it first sends, if the newsroom offers teams, and another device has written or a history was left out.

**Test.** `TestAFolderThatOverrodeTheHistoryReturnsBeforeItSends`.

**Cost.** One return for such a folder. The desks must be upgraded by then.
