# A source's choice of team is made once

**The problem.** A device with no history cannot see which team its source chose. It asked, and took any answer. Another answer split the conversation, or
reached nobody ([1006](bugs/bug-1006-second-choice-of-team.md)).

| option | why it lost, or won |
| --- | --- |
| Honour the second choice, and lift the desk's restriction | The new team gets the conversation's documents, and those whom the restriction shut out get it back. A slip of memory would do that. |
| Take the team from the desk | A hostile desk would choose the readers. |
| Send back one signed entry of the source's | It needs a wrap that a withholding does not erase, and conversations that are withheld already have none. |
| Have the desk refuse the entry | It would have left already, sealed to the wrong team. |
| **The desk names the teams, the person chooses, and the device refuses a mismatch** | Chosen. A desk that lies can only refuse, and nothing leaves until the person has named its readers. |

None of the losers was built.

**The cost.** Any refusal tells whoever has the codename which team it writes to, in 16 guesses at most, so the frame hides nothing. At first it was left out where every editor has
the conversation, to hide that its source has written. A second choice then split it ([1317](bugs/bug-1317-second-choice-after-all-editors.md)).

The desk keeps the source's version as one byte after the stored `ask`. An earlier node reads only the frame, so the spool's level stays as it is.
