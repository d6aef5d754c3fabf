# Shapes of the check that had been left out

These follow [the first outside check](outside-check-level-7.md). They ran on four processors, two to six at a time, by someone who had changed the guard that day. A number in brackets is the seed whose shape that one has.

| code | seeds that held |
| --- | --- |
| 84560b75 | 28596 (36) |
| 97dd3829 | 28699 (32), 28746 (2004) |
| a7d0aa87 | 28689 (22), 60092 |
| e65d676a | 28668 (1), 28688 (21), 28690 (23), 28694 (27), 28697 (30), 28726 (59), 28737 (1010), 28743 (2001), 28750 (2008), 28751 (2009), 30103, 60093 |

These rows also had the changes to the check that [2547](bugs/bug-2547-two-cells-stood-still.md) describes, as far as they were made. The third row had the download that was then dropped.

**These failed, and stay failed.**

| seed and shape | what showed | why |
| --- | --- | --- |
| 28598 (38) | After a restore, openings and editors' requests stood still for up to 103 s, and the audit did not end. | Six seeds then shared the four processors, which had no idle time. That is not proved to be the cause. |
| 30100 | A sound session was called damaged. | [2801](bugs/bug-2801-a-sound-session-called-damaged.md) |
| 28721 (54), twice | A lone desk's editor had not deleted 72 strangers in four minutes. In the first run it could not sign in. | 2101: a deletion is several writes, of a second each. |

In the second run of 28721 the new rule about a 404 fired once, while two editors were deleting the same conversations. It then counted a deletion only once that was answered, and now counts it when it is sent. That was not run again.

A first run of 28737 was stopped within its first minutes, and so were the seeds that were under way at the end. The other shapes, about fifty, were not run.
