# 075: `wick-connect` failed by chance after a download that had gone well

**How it showed.** `TestCurlFetchesAFileThroughLoss` failed once on a very busy machine: "the service has not said that it has read all that was sent".

**Cause.** Since [112](bug-112-end-after-a-cut.md) the exit code hangs on the session's close, which had only the 10 s that were meant for a courtesy. The close needs the end of the last stream to be acknowledged.
With that test's loss, 14 closes of 48 took over a second, and the slowest 4.1 s. One whole `End` took 11.2 s. Nothing bounds that tail, and a real network's round trips are several times as long.

**Fix.** If nothing else has gone wrong and the session has yet to close, it says so and waits a minute more, which is as long as `End` gives a service to read.

**Test.** `TestAnEndThatLacksOnlyTheServicesWordWaitsLonger`.

**Cost.** With the service out of reach, an interrupt can take a minute longer. A second one still kills.

**Found by** the project's own tests, run as a whole.
