# 3903: After a cold start of desks of two releases, `proceed` fails.

**Found by** the second outside test of the changed cell. One desk was upgraded, all three crashed, and an old one stayed off. `proceed` failed after 60 s, and the cell stayed down, in 3 runs of 3. If an old desk is elected, the cell serves, and `proceed` fails all the same. A cell of 84cdfc99 goes on by itself here.

**Cause.** `Proceed` skips a desk that has no `wick.proceed/2`, but a stopped old desk needs the word to start. And `askVouched` takes NoMethod to mean that the desk confirms nothing.

**Open.** Upgrading the old desk that runs, and another `proceed`, mends it. The changelog says so.

**Fix to try.** On NoMethod, send `wick.proceed/1`. In `askVouched`, take NoMethod for `Confirms: true`. In `awaitAsking`, look for "wick cluster proceed", which both releases' texts have. That should give 3902 a way out too.
