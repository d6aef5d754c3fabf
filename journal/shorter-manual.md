# A shorter manual

## The problem

At b2a2f602, `docs/` had 89,025 words by `wc -w`, and the changelog 12,489. Each fix had added a sentence for its case, so a reader met the exceptions before the rule. The aim was 55,000.

## What was done

| way | where |
| --- | --- |
| A rule in place of its cases. | everywhere, and most in the pages for sources, editors and operators |
| Runs and thresholds moved here, word for word. | [attack-figures](attack-figures.md), [policies](policies.md), [session-policy](session-policy.md), [resumption-bounds](resumption-bounds.md), [how-the-lab-runs](how-the-lab-runs.md), [performance-before-level-7](performance-before-level-7.md), [the changelog's fixes](changes-before-the-first-release.md) |
| Moved to where its reader looks. That lowers the count, and removes no words. | the verdicts (2,500 words) to `record`, the check's gaps and judges (300) to `check`, Adiantum (370) to `sphinx`, and changing a format, translating and the code's own terms (350) to CONTRIBUTING.md |

Every byte format stayed, and so did every `sh` block and heading that a test or a message names. Cases that were left out, and not moved, are in the pages of that commit.

## What went wrong

The first pass was checked only by comparing the flags, metrics, commands and Go names of the old pages and the new. A second reader then compared the promises, and put back 13 sentences (1ba13a63).
A promise is often half a sentence, such as "and refuses another newsroom's", which no list of names shows. The later pages were compared with the list of promises first, which put back about twenty more.
