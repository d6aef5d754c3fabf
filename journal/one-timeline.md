# One judgement for every face of a source's program

**The problem.** The pages and the terminal shared the rules in package `source`. `mobile` had a second, shorter set, and eight bugs (3059 to 3066). Five were rules that it lacked.

**The choice.** `lanternpost/source/timeline` turns a history, a status and a masthead into items, with no clock or I/O. Package `source` adds only speeds and a long history's preview. `mobile` only copies fields. Each face still words the state of its own connection.

| option | why not |
| --- | --- |
| Add the missing rules to `mobile` | It is a second copy, and would drift again. |
| Build `mobile` on `source.Client` | That has another folder, and its own connections. A phone's run on its reader's. |
| Share verdicts, and let each face word them | Each face would need a case for every verdict. A phone's reasons are in English already. |
| Give a phone its notices as messages | An older app would show them as an editor's words. |
| Add a call to `Listener` | No older app would compile. So the notices go in the state's reason. |

**The cost.** Judging takes 16 µs for 10 entries, and 14 ms for 10,000, on a busy machine. A phone now pays that at each change.

**A wrong guess.** I first put the rule for a void codename (3067) in `Device.Standing`. The device's simulation failed, since it holds that standing to what the codename leads to. The rule is now in `Device.Reported`, and the simulation is unchanged.

**The test.** `TestAllFacesTellTheSameStory` draws a story from a seed: other devices, messages that are written offline, repeats, editors who leave, and restarts. It ends with nothing, a restore, no history, a voiding or a deletion. The source's program and then a phone open the same folder, and must say the same. The phone is then held against what the newsroom gives a new device. The stories have no documents, and no outages of archives.

**Not done: 2034.** A message has no receipt, only Wick's acknowledgement, and a document's receipt has no room for a position. Both ends take only version 5 of the frames, so the fix needs a version 6, which would turn away every older source. The order of acknowledgements is no substitute, since two can come in one packet.
