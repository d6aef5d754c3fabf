# K17: a masthead was signed with one key for documents

**Found by** the review of the manual's stated limits.

**How it showed.** Signing only warned, and one lost stick then lost every document.

**Cause.** The second key was advice.

**Fix.** `masthead` refuses one recipient, or one that is listed twice, unless the file has `no_spare_key = true`. A key that is already the only one passes with the warning: refusing that broke the manual's steps for sealing an older newsroom, as `TestUpgradeByTheGuide` showed. A team's own list still gets only the warning, since the manual shows a team with one key. The root's spare is still not checked: the manual makes it with `cp`, after the last command that could look, so insisting would break every documented set-up and renewal.

**Test.** `TestOneKeyForDocumentsIsTakenUpOnlyOnPurpose`.

**Cost.** A new masthead with one recipient needs a spare, or that line.
