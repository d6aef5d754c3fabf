# 1011: after `remove NAME FILE`, one laptop had the only key to new tips

**Found by** the outside test of sealing.

**How it showed.** An authority published the file, a tip came, and the administrator's laptop was lost before she had signed in again. Not even the safe opened the tip.

**Cause.** The list named a new team key whose wraps and personnel were only in her folder. Downloading a list that the desks held back did the same.

**Fix.** A list that the desks have not stored goes out already expired (`lanternpost/editor/bypass.go`). Its removals hold, and sources seal to the safe alone, as under any expired list.
The folder keeps the same list, in date, under the next serial, and hands it to the desks after its wraps. The expired copy offers no new team, so no number is in use that the desks do not know.

**Options that lost.**

- Wraps in the list: a card has 4,096 bytes, and a wrap takes 80 for each member of each team. Earlier sources could not read it.
- The recovery key as the teams' key: sources would be told that editors read what only the safe opens.
- Spare keys, wrapped to the safe beforehand: tips would open once the administrator signs in, but every team would need a second key that sharing must never give away.

**Test.** `TestAListThatGoesPastTheDesksLeavesNoTipToOneLaptop`.

**Cost.** Until the desks take the list, nobody can answer, and the tips of that time need a visit to the safe.
