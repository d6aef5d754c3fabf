# Bug 319: the audit log showed the words of a search that found a restricted conversation

**How it showed.** The words were withheld only on the page of the search that had the conversation.

**Cause.** Each page is a line of its own, and a line is judged by the conversations that it names.

**Fix.** Only a search that is whole on one page logs its words. The others log what they found. That also keeps the words from outliving a conversation that is deleted.

**Test.** `TestASearchOfSeveralPagesSaysThatATipHasMovedAndLogsNoWords`.

**Cost.** The log lacks the words of long searches, and of *All that match*.
