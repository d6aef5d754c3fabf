# 421: a desk that started with most authorities down sent no reminder, and did not say so

**How it showed.** Two of three authorities were killed, and the desk restarted. Tips came in, no reminder went out, and the inbox showed nothing.

**Cause.** A desk claimed no reminder until it had checked its clock, since a claim from the future holds back all until then.

**Fix.** An unchecked clock may claim the reminder that follows the last one claimed, which holds back no other. If it is further on than that, or there has been none, the inbox says why none is sent.

**Test.** `TestADeskThatCannotCheckItsClockSendsTheNextReminderOrSaysWhyNot`.

**Cost.** A wrong clock may send a reminder early.

**Found by** a tester of the clients, on the real programs.
