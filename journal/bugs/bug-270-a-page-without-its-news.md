# 270: a page that lacked its news was answered as a success

**How it showed.** The record's judge, as it was first written, broke P50 in seeds 8207 and 8208. It takes a page that was served for a conversation that was read, which was so until [211's fix](bug-211-missing-shown-as-nothing.md).

**Cause.** That fix rightly leaves unread what could not be shown. But the page still had the status 200, so a program could not tell the two apart.

**Fix.** Such a page is the same, with the status 503. The refreshes of an open page keep 200, since its script takes nothing from a failure, and chat must go on while the archive is down.

**Test.** `TestATipThatCouldNotBeShownStaysUnread`, which now wants that status and fails without the fix, and wants 200 for a refresh.

**Cost.** A proxy that puts its own page in place of every 503 would hide such a conversation until the archive is back. The manual already has a load balancer pass TLS through.

**Found by** the record's first judge.
