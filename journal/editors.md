# An editor is a person, and not a name

**The problem.** Conversations held editors' names. Tried in a browser at 085e5acd: a conversation that was restricted to a removed editor showed nowhere, while its source
saw "Saved". The next holder of the name inherited it, with the assignments, the read marks and the tab's draft. Inviting an administrator again made a plain editor.

## The ID

| option | why not |
| --- | --- |
| Never give a name twice | Names are what people sign in with, and a newsroom has more than one Sam. It mends no stranded conversation. |
| The name and its count of removals | It needs no new field. But an account that is stored with one removal would lose what it holds under its bare name, and a restore could give a count twice. |
| A random ID for everyone | Every stored head and audit line would need converting, and each page of a list a look-up for the names. |
| **The name, and a random tag for each later holder** | Chosen. What is stored needs no conversion: its names are the IDs of whoever holds them now. |

The ID outlasts a new passphrase, a restore (the memo has the tag) and a revocation (the entry under the old key has it), so an editor's own keys can be filed under it.
A thief who planted an entry can choose only the tag, and never the name or the role.

What an earlier holder of a name left before this release stays with the present holder, since nothing tells the two apart.
A desk of an earlier release knows no tags, and drops one when it signs that editor in. The editor is then taken for the first holder, as that release did, and their own restricted conversations show as stranded.

## A removal

To rewrite the editor's conversations at a removal would take a job that survives crashes, cells that are down, and an assignment that arrives late. Reading by the roster takes none of that:
an editor who is not on it is nobody. A list costs one more local read. A reply costs nothing.

A stranded conversation could simply open to administrators. That would show it without anyone choosing to, so they get a count, and an audited hand-over.
The page cannot say *before* a removal how many conversations it would strand, since that count is what a restriction hides.

## Invitations

An invitation is signed and not stored, so that an operator can make the first. Those made under *People* now leave a note, which ends and merges as a sign-in does. The operator's have none, and are not listed.
