# 130: a codename was called unknown while its beginning waited for its line

It is one design with [101](bug-101-codename-and-line.md), which has its cause, mend, tests and cost.

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.
